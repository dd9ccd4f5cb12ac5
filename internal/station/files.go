package station

import (
	"context"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/store"
	"courier/internal/storage/history"
)

var stationStates = map[store.State]api.State{
	store.StatePending:    api.StateAccepted,
	store.StateSourceLost: api.StateSourceLost,
	store.StateDelivered:  api.StateDelivered,
	store.StateExpired:    api.StateExpired,
}

// ListFiles implements [role.Service].
func (s *Service) ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error {
	return s.QueryFiles(ctx, query, s.listFiles, emit)
}

func (s *Service) listFiles(ctx context.Context, filter history.Filter, _ bool, emit func(api.File) error) error {
	err := s.store.ListFiles(ctx, filter, func(file *store.File) error { return emit(s.describeFile(file)) })
	if err == nil {
		err = s.listRefusedFiles(filter, emit)
	}
	for _, id := range s.listUnknownFiles() {
		if err == nil && filter.Matches(id, 0, "") {
			err = emit(api.File{ID: id.String(), State: api.StateSourceLost, Station: s.Identity.Name,
				Reason: "other nodes know the file, and this store does not; the base may have its name"})
		}
	}
	for _, watcher := range s.watchers {
		for _, file := range watcher.ListFiles() {
			if err == nil && filter.Matches(manifest.FileID{Station: s.Identity.ID}, fleet.ConvertTime(file.ModTime), file.Path) {
				err = emit(api.File{Path: api.Path(file.Path), SizeBytes: file.SizeBytes, ModifiedAt: file.ModTime.UTC(),
					State: api.State(file.State), Reason: file.Reason, Station: s.Identity.Name})
			}
		}
	}
	return err
}

func (s *Service) describeFile(file *store.File) api.File {
	described := s.DescribeEntry(&file.Entry, stationStates[file.State])
	described.Reason, described.RequiredPieces = file.Reason, int(file.K)
	if !file.IsSettled() {
		s.AddDiagnosis(&described, convertToPending(file), s.GetBaseFreeBytes())
	}
	return described
}
