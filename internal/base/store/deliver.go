package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"courier/internal/base/store/placement"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const (
	// Other programs change the output tree at any time, so a delivery whose plan turns out to be
	// outdated is planned again. After maxNameConflicts it goes to the versions directory.
	maxDeliveryAttempts = 32
	maxNameConflicts    = 3
)

// A delivery is the plan for one verified file.
type delivery struct {
	file          *stagedFile // nil for the revision of an unconfirmed file
	sourcePath    string
	entry         history.Entry
	decision      placement.Decision
	mayBeLastCopy bool // see [Store.mayBeLastCopy]
	// superseded is the earlier version that occupies the destination, if any.
	superseded    *history.Entry
	obstacles     obstacles
	attemptCount  int
	conflictCount int
	err           error
}

// setDecision discards the previous plan.
func (d *delivery) setDecision(decision placement.Decision) {
	d.decision = decision
	d.entry.Outcome = decision.GetOutcome()
	d.superseded = nil
	d.obstacles = obstacles{}
}

func (d *delivery) needsRename() bool {
	return d.decision != placement.DropDuplicate && d.decision != placement.AdoptOccupant
}

// runDeliverer delivers files as they become verified. Those that do so during one batch share the
// fsyncs of the next.
func (s *Store) runDeliverer() {
	for {
		select {
		case <-s.lifetime.Done():
			return
		case <-s.deliveryRequests:
			s.deliverVerified()
		}
	}
}

func (s *Store) deliverVerified() {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	queue := s.listDeliverable()
	// Plans rely on the history, so none is made while it lacks a delivery.
	err := s.logDeliveries()
	for err == nil && len(queue) > 0 {
		if err = s.layout.checkMounted(s.fs); err != nil {
			break
		}
		batch, waiting := s.planBatch(queue)
		batch = s.deferPinned(batch)
		s.publishBatch(batch)
		queue = slices.Concat(waiting, s.finishBatch(batch))
		err = s.logDeliveries()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range queue {
		s.postponeDelivery(d.file, err)
	}
}

// listDeliverable returns the verified files, except those on which a hold was placed during their assembly.
func (s *Store) listDeliverable() (queue []*delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.filesByState[stateVerified].listSorted() {
		if err := s.checkHold(file); err != nil {
			s.stopDelivery(file, stateHeld, err)
		} else {
			queue = append(queue, &delivery{file: file})
		}
	}
	return queue
}

// deferPinned returns batch without the deliveries that must wait for the hook.
func (s *Store) deferPinned(batch []*delivery) (remaining []*delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range batch {
		if d.err == nil && s.pin.blocksDelivery(d) {
			d.file.verifiedStamp = vfs.Stamp{} // The hook can take hours.
			s.setState(d.file, stateDeferred)
		} else {
			remaining = append(remaining, d)
		}
	}
	return remaining
}

// finishBatch returns the deliveries that need a new plan.
func (s *Store) finishBatch(batch []*delivery) (outdated []*delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range batch {
		switch {
		case d.err == nil:
			s.markRenamed(d)
		case d.countAttempt():
			outdated = append(outdated, d)
		default:
			s.postponeDelivery(d.file, d.err)
		}
		s.needsCompaction = s.needsCompaction || s.intents[d.file.ID]
	}
	return outdated
}

// countAttempt reports whether a new plan may succeed where this one failed.
func (d *delivery) countAttempt() bool {
	d.attemptCount++
	if isNameConflict(d.err) {
		d.conflictCount++
		return d.conflictCount <= maxNameConflicts
	}
	return errors.Is(d.err, fs.ErrNotExist) && d.attemptCount < maxDeliveryAttempts
}

// publishBatch renames the files of batch into place, or sets their errors. Before the first rename,
// the intents and all ancestors of the destinations are durable.
func (s *Store) publishBatch(batch []*delivery) {
	for _, d := range batch {
		if d.err == nil && d.mayBeLastCopy {
			d.err = s.retainDuplicate(d)
		} else if d.err == nil && d.decision == placement.AdoptOccupant {
			d.err = s.syncOccupant(&d.entry)
		}
	}
	batch = slices.DeleteFunc(slices.Clone(batch), func(d *delivery) bool { return d.err != nil || !d.needsRename() })
	runStep := func(step func(*delivery) error) {
		for _, d := range batch {
			if d.err == nil {
				d.err = step(d)
			}
		}
	}
	if len(batch) == 0 {
		return
	}
	stagingErr := s.fs.SyncDirectory(s.layout.stagingDirectory()) // an intent must not outlast its data file's name
	runStep(func(*delivery) error { return stagingErr })
	runStep(s.appendIntent)
	journalErr := s.journal.Sync()
	runStep(func(*delivery) error { return journalErr })

	directories := directorySet{}
	runStep(func(d *delivery) error { return s.prepareDestination(d, directories) })
	directoryErr := s.syncDirectories(directories)
	runStep(func(*delivery) error { return directoryErr })

	runStep(s.publishFile)
}

// checkSource is the last step before the rename of d. It hashes a staged file again unless that has its verifiedStamp,
// and returns an error wrapping [errReadBack] if the content has changed.
func (s *Store) checkSource(d *delivery) error {
	info, err := s.fs.Lstat(d.sourcePath)
	if err != nil || d.file == nil || vfs.GetStamp(info) == d.file.verifiedStamp {
		return err
	}
	source, err := s.fs.OpenFile(d.sourcePath, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(source.DropCache(), source.Close()); err != nil {
		return err
	}
	digest, err := hashFile(s.lifetime, s.fs, d.sourcePath)
	if err := judgeReadBack(err, digest == d.entry.SHA256); err != nil {
		return err
	}
	return s.fs.Chtimes(d.sourcePath, d.entry.ModTime) // A write of equal bytes has changed it.
}

// appendIntent first records the data blocks, which the assembly has synced, so that a restart can
// complete the delivery.
func (s *Store) appendIntent(d *delivery) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dataPieces := slices.DeleteFunc(slices.Clone(d.file.pieces), func(p *stagedPiece) bool { return p.index >= d.file.K })
	if err := s.journalBlocks(d.file, dataPieces, blockWritten); err != nil {
		return err
	}
	s.intents[d.file.ID] = true
	s.needsCompaction = s.needsCompaction || d.file.ID != d.entry.ID // Release 0.2.0 rejects a recordReplacementIntent.
	return appendIntentRecord(s.journal.Append, d)
}

// markRenamed records that a file must never be delivered again. It requires mutex.
func (s *Store) markRenamed(d *delivery) {
	d.file.delivery = d
	d.file.err = nil
	s.setState(d.file, stateRenamed)
	d.file.getDeliverable().mayExist = !d.needsRename()
	delete(s.intents, d.file.ID)
	if d.entry.Outcome == history.Unconfirmed {
		s.markUnconfirmed(d.entry.ID)
	}
	s.reportIfConflict(&d.entry)
}

// reportIfConflict requires mutex.
func (s *Store) reportIfConflict(entry *history.Entry) {
	if entry.Outcome == history.Conflict {
		s.conflictCount++
		s.options.Logger.Warn("path is unavailable, file delivered to the versions directory",
			"path", entry.Path, "destination", s.LocateFile(entry))
	}
}

// logDeliveries makes the renames durable, records them in the history and only then reports them.
// It requires deliveryMutex.
func (s *Store) logDeliveries() error {
	s.mutex.Lock()
	files := s.filesByState[stateRenamed].listSorted()
	s.mutex.Unlock()
	if len(files) == 0 {
		return nil
	}
	ids, err := s.writeHistory(files)
	if err == nil {
		s.dropRepeatedVersions(files)
		s.reportDelivered(custody.NewIDSet(ids...))
	} else {
		err = fmt.Errorf("log %d deliveries: %w", len(files), err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		file.err = err
		if err == nil {
			s.setState(file, stateDelivered)
			s.dependencies.acknowledgeIfReplaced(file.ID, file.delivery.entry.ID)
			s.dependencies.wakeDependents(file)
			s.workers.Go(func() { s.removeDelivered(file) })
		}
	}
	s.stateChanged.Broadcast()
	return err
}

// removeDelivered runs beside the deliverer, because removing gigabytes of parity can take seconds.
func (s *Store) removeDelivered(file *stagedFile) {
	if file.delivery != nil {
		s.retirePrefixes(file.delivery)
	}
	if err := file.removePayloads(); err != nil {
		s.options.Logger.Warn("payload of a delivered file stays in staging until the next start", "file", file.ID, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setState(file, stateRemoved)
}

func (s *Store) writeHistory(files []*stagedFile) (ids []manifest.FileID, err error) {
	directories := directorySet{}
	for _, file := range files {
		if entry := &file.delivery.entry; entry.Outcome != history.Duplicate {
			directories[s.layout.deliveryPath(entry).parent()] = true
		}
	}
	if err := errors.Join(s.syncDirectories(directories), s.fs.SyncDirectory(s.layout.stagingDirectory())); err != nil {
		return nil, err
	}
	for _, file := range files {
		if err := s.saveUnconfirmedEntry(&file.delivery.entry); err != nil {
			return nil, err
		}
		if err := s.history.Append(file.delivery.entry); err != nil {
			return nil, err
		}
		ids = append(ids, file.delivery.entry.ID)
	}
	return ids, s.history.Sync()
}

func (s *Store) reportDelivered(ids custody.IDSet) {
	s.mutex.Lock()
	s.delivered = s.delivered.Union(ids)
	s.mutex.Unlock()
	s.options.Observer.MarkDelivered(ids)
	s.deliveryEvents.Notify()
}
