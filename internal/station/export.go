package station

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/node/lineage"
	"courier/internal/station/store"
	"courier/internal/station/store/exports"
	"courier/internal/station/watch"
	"courier/internal/storage/history/export"
)

// Each store answers the takeover of a restored base with an export, until the base has acked its receipt.

const (
	maxExportChunkBytes = 2 << 20
	// exportRetryInterval separates the exports for one request, of which the first has failed or was given up.
	exportRetryInterval = 5 * time.Second
	operationExport     = "export rows"
)

// An exportRequest is what the ledger asks of this store. The zero value asks for nothing.
type exportRequest struct {
	takeover custody.TakeoverID
	// hasRecorded reports that the base has said which rows it has.
	hasRecorded bool
}

// exporter is the state of updateExport.
type exporter struct {
	ids     []manifest.FileID // of the payloads for request
	retryAt time.Duration     // an uptime
	// expiredRevision is that of the ledger at the last call of expireObsoleteExports.
	expiredRevision uint64

	mutex   sync.Mutex
	request exportRequest // that the last call has handled
}

// readExportRequest also reports whether the fleet has had a takeover.
func (s *Service) readExportRequest() (request exportRequest, hasTakeover bool) {
	own := s.Node.Lineage.GetState()
	s.Node.WithState(func(state *node.State) {
		latest, health := state.Ledger.GetTakeover(), state.Ledger.GetHealth(state.Scheduler.BaseID())
		if hasTakeover = latest != nil; !hasTakeover {
			return
		}
		acked := state.Ledger.Delivered()
		hasReceipt := slices.ContainsFunc(own.Epochs, func(epoch fleet.Epoch) bool {
			return acked.Contains(export.GetReceiptID(s.Identity.ID, epoch, latest.ID()))
		})
		if !hasReceipt && (health == nil || health.SupportsBundles()) {
			request = exportRequest{latest.ID(), !state.Ledger.GetRecorded(latest.ID(), s.Identity.ID).Files.IsEmpty()}
		}
	})
	return request, hasTakeover
}

// isExportDue reports whether updateExport has yet to see the present request.
func (s *Service) isExportDue() bool {
	request, _ := s.readExportRequest()
	s.exporter.mutex.Lock()
	defer s.exporter.mutex.Unlock()
	return request != s.exporter.request && request != exportRequest{}
}

// runExports calls updateExport after each new fact, and every second, until ctx ends.
func (s *Service) runExports(ctx context.Context) {
	for ctx.Err() == nil {
		s.Node.ReportResult(operationExport, s.updateExport(ctx))
		select {
		case <-ctx.Done():
		case <-s.Node.Takeovers:
		case <-time.After(time.Second):
		}
	}
}

// updateExport makes the store offer the export that the ledger asks for, and no other.
func (s *Service) updateExport(ctx context.Context) (err error) {
	e := &s.exporter
	request, hasTakeover := s.readExportRequest()
	if !hasTakeover {
		return nil
	}
	settled, acked := s.Node.ListSettled(), s.Node.ListDelivered()
	isLost := func(id manifest.FileID) bool {
		return !acked.Contains(id) && (settled.Contains(id) || !s.store.Exports().HasExport(id))
	}
	hasFailed := slices.ContainsFunc(e.ids, isLost) || acked.ContainsAll(custody.NewIDSet(e.ids...))
	if request == e.request && (!hasFailed || s.Clock.Uptime() < e.retryAt) {
		return s.store.Exports().RemoveExports(settled.Contains)
	}
	if err = s.store.Exports().RemoveExports(func(manifest.FileID) bool { return true }); request != (exportRequest{}) {
		e.ids, err = s.store.Exports().ExportRows(ctx, s.planExport(request))
		e.retryAt = s.Clock.Uptime() + exportRetryInterval
	} else {
		e.ids, err = nil, errors.Join(err, s.expireObsoleteExports())
	}
	e.mutex.Lock()
	hasChanged := e.request != request
	e.request = request
	e.mutex.Unlock()
	if hasChanged { // A contact may now be done.
		s.Node.WithState((*node.State).NotifyChange)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// planExport selects the versions that the base may lack, and that an earlier base can have delivered.
func (s *Service) planExport(request exportRequest) exports.Request {
	known, own := s.store.ListKnownIDs(), s.Node.Lineage.GetState()
	options := exports.Request{
		Summary:       export.Summary{Takeover: request.takeover, Vouched: s.selectVouched(known, own), WasRestored: !own.RestoredAt.IsZero()},
		LossTolerance: uint8(s.Config.LossTolerance), IsUnchanged: s.isUnchangedSinceRestore, IsObsolete: func() bool {
			current, _ := s.readExportRequest()
			return current != request
		},
	}
	s.Node.WithState(func(state *node.State) {
		recorded := state.Ledger.GetRecorded(request.takeover, s.Identity.ID)
		options.Files = state.Ledger.SubtractCleared(request.takeover, known.Subtract(recorded.Files))
		if options.WasRestored && len(s.watchers) > 0 { // These files or their hooks may wait for [export.Chunk.Unchanged].
			cleared := state.Ledger.SelectClearedBacklog(request.takeover, s.Identity.ID, known.Subtract(state.Ledger.Settled()))
			options.Files = options.Files.Union(known.Intersect(recorded.Unarchived).Union(cleared).Subtract(options.Vouched))
		}
		options.MaxChunkBytes = min(maxExportChunkBytes, s.limitBundlingPolicy(state).MaxBundleBytes)
		// As the oldest payload it needs no room beside it on a relay, which may be full of files that wait for it.
		options.AcceptedAt = state.Now()
		for pending := range state.Scheduler.Files() {
			options.AcceptedAt = min(options.AcceptedAt, pending.AcceptedAt-1)
		}
	})
	return options
}

// selectVouched returns [export.Summary.Vouched].
func (s *Service) selectVouched(known custody.IDSet, own lineage.State) custody.IDSet {
	vouched := custody.NewEpochSet(s.Identity.ID, s.Node.Epoch)
	if own.RestoredAt.IsZero() {
		return vouched.Union(known)
	}
	var sinceRestore custody.IDSetBuilder
	for _, epoch := range own.Epochs {
		sinceRestore.AddSet(custody.NewEpochSet(s.Identity.ID, epoch))
	}
	return vouched.Union(known.Intersect(sinceRestore.Build()))
}

// isUnchangedSinceRestore selects [export.Chunk.Unchanged].
func (s *Service) isUnchangedSinceRestore(version *store.File) bool {
	return len(s.watchers) > 0 && s.precedesRestore(version.GetPosition()) &&
		slices.ContainsFunc(s.watchers, func(watcher *watch.Watcher) bool { return watcher.IsUnchanged(version) })
}

// expireObsoleteExports frees the relays of the payloads of other runs and takeovers.
func (s *Service) expireObsoleteExports() error {
	var ids []manifest.FileID
	s.Node.WithState(func(state *node.State) {
		if revision := state.Ledger.Revision(); revision != s.exporter.expiredRevision {
			s.exporter.expiredRevision, ids = revision, state.Ledger.ListHeldExports(s.Identity.ID)
		}
	})
	if len(ids) == 0 {
		return nil
	}
	return s.publishExpiry(ids, nil)
}
