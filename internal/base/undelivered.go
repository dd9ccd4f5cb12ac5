package base

import (
	"cmp"
	"iter"
	"slices"

	"courier/internal/api"
	"courier/internal/base/backlog"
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
	// run is nil unless Entry stands for several files, and may lack its path.
	run *backlog.Run
}

var noFilter history.Filter

func (f undeliveredFile) isVersion() bool { return cmp.Or(f.Replaces, f.ID).IsFile() }

func (f undeliveredFile) isInquiry() bool {
	return f.Reason == catalogue.ReasonInquiry || f.staged != nil && f.staged.IsInquiry
}

func (f undeliveredFile) isPending() bool {
	return f.state == fleet.FileAccepted || f.state == fleet.FileSourceLost
}

func (f undeliveredFile) convertToPending() diagnosis.File {
	return diagnosis.File{
		Header:       f.ConvertToHeader(),
		IsSourceLost: f.State == fleet.FileSourceLost,
		HasReference: f.HasReference,
		IsBlocked:    f.staged != nil && f.staged.Err != nil,
	}
}

// findCarrier returns file, or the unsettled bundle that has it as a member if more of that has left the station.
func (l *undeliveredList) findCarrier(state *node.State, file undeliveredFile, baseFreeBytes int64) (diagnosis.File, diagnosis.Result) {
	carrier := file.convertToPending()
	result := diagnosis.DiagnoseFile(state.Scheduler, carrier, baseFreeBytes)
	for header := range l.view.IterateBundles(file.ID) {
		if state.Ledger.Settled().Contains(header.ID) {
			continue
		}
		bundle := carrier
		bundle.Header = header
		other := diagnosis.DiagnoseFile(state.Scheduler, bundle, baseFreeBytes)
		if other.DistinctPieceCount*int(carrier.K) >= result.DistinctPieceCount*int(bundle.K) {
			carrier, result = bundle, other
		}
	}
	return carrier, result
}

// An undeliveredList is the undelivered files that match a filter. Nearly all of a large backlog are ordinary entries
// of the catalogue, which stay sealed until an iteration reaches them.
type undeliveredList struct {
	filter history.Filter
	// special has the staged files, the deltas and the stations' exceptions, in the order of acceptance.
	special []undeliveredFile

	view                     backlog.View
	acked, settled, recorded custody.IDSet
	// omitted are the files whose ordinary entries are outdated by the history or by special.
	omitted custody.IDSet
	isLost  map[manifest.FileID]bool
}

// readUndelivered takes a time that grows with the special files only.
func (s *Service) readUndelivered(filter history.Filter) *undeliveredList {
	stagedFiles, exceptions := s.store.ListPending(filter), s.readExceptions()
	l := &undeliveredList{filter: filter, view: s.backlog.GetView(filter.Station), isLost: exceptions.isLost}
	s.Node.WithState(func(state *node.State) { l.acked, l.settled = state.Ledger.Delivered(), state.Ledger.Settled() })
	l.recorded = s.history.CollectIDs()
	indexes := map[manifest.FileID]int{}
	var specialIDs []manifest.FileID
	for _, staged := range stagedFiles {
		if _, isKnown := indexes[staged.ManifestID]; isKnown { // A member can be staged in several bundles.
			continue
		}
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
		l.markIfLost(entry)
		indexes[entry.ID], specialIDs = len(l.special), append(specialIDs, entry.ID, staged.ID)
		l.special = append(l.special, undeliveredFile{Entry: entry, state: fleet.FileAccepted, staged: &staged, isInCatalogue: l.view.HasOrdinary(entry.ID)})
	}

	for _, entry := range append(catalogue.SelectEntries(exceptions.entries, filter), l.view.ListDeltas(filter)...) {
		l.markIfLost(&entry)
		index, isKnown := indexes[entry.ID]
		switch {
		case isKnown && l.special[index].staged != nil:
			if !l.special[index].isInCatalogue || entry.State != fleet.FileAccepted {
				l.special[index].State, l.special[index].isInCatalogue = entry.State, true
			}
		case isKnown && entry.HasID(): // An exception outdates the entry of its file.
		default:
			if file, isListed := l.describeEntry(&entry); isListed {
				if entry.HasID() {
					indexes[entry.ID], specialIDs = len(l.special), append(specialIDs, entry.ID, cmp.Or(entry.Replaces, entry.ID))
				}
				l.special = append(l.special, file)
			}
		}
	}
	l.omitted = l.recorded.Union(custody.NewIDSet(specialIDs...))
	l.special = applyReplacements(sortByAcceptance(l.special), l.settled.Subtract(l.acked))
	return l
}

func (l *undeliveredList) markIfLost(entry *catalogue.Entry) {
	if entry.State == fleet.FileAccepted && l.isLost[cmp.Or(entry.Replaces, entry.ID)] {
		entry.State = fleet.FileSourceLost
	}
}

// describeEntry is for an entry whose file is not staged.
func (l *undeliveredList) describeEntry(entry *catalogue.Entry) (file undeliveredFile, isListed bool) {
	isSettledPart := !entry.ID.IsFile() && (l.settled.Contains(entry.ID) || l.acked.Contains(entry.Replaces))
	if !slices.Contains(api.ListedStates, entry.State) || isSettledPart || l.recorded.Contains(cmp.Or(entry.Replaces, entry.ID)) {
		return file, false
	}
	file = undeliveredFile{Entry: entry, state: entry.State, isInCatalogue: true}
	if l.acked.Contains(entry.ID) {
		file.state, entry.Reason = fleet.FileDelivered, unrecordedReason
	} else if l.settled.Contains(entry.ID) && !l.settled.Contains(manifest.MarkUnusable(entry.ID)) { // The mark announces a replacement.
		file.state = fleet.FileExpired
	}
	return file, true
}

// iterateOrdinary iterates over the files that are not special and match filter, which selects no more than l.filter.
func (l *undeliveredList) iterateOrdinary(filter history.Filter) iter.Seq[undeliveredFile] {
	return l.describeEntries(l.view.IterateOrdinary(filter, l.omitted))
}

func (l *undeliveredList) describeEntries(entries iter.Seq[*catalogue.Entry]) iter.Seq[undeliveredFile] {
	return func(yield func(undeliveredFile) bool) {
		for entry := range entries {
			l.markIfLost(entry)
			if file, isListed := l.describeEntry(entry); isListed && !yield(file) {
				return
			}
		}
	}
}

// listOrdinary returns those of the ordinary files that are in ids, and opens only their records.
func (l *undeliveredList) listOrdinary(ids custody.IDSet) []undeliveredFile {
	selected := *l
	selected.omitted = l.omitted.Union(l.view.CollectOrdinaryIDs().Subtract(ids))
	return slices.Collect(selected.iterateOrdinary(l.filter))
}

// listWithExpired returns the special files, and the ordinary ones that have an expiry and no ack.
func (l *undeliveredList) listWithExpired() []undeliveredFile {
	return append(l.listOrdinary(l.settled.Subtract(l.acked)), l.special...)
}

// iterateAll iterates over all files in the order of acceptance, or its reverse if the filter says so.
func (l *undeliveredList) iterateAll(yield func(undeliveredFile) bool) {
	special, sign := slices.Clone(l.special), 1
	if l.filter.IsNewestFirst {
		slices.Reverse(special)
		sign = -1
	}
	for file := range l.iterateOrdinary(l.filter) {
		for ; len(special) > 0 && sign*compareAcceptance(special[0], file) < 0; special = special[1:] {
			if !yield(special[0]) {
				return
			}
		}
		if !yield(file) {
			return
		}
	}
	slices.Values(special)(yield)
}

// scanInBatches calls visit under the node's mutex for each of files, and then finishBatch without it.
func (s *Service) scanInBatches(files iter.Seq[undeliveredFile], visit func(*node.State, undeliveredFile), finishBatch func() error) error {
	batch := make([]undeliveredFile, 0, role.ScanBatchSize)
	flushBatch := func() error {
		role.ScanInBatches(s.Node, batch, visit)
		batch = batch[:0]
		return finishBatch()
	}
	for file := range files {
		if batch = append(batch, file); len(batch) == cap(batch) {
			if err := flushBatch(); err != nil {
				return err
			}
		}
	}
	return flushBatch()
}

// addExpiredLostFiles adds the expired files of lost stores to l.special. Their stations cannot name them.
func (s *Service) addExpiredLostFiles(l *undeliveredList) {
	var records []*custody.Record
	files, acked, settled := l.special, l.acked, l.settled
	s.Node.WithState(func(state *node.State) {
		for _, record := range state.Ledger.ListExpiredCatalogues() {
			if _, isLost := state.Ledger.FindRestoreAfter(record.Author, record.Body.(*custody.Catalogue).First.Epoch); isLost {
				records = append(records, record)
			}
		}
	})
	entries := s.expiredCatalogue.ListEntries(records, l.filter)
	if len(entries) == 0 {
		return
	}
	isListed := make(map[manifest.FileID]bool, len(files))
	for _, file := range files {
		isListed[cmp.Or(file.Replaces, file.ID)] = true
	}
	for index := range entries {
		entry := &entries[index]
		isExpired := settled.Contains(entry.ID) && !acked.Contains(entry.ID) && !settled.Contains(manifest.MarkUnusable(entry.ID))
		file := undeliveredFile{Entry: entry, state: fleet.FileExpired}
		if isExpired && entry.ID.IsFile() && !file.isInquiry() && !isListed[entry.ID] && !l.view.HasOrdinary(entry.ID) && !l.recorded.Contains(entry.ID) {
			files = append(files, file)
		}
	}
	l.special = sortByAcceptance(files)
}

func compareAcceptance(a, b undeliveredFile) int {
	return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID))
}

func sortByAcceptance(files []undeliveredFile) []undeliveredFile {
	slices.SortStableFunc(files, compareAcceptance)
	return files
}

// publishStagedFiles tells the stations about the pending files that no other record names, and all nodes about the markers.
func (s *Service) publishStagedFiles(pending []undeliveredFile) {
	var ids []manifest.FileID
	for _, file := range pending {
		if file.staged != nil && (file.staged.Indexes.IsEmpty() && !file.isInCatalogue || file.staged.DataSet != "") {
			ids = append(ids, file.ID)
		}
	}
	s.Node.WithState(func(state *node.State) { state.Ledger.PublishStagedFiles(custody.NewIDSet(ids...)) })
}
