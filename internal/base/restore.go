package base

import (
	"context"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/base/store"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/node/lineage"
	"courier/internal/role"
	"courier/internal/storage/history"
)

const unrecordedReason = "acked before the history was lost"

// confirmBase implements [api.ConfirmEndpoint].
func (s *Service) confirmBase(_ context.Context, confirmation api.Confirmation) (bool, error) {
	if confirmation.AcceptsHistory {
		count := s.deliveries.ListUnrecorded().Len()
		s.Node.Lineage.Update(func(own *lineage.State) { own.DismissedCount = count })
	}
	if confirmation.AcceptsVersions {
		if err := s.store.AcceptVersions(); err != nil {
			return false, err
		}
		s.Node.Lineage.Update(func(own *lineage.State) { own.NeedsAnswers = false })
	}
	return s.Node.ConfirmBase()
}

// countUnrecorded returns the number of deliveries that the history lacks, or 0 if the operator has accepted that.
func (s *Service) countUnrecorded() int {
	if count := s.deliveries.ListUnrecorded().Len(); count > s.Node.Lineage.GetState().DismissedCount {
		return int(count)
	}
	return 0
}

// GetHistoryGap implements [role.Service].
func (s *Service) GetHistoryGap() role.HistoryGap {
	switch unrecorded := s.deliveries.ListUnrecorded(); {
	case unrecorded.IsEmpty():
		return role.HistoryGap{}
	case s.countUnrecorded() > 0: // Another copy of this base may still be delivering.
		return role.HistoryGap{End: s.Clock.Now(), MayHaveLosses: true}
	default:
		hasUnarchived := !unrecorded.Subtract(s.Node.ListUnarchived()).Equal(unrecorded)
		return role.HistoryGap{End: s.Node.Lineage.GetRestoredAt(), MayHaveLosses: hasUnarchived}
	}
}

func (s *Service) addRestoreStatus(status *api.Status, summary store.Summary) {
	status.UnarchivedFiles = int(s.Node.ListUnarchived().Len())
	if status.UnarchivedFiles > 0 && !s.Config.IsArchiving() {
		status.AddWarning("not_archived", "delivery_hook is not set, nor is [upload], and the earlier setting has not archived %s: set it again",
			display.FormatCount(status.UnarchivedFiles, "file"))
	}
	unrequested := s.deliveries.SelectSkipped(s.Node.ListUnarchived)
	s.Node.WithState(func(state *node.State) { unrequested = unrequested.Subtract(state.Ledger.ResendRequested()) })
	if !unrequested.IsEmpty() {
		status.AddWarning("backlog_lost", "the base lacks %s that it has not archived: run 'courier recover'",
			display.FormatCount(int(unrequested.Len()), "file"))
	}
	switch scope := s.Node.GetDeliveryScope(); {
	case scope == node.DeliverNothing:
		status.AddFault("history_lost", "nothing is delivered, because another copy of this base has taken over: run 'courier recover'")
	case scope == node.DeliverCleared && !s.Node.IsTakeoverAnswered():
		status.AddFault("history_lost",
			"this base was restored, replaced or copied; nothing is delivered from a station until it has heard of that: run 'courier recover'")
	case scope == node.DeliverCleared && summary.HeldFiles > 0:
		status.AddFault("history_lost", "holding back %s that an earlier base may have delivered: run 'courier recover'",
			display.FormatCount(summary.HeldFiles, "file"))
	}
	if status.UndecidedFiles = summary.UndecidedFiles; summary.UnconfirmedFiles > 0 {
		status.AddWarning("version_unconfirmed",
			"waiting for a station to confirm that no newer version of %s was delivered: run 'courier recover'",
			display.FormatCount(summary.UnconfirmedFiles, "file"))
	}
	if count := s.countUnrecorded(); count > 0 {
		status.AddWarning("history_incomplete",
			"the history lacks %s: run 'courier recover'",
			display.FormatCount(count, "delivered file"))
	}
}

// listUnrecorded lists by ID the deliveries that the history lacks. They have no time for filter to match.
func (s *Service) listUnrecorded(unrecorded custody.IDSet, filter history.Filter, resent custody.IDSet, isListed func(manifest.FileID) bool, emit func(api.File) error) error {
	if !filter.Since.IsZero() || !filter.Until.IsZero() {
		return nil
	}
	for id := range unrecorded.All() {
		if !filter.Matches(id, 0, "") || isListed(id) {
			continue
		}
		file := api.File{ID: id.String(), State: fleet.FileDelivered, Station: s.GetNodeName(id.Station), Reason: unrecordedReason}
		if resent.Contains(id) {
			file.Reason = api.ResentReason
		}
		s.AddArchival(&file, id)
		if err := emit(file); err != nil {
			return err
		}
	}
	return nil
}

// reportUnverifiable adds one failure for each station whose deliveries the history lacks, since any of
// them may match the filter.
func (s *Service) reportUnverifiable(filter history.Filter, emit func(api.Verification) error) (err error) {
	if s.countUnrecorded() == 0 {
		return nil
	}
	unrecorded := s.deliveries.ListUnrecorded()
	for _, station := range unrecorded.ListStations() {
		if err == nil && (filter.Station == 0 || filter.Station == station) {
			count := display.FormatCount(int(unrecorded.SelectStation(station).Len()), "delivered file")
			err = emit(api.Verification{Result: api.VerifyUnrecorded, Destination: api.Path(s.GetNodeName(station)), Reason: "the history lacks " + count})
		}
	}
	return err
}

// isConfirmation reports a query by which release 0.4.0 asks a station to confirm versions. No path starts with a zero byte.
func (r selectorRequest) isConfirmation() bool { return strings.HasPrefix(r.Pattern, "\x00") }

// withdrawConfirmationQueries ends those that the base has inherited.
func (s *Service) withdrawConfirmationQueries() {
	if !s.Node.WasRestored() {
		return
	}
	s.requestMutex.Lock()
	defer s.requestMutex.Unlock()
	open, err := s.listSelectors()
	if queries := slices.DeleteFunc(slices.Clone(open), func(r selectorRequest) bool { return !r.isConfirmation() }); len(queries) > 0 {
		err = s.publishSelectors(slices.DeleteFunc(open, selectorRequest.isConfirmation), queries)
	}
	if err != nil {
		s.Logger.Warn("cannot withdraw the queries of an earlier release", "error", err)
	}
}
