package role

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// stationReport says up to when this node knows all files of a station.
type stationReport struct {
	coveredUntil time.Time
	// reason explains why later files are unknown.
	reason string
}

// HistoryGap describes the deliveries that a restored base knows only by their acks, which have no dates.
type HistoryGap struct {
	// End follows the acceptance of each.
	End time.Time
	// MayHaveLosses is false if the operator has accepted the gap, and none of them awaits the delivery hook.
	MayHaveLosses bool
}

// stationReports decides whether a day without missing data is complete or unknown.
type stationReports struct {
	now time.Time
	// oldest has a zero coveredUntil if no station has reported.
	oldest stationReport
	// unreportedName is an enrolled station that has never reported.
	unreportedName string
	gap            HistoryGap
	omissions      []Omission
	// hasPattern states that the files of an omission may not be selected.
	hasPattern bool
}

// readStationReports considers every station that is not revoked, or only stationName unless that is empty.
func readStationReports(ctx context.Context, service Service, stationName string) stationReports {
	c, status := service.GetCore(), GetStoreStatus(service)
	reports := stationReports{now: status.Time, oldest: stationReport{reason: "no station has reported yet"}}
	for station, omissions := range listOmissions(ctx, service) {
		if stationName == "" || station == fleet.ComputeNodeID(stationName) {
			reports.omissions = append(reports.omissions, omissions...)
		}
	}
	slices.SortFunc(reports.omissions, func(a, b Omission) int { return strings.Compare(a.Reason, b.Reason) })
	switch c.Identity.Role {
	case fleet.RoleRelay:
		reports.oldest.reason = "a relay knows only the files that it carries"
	case fleet.RoleStation:
		reports.limitCoverage(status.Time, "the day has not ended")
		reports.checkWatches(status, c.Identity.Name, api.ListWarningCodes(status.Warnings))
	default:
		reports.gap = service.GetHistoryGap()
		totals := service.ListDayTotals()
		c.Node.WithState(func(state *node.State) {
			for _, station := range ListCertificates(c.Node, state) {
				if station.Role == fleet.RoleStation && !c.Node.Keyring.IsRevoked(station.ID) && stationName == "" || station.Name == stationName {
					reports.addStation(status, state.Ledger, station, totals)
				}
			}
		})
	}
	return reports
}

func (r *stationReports) addStation(status api.Status, ledger *custody.Ledger, station *identity.Certificate, totals []history.DayTotal) {
	profile, health := ledger.GetProfile(station.ID), ledger.GetHealth(station.ID)
	if profile == nil {
		r.unreportedName = station.Name
		return
	}
	r.limitCoverage(profile.Time.UTC(), fmt.Sprintf("the last report of %s is from %s", station.Name, display.FormatAge(r.now, profile.Time.UTC())))
	if health == nil || health.Backlog == nil {
		return
	}
	r.checkWatches(status, station.Name, health.WarningCodes)

	// A report can overtake the catalogue, which is larger and travels on fewer relays. Each file that was
	// pending at the station must be in the catalogue, or among the deliveries that were accepted as late.
	oldestPendingAt := health.Backlog.OldestPendingAt.UTC()
	knownCount := 0
	for _, record := range ledger.ListCatalogueRecords() {
		if announced, isCatalogue := record.Body.(*custody.Catalogue); isCatalogue && record.Author == station.ID {
			knownCount += int(announced.Files.Subtract(ledger.Delivered()).SelectFiles().Len())
		}
	}
	for _, total := range totals {
		if total.Station == station.ID && total.GetStart().AddDate(0, 0, 1).After(oldestPendingAt) {
			knownCount += total.FileCount
		}
	}
	if unknownCount := health.Backlog.PendingFiles - knownCount; unknownCount > 0 && health.Backlog.OldestPendingAt > 0 {
		r.limitCoverage(oldestPendingAt, fmt.Sprintf("the catalogue still lacks %s of %s", display.FormatCount(unknownCount, "pending file"), station.Name))
	}
}

// checkWatches ends the coverage of a station that cannot read a watched directory at its last new data.
func (r *stationReports) checkWatches(status api.Status, stationName string, warningCodes []string) {
	for _, instrument := range status.Instruments {
		if instrument.Station == stationName && slices.Contains(warningCodes, "watch_unreadable") {
			r.limitCoverage(instrument.NewestFileAt, stationName+" cannot read a watched directory")
		}
	}
}

func (r *stationReports) limitCoverage(until time.Time, reason string) {
	if r.oldest.coveredUntil.IsZero() || until.Before(r.oldest.coveredUntil) {
		r.oldest = stationReport{until, reason}
	}
}

// judgeDate returns the state of a day of which no file is known to be missing.
func (r *stationReports) judgeDate(date string, isEmpty bool) (state api.DayState, reason string) {
	start, err := time.Parse(time.DateOnly, date)
	omittedState, omittedReason := r.applyOmissions(start)
	switch closedAt := start.AddDate(0, 0, 1).Add(api.ClosingTime); {
	case err != nil:
		return api.DayUnknown, "the times of these files are unknown"
	case omittedState == api.DayIncomplete:
		return omittedState, omittedReason
	case r.oldest.coveredUntil.IsZero():
		return api.DayUnknown, r.oldest.reason
	case r.now.Before(closedAt):
		return api.DayUnknown, "files of this day can still be written"
	case r.oldest.coveredUntil.Before(closedAt):
		return api.DayUnknown, r.oldest.reason
	case start.Before(r.gap.End) && r.gap.MayHaveLosses:
		return api.DayUnknown, "the base has lost a part of its history: run 'courier recover'"
	case r.unreportedName != "":
		return api.DayUnknown, r.unreportedName + " has never reported"
	case omittedState != api.DayComplete:
		return omittedState, omittedReason
	}
	reason = "every file is delivered"
	if start.Before(r.gap.End) {
		reason += ", but the history may lack some"
	} else if isEmpty {
		reason = "nothing is missing, and no file was accepted before midnight"
	}
	return api.DayComplete, reason
}

// applyOmissions returns the state that the omissions give the day that begins at start.
func (r *stationReports) applyOmissions(start time.Time) (state api.DayState, reason string) {
	state = api.DayComplete
	for _, omission := range r.omissions {
		switch {
		case !omission.includesDay(start) || omission.IsNamed && r.hasPattern:
		case omission.IsCertain && !r.hasPattern:
			return api.DayIncomplete, omission.Reason
		default:
			state, reason = api.DayUnknown, omission.Reason
		}
	}
	return state, reason
}
