package store

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
)

func TestSlowCommitCostsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.storeOnlyCopy("kept", 5e6)
		for _, path := range []string{"a", "b"} {
			requireNoError(t, writeSource(f.memory, path, generateContent(path, 3e6)))
		}
		space, err := f.memory.GetSpace(storeDirectory)
		requireNoError(t, err)
		f.options.ReserveBytes = space.FreeBytes - 8e6 // room for two files, and not for three
		f.hook = func(op vfs.Op, path string) error {
			if op == vfs.OpSync && strings.Contains(path, spoolSuffix) {
				time.Sleep(time.Second)
			}
			return nil
		}
		var group sync.WaitGroup
		for _, path := range []string{"a", "b"} {
			group.Go(func() { f.acceptRequest(newRequest(path)) })
			synctest.Wait()
		}
		group.Wait()
		if count := f.GetStatistics().DroppedCopyCount; count != 0 {
			t.Errorf("DroppedCopyCount = %d, expected 0", count)
		}
	})
}
