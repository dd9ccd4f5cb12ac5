package station_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/scheduler/bundling"
	"courier/internal/storage/vfs"
)

func TestBurstsGiveWayToConcurrentReadsOnASlowSource(t *testing.T) {
	const fileCount = 300
	for name, test := range map[string]struct {
		readTime                           time.Duration
		minExpectedCount, maxExpectedCount int64
	}{
		"fast source": {0, fileCount, fileCount},
		"slow source": {10 * time.Millisecond, 1, fileCount / 10},
		"hung source": {10 * time.Second, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				station := roletest.NewFleet(t).StartNode("station", fleet.RoleStation, 1e9)
				request := api.SendRequest{SendOptions: api.SendOptions{Priority: "normal"}, IsBrief: true}
				for index := range fileCount {
					path := fmt.Sprint("/source-", index)
					if err := vfs.WriteFileAtomic(station.Disk, path, []byte(path), 0o600); err != nil {
						t.Fatal(err)
					}
					request.Sources, request.Sizes = append(request.Sources, api.Source{SourcePath: api.Path(path), Path: api.Path(path[1:])}), append(request.Sizes, int64(len(path)))
				}
				for index := range bundling.NewPolicy().MaxSingleCount {
					station.Send(fmt.Sprint("single/", index), 1, request.SendOptions)
				}
				station.InjectFaults(func(op vfs.Op, path string) error {
					if op == vfs.OpRead && len(path) < len("/source-1000") {
						time.Sleep(test.readTime)
					}
					return nil
				})
				time.Sleep(time.Second) // The station learns its bundling conditions.
				var acceptedCount atomic.Int64
				start := time.Now()
				station.AcceptShortFiles(t.Context(), request, func(event api.SendEvent) { acceptedCount.Add(int64(len(event.IDs))) })
				if count, elapsed := acceptedCount.Load(), time.Since(start); count < test.minExpectedCount || count > test.maxExpectedCount || elapsed > 3*time.Second {
					t.Errorf("accepted %d files in %s, expected %d to %d within 3s", count, elapsed, test.minExpectedCount, test.maxExpectedCount)
				}
				if file, err := station.AcceptFile(t.Context(), request.Sources[0], request.SendOptions, nil); err != nil || file.Duplicate != (test.maxExpectedCount > 0) {
					t.Errorf("AcceptFile = %+v, %v, expected success, and a duplicate only after a burst", file, err)
				}
				time.Sleep(2 * test.readTime) // The abandoned read returns.
			})
		})
	}
}

func TestBurstAnswersACommandWithoutSizesFileByFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		station := roletest.NewFleet(t).StartNode("station", fleet.RoleStation, 1e9)
		request := api.SendRequest{SendOptions: api.SendOptions{Priority: "normal"}, IsBrief: true, Sources: []api.Source{{SourcePath: "/", Path: "directory"}}}
		for index := range 200 {
			path := fmt.Sprint("/source-", index)
			if err := vfs.WriteFileAtomic(station.Disk, path, []byte(path), 0o600); err != nil {
				t.Fatal(err)
			}
			request.Sources = append(request.Sources, api.Source{SourcePath: api.Path(path), Path: api.Path(path[1:])})
		}
		time.Sleep(time.Second) // The station learns its bundling conditions.
		for _, isDuplicate := range []bool{false, true} {
			var count atomic.Int64
			station.AcceptShortFiles(t.Context(), request, func(event api.SendEvent) {
				if count.Add(1); event.File == nil || event.File.Path != request.Sources[event.Index].Path || event.File.Duplicate != isDuplicate {
					t.Errorf("event = %+v, expected the file of its index with duplicate=%t", event, isDuplicate)
				}
			})
			if count.Load() != 200 {
				t.Errorf("%d events, expected 200", count.Load())
			}
		}
	})
}
