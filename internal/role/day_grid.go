package role

import (
	"context"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
)

// ReadDayGrid judges the days of every station as [ListDays] does for one, in one pass.
func ReadDayGrid(ctx context.Context, service Service) (api.DayGrid, error) {
	fleetReports := readFleetReports(ctx, service, "")
	now, c := fleetReports.status.Time, service.GetCore()
	missingByStation, startByStation := map[string]missingData{}, map[fleet.NodeID]time.Time{}
	extendStart := func(station fleet.NodeID, instant time.Time) {
		if start, exists := startByStation[station]; !instant.IsZero() && (!exists || instant.Before(start)) {
			startByStation[station] = instant
		}
	}
	err := readMissingData(ctx, service, api.FileQuery{}, func(file api.File) missingData {
		if missingByStation[file.Station] == nil {
			missingByStation[file.Station] = missingData{}
		}
		return missingByStation[file.Station]
	}, func(file api.File) { extendStart(fleet.ComputeNodeID(file.Station), file.GetStart()) })
	if err != nil {
		return api.DayGrid{}, err
	}
	for _, total := range service.ListDayTotals() {
		extendStart(total.Station, total.GetStart())
	}
	grid := api.DayGrid{Dates: api.ListDatesBetween(now.AddDate(0, 0, -api.MaxSpanDays), now), States: map[string][]api.DayState{}}
	for _, station := range fleetReports.stations {
		name := station.Name
		reports, missing := fleetReports.selectStation(c, name), missingByStation[name]
		extendStart(station.ID, now)
		extendStart(station.ID, reports.oldest.coveredUntil)
		firstDate := api.FormatDate(startByStation[station.ID])
		for _, date := range grid.Dates {
			state := api.DayIncomplete
			if missing[date] == nil && date < firstDate {
				break
			} else if missing[date] == nil {
				state, _ = reports.judgeDate(date, false)
			}
			grid.States[name] = append(grid.States[name], state)
		}
	}
	return grid, nil
}
