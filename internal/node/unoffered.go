package node

import (
	"errors"
	"path/filepath"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
	"courier/internal/storage/vfs"
)

const unofferedFormat statefile.Format = "courier unoffered 1"

// unofferedSet is the present and future files of a station that it has offered to no peer. It is
// guarded by the node's mutex.
type unofferedSet struct {
	files     custody.IDSet
	offered   []manifest.FileID // not yet subtracted from files
	isChanged bool
	// answered is the latest takeover that answerTakeover has seen.
	answered custody.TakeoverID
}

func (u *unofferedSet) getFiles() custody.IDSet {
	u.files, u.offered = u.files.Subtract(custody.NewIDSet(u.offered...)), nil
	return u.files
}

// unofferedFile keeps an unofferedSet across restarts. It is removed before an offer, which works on a
// full disk, and written again when the station is idle. Without it every earlier file counts as offered.
type unofferedFile struct {
	fileSystem vfs.FS
	path       string

	mutex     sync.Mutex // taken before the node's mutex
	isRemoved bool
}

// MemberLister is implemented by the store of a station.
type MemberLister interface {
	// GetMemberIDs returns the pending files that travel in bundles, which the scheduler does not know.
	GetMemberIDs() custody.IDSet
}

// loadUnoffered runs once the store has reported its sources.
func (n *Node) loadUnoffered() {
	var saved custody.IDSet
	file := &n.unofferedFile
	if body, isOriginal, _ := unofferedFormat.ReadOriginal(file.fileSystem, file.path); isOriginal {
		saved = custody.ReadIDSet(wire.NewDecoder(body))
	}
	var members custody.IDSet
	if lister, isLister := n.Store.(MemberLister); isLister {
		members = lister.GetMemberIDs()
	}
	n.WithState(func(s *State) {
		var ids []manifest.FileID
		hasPendingFile := map[fleet.Epoch]bool{}
		for first := range members.Ranges() {
			hasPendingFile[first.Epoch] = true
		}
		for pending := range s.Scheduler.Files() {
			hasPendingFile[pending.ID.Epoch] = true
			if saved.Contains(pending.ID) {
				ids = append(ids, pending.ID)
			}
		}
		epochs := n.Lineage.GetState().Epochs
		for index, epoch := range epochs {
			if hasPendingFile[epoch] && epoch != n.Epoch {
				s.Ledger.DeclareEarlierRun(epochs, index)
			}
		}
		s.unoffered.files = custody.NewIDSet(ids...).Union(members.Intersect(saved)).Union(custody.NewEpochSet(n.Identity.ID, n.Epoch))
	})
}

// MarkOffered must return before a station gives a peer any part of a file.
func (n *Node) MarkOffered(id manifest.FileID) {
	const maxOfferedCount = 4096
	n.WithState(func(s *State) {
		s.unoffered.offered = append(s.unoffered.offered, id)
		s.unoffered.isChanged = true
		if len(s.unoffered.offered) == maxOfferedCount {
			s.unoffered.getFiles()
		}
	})
	n.removeUnofferedFile()
}

// MarkMembersOffered is [Node.MarkOffered] for the members of a bundle.
func (n *Node) MarkMembersOffered(members custody.IDSet) {
	n.WithState(func(s *State) { s.unoffered.files, s.unoffered.isChanged = s.unoffered.files.Subtract(members), true })
	n.removeUnofferedFile()
}

func (n *Node) removeUnofferedFile() {
	file := &n.unofferedFile
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if !file.isRemoved {
		// A failing disk must not keep the data from leaving it, so the offer proceeds after an error.
		err := errors.Join(vfs.RemoveIfExists(file.fileSystem, file.path), file.fileSystem.SyncDirectory(filepath.Dir(file.path)))
		file.isRemoved = err == nil
	}
}

// IsUnoffered reports whether a station is known to have given no peer any part of a file.
func (n *Node) IsUnoffered(id manifest.FileID) (isUnoffered bool) {
	n.WithState(func(s *State) { isUnoffered = s.unoffered.getFiles().Contains(id) })
	return isUnoffered
}

// saveUnoffered writes the set if it has changed. After an error the next call tries again.
func (n *Node) saveUnoffered() {
	file := &n.unofferedFile
	file.mutex.Lock()
	defer file.mutex.Unlock()
	var body []byte
	n.WithState(func(s *State) {
		if s.unoffered.isChanged {
			body = custody.AppendIDSet(nil, s.unoffered.getFiles())
			s.unoffered.isChanged = false
		}
	})
	if body == nil {
		return
	}
	file.isRemoved = false
	if unofferedFormat.WriteOriginal(file.fileSystem, file.path, body) != nil {
		n.WithState(func(s *State) { s.unoffered.isChanged = true })
	}
}
