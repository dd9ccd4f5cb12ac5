package hook

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
)

func TestHookThatStopsTheNodeIsPostponed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMemory()
		// runNode retries the hook until it has run, and returns the uptime at which it did.
		runNode := func(stopsNode bool) time.Duration {
			ctx, stopNode := context.WithCancel(t.Context())
			defer stopNode()
			disk = disk.Crash(nil)
			guard, startedAt := OpenRestartGuard(disk, "/", "hook"), time.Now()
			for guard.Run(ctx, "event", func() error { return nil }) != nil {
				if err := guard.Run(ctx, time.Now().String(), func() error { return nil }); err != nil {
					t.Fatalf("the hook for another event failed with %v", err)
				}
				time.Sleep(10 * time.Second)
			}
			uptime := time.Since(startedAt)
			if !stopsNode {
				time.Sleep(time.Hour)
				_ = disk.SyncFileSystem("/")
			}
			return uptime
		}
		var uptimes []time.Duration
		for _, stopsNode := range []bool{true, true, true, true, true, false, true, true} {
			uptimes = append(uptimes, runNode(stopsNode))
		}
		if expected := []time.Duration{0, 0, 0, time.Minute, 2 * time.Minute, 4 * time.Minute, 0, 0}; !slices.Equal(uptimes, expected) {
			t.Errorf("the hook ran at the uptimes %v, expected %v", uptimes, expected)
		}
	})
}
