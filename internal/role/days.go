package role

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/storage/history"
)

// ListDays implements [api.DaysEndpoint].
func ListDays(ctx context.Context, service Service, query api.FileQuery) ([]api.Day, error) {
	days := dayTable{}
	if query != (api.FileQuery{Station: query.Station}) {
		err := service.ListFiles(ctx, query, days.addFile)
		return days.listSorted(), err
	}
	// Without a filter the history's totals replace a scan. They are read last, so that a file which is
	// delivered meanwhile still counts as pending instead of vanishing.
	if err := service.ListFiles(ctx, api.FileQuery{Station: query.Station, OmitsHistory: true}, days.addFile); err != nil {
		return nil, err
	}
	var datesWithExpiries []time.Time
	for _, total := range service.ListDayTotals() {
		if query.Station != "" && total.Station != fleet.ComputeNodeID(query.Station) {
			continue
		}
		date := time.Unix(0, 0).UTC().AddDate(0, 0, total.Day)
		if total.Outcome == history.Expired {
			datesWithExpiries = append(datesWithExpiries, date)
			continue
		}
		day := days.ensureDay(date)
		day.DeliveredFiles += total.FileCount
		day.DeliveredBytes += total.SizeBytes
	}
	// A delivery can overtake an expiry, which only the file list shows.
	for _, date := range datesWithExpiries {
		delete(days, date.Format(time.DateOnly))
		if err := service.ListFiles(ctx, api.FileQuery{Station: query.Station, Since: date, Until: date.AddDate(0, 0, 1)}, days.addFile); err != nil {
			return nil, err
		}
	}
	return days.listSorted(), nil
}

// dayTable is indexed by [api.Day.Date].
type dayTable map[string]*api.Day

func (t dayTable) ensureDay(instant time.Time) *api.Day {
	date := ""
	if !instant.IsZero() {
		date = instant.UTC().Format(time.DateOnly)
	}
	if t[date] == nil {
		t[date] = &api.Day{Date: date}
	}
	return t[date]
}

func (t dayTable) addFile(file api.File) error {
	t.ensureDay(cmp.Or(file.AcceptedAt, file.ModifiedAt)).AddFile(file)
	return nil
}

func (t dayTable) listSorted() (days []api.Day) {
	for _, date := range slices.Sorted(maps.Keys(t)) {
		if day := *t[date]; day != (api.Day{Date: date}) {
			days = append(days, day)
		}
	}
	return days
}
