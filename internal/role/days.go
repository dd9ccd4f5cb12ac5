package role

import (
	"context"
	"maps"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/storage/history"
)

// ListDays implements [api.DaysEndpoint]. The counts cover the files that match query. The states cover
// all files of its pattern and station, because hiding a pending file must not make its day complete.
func ListDays(ctx context.Context, service Service, query api.FileQuery) (days []api.Day, err error) {
	// The reports are read first and the history last. A file that is announced or delivered meanwhile
	// can then neither vanish nor make its day look complete too early.
	reports := readFleetReports(ctx, service, query.Station).selectStation(service.GetCore(), query.Station)
	reports.hasPattern = query.Pattern != ""
	table, missing := dayTable{byDate: map[string]*api.Day{}, start: reports.now}, missingData{}
	scope := api.FileQuery{Pattern: query.Pattern, PatternMode: query.PatternMode, Station: query.Station}
	err = readMissingData(ctx, service, scope, func(api.File) missingData { return missing }, func(file api.File) {
		if query.MatchesState(&file) {
			table.addFile(file)
		}
	})
	if err != nil {
		return nil, err
	}
	isFiltered := query != api.FileQuery{Station: query.Station}
	if isFiltered {
		err = table.addDelivered(ctx, service, query)
	} else {
		err = table.addDayTotals(ctx, service, query.Station)
	}
	if err != nil {
		return nil, err
	}

	for _, omission := range reports.omissions {
		if omission.PendingCount > 0 && !isFiltered {
			table.ensureDay(omission.Date).PendingFiles += omission.PendingCount
			if group := missing[omission.Date][causePending]; group != nil {
				group.fileCount += omission.PendingCount
			}
		}
	}
	table.extendStart(query.Since)
	table.extendStart(reports.oldest.coveredUntil)
	for _, date := range table.listDates(reports.now) {
		day := *table.ensureDay(date)
		isEmpty := day == api.Day{Date: date}
		if reason := missing.describeDate(date); reason != "" {
			day.State, day.Reason = api.DayIncomplete, reason
		} else {
			day.State, day.Reason = reports.judgeDate(date, isEmpty)
		}
		if overlapsPeriod(date, query) && (!isEmpty || !isFiltered || day.State != api.DayComplete) {
			days = append(days, day)
		}
	}
	return days, nil
}

// readMissingData adds each file of scope that makes a day incomplete to the result of selectData. It also visits the undelivered ones.
func readMissingData(ctx context.Context, service Service, scope api.FileQuery, selectData func(api.File) missingData, visit func(api.File)) error {
	err := listUndelivered(ctx, service, scope, func(file api.File) {
		selectData(file).addUndelivered(file)
		visit(file)
	})
	if err != nil {
		return err
	}
	lost, err := service.ListLost(ctx, scope)
	if err != nil {
		return err
	}
	for _, file := range lost {
		selectData(file).addLost(file)
	}
	unfinished, err := service.ListUnfinished(scope)
	for _, file := range unfinished {
		selectData(file).addUnfinished(file)
	}
	return err
}

// listUndelivered visits the files of scope that are neither delivered nor ignored. It reads only the days
// of the history that have expiries.
func listUndelivered(ctx context.Context, service Service, scope api.FileQuery, visit func(api.File)) error {
	pending := scope
	pending.OmitsHistory = true
	if scope == (api.FileQuery{}) {
		pending.Grouping = api.GroupByDates
	}
	queries := []api.FileQuery{pending}
	for _, start := range listDaysWithExpiries(service) {
		expired := scope
		expired.State, expired.Since, expired.Until = fleet.FileExpired, start, start.AddDate(0, 0, 1)
		queries = append(queries, expired)
	}
	for _, query := range queries {
		err := service.ListFiles(ctx, query, func(file api.File) error {
			if file.State != fleet.FileDelivered && file.State != fleet.FileIgnored && file.Reason != api.ResentReason {
				visit(file)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listDaysWithExpiries returns the starts of those days. Only a station has any.
func listDaysWithExpiries(service Service) (starts []time.Time) {
	for _, total := range service.ListDayTotals() {
		if total.Outcome == history.Expired {
			starts = append(starts, total.GetStart())
		}
	}
	return starts
}

func overlapsPeriod(date string, query api.FileQuery) bool {
	isBeforeEnd := query.Until.IsZero() || date <= api.FormatDate(query.Until.Add(-time.Nanosecond))
	return date == "" || date >= api.FormatDate(query.Since) && isBeforeEnd
}

// dayTable counts files by [api.Day.Date].
type dayTable struct {
	byDate map[string]*api.Day
	// start is when the list of days begins.
	start time.Time
}

func (t *dayTable) ensureDay(date string) *api.Day {
	if t.byDate[date] == nil {
		t.byDate[date] = &api.Day{Date: date}
	}
	return t.byDate[date]
}

func (t *dayTable) extendStart(instant time.Time) {
	if !instant.IsZero() && instant.Before(t.start) {
		t.start = instant
	}
}

func (t *dayTable) addFile(file api.File) {
	t.extendStart(file.GetStart())
	for _, date := range file.ListDates() {
		t.ensureDay(date).AddFile(file)
	}
}

func (t *dayTable) addDelivered(ctx context.Context, service Service, query api.FileQuery) error {
	query.SkipsVersionLookup = true
	return service.ListFiles(ctx, query, func(file api.File) error {
		if file.State == fleet.FileDelivered {
			t.addFile(file)
		}
		return nil
	})
}

// addDayTotals is addDelivered for a query without a filter, for which the history's totals replace a scan.
func (t *dayTable) addDayTotals(ctx context.Context, service Service, stationName string) error {
	var day *api.Day
	station, dayNumber, hasExpiry := fleet.ComputeNodeID(stationName), 0, false
	for _, total := range service.ListDayTotals() {
		hasExpiry = hasExpiry || total.Outcome == history.Expired
		if stationName != "" && total.Station != station || total.Outcome == history.Expired {
			continue
		}
		if day == nil || total.Day != dayNumber {
			t.extendStart(total.GetStart())
			day, dayNumber = t.ensureDay(api.FormatDate(total.GetStart())), total.Day
		}
		day.DeliveredFiles += total.FileCount
		day.DeliveredBytes += total.SizeBytes
	}
	// A delivery can overtake an expiry, which only the file list shows. A restored base knows deliveries that its history lacks.
	return t.addDelivered(ctx, service, api.FileQuery{Station: stationName, State: fleet.FileDelivered, HasExpiry: true, OmitsHistory: !hasExpiry})
}

// listDates returns every date from t.start to now, and the others that have files, in ascending order. Of
// earlier dates it keeps only the last, so that the modification times of an old archive add no rows.
func (t *dayTable) listDates(now time.Time) []string {
	firstDate := api.FormatDate(t.start.AddDate(0, 0, -1))
	dates := slices.AppendSeq(api.ListDatesBetween(t.start, now), maps.Keys(t.byDate))
	dates = slices.DeleteFunc(dates, func(date string) bool { return date != "" && date < firstDate })
	slices.Sort(dates)
	return slices.Compact(dates)
}
