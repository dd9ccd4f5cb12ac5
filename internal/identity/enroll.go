package identity

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// ErrAlreadyEnrolled reports a name that is in use, when [Enrollment.Replace] is not set.
var ErrAlreadyEnrolled = errors.New("already enrolled")

// namePattern admits only names that are one portable path component, because a station's name
// becomes a directory at the base.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]{0,61}[A-Za-z0-9])?$`)

const nameRule = "1 to 63 ASCII letters, digits, '.', '_' or '-', starting and ending with a letter or digit"

// ValidateName returns an error unless name can be the name of a node.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("invalid node name %q: expected %s", name, nameRule)
	}
	return nil
}

// Enrollment describes a node to enroll.
type Enrollment struct {
	Name string
	Role fleet.Role
	// Kind is the vehicle class, such as "truck". It may be empty.
	Kind string
	// Replace issues a new key to a name that is already enrolled. Nodes that have seen the new
	// certificate refuse contacts with the old key, but what the old key signed stays valid.
	Replace bool
}

// Validate checks the fields that do not depend on the state of a fleet.
func (e Enrollment) Validate() error {
	if e.Role != fleet.RoleBase && e.Role != fleet.RoleStation && e.Role != fleet.RoleRelay {
		return fmt.Errorf("invalid role %q: expected base, station or relay", e.Role)
	}
	if e.Kind != "" && !namePattern.MatchString(e.Kind) {
		return fmt.Errorf("invalid kind %q: expected %s", e.Kind, nameRule)
	}
	return ValidateName(e.Name)
}

// Enroll generates a node key, registers its certificate in the fleet directory and durably
// writes the identity to nodeDirectory, which it creates if necessary. It changes no other node.
func (f *Fleet) Enroll(nodeDirectory string, enrollment Enrollment) (*Identity, error) {
	lock, err := lockFleetDirectory(f.directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	previous, err := f.CheckEnrollment(nodeDirectory, enrollment)
	if err != nil {
		return nil, err
	}
	if err := vfs.MkdirAllSynced(vfs.OS, nodeDirectory, 0o755); err != nil {
		return nil, fmt.Errorf("create node directory: %w", err)
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate node key: %w", err)
	}
	generation := uint64(1)
	if len(previous) > 0 {
		generation += previous[len(previous)-1].Generation
	}
	certificate, err := issueCertificate(f.privateKey, publicKey, enrollment, generation)
	if err != nil {
		return nil, err
	}
	// The registry is written first, so that every key that exists can be revoked.
	if err := f.writeCertificates(enrollment.Name, append(previous, certificate)); err != nil {
		return nil, fmt.Errorf("register certificate of %q: %w", enrollment.Name, err)
	}
	if err := f.encodeIdentity(certificate, privateKey).writeTo(filepath.Join(nodeDirectory, FileName)); err != nil {
		return nil, fmt.Errorf("write identity of %q (the name is now registered; retry with --replace): %w", enrollment.Name, err)
	}
	return Load(nodeDirectory)
}

// CheckEnrollment returns the error with which [Fleet.Enroll] would refuse its arguments, or else
// the certificates that the enrollment would supersede. It writes nothing.
func (f *Fleet) CheckEnrollment(nodeDirectory string, enrollment Enrollment) ([]*Certificate, error) {
	if err := enrollment.Validate(); err != nil {
		return nil, err
	}
	if err := f.checkNodeDirectory(nodeDirectory, enrollment.Name); err != nil {
		return nil, err
	}
	previous, err := f.ListCertificates(enrollment.Name)
	switch {
	case errors.Is(err, ErrUnknownNode) && !enrollment.Replace:
		return nil, f.checkNewNode(enrollment)
	case err != nil:
		return nil, err
	case !enrollment.Replace:
		return nil, fmt.Errorf("node %q is %w", enrollment.Name, ErrAlreadyEnrolled)
	case previous[0].Role != enrollment.Role:
		return nil, fmt.Errorf("node %q has role %s and cannot be replaced by a %s", enrollment.Name, previous[0].Role, enrollment.Role)
	}
	return previous, nil
}

// checkNodeDirectory refuses to overwrite the identity of any node except name of this fleet.
func (f *Fleet) checkNodeDirectory(nodeDirectory, name string) error {
	existing, err := Load(nodeDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if existing.Name != name || existing.GetFleetFingerprint() != f.GetFingerprint() {
		return fmt.Errorf("%q already holds node %q of fleet %s", nodeDirectory, existing.Name, existing.GetFleetFingerprint())
	}
	return nil
}

// checkNewNode refuses a second base and a name that collides with an enrolled one.
func (f *Fleet) checkNewNode(enrollment Enrollment) error {
	names, err := f.ListNames()
	if err != nil {
		return err
	}
	id := fleet.ComputeNodeID(enrollment.Name)
	for _, name := range names {
		if strings.EqualFold(name, enrollment.Name) {
			return fmt.Errorf("node name %q differs from the enrolled %q only in letter case", enrollment.Name, name)
		}
		if fleet.ComputeNodeID(name) == id {
			return fmt.Errorf("node name %q has the same 32-bit ID as the enrolled %q; choose another name", enrollment.Name, name)
		}
		if enrollment.Role != fleet.RoleBase {
			continue
		}
		certificates, err := f.ListCertificates(name)
		if err != nil {
			return err
		}
		if certificates[0].Role == fleet.RoleBase {
			return fmt.Errorf("a fleet has one base, and %q is %w", name, ErrAlreadyEnrolled)
		}
	}
	return nil
}

func (f *Fleet) encodeIdentity(certificate *Certificate, privateKey ed25519.PrivateKey) pemFile {
	file := pemFile{
		{Type: blockCertificate, Bytes: certificate.DER},
		{Type: blockNodePrivateKey, Bytes: privateKey.Seed()},
		{Type: blockFleetPublicKey, Bytes: getPublicKey(f.privateKey)},
		{Type: blockBasePublicKey, Bytes: f.keys.getBlock(blockBasePublicKey)},
		{Type: blockBaseKeySignature, Bytes: f.keys.getBlock(blockBaseKeySignature)},
	}
	if certificate.Role == fleet.RoleBase {
		file = append(file, &pem.Block{Type: blockBasePrivateKey, Bytes: f.keys.getBlock(blockBasePrivateKey)})
	}
	return file
}
