package role

import (
	"cmp"
	"io/fs"
	"path/filepath"
	"sync"

	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/storage/vfs"
)

// rosterFile is the state of [Core.mergeRoster].
type rosterFile struct {
	mutex  sync.Mutex
	merged fs.FileInfo
}

// mergeRoster adds the certificates in the node's roster to its ledger, unless the file is unchanged.
// Gossip then tells the base about the nodes that are enrolled and have never had a contact.
func (c *Core) mergeRoster() {
	c.roster.mutex.Lock()
	defer c.roster.mutex.Unlock()
	path := filepath.Join(c.Directory, identity.RosterFileName)
	info, err := c.FS.Stat(path)
	if merged := c.roster.merged; err != nil || merged != nil && merged.Size() == info.Size() && merged.ModTime().Equal(info.ModTime()) {
		return
	}
	c.roster.merged = info
	text, err := vfs.ReadFile(c.FS, path)
	certificates, decodeErr := c.Node.Keyring.AddRoster(text)
	records := make([]*custody.Record, len(certificates))
	for index, certificate := range certificates {
		records[index] = archive.NewCertificateRecord(certificate)
	}
	_, mergeErr := c.Node.MergeRecords(records...)
	if err := cmp.Or(err, decodeErr, mergeErr); err != nil {
		c.Logger.Warn("enrolled nodes may be missing from the fleet's status", "path", path, "error", err)
	}
}

// ListCertificates returns the newest certificate of each node in the ledger. A node that has had several
// keys occurs several times.
func ListCertificates(self *node.Node, state *node.State) (certificates []*identity.Certificate) {
	for _, fact := range state.Ledger.Facts() {
		if enrollment, isCertificate := fact.Body.(*custody.Certificate); isCertificate {
			if certificate, isKnown := self.Keyring.GetCertificate(enrollment.Node); isKnown {
				certificates = append(certificates, certificate)
			}
		}
	}
	return certificates
}
