package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"courier/internal/storage/buffer"
)

// Intervals count calls of Maintain, of which there is about one a second.
const (
	maxRetryIntervalCalls = 60
	scrubIntervalCalls    = 24 * 60 * 60

	scrubBytesPerCall = 4 << 20

	// A compaction stops the deliveries, so beside minBusyFileCount staged files it waits for maxBusyJournalBytes.
	minBusyFileCount    = 1024
	maxBusyJournalBytes = 32 << 20
)

type maintenanceState struct {
	mutex              sync.Mutex
	retryIntervalCalls int
	callsUntilRetry    int
	compactedBytes     int64 // the journal's size after its last compaction
	callsUntilScrub    int
	scrubQueue         []*stagedFile
	scrubStripe        int // the next stripe of scrubQueue[0]
}

// Maintain implements [piece.Store]. It retries failed deliveries, repairs the history, compacts
// the journal and scrubs staged blocks. With nothing to do it writes nothing.
func (s *Store) Maintain(ctx context.Context, isIdle bool) error {
	m := &s.maintenance
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s.codec.Maintain()
	s.retryCutOffFiles()
	s.retryEvictedExpansions()
	s.dependencies.retryIncrements()
	s.dependencies.reportUnusable()
	s.notifier.ReportHook()
	err := errors.Join(s.deliveries.Maintain(), s.reviewUndecided(), s.chains.updateBudget(), s.removeIdlePrefixes())

	s.mutex.Lock()
	hasFailures, needsCompaction, isBusy := s.findDeliveryError() != nil, s.needsCompaction, len(s.files) >= minBusyFileCount && !isIdle
	s.mutex.Unlock()
	if space, spaceErr := s.fs.GetSpace(s.layout.OutputDirectory); spaceErr != nil || space.FreeBytes == 0 {
		// No attempt can succeed, and GetSummary reports why. The first retry afterwards is immediate.
		m.retryIntervalCalls, m.callsUntilRetry = 0, 0
		return err
	}
	if needsCompaction || s.journal.IsCompactionDue(m.compactedBytes) && (!isBusy || s.journal.Size() >= maxBusyJournalBytes) {
		err = errors.Join(err, s.compactJournal())
		m.compactedBytes = s.journal.Size()
	}
	if m.isRetryDue(hasFailures) {
		s.retryFailures()
	}
	s.chains.startAbandonedFiles(isIdle)
	if !isIdle {
		return err
	}
	return errors.Join(err, s.commitChanges(), s.scrubBlocks(ctx))
}

func (s *Store) retryFailures() {
	s.deliveries.LockTree()
	defer s.deliveries.UnlockTree()
	if s.deliveries.LogRenamed() == nil { // otherwise no file can be delivered, and GetSummary reports why
		s.retryFiles(statePostponed)
	}
}

// isRetryDue backs off exponentially, because a retry reads every postponed file.
func (m *maintenanceState) isRetryDue(hasFailures bool) bool {
	if !hasFailures {
		m.retryIntervalCalls, m.callsUntilRetry = 0, 0
		return false
	}
	if m.callsUntilRetry--; m.callsUntilRetry > 0 {
		return false
	}
	m.retryIntervalCalls = min(max(1, 2*m.retryIntervalCalls), maxRetryIntervalCalls)
	m.callsUntilRetry = m.retryIntervalCalls
	return true
}

// scrubBlocks finds damage while relays that could replace the block are still to come. Assembly
// would find it too, but only after the base has declined their pieces.
func (s *Store) scrubBlocks(ctx context.Context) error {
	m := &s.maintenance
	if m.callsUntilScrub--; m.callsUntilScrub <= 0 && len(m.scrubQueue) == 0 {
		s.mutex.Lock()
		m.scrubQueue, m.callsUntilScrub = slices.Collect(maps.Values(s.files)), scrubIntervalCalls
		s.mutex.Unlock()
	}
	for readBytes := 0; readBytes < scrubBytesPerCall && len(m.scrubQueue) > 0 && ctx.Err() == nil; {
		file, stripe := m.scrubQueue[0], m.scrubStripe
		if m.scrubStripe++; m.scrubStripe == file.StripeCount() {
			m.scrubQueue[0] = nil
			m.scrubQueue, m.scrubStripe = m.scrubQueue[1:], 0
		}
		stripeBytes, err := s.scrubStripe(file, stripe)
		if err != nil {
			return err
		}
		readBytes += stripeBytes
	}
	return nil
}

// scrubStripe skips a file that is on its way to delivery.
func (s *Store) scrubStripe(file *stagedFile, stripe int) (readBytes int, err error) {
	s.mutex.Lock()
	isAccessible := s.beginAccess(file)
	s.mutex.Unlock()
	if !isAccessible {
		return 0, nil
	}
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.endAccess(file)
	}()
	return s.checkStripe(file, stripe)
}

// checkStripe discards the damaged blocks of a stripe. The caller assembles the file or has begun an access.
func (s *Store) checkStripe(file *stagedFile, stripe int) (readBytes int, err error) {
	for _, p := range s.listPieces(file) {
		content, err := s.loadBlock(file, p, stripe)
		if err != nil {
			return readBytes, err
		}
		if content != nil {
			readBytes += len(content)
			buffer.Release(content)
		}
	}
	return readBytes, nil
}
