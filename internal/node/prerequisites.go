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
	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

// A prerequisite is a fact that the delivery of pieces depends on. Pieces can outlast their station and every
// other copy of such a fact, so it is durable before them, and is lost only with them.

const factReplicaFormat statefile.Format = "courier facts 1"

// factReplica is a second copy of the prerequisites. It is guarded by Node.flushMutex.
type factReplica struct {
	fileSystem vfs.FS
	path       string // empty if the pieces are in the directory of the ledger
	body       []byte
}

// isPrerequisite requires the mutex.
func (n *Node) isPrerequisite(fact *custody.Record) bool {
	switch body := fact.Body.(type) {
	case *custody.Certificate:
		certificate, isKnown := n.Keyring.GetCertificate(body.Node)
		return isKnown && certificate.Role != fleet.RoleRelay
	case *custody.Revocation, *custody.RunOrder, *custody.Takeover, *custody.Clearance:
		return true
	case *custody.Ack: // Only the history of a restored base lacks any.
		return n.Identity.Role == fleet.RoleBase && n.state.Ledger.GetTakeover() != nil
	}
	return fact.Body.Kind() == custody.KindVersionList
}

// OpenFactReplica merges the facts at path, and makes [Node.Flush] save the prerequisites there. The base's
// [Options.OpenStore] calls it, because the base stages pieces outside [Options.StoreDirectory].
func (n *Node) OpenFactReplica(fileSystem vfs.FS, path string) {
	body, err := factReplicaFormat.Read(fileSystem, path)
	n.factReplica = factReplica{fileSystem, path, body}
	var facts []*custody.Record
	d := wire.NewDecoder(body)
	for d.Len() > 0 && d.Err() == nil {
		if record, err := custody.DecodeRecord(d.ReadBytes()); err == nil && archive.VerifyRecord(record, n.Keyring) == nil {
			facts = append(facts, record)
		}
	}
	if err = cmp.Or(err, d.Err()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the second copy of the ledger's facts", "path", path, "error", err)
	}
	n.WithState(func(s *State) {
		for _, fact := range facts {
			s.Ledger.Merge(fact)
		}
		archive.PurgeRevoked(s.Ledger, n.Keyring)
		n.defendTakeover()
	})
}

// saveFactReplica writes nothing unless the prerequisites have changed. The caller holds flushMutex.
func (n *Node) saveFactReplica() error {
	replica := &n.factReplica
	if replica.path == "" {
		return nil
	}
	var body []byte
	n.WithState(func(s *State) {
		for _, fact := range s.Ledger.Facts() {
			if n.isPrerequisite(fact) {
				body = wire.AppendBytes(body, fact.Encode())
			}
		}
	})
	if bytes.Equal(body, replica.body) {
		return nil
	}
	if err := factReplicaFormat.Write(replica.fileSystem, replica.path, body); err != nil {
		return fmt.Errorf("save the second copy of the ledger's facts: %w", err)
	}
	replica.body = body
	return nil
}

// FlushBeforeCommit calls [Node.Flush] if a prerequisite is not durable yet. An error does not keep pieces
// from being committed: Flush reports it, and [Node.Run] retries.
func (n *Node) FlushBeforeCommit() {
	var isDue bool
	n.WithState(func(s *State) { isDue = s.savedPrerequisiteCount != s.prerequisiteCount })
	if isDue && n.Flush() != nil {
		n.RequestFlush()
	}
}
