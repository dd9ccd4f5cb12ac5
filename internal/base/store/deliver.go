package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const (
	// Other programs change the output tree at any time, so a delivery whose plan turns out to be
	// outdated is planned again. After maxNameConflicts it goes to the versions directory.
	maxDeliveryAttempts = 32
	maxNameConflicts    = 3
)

// A delivery is the plan for one verified file.
type delivery struct {
	file  *stagedFile // nil if recovery found only the intent
	entry history.Entry
	// superseded is the earlier version that occupies the destination, if any.
	superseded    *history.Entry
	attemptCount  int
	conflictCount int
	err           error
}

// deliverFiles delivers verified files whose payloads are durable. It requires commitMutex.
func (s *Store) deliverFiles(files []*stagedFile) (firstErr error) {
	var queue []*delivery
	s.mutex.Lock()
	for _, file := range files {
		if file.isVerified {
			queue = append(queue, &delivery{file: file})
		}
	}
	s.mutex.Unlock()

	// Plans rely on the history, so none is made while it lacks a delivery.
	err := s.logDeliveries()
	for err == nil && len(queue) > 0 {
		if err = s.layout.checkMounted(s.fs); err != nil {
			break
		}
		var batch []*delivery
		batch, queue = s.planBatch(queue)
		s.publishBatch(batch)
		s.mutex.Lock()
		for _, d := range batch {
			switch {
			case d.err == nil:
				s.markUnlogged(d)
			case d.countAttempt():
				queue = append(queue, d)
			default:
				firstErr = cmp.Or(firstErr, s.postponeDelivery(d.file, d.err))
			}
		}
		s.mutex.Unlock()
		err = s.logDeliveries()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range queue {
		firstErr = cmp.Or(firstErr, s.postponeDelivery(d.file, err))
	}
	return cmp.Or(firstErr, err)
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
	batch = slices.DeleteFunc(slices.Clone(batch), func(d *delivery) bool { return d.err != nil || d.entry.Outcome == history.Duplicate })
	runStep := func(step func(*delivery) error) {
		for _, d := range batch {
			if d.err == nil {
				d.err = step(d)
			}
		}
	}
	runStep(s.appendIntent)
	journalErr := s.journal.Sync()
	runStep(func(*delivery) error { return journalErr })

	directories := directorySet{}
	runStep(func(d *delivery) error { return s.prepareDestination(d, directories) })
	directoryErr := s.syncDirectories(directories)
	runStep(func(*delivery) error { return directoryErr })

	runStep(s.publishFile)
}

func (s *Store) appendIntent(d *delivery) error {
	s.mutex.Lock()
	s.intents[d.entry.ID] = true
	s.mutex.Unlock()
	return appendIntentRecord(s.journal.Append, d.entry)
}

// markUnlogged records that a file must never be delivered again. It requires mutex.
func (s *Store) markUnlogged(d *delivery) {
	s.unlogged[d.entry.ID] = d
	delete(s.intents, d.entry.ID)
	if d.entry.Outcome == history.Conflict {
		s.conflictCount++
	}
	if d.file != nil {
		s.detachFile(d.file)
		d.file.data.mayExist = d.entry.Outcome == history.Duplicate
	}
}

// postponeDelivery leaves a complete file for Maintain, which verifies it again. It returns cause
// with context, and requires mutex.
func (s *Store) postponeDelivery(file *stagedFile, cause error) error {
	file.isVerified, file.needsAssembly = false, true
	s.needsCompaction = s.needsCompaction || s.intents[file.ID]
	s.failures[file.ID] = fmt.Errorf("deliver %q (%s): %w", file.secret.Path, file.ID, cause)
	return s.failures[file.ID]
}

// logDeliveries makes the renames durable, records them in the history and only then reports them.
// It requires commitMutex.
func (s *Store) logDeliveries() error {
	if len(s.unlogged) == 0 {
		return nil
	}
	deliveries := s.unlogged
	ids := slices.SortedFunc(maps.Keys(deliveries), manifest.FileID.Compare)
	err := s.writeHistory(ids)
	s.mutex.Lock()
	if s.loggingErr = err; err == nil {
		s.unlogged = map[manifest.FileID]*delivery{}
	}
	s.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("log %d deliveries: %w", len(ids), err)
	}
	s.reportDelivered(ids)
	for _, d := range deliveries {
		if d.entry.Outcome == history.Conflict {
			s.options.Logger.Warn("path is unavailable, file delivered to the versions directory",
				"path", d.entry.Path, "destination", s.layout.LocateFile(&d.entry))
		}
		if d.file != nil {
			err = cmp.Or(err, d.file.removePayloads())
		}
	}
	return err
}

func (s *Store) writeHistory(ids []manifest.FileID) error {
	directories := directorySet{}
	for _, d := range s.unlogged {
		if d.entry.Outcome != history.Duplicate {
			directories[s.layout.deliveryPath(&d.entry).parent()] = true
		}
	}
	if err := errors.Join(s.syncDirectories(directories), s.fs.SyncDirectory(s.layout.stagingDirectory())); err != nil {
		return err
	}
	for _, id := range ids {
		if err := s.history.Append(s.unlogged[id].entry); err != nil {
			return err
		}
	}
	return s.history.Sync()
}

func (s *Store) reportDelivered(ids []manifest.FileID) {
	s.mutex.Lock()
	s.delivered = s.delivered.Union(custody.NewIDSet(ids...))
	s.mutex.Unlock()
	s.options.Observer.MarkDelivered(ids)
	s.deliveryEvents.Notify()
}
