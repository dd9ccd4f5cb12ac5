package station

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/station/store"
	"courier/internal/storage/concurrency"
)

// resendRetry is when a failed resend is attempted again. Its source's disk may only be unmounted.
type resendRetry struct {
	backoff   concurrency.Backoff
	dueUptime time.Duration
}

func (s *Service) scheduleResendRetry(id manifest.FileID, cause error) {
	retry, hasFailedBefore := s.resendRetries[id]
	if !hasFailedBefore {
		s.Logger.Warn("cannot send a requested file again", "file_id", id, "error", cause)
		retry.backoff = concurrency.Backoff{Min: 5 * time.Second, Max: 6 * time.Hour}
	}
	retry.dueUptime = s.Clock.Uptime() + retry.backoff.NextDelay()
	s.resendRetries[id] = retry
}

// resendRequestedFiles attempts each requested file that has not succeeded and is due.
func (s *Service) resendRequestedFiles(ctx context.Context) {
	var requested custody.IDSet
	s.Node.WithState(func(state *node.State) { requested = state.Ledger.GetRequest(s.Identity.ID).Resend.SelectFiles() })
	requested = requested.Union(s.resolveQueries(ctx))
	expired := s.store.GetStatistics().Expired
	mayHaveExpiredAnswers := expired != s.expiredAtResend
	s.expiredAtResend = expired
	for id, result := range s.resendResults.Range {
		if result == nil && mayHaveExpiredAnswers || !requested.Contains(id.(manifest.FileID)) {
			s.resendResults.Delete(id)
			delete(s.resendRetries, id.(manifest.FileID))
		}
	}
	for id := range requested.All() {
		if result, isAttempted := s.resendResults.Load(id); isAttempted && (result == nil || s.Clock.Uptime() < s.resendRetries[id].dueUptime) {
			continue
		}
		file, err := s.store.Resend(ctx, id, uint8(s.Config.LossTolerance), s.precedesRestore)
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, piece.ErrQuotaExceeded) || errors.Is(err, store.ErrPending):
			continue
		case errors.Is(err, store.ErrUnknownFile):
			err = errors.New(catalogue.ReasonUnknownFile + id.String())
			s.scheduleResendRetry(id, err)
		case err != nil:
			s.scheduleResendRetry(id, err)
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
	previous, current := *s.queryMatches.Load(), map[string]custody.IDSet{}
	for _, query := range queries {
		matches, isResolved := previous[string(query.SealedToStation)]
		if !isResolved {
			ids, err := s.findMatches(ctx, query)
			if ctx.Err() != nil {
				return selected
			} else if err != nil {
				s.Logger.Warn("cannot resolve a query of the base", "error", err)
			}
			matches = custody.NewIDSet(ids...)
		}
		current[string(query.SealedToStation)] = matches
		selected = selected.Union(matches)
	}
	s.queryMatches.Store(&current)
	return selected
}

// mayMatchQuery reports whether an open query selects id. One that is not resolved yet may select any of its files.
func (s *Service) mayMatchQuery(self *node.Node, id manifest.FileID) bool {
	var queries []custody.ResendQuery
	self.WithState(func(state *node.State) { queries = state.Ledger.ListResendQueries(s.Identity.ID) })
	return slices.ContainsFunc(queries, func(query custody.ResendQuery) bool {
		matches, isResolved := (*s.queryMatches.Load())[string(query.SealedToStation)]
		return matches.Contains(id) || !isResolved && query.Files.Contains(id)
	})
}

func (s *Service) findMatches(ctx context.Context, query custody.ResendQuery) (ids []manifest.FileID, err error) {
	selector, err := s.openSelector(query.SealedToStation)
	if err != nil {
		return nil, err
	}
	filter, err := selector.ParseFilter()
	if err != nil {
		return nil, err
	}
	hasContent := selector.CompileContents()
	err = s.store.ListFiles(ctx, filter, func(file *store.File) error {
		if query.Files.Contains(file.ID) && hasContent(&file.Entry) {
			ids = append(ids, file.ID)
		}
		return nil
	})
	return ids, err
}

// listResentEntries reports the delivered resends of the requested and the expired files. Only publishExceptions calls it.
func (s *Service) listResentEntries() []catalogue.Entry {
	ofExpired, resendIDs := s.publisher.exceptions.resendsOfExpired, map[manifest.FileID]manifest.FileID{}
	maps.Copy(resendIDs, ofExpired)
	delivered := s.Node.ListDelivered()
	for key := range s.resendResults.Range {
		id := key.(manifest.FileID)
		if resendID, isResent := s.store.FindResend(id); isResent {
			resendIDs[id] = resendID
			if ofExpired != nil && !delivered.Contains(id) { // The report must outlast the request.
				ofExpired[id] = resendID
			}
		}
	}
	return catalogue.EncodeResends(resendIDs)
}
