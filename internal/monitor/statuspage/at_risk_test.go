package statuspage

import (
	"context"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
)

type listedSource struct {
	Source
	files []api.File
}

func (s listedSource) ListFiles(_ context.Context, _ api.FileQuery, visit func(api.File) error) error {
	for _, file := range s.files {
		if err := visit(file); err != nil {
			return err
		}
	}
	return nil
}

func TestFilesAtRiskIncludeEveryUnacceptedFile(t *testing.T) {
	var source listedSource
	for _, state := range []fleet.FileState{fleet.FileRefused, fleet.FileFailed, fleet.FileChanging, fleet.FileIgnored} {
		source.files = append(source.files, api.File{Station: "north", Path: api.Path(state), State: state})
	}
	for expectedCount, status := range map[int]api.Status{
		3:    {},
		1807: {Role: "base", Fleet: []api.Member{{Name: "north", Backlog: &api.Backlog{RefusedFiles: 1805}}}},
	} {
		if count := summarizeFiles(t.Context(), source, status).AtRiskCount; count != expectedCount {
			t.Errorf("AtRiskCount = %d with the fleet %+v, expected %d", count, status.Fleet, expectedCount)
		}
	}
}
