package station

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
)

const (
	// incrementTimeout limits how long a contact waits for the first increments. The rest follow during it.
	incrementTimeout = 500 * time.Millisecond
	// unknownPartLifetime is the time after a restore in which the parts of the earlier store can still arrive.
	unknownPartLifetime = 30 * 24 * time.Hour
)

func (s *Service) isConnected() (isConnected bool) {
	s.Node.WithState(func(state *node.State) {
		isConnected = slices.ContainsFunc(state.Scheduler.Visits(), func(visit custody.Visit) bool { return state.Scheduler.IsConnected(visit.Peer) })
	})
	return isConnected
}

// prepareIncrements lets a contact start with what the growing files have gained.
func (s *Service) prepareIncrements(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, incrementTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, watcher := range s.watchers {
		group.Go(func() { watcher.FlushIncrements(ctx) })
	}
	group.Wait()
}

// serveRefills sends the bases that the base lacks, and expires the parts that can no longer arrive, so
// that the base stops waiting for them and asks for their bytes.
func (s *Service) serveRefills(ctx context.Context) {
	var requested custody.IDSet
	s.Node.WithState(func(state *node.State) { requested = state.Ledger.GetRequest(s.Identity.ID).Resend })
	for id := range requested.Subtract(requested.SelectFiles()).All() {
		err := s.store.RefillBasis(ctx, id)
		if ctx.Err() != nil {
			return
		}
		if err != nil && !errors.Is(err, piece.ErrQuotaExceeded) {
			s.Logger.Warn("cannot send content that the base lacks", "error", err)
		}
	}
	if abandoned := slices.Concat(s.store.ListAbandoned(), s.listOrphanedParts()); len(abandoned) > 0 {
		s.Node.WithState(func(state *node.State) { state.Ledger.Expire(custody.NewIDSet(abandoned...)) })
		if err := s.Node.Flush(); err != nil {
			s.Logger.Warn("cannot save the expiry of lost parts", "error", err)
		}
	}
}

// listOrphanedParts returns the parts of an earlier store that are long overdue, unless one of its files may need them.
func (s *Service) listOrphanedParts() []manifest.FileID {
	restoredAt, now := s.Node.Lineage.GetRestoredAt(), s.Clock.Now()
	if restoredAt.IsZero() || now.Sub(restoredAt) < unknownPartLifetime || now.Sub(s.orphanSearchAt).Abs() < time.Hour {
		return nil
	}
	s.orphanSearchAt = now
	if ids := s.listUnknownIDs(); !slices.ContainsFunc(ids, manifest.FileID.IsFile) {
		return ids
	}
	return nil
}
