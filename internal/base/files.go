package base

import (
	"cmp"
	"context"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// maxChartedEntries is the number of deliveries beyond which the charts use a sample.
const maxChartedEntries = 100_000

var reasonsByOutcome = map[history.Outcome]string{
	history.Duplicate:   "identical to an earlier delivery",
	history.Late:        "in versions/: a newer version has the path",
	history.Unconfirmed: "in versions/: it takes the path once its station confirms that it is the newest version",
	history.Conflict:    api.ConflictReason,
}

// ListFiles implements [role.Service].
func (s *Service) ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error {
	return s.QueryFiles(ctx, s.resolveDestination(query), func(ctx context.Context, filter history.Filter, needsHistory bool, emit func(api.File) error) error {
		return s.listFiles(ctx, filter, needsHistory, query, emit)
	}, emit)
}

// ListDayTotals implements [role.Service].
func (s *Service) ListDayTotals() []history.DayTotal { return s.history.ListDayTotals() }

// listFiles lists the delivered files and those that are staged or in a station's catalogue. A file
// that is delivered meanwhile occurs once.
func (s *Service) listFiles(ctx context.Context, filter history.Filter, needsHistory bool, query api.FileQuery, emit func(api.File) error) error {
	undelivered := s.readUndelivered(filter)
	s.addExpiredLostFiles(undelivered)
	var growing growthTable
	if query.State != fleet.FileDelivered {
		growing = s.mergeGrowingFiles(undelivered)
	}
	resent, archival := s.listResentFiles(), s.Node.GetArchival()
	listUndelivered := func() error {
		if query.IsContinued() {
			return nil
		} else if err := s.omitUnselectedRuns(ctx, undelivered, query); err != nil {
			return err
		}
		baseFreeBytes, mayBeHeld := s.GetBaseFreeBytes(), s.Node.GetDeliveryScope() != node.DeliverAll
		var files []undeliveredFile
		var batch []api.File
		return s.scanInBatches(s.selectFiles(undelivered, query), func(state *node.State, file undeliveredFile) {
			files, batch = append(files, file), append(batch, s.describeUndelivered(state, archival, undelivered, file, baseFreeBytes))
		}, func() error {
			for index, file := range files {
				described := &batch[index]
				growing.addGrowth(described, file.Entry)
				if id := cmp.Or(file.Replaces, file.ID); file.isPending() {
					described.IsHeld = undelivered.acked.Contains(id) || mayBeHeld && s.Node.IsHeld(id)
				} else if file.HasID() && resent.Contains(file.ID) {
					described.Reason = api.ResentReason
				}
				if file.run != nil {
					described.SizeBytes, described.OtherFileCount = file.run.TotalBytes, file.run.FileCount-1
				} else if file.staged != nil {
					s.addDataSet(described, file.staged.DataSet)
				}
				if err := emit(*described); err != nil {
					return err
				}
			}
			files, batch = files[:0], batch[:0]
			return ctx.Err()
		})
	}
	if !needsHistory {
		return listUndelivered()
	}
	isSpecial := make(map[manifest.FileID]bool, len(undelivered.special))
	for _, file := range undelivered.special {
		isSpecial[cmp.Or(file.Replaces, file.ID)] = true
	}
	isListed := func(id manifest.FileID) bool {
		return isSpecial[id] || !undelivered.recorded.Contains(id) && undelivered.view.HasOrdinary(id)
	}
	unrecorded := s.deliveries.ListUnrecorded() // An import may add these to the history meanwhile.
	listUnrecorded := func() error { return s.listUnrecorded(unrecorded, filter, resent, isListed, emit) }
	listHistory := func() error {
		if query.Grouping == api.GroupByAcceptance && s.history.CountCandidates(filter) > maxChartedEntries {
			return s.listSampledDeliveries(ctx, emit)
		}
		return s.history.Scan(ctx, filter, func(entry *history.Entry) error {
			if isListed(entry.ID) || unrecorded.Contains(entry.ID) {
				return nil
			}
			file := s.describeDelivery(archival, entry)
			s.addDataSet(&file, entry.DataSet)
			return emit(file)
		})
	}
	return role.ListInOrder(filter, listUnrecorded, listHistory, listUndelivered)
}

func (s *Service) describeDelivery(archival custody.Archival, entry *history.Entry) api.File {
	file := s.DescribeDelivered(archival, entry)
	file.Station, file.Reason = entry.StationName, reasonsByOutcome[entry.Outcome]
	file.Destination, file.Duplicate = api.Path(s.deliveries.LocateFile(entry)), entry.Outcome == history.Duplicate
	if entry.GetPosition() != entry.ID {
		file.ResendOf = entry.ResendOf.String()
	}
	if !entry.ID.IsFile() {
		file.Reason = "in versions/: the source was still being written, and no version with these bytes followed"
	} else if entry.IsSuperseded {
		file.Reason = "superseded by a newer version"
	} else if entry.IsUnfinished && file.Reason == "" {
		file.Reason = "unfinished: the source was still being written"
	}
	if file.AwaitsArchive && !file.Duplicate && s.hasCheckedBacklog.Load() && s.possiblyLost.Load().Contains(entry.ID) {
		file.Reason = "missing at the base and not archived: run 'courier recover'"
	}
	return file
}

func (s *Service) describeUndelivered(state *node.State, archival custody.Archival, list *undeliveredList, undelivered undeliveredFile, baseFreeBytes int64) api.File {
	file := api.File{
		Path: api.Path(undelivered.Path), SizeBytes: undelivered.SizeBytes, State: undelivered.state,
		Station: s.GetNodeName(undelivered.ID.Station),
	}
	if undelivered.ModTime != 0 { // An unreadable directory has none.
		file.ModifiedAt = undelivered.ModTime.UTC()
	}
	if staged := undelivered.staged; staged != nil {
		file = s.DescribeEntry(&staged.Entry, fleet.FileAccepted)
		role.AddOwnPieces(&file, staged.Indexes)
	} else if undelivered.HasID() {
		file.ID, file.AcceptedAt, file.Priority = cmp.Or(undelivered.Replaces, undelivered.ID).String(), undelivered.AcceptedAt.UTC(), undelivered.Priority.String()
	}
	if !undelivered.HasID() && undelivered.AcceptedAt != 0 && undelivered.AcceptedAt < undelivered.ModTime {
		file.GrowingSince = undelivered.AcceptedAt.UTC()
	}
	file.Reason = undelivered.Reason
	if undelivered.isPending() {
		carrier, _ := list.findCarrier(state, undelivered, baseFreeBytes)
		s.AddDiagnosisLocked(state, &file, carrier, baseFreeBytes)
		s.addOutlook(&file, undelivered)
		if undelivered.isInquiry() && file.State != fleet.FileSourceLost {
			file.State = fleet.FileReconciling
		}
	} else if undelivered.state == fleet.FileDelivered {
		s.ApplyArchival(archival, &file, undelivered.ID)
	}
	return file
}
