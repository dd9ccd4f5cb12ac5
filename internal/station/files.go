package station

import (
	"context"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/role"
	"courier/internal/station/store"
	"courier/internal/storage/history"
)

// ListFiles implements [role.Service].
func (s *Service) ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error {
	if query.State == fleet.FilePartial {
		return s.QueryFiles(ctx, query, s.listParts, emit)
	}
	return s.QueryFiles(ctx, query, func(ctx context.Context, filter history.Filter, needsHistory bool, emit func(api.File) error) error {
		return s.listFiles(ctx, filter, needsHistory, query, emit)
	}, emit)
}

// listParts lists the IDs under which increments, replacements and bundles travel, which a revocation must name.
func (s *Service) listParts(_ context.Context, filter history.Filter, _ bool, emit func(api.File) error) error {
	for _, part := range s.store.ListParts(filter) {
		described := s.describeFile(part)
		described.ID, described.State = part.PayloadID.String(), fleet.FilePartial
		described.ReplacementID = ""
		if err := emit(described); err != nil {
			return err
		}
	}
	for _, bundle := range s.store.Members().ListBundles() {
		if !filter.Matches(bundle.ID, bundle.AcceptedAt, "") {
			continue
		}
		described := api.File{
			ID: bundle.ID.String(), Station: s.Identity.Name, SizeBytes: bundle.SizeBytes, AcceptedAt: bundle.AcceptedAt.UTC(),
			Priority: bundle.Priority.String(), Reason: "a bundle of " + display.FormatCount(int(bundle.Members.Len()), "file"),
		}
		s.AddDiagnosis(&described, diagnosis.File{Header: bundle.Header}, s.GetBaseFreeBytes())
		if err := emit(described); err != nil {
			return err
		}
	}
	return nil
}

// ListDayTotals implements [role.Service].
func (s *Service) ListDayTotals() []history.DayTotal { return s.store.History().ListDayTotals() }

func (s *Service) listFiles(ctx context.Context, filter history.Filter, needsHistory bool, query api.FileQuery, emit func(api.File) error) error {
	filter.SkipsVersionLookup = true // describeFile does not read Entry.IsSuperseded.
	listing := s.store.StartListing(filter)
	emitFile := func(file *store.File) error { return emit(s.describeFile(file)) }
	listSettled := func() error {
		if !needsHistory {
			return nil
		}
		return listing.VisitSettled(ctx, emitFile)
	}
	emitGroup := func(file *store.File, fileCount int, sizeBytes int64) error {
		described := s.describeFile(file)
		described.OtherFileCount, described.SizeBytes = fileCount-1, sizeBytes
		return emit(described)
	}
	listPending := func() error {
		if err := s.omitUnselectedMembers(ctx, listing, query); err != nil {
			return err
		}
		if query.Grouping != api.GroupNothing {
			if err := listing.SummarizeMembers(ctx, query.Grouping == api.GroupByDates, emitGroup); err != nil {
				return err
			}
		}
		return listing.VisitPending(ctx, emitFile)
	}
	if query.IsContinued() {
		return listSettled()
	}
	return role.ListInOrder(filter, listSettled, listPending, func() error { return s.listUnstoredFiles(filter, emit) })
}

// listUnstoredFiles lists the files that the station knows of and its store has no record of.
func (s *Service) listUnstoredFiles(filter history.Filter, emit func(api.File) error) error {
	err := s.listRefusedFiles(filter, emit)
	for _, id := range s.listUnknownFiles() {
		if err == nil && filter.Matches(id, 0, "") {
			reason := "other nodes know the file, and this store does not; the base may have its name"
			if id.IsBundle() {
				reason = "other nodes know this bundle of files, and this store does not"
			}
			err = emit(api.File{ID: id.String(), State: fleet.FileSourceLost, Station: s.Identity.Name, Reason: reason})
		}
	}
	for _, watcher := range s.watchers {
		for _, file := range watcher.ListFiles() {
			if err == nil && filter.Matches(manifest.FileID{Station: s.Identity.ID}, fleet.ConvertTime(file.ModTime), file.Path) {
				described := api.File{Path: api.Path(file.Path), SizeBytes: file.SizeBytes, ModifiedAt: fleet.ClampTime(file.ModTime),
					State: file.State, Reason: file.Reason, Station: s.Identity.Name}
				if file.State == fleet.FileChanging || file.State != fleet.FileIgnored && file.UnacceptedSince < fleet.ConvertTime(file.ModTime) {
					described.GrowingSince = file.UnacceptedSince.UTC()
				}
				err = emit(described)
			}
		}
	}
	return err
}

func (s *Service) describeFile(file *store.File) api.File {
	described := s.DescribeEntry(&file.Entry, file.State)
	described.Reason, described.RequiredPieces = file.Reason, int(file.K)
	if file.State == fleet.FileExpired {
		if _, isResent := s.store.FindResend(file.ID); isResent {
			described.Reason = api.ResentReason
		}
	}
	if file.IsInquiry {
		described.State = fleet.FileReconciling
	}
	if !file.IsSettled() {
		s.AddDiagnosis(&described, convertToPending(s.getPayload(file)), s.GetBaseFreeBytes())
	}
	s.addDataSet(&described, file)
	return described
}
