package station

import (
	"context"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/lookup"
)

// reasonsBySize can differ between the members that wait for one bundle.
var reasonsBySize = []api.Reason{api.ReasonAtStation, api.ReasonBaseFull, api.ReasonLinkBudget}

// omitUnselectedMembers keeps listing from reading the rows of members that query cannot select.
func (s *Service) omitUnselectedMembers(ctx context.Context, listing *lookup.Listing, query api.FileQuery) error {
	if query.IsMarker || query.State != "" && query.State != fleet.FileAccepted && query.State != fleet.FileProtected {
		listing.OmitMembers(listing.GetMembers())
		return nil
	}
	var selected, unselected custody.IDSetBuilder
	if query.State != "" || query.ReasonCode != "" {
		baseFreeBytes := s.GetBaseFreeBytes()
		role.ScanInBatches(s.Node, s.store.Members().ListGroups(), func(state *node.State, group backlog.Group) {
			result := diagnosis.DiagnoseFile(state.Scheduler, diagnosis.File{Header: group.Header}, baseFreeBytes)
			if result.Matches(query) || !group.ID.IsBundle() && slices.Contains(reasonsBySize, query.ReasonCode) {
				selected.AddSet(group.Members)
			} else {
				unselected.AddSet(group.Members)
			}
		})
		listing.OmitMembers(unselected.Build().Subtract(selected.Build()))
	}
	if query.CountsOn.IsZero() {
		return nil
	}
	var otherDays custody.IDSetBuilder
	err := s.store.Members().VisitSpans(ctx, listing.GetMembers(), func(span backlog.Span) {
		if !(api.File{AcceptedAt: span.AcceptedAt.UTC(), ModifiedAt: span.ModifiedAt.UTC()}).CountsOnOtherDay(query.CountsOn) {
			otherDays.AddRange(span.First, span.Count)
		}
	})
	listing.OmitMembers(otherDays.Build())
	return err
}
