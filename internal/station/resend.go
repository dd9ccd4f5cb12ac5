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
	requested = requested.Union(s.resolveQueries(ctx))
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

// resolveQueries returns the files that the base's queries select. It scans the history once for each query.
func (s *Service) resolveQueries(ctx context.Context) (selected custody.IDSet) {
	var queries []custody.ResendQuery
	s.Node.WithState(func(state *node.State) { queries = state.Ledger.ListResendQueries(s.Identity.ID) })
	previous := s.queryMatches
	s.queryMatches = map[string]custody.IDSet{}
	for _, query := range queries {
		matches, isResolved := previous[string(query.SealedToStation)]
		if !isResolved {
			ids, err := s.findMatches(ctx, query)
			if err != nil {
				s.Logger.Warn("cannot resolve a query of the base", "error", err)
			}
			matches = custody.NewIDSet(ids...)
		}
		s.queryMatches[string(query.SealedToStation)] = matches
		selected = selected.Union(matches)
	}
	return selected
}

func (s *Service) findMatches(ctx context.Context, query custody.ResendQuery) (ids []manifest.FileID, err error) {
	filter, err := s.openFilter(query.SealedToStation)
	if err != nil {
		return nil, err
	}
	err = s.store.ListFiles(ctx, filter, func(file *store.File) error {
		if query.Files.Contains(file.ID) {
			ids = append(ids, file.ID)
		}
		return nil
	})
	return ids, err
}
