package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

// Pieces can outlast their station, and are useless without its certificate. So the certificate is durable
// before them, and is lost only with them.

// certificateFile has the stations' certificates in the format of a roster. It is guarded by Node.flushMutex.
type certificateFile struct {
	fileSystem vfs.FS
	path       string // empty if the pieces are in the directory of the ledger
	text       []byte
}

// MergeRoster adds the valid certificates in the text of a roster to the ledger.
func (n *Node) MergeRoster(text []byte) error {
	certificates, decodeErr := n.Keyring.AddRoster(text)
	records := make([]*custody.Record, len(certificates))
	for index, certificate := range certificates {
		records[index] = archive.NewCertificateRecord(certificate)
	}
	_, mergeErr := n.MergeRecords(records...)
	return cmp.Or(decodeErr, mergeErr)
}

// OpenCertificateFile merges the certificates at path, and makes [Node.Flush] save those of all stations there.
// [Options.OpenStore] calls it if the store keeps its pieces outside [Options.StoreDirectory].
func (n *Node) OpenCertificateFile(fileSystem vfs.FS, path string) {
	text, err := vfs.ReadFile(fileSystem, path)
	if err = cmp.Or(err, n.MergeRoster(text)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the saved certificates of the stations", "path", path, "error", err)
	}
	n.certificateFile = certificateFile{fileSystem, path, text}
}

// saveCertificates writes the certificate file if it has changed. The caller holds flushMutex.
func (n *Node) saveCertificates() error {
	file := &n.certificateFile
	if file.path == "" {
		return nil
	}
	var text []byte
	n.WithState(func(s *State) {
		for _, fact := range s.Ledger.Facts() {
			if body, isCertificate := fact.Body.(*custody.Certificate); isCertificate {
				if newest, isKnown := n.Keyring.GetCertificate(body.Node); isKnown && newest.Role == fleet.RoleStation {
					text = identity.AppendToRoster(text, body.DER)
				}
			}
		}
	})
	if bytes.Equal(text, file.text) {
		return nil
	}
	if err := vfs.WriteFileAtomic(file.fileSystem, file.path, text, 0o600); err != nil {
		return fmt.Errorf("save the certificates of the stations: %w", err)
	}
	file.text = text
	return nil
}

// FlushBeforeCommit calls [Node.Flush] if a certificate or a run order is not durable yet. An error does not
// keep pieces from being committed: Flush reports it, and [Node.Run] retries.
func (n *Node) FlushBeforeCommit() {
	var isDue bool
	n.WithState(func(s *State) { isDue = s.savedPrerequisiteCount != s.prerequisiteCount })
	if isDue && n.Flush() != nil {
		n.RequestFlush()
	}
}
