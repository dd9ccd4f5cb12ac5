package daemon

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"

	"courier/internal/api"
	basestore "courier/internal/base/store"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/format/manifest"
	"courier/internal/node"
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

// listBaseFiles lists the delivered files, then those that are staged or in a station's catalogue.
// A file that is delivered meanwhile occurs once. A state other than delivered skips the history.
func (d *daemon) listBaseFiles(ctx context.Context, filter history.Filter, state api.State, emit func(api.File) error) error {
	undelivered := d.collectUndelivered(filter)
	isEmitted := make(map[manifest.FileID]bool, len(undelivered))
	for _, file := range undelivered {
		isEmitted[file.header.ID] = false
	}
	if state == "" || state == api.StateDelivered {
		err := d.base.History().Scan(ctx, filter, func(entry *history.Entry) error {
			if _, wasUndelivered := isEmitted[entry.ID]; wasUndelivered {
				isEmitted[entry.ID] = true
			}
			return emit(d.describeDelivery(entry))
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
			d.addCustody(&file.File, file.header.ID)
		}
		// The scheduler's inventory lacks the files of which the base has no piece.
		d.node.WithState(func(s *node.State) {
			if file.State == api.StateAccepted && s.Scheduler.IsProtected(file.header) {
				file.State = api.StateProtected
			}
		})
		if err := emit(file.File); err != nil {
			return err
		}
	}
	return nil
}

func (d *daemon) describeDelivery(entry *history.Entry) api.File {
	file := d.describeEntry(entry, api.StateDelivered)
	file.Station, file.Reason = entry.StationName, reasonsByOutcome[entry.Outcome]
	file.Destination, file.Duplicate = api.Path(d.base.Layout().LocateFile(entry)), entry.Outcome == history.Duplicate
	if entry.IsSuperseded {
		file.Reason = "superseded by a newer version"
	}
	return file
}

// collectUndelivered returns the known files that the history lacks, in the order of acceptance.
func (d *daemon) collectUndelivered(filter history.Filter) []undeliveredFile {
	var files []undeliveredFile
	isStaged := map[manifest.FileID]bool{}
	for _, staged := range d.base.ListPending(filter) {
		file := d.describeEntry(&staged.Entry, api.StateAccepted)
		addOwnPieces(&file, staged.Indexes)
		if staged.Err != nil {
			file.Reason = staged.Err.Error()
		}
		header := manifest.Header{ID: staged.ID, K: staged.K, LossTolerance: staged.LossTolerance}
		files, isStaged[staged.ID] = append(files, undeliveredFile{header, file}), true
	}

	var records []*custody.Record
	var acked, settled custody.IDSet
	d.node.WithState(func(s *node.State) {
		records, acked, settled = s.Ledger.ListCatalogueRecords(), s.Ledger.Delivered(), s.Ledger.Settled()
	})
	for _, entry := range d.catalogue.ListEntries(records, filter) {
		state, isListed := statesByCatalogueState[entry.State]
		if !isListed || isStaged[entry.ID] || d.base.History().Contains(entry.ID) {
			continue
		}
		file := api.File{
			Path: api.Path(entry.Path), SizeBytes: entry.SizeBytes, State: state, Reason: entry.Reason,
			Station: d.getNodeName(entry.ID.Station), ModifiedAt: entry.ModTime.UTC(),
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

func (d *daemon) exportChecksums(ctx context.Context, query api.ChecksumQuery, emit func(api.Checksum) error) error {
	if d.base == nil {
		return d.newRoleError("checksums", "the base")
	}
	filter, err := parseFileQuery(query.FileQuery)
	if err != nil {
		return err
	}
	return d.base.History().Scan(ctx, filter, func(entry *history.Entry) error {
		path, isVersion := d.base.Layout().LocateRelative(entry)
		if entry.Outcome == history.Duplicate || isVersion != query.Versions {
			return nil
		}
		return emit(api.Checksum{Path: api.Path(path), SHA256: hex.EncodeToString(entry.SHA256[:])})
	})
}

func (d *daemon) verifyDelivered(ctx context.Context, query api.FileQuery, emit func(api.Verification) error) error {
	if d.base == nil {
		return d.newRoleError("verify", "the base")
	}
	filter, err := parseFileQuery(query)
	if err != nil {
		return err
	}
	return d.base.VerifyDelivered(ctx, filter, func(entry *history.Entry, err error) error {
		file := api.Verification{ID: entry.ID.String(), Destination: api.Path(d.base.Layout().LocateFile(entry)), Result: api.VerifyIntact}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, fs.ErrNotExist) && entry.IsSuperseded:
			return nil // It is in the versions directory only if no uplink took it first.
		case errors.Is(err, fs.ErrNotExist):
			file.Result = api.VerifyMissing
		case errors.Is(err, basestore.ErrChanged):
			file.Result, file.Reason = api.VerifyChanged, err.Error()
		case err != nil:
			file.Result, file.Reason = api.VerifyUnreadable, err.Error()
		}
		return emit(file)
	})
}
