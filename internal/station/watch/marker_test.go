package watch

import (
	"context"
	"maps"
	"os"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
)

func (f *fixture) AcceptMarker(ctx context.Context, request stationstore.Request, members custody.IDSet) (stationstore.Result, error) {
	f.stationMutex.Lock()
	f.memberCounts[request.Path] = members.Len()
	f.stationMutex.Unlock()
	return f.Accept(ctx, request)
}

func (*fixture) ListUnannounced(context.Context, string) (map[string]manifest.FileID, error) {
	return nil, nil
}

func TestMarkerIsAcceptedAfterEveryFileBelowItsDirectory(t *testing.T) {
	f := newFixture(t, "set_marker = '.done'")
	f.memberCounts = map[string]int64{}
	for _, name := range []string{"run/.done", "run/a", "run/ignored.tmp", "run/lane/.done", "run/lane/b", "other/.done", "outside"} {
		f.writeFile(name, "1")
	}
	f.advanceMinutes(0)
	f.uptime += time.Minute
	f.writeFile("run/late", "1")
	f.advanceMinutes(0)
	expected := map[string]int64{"run/lane/.done": 1, "other/.done": 0}
	if !maps.Equal(f.memberCounts, expected) {
		t.Errorf("while run/late is changing, the markers have %v members, expected %v", f.memberCounts, expected)
	}
	f.advanceMinutes(1)
	if expected["run/.done"] = 4; !maps.Equal(f.memberCounts, expected) {
		t.Errorf("the markers have %v members, expected %v", f.memberCounts, expected)
	}
}

func TestMarkerWaitsForAFailedLink(t *testing.T) {
	f := newFixture(t, "set_marker = 'DONE'")
	f.memberCounts = map[string]int64{}
	f.writeFile("run/DONE", "1")
	requireNoError(t, os.Symlink(t.TempDir(), f.getSourcePath("run/frames")))
	f.advanceMinutes(2)
	if len(f.memberCounts) > 0 {
		t.Errorf("the markers %v are accepted, expected none while run/frames is failed", f.memberCounts)
	}
	requireNoError(t, os.Remove(f.getSourcePath("run/frames")))
	f.advanceMinutes(2)
	if len(f.memberCounts) != 1 {
		t.Errorf("the markers %v are accepted, expected run/DONE", f.memberCounts)
	}
}
