package station

import (
	"context"
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/scheduler"
	"courier/internal/storage/statefile"
)

const stallsFormat statefile.Format = "courier stalls 1"

// stallTracker is the state of replaceStalledPayloads between its calls.
type stallTracker struct {
	mutex sync.Mutex
	// stalls is nil until it is loaded.
	stalls         map[manifest.FileID]scheduler.Stall
	ledgerRevision uint64
}

// runStallReviews calls replaceStalledPayloads until ctx ends.
func (s *Service) runStallReviews(ctx context.Context) {
	var nextReviewAt time.Time
	repeatEverySecond(ctx, func() {
		if start := time.Now(); !start.Before(nextReviewAt) {
			s.replaceStalledPayloads(ctx)
			nextReviewAt = start.Add(min(reviewPauseFactor*time.Since(start), maxReviewInterval))
		}
	})
}

// replaceStalledPayloads stores the files again whose pieces deadlock the relays. That verifies their content, and
// reviewDeltas expires an old payload only once its replacement is durable.
func (s *Service) replaceStalledPayloads(ctx context.Context) {
	s.stalls.mutex.Lock()
	defer s.stalls.mutex.Unlock()
	ids := s.updateStalls()
	if len(ids) == 0 || s.Node.IsCatchingUp() || len(s.listUnheardRelays()) > 0 {
		return
	}
	s.review.mutex.Lock()
	defer s.review.mutex.Unlock()
	// The replacement of a delta may exceed the relays, and a delta needs the pieces of its predecessor.
	isInChain := map[manifest.FileID]bool{}
	for _, payload := range s.store.ListDeltaPayloads() {
		if payload.HasReference {
			isInChain[payload.ID] = true
		}
		if payload.Previous != nil {
			isInChain[payload.Previous.ID] = true
		}
	}
	ids = slices.DeleteFunc(ids, func(id manifest.FileID) bool { return isInChain[id] })
	files := s.store.ListPendingPayloads(ids)
	s.store.ReplacePayloads(ctx, ids)
	for _, file := range files {
		if payload := s.store.GetPayload(file.ID); payload != nil && payload.ID != file.PayloadID {
			s.Logger.Info("sending a file again, because its pieces block full relays", "path", file.Path, "file_id", file.ID)
		}
	}
}

// updateStalls returns the payloads whose stall has timed out, or nil if the ledger has not changed since the last call.
func (s *Service) updateStalls() (timedOut []manifest.FileID) {
	t, path := &s.stalls, filepath.Join(role.LocateStore(s.Directory, fleet.RoleStation), "stalls")
	if t.stalls == nil {
		if body, err := stallsFormat.Read(s.FS, path); err != nil || json.Unmarshal(body, &t.stalls) != nil || t.stalls == nil {
			t.stalls = map[manifest.FileID]scheduler.Stall{} // The timeouts start again.
		}
	}
	previous := maps.Clone(t.stalls)
	s.Node.WithState(func(state *node.State) {
		if revision := state.Ledger.Revision(); revision != t.ledgerRevision {
			t.ledgerRevision, timedOut = revision, state.Scheduler.UpdateStalls(t.stalls, state.Now())
		}
	})
	if maps.Equal(previous, t.stalls) {
		return timedOut
	}
	body, err := json.Marshal(t.stalls)
	if err == nil {
		err = stallsFormat.Write(s.FS, path, body)
	}
	if err != nil {
		s.Logger.Warn("cannot save how long files have blocked the relays", "error", err)
	}
	return timedOut
}
