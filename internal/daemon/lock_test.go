package daemon

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
)

func TestLockWaitsOnlyForABriefHolder(t *testing.T) {
	for holdTime, expectedErr := range map[time.Duration]error{time.Second: nil, time.Hour: vfs.ErrLocked} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMemory()
			held, err := lockNodeDirectory(disk, "/")
			if err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(holdTime, func() { held.Close() }).Stop()
			if _, err := lockNodeDirectory(disk, "/"); !errors.Is(err, expectedErr) {
				t.Errorf("lock that is held for %s: error = %v, expected %v", holdTime, err, expectedErr)
			}
		})
	}
}
