package base

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"courier/internal/api"
	"courier/internal/role"
	"courier/internal/storage/history"
)

const (
	// backlogCheckInterval and backlogPauseFactor keep the search for lost files to 1% of the time.
	backlogCheckInterval = 15 * time.Second
	backlogPauseFactor   = 100
)

// checkBacklog keeps s.possiblyLost at the lost files, until ctx ends.
func (s *Service) checkBacklog(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		if lost, err := s.deliveries.SelectLost(ctx, s.Node.ListUnarchived()); err == nil {
			s.possiblyLost.Store(&lost)
			s.hasCheckedBacklog.Store(true)
		}
		select {
		case <-ctx.Done():
		case <-time.After(max(backlogCheckInterval, min(backlogPauseFactor*time.Since(start), time.Hour))):
		}
	}
}

// ListLost implements [role.Service]. A page must not examine a whole upload backlog, so a file that
// vanishes while the base runs is listed only once the hook or checkBacklog has missed it.
func (s *Service) ListLost(ctx context.Context, query api.FileQuery) (files []api.File, err error) {
	filter, err := role.ParseFileQuery(s.resolveDestination(query))
	if err != nil {
		return nil, err
	}
	unarchived, archival := s.Node.ListUnarchived(), s.Node.GetArchival()
	presumedPresent := unarchived.Subtract(*s.possiblyLost.Load()).Subtract(s.deliveries.ListNotified())
	lost, err := s.deliveries.SelectLost(ctx, unarchived.Subtract(presumedPresent))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The files of an unmounted disk are missing too.
		return nil, err
	}
	for id := range lost.All() {
		entry, err := s.history.GetEntry(id)
		if err != nil {
			return nil, err
		} else if entry != nil && entry.Outcome != history.Duplicate && filter.Matches(id, entry.AcceptedAt, entry.Path) {
			files = append(files, s.describeDelivery(archival, entry))
		}
	}
	return files, nil
}

// listLostIDs implements [api.LostFilesEndpoint].
func (s *Service) listLostIDs(ctx context.Context, _ api.Empty, emit func(string) error) error {
	lost, err := s.deliveries.SelectLost(ctx, s.Node.ListUnarchived())
	if err != nil {
		return err
	}
	for id := range lost.All() {
		if err := emit(id.String()); err != nil {
			return err
		}
	}
	return nil
}
