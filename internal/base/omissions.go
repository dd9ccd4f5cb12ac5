package base

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// knownFiles is what the base knows of the files that a coverage lists.
type knownFiles struct {
	delivered, settled custody.IDSet
	// named has an entry in the catalogue.
	named custody.IDSet
}

// ListOmissions implements [role.OmissionLister].
func (s *Service) ListOmissions(context.Context) map[fleet.NodeID][]role.Omission {
	coverages, omissions := s.updateCoverage(), map[fleet.NodeID][]role.Omission{}
	var known knownFiles
	view, exceptions := s.backlog.GetView(0), s.listExceptions()
	s.Node.WithState(func(state *node.State) {
		known.delivered, known.settled = state.Ledger.Delivered(), state.Ledger.Settled()
		for id, profile := range state.Ledger.Profiles() {
			c, exists := coverages[id]
			if !exists && profile.Role == fleet.RoleStation {
				coverages[id] = c
			} else if exists && profile.Time == c.futureProfileTime {
				omissions[id] = []role.Omission{{Since: c.latest.Until.UTC(), Reason: "the last report of " + s.GetNodeName(id) + " was dated in the future"}}
			}
		}
	})
	var namedIDs []manifest.FileID
	for _, entry := range append(view.ListDeltas(history.Filter{}), exceptions...) {
		if entry.HasID() && entry.State != catalogue.StateUnavailable {
			namedIDs = append(namedIDs, cmp.Or(entry.Replaces, entry.ID))
		}
	}
	known.named, known.delivered = view.CollectOrdinaryIDs().Union(custody.NewIDSet(namedIDs...)), known.delivered.Union(s.history.CollectIDs()).Union(s.listResentFiles())
	exceptionsByStation := map[fleet.NodeID][]catalogue.Entry{}
	for _, entry := range exceptions {
		exceptionsByStation[entry.ID.Station] = append(exceptionsByStation[entry.ID.Station], entry)
	}
	for id, c := range coverages {
		name, exceptions := s.GetNodeName(id), exceptionsByStation[id]
		uncovered := role.Omission{Since: c.latest.Until.UTC(), Reason: name + " has not reported that it has read every watched path and named every file"}
		if !c.hasCoverage {
			omissions[id] = append(omissions[id], listTruncatedPeriods(exceptions, id, name)...)
		}
		if s.Node.Keyring.IsRevoked(id) { // It will not report again, and must not make all later days unknown.
			uncovered.Until = uncovered.Since
		}
		omissions[id] = append(append(omissions[id], uncovered), known.listGaps(c.latest.Days, countUnaccepted(exceptions, id), name)...)
		for _, lost := range c.lost {
			omissions[id] = append(omissions[id], known.listGaps(lost.Days, nil, name)...)
			if lost.Until != 0 {
				omissions[id] = append(omissions[id], role.Omission{
					Since: lost.Until.UTC(), Until: max(lost.RestoredAt, lost.Until).UTC(), Reason: name + " lost its store before it had reported all files of this day",
				})
			}
		}
	}
	return omissions
}

// listGaps takes the result of countUnaccepted as namedCounts.
func (k knownFiles) listGaps(days []catalogue.DayGap, namedCounts map[string]int, stationName string) (omissions []role.Omission) {
	var all custody.IDSetBuilder
	for _, day := range days {
		all.AddSet(day.Undelivered)
	}
	exceedsCatalogue := all.Build().Subtract(k.settled).Len() > catalogue.MaxNamedMembers // Otherwise the names are on their way.
	for _, day := range days {
		addOmission := func(count int64, format string, omission role.Omission) {
			if count > 0 {
				omission.Date, omission.Reason = day.Date, fmt.Sprintf(format, display.FormatCount(int(count), "file"), stationName)
				omissions = append(omissions, omission)
			}
		}
		undelivered := day.Undelivered.Subtract(k.delivered)
		pending, unnamed := undelivered.Subtract(k.settled), undelivered.Subtract(k.named)
		addOmission(unnamed.Intersect(k.settled).Len(), "%s of %s expired", role.Omission{IsCertain: true})
		addOmission(int64(day.UnnamedCount-namedCounts[day.Date]), "%s of %s not accepted", role.Omission{IsCertain: true})
		addOmission(pending.Intersect(k.named).Len(), "%s of %s not delivered yet", role.Omission{IsCertain: true, IsNamed: true})
		if count := pending.Intersect(unnamed).Len(); exceedsCatalogue {
			addOmission(count, "%s of %s not delivered yet", role.Omission{IsCertain: true, PendingCount: int(count)})
		} else {
			addOmission(count, "the catalogue still lacks %s of %s", role.Omission{})
		}
	}
	return omissions
}

// listTruncatedPeriods returns what a station without a coverage may have omitted. It keeps the last expiries, and the
// oldest entries of each other list.
func listTruncatedPeriods(exceptions []catalogue.Entry, station fleet.NodeID, stationName string) (omissions []role.Omission) {
	for _, state := range []fleet.FileState{fleet.FileRefused, fleet.FileFailed, fleet.FileChanging, fleet.FileExpired} {
		var times []fleet.Time
		for _, entry := range exceptions {
			if entry.ID.Station == station && entry.State == state {
				times = append(times, entry.AcceptedAt)
			}
		}
		if len(times) < catalogue.MaxExceptionsPerList {
			continue
		}
		omission := role.Omission{Reason: fmt.Sprintf("%s has too many %s files to name them all", stationName, state)}
		if state == fleet.FileExpired {
			omission.Until = slices.Max(times).UTC()
		} else {
			omission.Since = slices.Min(times).UTC()
		}
		omissions = append(omissions, omission)
	}
	return omissions
}
