package relay

import (
	"context"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/history"
)

// ListFiles implements [role.Service].
func (s *Service) ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error {
	return s.QueryFiles(ctx, query, s.listFiles, emit)
}

func (s *Service) listFiles(_ context.Context, filter history.Filter, _ bool, emit func(api.File) error) error {
	type heldFile struct {
		manifest.Header
		indexes piece.IndexSet
	}
	var files []heldFile
	s.Node.WithState(func(state *node.State) {
		for file := range state.Scheduler.Files() {
			if filter.Matches(file.ID, file.AcceptedAt, "") {
				files = append(files, heldFile{file.Header, file.Indexes})
			}
		}
	})
	if filter.IsNewestFirst {
		slices.Reverse(files)
	}
	for _, held := range files {
		file := api.File{
			ID: held.ID.String(), SizeBytes: held.SizeBytes, State: fleet.FileAccepted,
			Station: s.GetNodeName(held.ID.Station), Priority: held.Priority.String(), AcceptedAt: held.AcceptedAt.UTC(),
		}
		file.OtherFileCount = held.CountFiles() - 1
		role.AddOwnPieces(&file, held.indexes)
		s.AddDiagnosis(&file, diagnosis.File{Header: held.Header, IsSealed: true}, s.GetBaseFreeBytes())
		if err := emit(file); err != nil {
			return err
		}
	}
	return nil
}
