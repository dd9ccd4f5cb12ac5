package base

import (
	"cmp"
	"context"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
)

var statesByCatalogueState = map[catalogue.State]api.State{
	catalogue.StatePending:    api.StateAccepted,
	catalogue.StateSourceLost: api.StateSourceLost,
	catalogue.StateExpired:    api.StateExpired,
	catalogue.StateRefused:    api.StateRefused,
	catalogue.StateFailed:     api.StateFailed,
}

var reasonsByOutcome = map[history.Outcome]string{
	history.Duplicate: "identical to an earlier delivery",
	history.Late:      "in versions/: a newer version has the path",
	history.Conflict:  "in versions/: the path is unavailable",
}

type undeliveredFile struct {
	header manifest.Header // only ID, K and LossTolerance
	api.File
}

// ListFiles implements [role.Service].
func (s *Service) ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error {
	return s.QueryFiles(ctx, query, s.listFiles, emit)
}

// listFiles lists the delivered files, then those that are staged or in a station's catalogue.
// A file that is delivered meanwhile occurs once. A state other than delivered skips the history.
func (s *Service) listFiles(ctx context.Context, filter history.Filter, state api.State, emit func(api.File) error) error {
	undelivered := s.collectUndelivered(filter)
	isEmitted := make(map[manifest.FileID]bool, len(undelivered))
	for _, file := range undelivered {
		isEmitted[file.header.ID] = false
	}
	if state == "" || state == api.StateDelivered {
		err := s.store.History().Scan(ctx, filter, func(entry *history.Entry) error {
			if _, wasUndelivered := isEmitted[entry.ID]; wasUndelivered {
				isEmitted[entry.ID] = true
			}
			return emit(s.describeDelivery(entry))
		})
		if err != nil {
			return err
		}
	}
	for _, file := range undelivered {
		if isEmitted[file.header.ID] {
			continue
		}
		if file.ID != "" {
			file.RequiredPieces = int(file.header.K)
			s.AddCustody(&file.File, file.header.ID)
		}
		// The scheduler's inventory lacks the files of which the base has no piece.
		s.Node.WithState(func(state *node.State) {
			if file.State == api.StateAccepted && state.Scheduler.IsProtected(file.header) {
				file.State = api.StateProtected
			}
		})
		if err := emit(file.File); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) describeDelivery(entry *history.Entry) api.File {
	file := s.DescribeEntry(entry, api.StateDelivered)
	file.Station, file.Reason = entry.StationName, reasonsByOutcome[entry.Outcome]
	file.Destination, file.Duplicate = api.Path(s.store.LocateFile(entry)), entry.Outcome == history.Duplicate
	if entry.IsSuperseded {
		file.Reason = "superseded by a newer version"
	}
	return file
}

// collectUndelivered returns the known files that the history lacks, in the order of acceptance.
func (s *Service) collectUndelivered(filter history.Filter) []undeliveredFile {
	var files []undeliveredFile
	isStaged := map[manifest.FileID]bool{}
	for _, staged := range s.store.ListPending(filter) {
		file := s.DescribeEntry(&staged.Entry, api.StateAccepted)
		role.AddOwnPieces(&file, staged.Indexes)
		if staged.Err != nil {
			file.Reason = staged.Err.Error()
		}
		header := manifest.Header{ID: staged.ID, K: staged.K, LossTolerance: staged.LossTolerance}
		files, isStaged[staged.ID] = append(files, undeliveredFile{header, file}), true
	}

	var records []*custody.Record
	var acked, settled custody.IDSet
	s.Node.WithState(func(state *node.State) {
		records, acked, settled = state.Ledger.ListCatalogueRecords(), state.Ledger.Delivered(), state.Ledger.Settled()
	})
	for _, entry := range s.catalogue.ListEntries(records, filter) {
		state, isListed := statesByCatalogueState[entry.State]
		if !isListed || isStaged[entry.ID] || s.store.History().Contains(entry.ID) {
			continue
		}
		file := api.File{
			Path: api.Path(entry.Path), SizeBytes: entry.SizeBytes, State: state, Reason: entry.Reason,
			Station: s.GetNodeName(entry.ID.Station), ModifiedAt: entry.ModTime.UTC(),
		}
		if entry.HasID() {
			file.ID, file.AcceptedAt = entry.ID.String(), entry.AcceptedAt.UTC()
			file.Priority = entry.Priority.String()
		}
		if acked.Contains(entry.ID) {
			file.State, file.Reason = api.StateDelivered, "acked before the history was lost"
		} else if settled.Contains(entry.ID) {
			file.State = api.StateExpired
		}
		header := manifest.Header{ID: entry.ID, K: entry.K, LossTolerance: entry.LossTolerance}
		files = append(files, undeliveredFile{header, file})
	}
	slices.SortStableFunc(files, func(a, b undeliveredFile) int {
		return cmp.Or(a.AcceptedAt.Compare(b.AcceptedAt), a.header.ID.Compare(b.header.ID))
	})
	return files
}
