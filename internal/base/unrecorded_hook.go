package base

import (
	"context"
	"time"

	"courier/internal/custody"
)

// minUnrecordedSearchInterval is the time after which the base finds files that an operator has copied back.
const minUnrecordedSearchInterval = 10 * time.Minute

// An unrecordedSearch schedules the searches of the output tree for deliveries that the history lacks.
type unrecordedSearch struct {
	awaited custody.IDSet // at the last search
	dueAt   time.Time
}

// listUnrecordedForHook returns the unarchived files that the history lacks. It waits for each station's answer to
// the takeover, which also brings that station's news of uploads.
func (s *Service) listUnrecordedForHook() (awaited custody.IDSet) {
	if s.hook == nil || !s.Node.WasRestored() {
		return awaited
	}
	unarchived := s.store.ListUnrecorded().Intersect(s.Node.ListUnarchived())
	for _, station := range unarchived.ListStations() {
		if answer, _ := s.Node.GetTakeoverAnswer(station); answer.HasClearance {
			awaited = awaited.Union(unarchived.SelectStation(station))
		}
	}
	return awaited
}

// requestUnrecordedFiles searches the output tree if that is due, and asks the stations for what it finds.
func (s *Service) requestUnrecordedFiles(ctx context.Context, search *unrecordedSearch) {
	awaited, start := s.listUnrecordedForHook(), time.Now()
	if awaited.IsEmpty() || awaited.Subtract(search.awaited).IsEmpty() && start.Before(search.dueAt) {
		return
	}
	if err := s.store.FindUnrecordedFiles(ctx, awaited); err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot search the output directory for unrecorded deliveries", "error", err)
	}
	search.awaited, search.dueAt = awaited, time.Now().Add(max(minUnrecordedSearchInterval, backlogPauseFactor*time.Since(start)))
	s.refreshConfirmationQueries()
}
