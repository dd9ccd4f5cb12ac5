package station_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestUnchangedWatchedFileDoesNotRevertSentVersion(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 1000)
	r.settleFiles()
	r.station.Send("day", 2000, api.SendOptions{Priority: "normal"})
	for range 2 {
		r.station.Restart()
		r.settleFiles()
		r.deliverAll()
	}
	r.expectDeliveredRows(2)
	r.writeRandom("day", 0, 1000)
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day")
}

func TestTimeAfterYear9999IsListed(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("day", 0, 1000)
	r.requireNoError(r.station.Disk.Chtimes(watchedDirectory+"day", time.Unix(2e12, 0)))
	for _, duration := range []time.Duration{0, time.Hour} {
		r.scanAfter(duration)
		_, err := json.Marshal(r.station.GetFile("day"))
		r.requireNoError(err)
	}
}

func TestHungSourcesDelayNoOtherFile(t *testing.T) { synctest.Test(t, checkHungSources) }

func checkHungSources(t *testing.T) {
	r := &route{t: t, station: roletest.NewFleet(t).StartNode("station", fleet.RoleStation, 1e9)}
	var hungCount atomic.Int32
	var group sync.WaitGroup
	resumed := make(chan struct{})
	r.station.InjectFaults(func(op vfs.Op, path string) error {
		if op == vfs.OpRead && strings.HasPrefix(path, "/share") {
			hungCount.Add(1)
			select {
			case <-resumed:
			case <-time.After(20 * time.Second):
				t.Error("a local file waited for a hung read")
			}
		}
		return nil
	})
	options := api.SendOptions{Priority: "normal"}
	for index := range 6 {
		path := fmt.Sprint("/share", index)
		r.requireNoError(vfs.WriteFileAtomic(r.station.Disk, path, make([]byte, 5<<20), 0o600))
		group.Go(func() {
			if _, err := r.station.AcceptFile(t.Context(), api.Source{SourcePath: api.Path(path), Path: api.Path(path[1:])}, options, nil); err != nil {
				t.Errorf("AcceptFile(%q) = %v, expected success once the read returns", path, err)
			}
		})
	}
	roletest.WaitUntil(t, "every stream hangs", func() bool { return hungCount.Load() >= 6 })
	r.station.Send("local", 5<<20, options)
	close(resumed)
	group.Wait()
}
