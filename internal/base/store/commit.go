package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"courier/internal/format/manifest"
)

// Commit implements [piece.Sink]. A file whose delivery fails stays staged, and Maintain retries it.
func (s *Store) Commit(...manifest.FileID) error {
	s.flushWriters()
	s.tasks.waitForStarted()
	err := s.commitChanges()
	if backgroundErr := s.backgroundErr.Swap(nil); backgroundErr != nil {
		return *backgroundErr
	}
	return err
}

// commitChanges makes the written blocks durable and delivers the verified files. Every fsync other
// than those of the payloads is shared by all files.
func (s *Store) commitChanges() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	changed, verified, withoutParity := s.takeChanges()
	syncErr := s.syncPayloads(changed, withoutParity)
	deliveryErr := s.deliverFiles(verified)
	journalErr := s.journal.Sync()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := cmp.Or(syncErr, deliveryErr, journalErr)
	for _, file := range changed {
		switch {
		case file.isDetached:
		case file.isEmpty() && !s.intents[file.ID]:
			// Removed under mutex, because a new piece would create payloads with the same names.
			s.detachFile(file)
			err = cmp.Or(err, file.removePayloads())
		case journalErr != nil:
			s.markChanged(file)
		default:
			s.reportPieces(file)
		}
	}
	for _, file := range withoutParity {
		s.markChanged(file) // unless it was delivered, it still needs its parity
	}
	return err
}

// takeChanges fixes what this commit covers: later writes and verifications wait for the next.
// It omits the parity of the files in withoutParity, which their delivery is about to remove.
func (s *Store) takeChanges() (changed, verified []*stagedFile, withoutParity fileSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changed = slices.SortedFunc(maps.Values(s.changed), func(a, b *stagedFile) int { return a.ID.Compare(b.ID) })
	clear(s.changed)
	withoutParity = fileSet{}
	for _, file := range changed {
		for _, p := range file.pieces {
			if p.index >= file.K && file.isVerified && s.failures[file.ID] == nil {
				withoutParity[file.ID] = file
				continue
			}
			for stripe, b := range p.blocks {
				if b.state == blockWritten {
					p.blocks[stripe].state = blockSyncing
				}
			}
		}
		if file.isVerified {
			verified = append(verified, file)
		}
	}
	return changed, verified, withoutParity
}

// syncPayloads makes the contents and names of files durable, and queues their journal records.
func (s *Store) syncPayloads(files []*stagedFile, withoutParity fileSet) (firstErr error) {
	if len(files) == 0 {
		return nil
	}
	errs := runConcurrently(files, func(file *stagedFile) error {
		if withoutParity[file.ID] != nil {
			return file.data.sync()
		}
		return errors.Join(file.data.sync(), file.parity.sync())
	})
	directoryErr := s.fs.SyncDirectory(s.layout.stagingDirectory())

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, file := range files {
		err := cmp.Or(errs[i], directoryErr)
		if err == nil {
			err = s.journalSyncedBlocks(file)
		}
		if err != nil {
			s.discardUnsynced(file, err)
			firstErr = cmp.Or(firstErr, fmt.Errorf("commit file %s: %w", file.ID, err))
		}
	}
	return firstErr
}

// discardUnsynced forgets every write that a failed fsync may have lost. Such bytes stay readable
// from the page cache, so verification would not notice. It requires mutex.
func (s *Store) discardUnsynced(file *stagedFile, cause error) {
	file.syncFailureCount++
	file.isVerified = false
	for _, p := range file.pieces {
		for stripe, b := range p.blocks {
			if b.state == blockWritten || b.state == blockSyncing {
				s.discardBlock(file, p, stripe)
			}
		}
	}
	if file.isDecodable() {
		_ = s.postponeDelivery(file, cause) // the caller reports cause
	}
}

// reportPieces requires mutex.
func (s *Store) reportPieces(file *stagedFile) {
	if added := file.findCompletePieces(blockDurable).Subtract(file.reported); !added.IsEmpty() {
		file.reported = file.reported.Union(added)
		s.options.Observer.AddPieces(file.Header, added)
	}
}

// isEmpty reports whether a file has neither a block nor a writer. It requires Store.mutex.
func (f *stagedFile) isEmpty() bool {
	return !slices.ContainsFunc(f.pieces, func(p *stagedPiece) bool {
		return p.writerCount > 0 || slices.ContainsFunc(p.blocks, func(b block) bool { return b.state != blockMissing })
	})
}
