package role

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/identity"
	"courier/internal/node"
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

// fleetReports is what a node knows of its stations at one time.
type fleetReports struct {
	status    api.Status
	gap       HistoryGap
	omissions map[fleet.NodeID][]Omission
	// stations is empty except at the base, and includes the revoked ones.
	stations []*reportingStation
}

type reportingStation struct {
	*identity.Certificate
	profile *custody.Profile
	health  *custody.Health
	// knownCount counts its files that are in the catalogue, or were accepted as late as its oldest pending one and are delivered.
	knownCount int
}

// readFleetReports reads every station, or only stationName unless that is empty.
func readFleetReports(ctx context.Context, service Service, stationName string) fleetReports {
	c := service.GetCore()
	f := fleetReports{status: GetStoreStatus(service), omissions: listOmissions(ctx, service)}
	if c.Identity.Role != fleet.RoleBase {
		return f
	}
	f.gap = service.GetHistoryGap()
	totals, byID := service.ListDayTotals(), map[fleet.NodeID]*reportingStation{}
	var records []*custody.Record
	var delivered custody.IDSet
	c.Node.WithState(func(state *node.State) {
		records, delivered = state.Ledger.ListCatalogueRecords(), state.Ledger.Delivered()
		for _, station := range ListCertificates(c.Node, state) {
			if byID[station.ID] == nil && (station.Role == fleet.RoleStation && stationName == "" || station.Name == stationName) {
				byID[station.ID] = &reportingStation{Certificate: station, profile: state.Ledger.GetProfile(station.ID), health: state.Ledger.GetHealth(station.ID)}
				f.stations = append(f.stations, byID[station.ID])
			}
		}
	})
	for _, record := range records {
		if announced, isCatalogue := record.Body.(*custody.Catalogue); isCatalogue && byID[record.Author] != nil {
			byID[record.Author].knownCount += int(announced.Files.Subtract(delivered).SelectFiles().Len())
		}
	}
	for _, total := range totals {
		const secondsPerDay = 24 * 3600
		station := byID[total.Station]
		if station != nil && station.health != nil && station.health.Backlog != nil && fleet.Time(total.Day+1)*secondsPerDay > station.health.Backlog.OldestPendingAt {
			station.knownCount += total.FileCount
		}
	}
	return f
}

// selectStation considers every station that is not revoked, or only stationName unless that is empty.
func (f fleetReports) selectStation(c *Core, stationName string) stationReports {
	reports := stationReports{now: f.status.Time, oldest: stationReport{reason: "no station has reported yet"}, gap: f.gap}
	if stationName != "" {
		reports.omissions = slices.Clone(f.omissions[fleet.ComputeNodeID(stationName)])
	} else {
		reports.omissions = slices.Concat(slices.Collect(maps.Values(f.omissions))...)
	}
	slices.SortFunc(reports.omissions, func(a, b Omission) int { return strings.Compare(a.Reason, b.Reason) })
	switch c.Identity.Role {
	case fleet.RoleRelay:
		reports.oldest.reason = "a relay knows only the files that it carries"
	case fleet.RoleStation:
		reports.limitCoverage(f.status.Time, "the day has not ended")
		reports.checkWatches(&f.status, c.Identity.Name, api.ListWarningCodes(f.status.Warnings))
	default:
		for _, station := range f.stations {
			if station.Name == stationName || stationName == "" && !c.Node.Keyring.IsRevoked(station.ID) {
				reports.addStation(&f.status, station)
			}
		}
	}
	return reports
}

func (r *stationReports) addStation(status *api.Status, station *reportingStation) {
	profile, health := station.profile, station.health
	if profile == nil {
		r.unreportedName = station.Name
		return
	}
	r.limitCoverage(profile.Time.UTC(), fmt.Sprintf("the last report of %s is from %s", station.Name, display.FormatAge(r.now, profile.Time.UTC())))
	if health == nil || health.Backlog == nil {
		return
	}
	r.checkWatches(status, station.Name, health.WarningCodes)
	// A report can overtake the catalogue, which is larger and travels on fewer relays.
	if unknownCount := health.Backlog.PendingFiles - station.knownCount; unknownCount > 0 && health.Backlog.OldestPendingAt > 0 {
		r.limitCoverage(health.Backlog.OldestPendingAt.UTC(), fmt.Sprintf("the catalogue still lacks %s of %s", display.FormatCount(unknownCount, "pending file"), station.Name))
	}
}

// checkWatches ends the coverage of a station that cannot read a watched directory at its last new data.
func (r *stationReports) checkWatches(status *api.Status, stationName string, warningCodes []string) {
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
	omittedState, omittedReason := r.applyOmissions(start, date)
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
func (r *stationReports) applyOmissions(start time.Time, date string) (state api.DayState, reason string) {
	state = api.DayComplete
	for index := range r.omissions {
		switch omission := &r.omissions[index]; {
		case !omission.includesDay(start, date) || omission.IsNamed && r.hasPattern:
		case omission.IsCertain && !r.hasPattern:
			return api.DayIncomplete, omission.Reason
		default:
			state, reason = api.DayUnknown, omission.Reason
		}
	}
	return state, reason
}
