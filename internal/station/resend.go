package station

import (
	"context"
	"errors"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/station/store"
)

// resendRequestedFiles attempts each requested file once, or until there is space for it.
func (s *Service) resendRequestedFiles(ctx context.Context) {
	var requested custody.IDSet
	s.Node.WithState(func(state *node.State) { requested = state.Ledger.GetRequest(s.Identity.ID).Resend })
	for id := range s.resendResults.Range {
		if !requested.Contains(id.(manifest.FileID)) {
			s.resendResults.Delete(id)
		}
	}
	for id := range requested.All() {
		if _, isAttempted := s.resendResults.Load(id); isAttempted {
			continue
		}
		file, err := s.store.Resend(ctx, id, uint8(s.Config.LossTolerance))
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, piece.ErrQuotaExceeded) || errors.Is(err, store.ErrPending):
			continue
		case err != nil:
			s.Logger.Warn("cannot send a requested file again", "file_id", id, "error", err)
		case file != nil:
			s.Logger.Info("accepted a requested file again", "path", file.Path, "file_id", file.ID)
		}
		s.resendResults.Store(id, err)
	}
}
