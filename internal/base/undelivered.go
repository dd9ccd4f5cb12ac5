package base

import (
	"cmp"
	"slices"

	"courier/internal/api"
	"courier/internal/base/store"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// undeliveredFile is a file that is staged or in a station's catalogue, and not in the history. A pending
// replacement takes the place of its version, and has the ID under which it travels.
type undeliveredFile struct {
	*catalogue.Entry
	state fleet.FileState
	// staged is nil unless the base has blocks of the file.
	staged        *store.PendingFile
	isInCatalogue bool
}

func (f undeliveredFile) isVersion() bool { return cmp.Or(f.Replaces, f.ID).IsFile() }

func (f undeliveredFile) isInquiry() bool {
	return f.Reason == catalogue.ReasonInquiry || f.staged != nil && f.staged.IsInquiry
}

func (f undeliveredFile) isPending() bool {
	return f.state == fleet.FileAccepted || f.state == fleet.FileSourceLost
}

func (f undeliveredFile) convertToPending() diagnosis.File {
	return diagnosis.File{
		Header: manifest.Header{
			ID: f.ID, SizeBytes: f.SizeBytes, AcceptedAt: f.AcceptedAt, Priority: f.Priority, K: f.K, LossTolerance: f.LossTolerance,
		},
		IsSourceLost: f.State == fleet.FileSourceLost,
		HasReference: f.HasReference,
		IsBlocked:    f.staged != nil && f.staged.Err != nil,
	}
}

// collectUndelivered returns the undelivered files that match filter, in the order of acceptance.
func (s *Service) collectUndelivered(filter history.Filter) []undeliveredFile {
	var files []undeliveredFile
	var records []*custody.Record
	var acked, settled custody.IDSet
	stagedFiles, stagedIndexes := s.store.ListPending(filter), map[manifest.FileID]int{}
	s.Node.WithState(func(state *node.State) {
		records, acked, settled = state.Ledger.ListCatalogueRecords(), state.Ledger.Delivered(), state.Ledger.Settled()
	})
	isLost := s.catalogue.ListLostIDs(records)
	for _, staged := range stagedFiles {
		entry := &catalogue.Entry{
			ID: staged.ManifestID, Path: staged.Path, SizeBytes: staged.SizeBytes, AcceptedAt: staged.AcceptedAt,
			K: staged.K, LossTolerance: staged.LossTolerance, Priority: staged.Priority, State: fleet.FileAccepted,
			HasReference: staged.HasReference,
		}
		if staged.ID != staged.ManifestID {
			entry.Replaces = staged.ID
		}
		if staged.Err != nil {
			entry.Reason = staged.Err.Error()
		}
		if isLost[staged.ID] {
			entry.State = fleet.FileSourceLost
		}
		stagedIndexes[entry.ID] = len(files)
		files = append(files, undeliveredFile{Entry: entry, state: fleet.FileAccepted, staged: &staged})
	}

	entries := s.catalogue.ListEntries(records, filter)
	for index := range entries {
		entry := &entries[index]
		if stagedIndex, isStaged := stagedIndexes[entry.ID]; isStaged {
			files[stagedIndex].State = entry.State
			files[stagedIndex].isInCatalogue = true
			continue
		}
		state, isListed := entry.State, slices.Contains(api.ListedStates, entry.State)
		isSettledPart := !entry.ID.IsFile() && (settled.Contains(entry.ID) || acked.Contains(entry.Replaces))
		if !isListed || isSettledPart || s.history.Contains(cmp.Or(entry.Replaces, entry.ID)) {
			continue
		}
		if acked.Contains(entry.ID) {
			state, entry.Reason = fleet.FileDelivered, unrecordedReason
		} else if settled.Contains(entry.ID) && !settled.Contains(manifest.MarkUnusable(entry.ID)) { // The mark announces a replacement.
			state = fleet.FileExpired
		}
		files = append(files, undeliveredFile{Entry: entry, state: state, isInCatalogue: true})
	}
	return sortByAcceptance(applyReplacements(files, settled.Subtract(acked)))
}

// addExpiredLostFiles adds to files the expired files of lost stores that match filter. Their stations cannot name them.
func (s *Service) addExpiredLostFiles(files []undeliveredFile, filter history.Filter) []undeliveredFile {
	var records []*custody.Record
	var acked, settled custody.IDSet
	s.Node.WithState(func(state *node.State) {
		acked, settled = state.Ledger.Delivered(), state.Ledger.Settled()
		for _, record := range state.Ledger.ListExpiredCatalogues() {
			if _, isLost := state.Ledger.FindRestoreAfter(record.Author, record.Body.(*custody.Catalogue).First.Epoch); isLost {
				records = append(records, record)
			}
		}
	})
	entries := s.expiredCatalogue.ListEntries(records, filter)
	if len(entries) == 0 {
		return files
	}
	isListed := make(map[manifest.FileID]bool, len(files))
	for _, file := range files {
		isListed[cmp.Or(file.Replaces, file.ID)] = true
	}
	for index := range entries {
		entry := &entries[index]
		isExpired := settled.Contains(entry.ID) && !acked.Contains(entry.ID) && !settled.Contains(manifest.MarkUnusable(entry.ID))
		file := undeliveredFile{Entry: entry, state: fleet.FileExpired}
		if isExpired && entry.ID.IsFile() && !file.isInquiry() && !isListed[entry.ID] && !s.history.Contains(entry.ID) {
			files = append(files, file)
		}
	}
	return sortByAcceptance(files)
}

func sortByAcceptance(files []undeliveredFile) []undeliveredFile {
	slices.SortStableFunc(files, func(a, b undeliveredFile) int {
		return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID))
	})
	return files
}

// publishStagedFiles tells the stations about the pending files that no other record names.
func (s *Service) publishStagedFiles(pending []undeliveredFile) {
	var ids []manifest.FileID
	for _, file := range pending {
		if file.staged != nil && file.staged.Indexes.IsEmpty() && !file.isInCatalogue {
			ids = append(ids, file.ID)
		}
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.PublishStagedFiles(custody.NewIDSet(ids...)) })
}

// ScanPendingFiles implements [role.Service]. It includes the files of which the base has no piece.
func (s *Service) ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result)) {
	baseFreeBytes, latest := s.GetBaseFreeBytes(), s.outlook.Load()
	role.ScanInBatches(s.Node, s.collectUndelivered(history.Filter{}), func(state *node.State, undelivered undeliveredFile) {
		id, settled := undelivered.ID, state.Ledger.Settled()
		isSettled := state.Ledger.Delivered().Contains(id) || settled.Contains(id) && !settled.Contains(manifest.MarkUnusable(id))
		if undelivered.isPending() && undelivered.isVersion() && !isSettled {
			file := undelivered.convertToPending()
			_, file.IsStalled = latest.findStall(file.ID)
			visit(file, diagnosis.DiagnoseFile(state.Scheduler, file, baseFreeBytes))
		}
	})
}
