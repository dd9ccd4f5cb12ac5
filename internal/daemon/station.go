package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/history"
)

var stationStates = map[stationstore.State]api.State{
	stationstore.StatePending:    api.StateAccepted,
	stationstore.StateSourceLost: api.StateSourceLost,
	stationstore.StateDelivered:  api.StateDelivered,
	stationstore.StateExpired:    api.StateExpired,
}

func (d *daemon) AcceptFile(ctx context.Context, source api.Source, options api.SendOptions, reportProgress func(int64)) (api.File, error) {
	if d.station == nil {
		return api.File{}, d.newRoleError("send", "a station")
	}
	priority, err := manifest.ParsePriority(options.Priority)
	if err != nil {
		return api.File{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	lossTolerance := d.Config.LossTolerance
	if options.LossTolerance != nil {
		lossTolerance = *options.LossTolerance
	}
	if lossTolerance < 0 || lossTolerance > config.MaxLossTolerance {
		return api.File{}, fmt.Errorf("%w: loss tolerance %d is outside the range 0 to %d",
			api.ErrInvalidRequest, lossTolerance, config.MaxLossTolerance)
	}
	result, err := d.station.Accept(ctx, stationstore.Request{
		SourcePath: string(source.SourcePath), Path: string(source.Path), Priority: priority,
		LossTolerance: uint8(lossTolerance), Again: options.Again, Progress: reportProgress,
	})
	if errors.Is(err, piece.ErrQuotaExceeded) {
		err = api.MarkError(err, api.ErrQuotaExceeded)
	} else if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w for the daemon's user ID %d", err, os.Getuid())
	}
	if err != nil {
		return api.File{}, err
	}
	file := d.describeStationFile(&result.File)
	file.Duplicate = result.IsDuplicate
	return file, nil
}

func (d *daemon) ExpireFiles(ctx context.Context, texts []string) ([]api.File, error) {
	if d.station == nil {
		return nil, d.newRoleError("expire", "a station")
	}
	var ids []manifest.FileID
	var expired []api.File
	unknownIDs := custody.NewIDSet(d.listUnknownFiles()...)
	for _, text := range texts {
		id, err := manifest.ParseFileID(text)
		if err != nil {
			return nil, api.MarkError(err, api.ErrInvalidRequest)
		}
		file, err := d.station.GetFile(id)
		switch {
		case err != nil:
			return nil, err
		case unknownIDs.Contains(id):
			ids, expired = append(ids, id), append(expired, api.File{ID: id.String(), State: api.StateExpired})
		case file == nil:
			return nil, fmt.Errorf("%w: the station has no file %s", api.ErrInvalidRequest, id)
		case !file.IsSettled():
			ids, expired = append(ids, id), append(expired, d.describeEntry(&file.Entry, api.StateExpired))
		case file.State == stationstore.StateExpired:
			ids = append(ids, id) // a disk fault may have lost the expiry before any peer had it
		}
	}
	d.node.WithState(func(s *node.State) { s.Ledger.Expire(custody.NewIDSet(ids...)) })
	err := d.node.Flush()
	d.publishExceptions(ctx) // so that the next relay carries the names with the expiry
	return expired, err
}

func (d *daemon) listStationFiles(ctx context.Context, filter history.Filter, emit func(api.File) error) error {
	err := d.station.ListFiles(ctx, filter, func(file *stationstore.File) error { return emit(d.describeStationFile(file)) })
	for _, id := range d.listUnknownFiles() {
		if err == nil && filter.Matches(id, 0, "") {
			err = emit(api.File{ID: id.String(), State: api.StateSourceLost, Station: d.identity.Name,
				Reason: "other nodes know the file, and this store does not; the base may have its name"})
		}
	}
	for _, watcher := range d.watchers {
		for _, file := range watcher.ListFiles() {
			if err == nil && filter.Matches(manifest.FileID{Station: d.identity.ID}, fleet.ConvertTime(file.ModTime), file.Path) {
				err = emit(api.File{Path: api.Path(file.Path), SizeBytes: file.SizeBytes, ModifiedAt: file.ModTime.UTC(),
					State: api.State(file.State), Reason: file.Reason, Station: d.identity.Name})
			}
		}
	}
	return err
}

func (d *daemon) describeStationFile(file *stationstore.File) api.File {
	described := d.describeEntry(&file.Entry, stationStates[file.State])
	described.Reason, described.RequiredPieces = file.Reason, int(file.K)
	if !file.IsSettled() {
		d.addCustody(&described, file.ID)
	}
	return described
}
