package identity

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"

	"courier/internal/storage/vfs"
)

// Layout of a fleet directory.
const (
	fleetFileName         = "fleet.pem"
	lockFileName          = "lock"
	registryDirectoryName = "certificates"
	registrySuffix        = ".pem"
)

const (
	lockTimeout       = 30 * time.Second
	lockRetryInterval = 5 * time.Millisecond
)

// ErrUnknownNode reports a node for which there is no certificate.
var ErrUnknownNode = errors.New("unknown node")

// Fleet is an open fleet directory: the fleet key, the base's decryption key and a registry of
// every issued certificate. It is safe for concurrent use, also by several processes.
type Fleet struct {
	directory  string
	keys       pemFile
	privateKey ed25519.PrivateKey
}

// CreateFleet generates the keys of a new fleet and stores them durably in directory. It never
// overwrites keys: if directory already holds a fleet, the error wraps [fs.ErrExist].
func CreateFleet(directory string) (*Fleet, error) {
	if err := vfs.MkdirAllSynced(vfs.OS, filepath.Join(directory, registryDirectoryName), 0o700); err != nil {
		return nil, fmt.Errorf("create fleet directory: %w", err)
	}
	lock, err := lockFleetDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	path := filepath.Join(directory, fleetFileName)
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%q already holds a fleet: %w", directory, fs.ErrExist)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	keys, err := generateFleetKeys()
	if err != nil {
		return nil, fmt.Errorf("generate fleet keys: %w", err)
	}
	if err := keys.writeTo(path); err != nil {
		return nil, fmt.Errorf("write fleet keys: %w", err)
	}
	return OpenFleet(directory)
}

func generateFleetKeys() (pemFile, error) {
	_, fleetKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	baseKey, err := baseKEM.GenerateKey()
	if err != nil {
		return nil, err
	}
	basePrivateKey, err := baseKey.Bytes()
	if err != nil {
		return nil, err
	}
	basePublicKey := baseKey.PublicKey().Bytes()
	return pemFile{
		{Type: blockFleetPrivateKey, Bytes: fleetKey.Seed()},
		{Type: blockBasePrivateKey, Bytes: basePrivateKey},
		{Type: blockBasePublicKey, Bytes: basePublicKey},
		{Type: blockBaseKeySignature, Bytes: ed25519.Sign(fleetKey, formatBaseKeyMessage(basePublicKey))},
	}, nil
}

// OpenFleet reads the keys in directory. The error wraps [fs.ErrNotExist] if it holds no fleet.
func OpenFleet(directory string) (*Fleet, error) {
	path := filepath.Join(directory, fleetFileName)
	keys, err := readPEMFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%q is not a fleet directory: %w", directory, err)
	} else if err != nil {
		return nil, fmt.Errorf("read fleet keys: %w", err)
	}
	privateKey, err := decodeFleetKey(keys)
	if err != nil {
		return nil, fmt.Errorf("fleet key file %q is damaged: %w", path, err)
	}
	return &Fleet{directory: directory, keys: keys, privateKey: privateKey}, nil
}

// decodeFleetKey returns the fleet key after checking that all of keys belong together.
func decodeFleetKey(keys pemFile) (ed25519.PrivateKey, error) {
	if err := keys.requireKeys(blockFleetPrivateKey); err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(keys.getBlock(blockFleetPrivateKey))
	if _, err := decodeBasePublicKey(keys, getPublicKey(privateKey)); err != nil {
		return nil, err
	}
	if _, err := decodeBasePrivateKey(keys); err != nil {
		return nil, err
	}
	return privateKey, nil
}

// Sign returns the fleet key's signature of message, which must start with a domain prefix.
func (f *Fleet) Sign(message []byte) []byte { return ed25519.Sign(f.privateKey, message) }

// GetFingerprint returns the fingerprint of the fleet key.
func (f *Fleet) GetFingerprint() Fingerprint { return computeFingerprint(getPublicKey(f.privateKey)) }

// ListNames returns the names of all enrolled nodes.
func (f *Fleet) ListNames() ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(f.directory, registryDirectoryName))
	if err != nil {
		return nil, fmt.Errorf("list enrolled nodes: %w", err)
	}
	var names []string
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), registrySuffix); found && ValidateName(name) == nil {
			names = append(names, name)
		}
	}
	return names, nil
}

// ListCertificates returns the certificates issued to name, oldest first: at least one, or an
// error, which wraps [ErrUnknownNode] if name was never enrolled.
func (f *Fleet) ListCertificates(name string) ([]*Certificate, error) {
	if err := ValidateName(name); err != nil {
		return nil, err
	}
	path := f.getRegistryPath(name)
	file, err := readPEMFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %q is not enrolled in fleet directory %q", ErrUnknownNode, name, f.directory)
	} else if err != nil {
		return nil, err
	}
	if len(file) == 0 {
		return nil, fmt.Errorf("%q contains no certificate", path)
	}
	certificates := make([]*Certificate, len(file))
	for index, block := range file {
		if certificates[index], err = verifyCertificate(getPublicKey(f.privateKey), block.Bytes); err != nil {
			return nil, fmt.Errorf("read %q: %w", path, err)
		}
	}
	return certificates, nil
}

// RestoreCertificates registers those of encoded that this fleet has issued to name. A fleet directory from a
// backup lacks the certificates that were issued after that backup.
func (f *Fleet) RestoreCertificates(name string, encoded [][]byte) error {
	// A complete registry needs no lock, and so may be read-only.
	if _, isChanged, err := f.mergeCertificates(name, encoded); err != nil || !isChanged {
		return err
	}
	lock, err := lockFleetDirectory(f.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	certificates, _, err := f.mergeCertificates(name, encoded)
	if err != nil {
		return err
	}
	return f.writeCertificates(name, certificates)
}

// mergeCertificates returns the registered certificates of name and the valid ones of encoded, oldest first.
func (f *Fleet) mergeCertificates(name string, encoded [][]byte) (certificates []*Certificate, isChanged bool, err error) {
	if certificates, err = f.ListCertificates(name); err != nil && !errors.Is(err, ErrUnknownNode) {
		return nil, false, err
	}
	for _, der := range encoded {
		certificate, err := verifyCertificate(getPublicKey(f.privateKey), der)
		if err == nil && certificate.Name == name && (nodeKeys{certificates: certificates}).findCertificate(der) == nil {
			// It precedes a registered certificate of its generation, which was issued after the restore.
			index := sort.Search(len(certificates), func(i int) bool { return certificates[i].Generation >= certificate.Generation })
			certificates, isChanged = slices.Insert(certificates, index, certificate), true
		}
	}
	return certificates, isChanged, nil
}

// writeCertificates replaces the registry entry of name.
func (f *Fleet) writeCertificates(name string, certificates []*Certificate) error {
	var file pemFile
	for _, certificate := range certificates {
		file = append(file, &pem.Block{Type: blockCertificate, Bytes: certificate.DER})
	}
	return file.writeTo(f.getRegistryPath(name))
}

func (f *Fleet) getRegistryPath(name string) string {
	return filepath.Join(f.directory, registryDirectoryName, name+registrySuffix)
}

// lockFleetDirectory waits up to lockTimeout for exclusive access to directory.
func lockFleetDirectory(directory string) (io.Closer, error) {
	for start := time.Now(); ; time.Sleep(lockRetryInterval) {
		lock, err := vfs.OS.Lock(filepath.Join(directory, lockFileName))
		if !errors.Is(err, vfs.ErrLocked) || time.Since(start) > lockTimeout {
			return lock, err
		}
	}
}
