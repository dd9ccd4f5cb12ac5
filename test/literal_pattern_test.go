package test

import (
	"maps"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

func TestExactNameIsNotReadAsAGlob(t *testing.T) {
	t.Parallel()
	station, source := clitest.NewFleet(t).AddNode("station", "station").Start(), t.TempDir()
	for _, name := range []string{"frame[1].jpg", "frame1.jpg", "frame2.jpg"} {
		clitest.WriteRandomFile(t, filepath.Join(source, name), 1000)
	}
	station.Send("--root", source, source)
	station.MustRun("expire", "--yes", "frame[1].jpg")
	requireExit(t, station.Run("expire", "--yes", "frame[1].jpg"), 1, "no undelivered file matches")
	station.MustRun("expire", "--yes", "frame[2].jpg")
	expected := map[api.Path]fleet.FileState{"frame[1].jpg": fleet.FileExpired, "frame1.jpg": fleet.FileAccepted, "frame2.jpg": fleet.FileExpired}
	if states := indexStatesByPath(station.ListFiles()); !maps.Equal(states, expected) {
		t.Errorf("states = %v, expected %v", states, expected)
	}
}
