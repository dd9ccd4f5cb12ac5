package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"courier/internal/base/store/staging"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// The blocks of a file that is arriving at minStreamingRate or more stay in the page cache for up to maxStreamingTime. It
// will probably be complete by then, and its payload never be written. A power loss costs only that much of a transfer.
const (
	minStreamingRate = 4 << 20 // bytes a second
	maxStreamingTime = 30 * time.Second
	// maxPieceGap is the time from the end of one piece to the first block of the next, at minStreamingRate.
	maxPieceGap = manifest.DefaultBlockBytes * time.Second / minStreamingRate
)

// Commit implements [piece.Sink]. A file whose delivery fails stays staged, and Maintain retries it.
func (s *Store) Commit(awaitedFiles ...manifest.FileID) error {
	s.flushWriters()
	s.runs.WaitForStarted()
	awaited := custody.NewIDSet(awaitedFiles...)
	isDue := func(file *stagedFile) bool {
		return file.needsCommit() && (awaited.Contains(file.ID) || !file.isStreaming())
	}
	commitErr := s.commitFiles(isDue)
	hasUncommitted, deliveryErr := s.waitForDeliveries(awaitedFiles)
	s.dependencies.reportUnusable()
	if hasUncommitted {
		commitErr = cmp.Or(commitErr, s.commitFiles(isDue))
	}
	if writeErr := s.writeErr.Swap(nil); writeErr != nil {
		return *writeErr
	}
	return cmp.Or(commitErr, deliveryErr)
}

// waitForDeliveries returns when each file is delivered, or cannot be delivered for now.
func (s *Store) waitForDeliveries(ids []manifest.FileID) (hasUncommitted bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		file := s.files[id]
		if file == nil {
			continue
		}
		for s.isDeliveryRunning(s.dependencies.findAwaitedFile(file)) && s.waitForChange(s.dependencies.findAwaitedFile(file)) {
		}
		if file.state == statePostponed || file.state == stateRenamed {
			err = cmp.Or(err, file.err)
		}
		hasUncommitted = hasUncommitted || s.uncommitted[id] != nil
	}
	s.dependencies.waitForWoken()
	return hasUncommitted, err
}

// isDeliveryRunning requires mutex.
func (s *Store) isDeliveryRunning(file *stagedFile) bool {
	switch file.state {
	case stateAssembling, stateVerified, stateDelivered:
		return true
	case stateDeferred:
		_, hasTimedOut := s.deliveries.IsBlocked(file.delivery)
		return !hasTimedOut
	case stateRenamed:
		return file.err == nil
	default:
		return false
	}
}

// markUncommitted requires mutex.
func (s *Store) markUncommitted(file *stagedFile) {
	if file.state.hasBlocks() {
		s.uncommitted[file.ID] = file
	}
}

// commitChanges commits every file that is not on its way to delivery.
func (s *Store) commitChanges() error {
	return s.commitFiles((*stagedFile).needsCommit)
}

// needsCommit requires Store.mutex.
func (f *stagedFile) needsCommit() bool { return f.state.acceptsWrites() || f.state == stateDeferred }

// isStreaming requires Store.mutex.
func (f *stagedFile) isStreaming() bool {
	age := time.Since(f.unsyncedSince)
	return (f.HasWriter() || time.Since(f.pieceEndTime) < maxPieceGap) && age < maxStreamingTime && float64(f.unsyncedBytes) > max(age.Seconds(), 0.1)*minStreamingRate
}

// commitFiles makes the written blocks of the selected files durable, and reports their pieces. The
// files share the fsyncs of the directory and of the journal.
func (s *Store) commitFiles(isSelected func(*stagedFile) bool) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	files := s.takeUncommitted(isSelected)
	if len(files) == 0 {
		return nil
	}
	directoryErr := s.fs.SyncDirectory(s.layout.GetStagingDirectory())
	err := cmp.Or(concurrency.RunEach(vfs.MaxConcurrentSyncs, files, func(file *stagedFile) error {
		return s.finishSync(file, errors.Join(directoryErr, file.Data.Sync(), file.Parity.Sync()))
	})...)
	journalErr := s.journal.Sync()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		switch {
		case !file.state.hasBlocks():
		case file.state.acceptsWrites() && file.state != stateHeld && !file.isAbandoned() && file.IsEmpty() && !s.intents[file.ID]:
			// Removed under mutex, because a new piece would create payloads with the same names.
			s.setState(file, stateRemoved)
			err = cmp.Or(err, file.removePayloads())
		case journalErr != nil:
			s.markUncommitted(file)
		default:
			s.reportPieces(file)
		}
	}
	return cmp.Or(err, journalErr)
}

// takeUncommitted fixes what a commit covers: later writes wait for the next. It begins an access to
// each file, which finishSync ends.
func (s *Store) takeUncommitted(isSelected func(*stagedFile) bool) (files []*stagedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := fileSet{} // The set also has every file that is being assembled, and a sort of those would dominate.
	for id, file := range s.uncommitted {
		if isSelected(file) {
			selected[id] = file
		}
	}
	for _, file := range selected.listSorted() {
		delete(s.uncommitted, file.ID)
		file.accessCount++
		file.unsyncedBytes = 0
		for _, p := range file.Pieces {
			for stripe, b := range p.Blocks {
				if b.State == staging.BlockWritten {
					p.Blocks[stripe].State = staging.BlockSyncing
				}
			}
		}
		files = append(files, file)
	}
	return files
}

// finishSync queues the journal records of a file whose payloads were synced with the result err.
func (s *Store) finishSync(file *stagedFile, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endAccess(file)
	if err == nil {
		err = s.journalBlocks(file, file.Pieces, staging.BlockSyncing)
	}
	if err != nil {
		s.discardUnsynced(file)
		return fmt.Errorf("commit file %s: %w", file.ID, err)
	}
	return nil
}

// discardUnsynced forgets every write that a failed fsync may have lost. Such bytes stay readable
// from the page cache, so their checksums would not show it. It requires mutex.
func (s *Store) discardUnsynced(file *stagedFile) {
	file.syncFailureCount++
	for _, p := range file.Pieces {
		for stripe, b := range p.Blocks {
			if b.State == staging.BlockWritten || b.State == staging.BlockSyncing {
				s.discardBlock(file, p, stripe)
			}
		}
	}
}

// reportPieces requires mutex.
func (s *Store) reportPieces(file *stagedFile) {
	if added := file.FindCompletePieces(staging.BlockDurable).Subtract(file.reported); !added.IsEmpty() {
		file.reported = file.reported.Union(added)
		s.options.Observer.AddPieces(file.Header, added)
	}
	if file.state == stateMismatched { // after AddPieces, because the observer ignores an unknown file
		s.options.Observer.RequireExtraPieces(file.ID, max(file.reported.Len()-int(file.K), 0)+1)
	}
}
