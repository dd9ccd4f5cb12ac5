package station

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/custody"
	"courier/internal/station/store/backlog"
)

// memberDays has the pending members by their dates. Each member is examined once in a run.
type memberDays struct {
	lock     *semaphore.Weighted // a mutex for which a contact need not wait
	examined custody.IDSet
	byDate   map[string]custody.IDSet
}

// listMemberDays returns the pending members by each date on which they count, in a map that never changes.
// After an error, the next call
// goes on where this one has stopped.
func (s *Service) listMemberDays(ctx context.Context) (map[string]custody.IDSet, error) {
	days := &s.memberDays
	if err := days.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer days.lock.Release(1)
	pending := s.store.Members().GetPendingIDs()
	if pending.Equal(days.examined) {
		return days.byDate, nil
	}
	var examined custody.IDSetBuilder
	added, datesByHours := idsByDate{}, map[[2]time.Time][]string{}
	err := s.store.Members().VisitSpans(ctx, pending.Subtract(days.examined), func(span backlog.Span) {
		hours := [2]time.Time{span.AcceptedAt.UTC().Truncate(time.Hour), span.ModifiedAt.UTC().Truncate(time.Hour)}
		if datesByHours[hours] == nil {
			datesByHours[hours] = listDates(span.AcceptedAt, span.ModifiedAt, 0)
		}
		added.addRange(span.First, span.Count, datesByHours[hours])
		examined.AddRange(span.First, span.Count)
	})
	settled := days.examined.Subtract(pending)
	for date, ids := range days.byDate {
		added.getBuilder(date).AddSet(ids.Subtract(settled))
	}
	days.byDate, days.examined = added.build(), days.examined.Subtract(settled).Union(examined.Build())
	return days.byDate, err
}
