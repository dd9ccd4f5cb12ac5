package station

import (
	"context"
	"reflect"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/station/watch"
)

// preparation tracks the work that a contact causes and that adds files: increments, the resends that the base
// requests, and the refused files for which its acks make room. Each counts for one attempt.
type preparation struct {
	// flushCount is the number of calls of flushIncrements that have not finished.
	flushCount atomic.Int32

	mutex sync.Mutex
	// attemptedResends are those that the last complete call of resendRequestedFiles knew.
	attemptedResends resendRequests
	// scannedSettled are the files that were settled before the last scan for refused files.
	scannedSettled  custody.IDSet
	hasRefusedFiles bool
}

type resendRequests struct {
	files   custody.IDSet
	queries []custody.ResendQuery
}

func (s *Service) readContactCauses() (resends resendRequests, settled custody.IDSet) {
	s.Node.WithState(func(state *node.State) {
		resends = resendRequests{state.Ledger.GetRequest(s.Identity.ID).Resend, state.Ledger.ListResendQueries(s.Identity.ID)}
		settled = state.Ledger.Settled()
	})
	return resends, settled
}

// IsPreparingFiles implements [role.Service].
func (s *Service) IsPreparingFiles() bool {
	resends, settled := s.readContactCauses()
	p, hasAwaitedPayloads := &s.preparation, s.hasAwaitedMembers() || s.isExportDue()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return s.store.IsSalvaging() || hasAwaitedPayloads || p.flushCount.Load() > 0 || !resends.files.Equal(p.attemptedResends.files) ||
		!reflect.DeepEqual(resends.queries, p.attemptedResends.queries) || p.hasRefusedFiles && !settled.Equal(p.scannedSettled)
}

// attemptResends calls resendRequestedFiles, and records which requests it has seen.
func (s *Service) attemptResends(ctx context.Context) {
	resends, _ := s.readContactCauses()
	s.resendRequestedFiles(ctx)
	s.preparation.mutex.Lock()
	defer s.preparation.mutex.Unlock()
	s.preparation.attemptedResends = resends
}

// retryRefusedFiles scans the watches that have refused files, if files have been settled since its last call.
func (s *Service) retryRefusedFiles(ctx context.Context) {
	_, settled := s.readContactCauses()
	refusing, p := s.noteRefusingWatchers(), &s.preparation
	p.mutex.Lock()
	isDue := !settled.Equal(p.scannedSettled)
	p.mutex.Unlock()
	if !isDue || len(refusing) > 0 && !s.isLedgerApplied() {
		return
	}
	for _, watcher := range refusing {
		watcher.ScanAndDrain(ctx)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scannedSettled = settled
}

// noteRefusingWatchers returns the watchers that have refused files, and sets hasRefusedFiles.
func (s *Service) noteRefusingWatchers() (refusing []*watch.Watcher) {
	s.preparation.mutex.Lock()
	defer s.preparation.mutex.Unlock()
	for _, watcher := range s.watchers {
		if watcher.GetSummary().FileCounts[fleet.FileRefused] > 0 {
			refusing = append(refusing, watcher)
		}
	}
	s.preparation.hasRefusedFiles = len(refusing) > 0
	return refusing
}

// isLedgerApplied reports whether the store has released the files that the ledger lists as settled.
func (s *Service) isLedgerApplied() (isApplied bool) {
	s.Node.WithState(func(state *node.State) { isApplied = state.IsFlushed() })
	return isApplied
}

// flushIncrements returns when every watch has stored its increments, or ctx ends.
func (s *Service) flushIncrements(ctx context.Context) {
	defer s.preparation.flushCount.Add(-1)
	var group sync.WaitGroup
	for _, watcher := range s.watchers {
		group.Go(func() { watcher.FlushIncrements(ctx) })
	}
	group.Wait()
	s.publishMatches(ctx) // The contact would otherwise plan the increments at their own priority.
}
