package identity

import (
	"cmp"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

const (
	// RosterFileName is the file in a node directory that lists the enrolled stations and relays.
	RosterFileName = "roster.pem"
	// baseDirectoryFileName is the file in a fleet directory that has the path at which the base was enrolled.
	baseDirectoryFileName = "base-directory"
	// maxRosterBytes limits the read of a roster, which a less privileged user may have written.
	maxRosterBytes = 64 << 20
)

// WriteRosters writes the roster to each of nodeDirectories that holds a node of this fleet, and to the
// base if it is still where it was enrolled. A roster has only the first certificate of each name, because
// a later one would lock out a machine whose replacement is not in service yet.
func (f *Fleet) WriteRosters(nodeDirectories []string) error {
	lock, err := lockFleetDirectory(f.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	roster, err := f.encodeRoster()
	if err != nil {
		return err
	}
	if baseDirectory, err := os.ReadFile(filepath.Join(f.directory, baseDirectoryFileName)); err == nil {
		nodeDirectories = append([]string{string(baseDirectory)}, nodeDirectories...)
	}
	for _, directory := range nodeDirectories {
		if node, loadErr := Load(directory); loadErr == nil && node.GetFleetFingerprint() == f.GetFingerprint() {
			err = cmp.Or(err, writeRoster(directory, slices.Concat(roster, f.readUnregisteredCertificates(directory, node.fleetKey))))
		}
	}
	return err
}

// readUnregisteredCertificates returns the valid entries of the roster in directory whose names the fleet directory
// lacks, as it does after a restore. It ignores a roster that is unreadable or a symbolic link.
func (f *Fleet) readUnregisteredCertificates(directory string, fleetKey ed25519.PublicKey) (entries []byte) {
	file, err := os.OpenFile(filepath.Join(directory, RosterFileName), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	names, err := f.ListNames()
	if info, statErr := file.Stat(); err != nil || statErr != nil || !info.Mode().IsRegular() {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(file, maxRosterBytes))
	for _, block := range decodePEM(text) {
		if certificate, err := verifyCertificate(fleetKey, block.Bytes); err == nil && !slices.Contains(names, certificate.Name) {
			entries = append(entries, pem.EncodeToMemory(&pem.Block{Type: blockCertificate, Bytes: certificate.DER})...)
		}
	}
	return entries
}

// writeRoster follows no symbolic link in directory, which may belong to a less privileged user.
func writeRoster(directory string, roster []byte) error {
	if overwriteRoster(filepath.Join(directory, RosterFileName), roster) {
		return nil
	}
	file, err := os.CreateTemp(directory, RosterFileName)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(roster)
	if err := errors.Join(err, file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(directory, RosterFileName))
}

// overwriteRoster reports whether it has written roster to a regular file whose only name is path. A temporary file
// would vanish under a concurrent backup. A reader verifies each certificate, and reads the file again when it changes.
func overwriteRoster(path string, roster []byte) bool {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o644)
	if err != nil {
		return false
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink != 1 {
		return false
	}
	_, err = file.Write(roster)
	return err == nil && errors.Join(file.Truncate(int64(len(roster))), file.Chmod(0o644), file.Sync()) == nil
}

// RecordBaseDirectory notes where the base was enrolled, for [Fleet.WriteRosters].
func (f *Fleet) RecordBaseDirectory(directory string) error {
	absolutePath, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS, filepath.Join(f.directory, baseDirectoryFileName), []byte(absolutePath), 0o600)
}

func (f *Fleet) encodeRoster() (roster []byte, err error) {
	names, err := f.ListNames()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		certificates, err := f.ListCertificates(name)
		if err != nil {
			return nil, err
		}
		if first := certificates[0]; first.Role != fleet.RoleBase {
			roster = append(roster, pem.EncodeToMemory(&pem.Block{Type: blockCertificate, Bytes: first.DER})...)
		}
	}
	return roster, nil
}

// AddRoster adds and returns the valid certificates in the text of a roster. The error describes the
// first invalid one.
func (k *Keyring) AddRoster(text []byte) (certificates []*Certificate, firstErr error) {
	for _, block := range decodePEM(text) {
		certificate, err := k.AddCertificate(block.Bytes)
		if err == nil {
			certificates = append(certificates, certificate)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return certificates, firstErr
}
