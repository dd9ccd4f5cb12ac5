package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestPauseBetweenBatchesEndsAtMaxPausedBytes(t *testing.T) {
	x := newMemoryFixture(t)
	s := x.store
	x.closeStore()      // The deliverer would take the verified files.
	s.groupCount.Add(1) // An assembly is running.
	for sequence := range uint32(4) {
		if !s.mayBatchGrow() {
			t.Fatalf("the pause ended after %d quarters of maxPausedBytes", sequence)
		}
		file := &stagedFile{}
		file.Header = manifest.Header{ID: manifest.FileID{Sequence: sequence}, SizeBytes: maxPausedBytes / 4}
		s.mutex.Lock()
		s.setState(file, stateVerified)
		s.mutex.Unlock()
	}
	if s.mayBatchGrow() {
		t.Error("the pause continued after maxPausedBytes")
	}
}

func TestOnlyADiskThatWasNeverQuickGetsAPause(t *testing.T) {
	const slowSyncTime = 50 * time.Millisecond
	for firstSyncTime, expectsPause := range map[time.Duration]bool{slowSyncTime: true, 100 * time.Microsecond: false} {
		synctest.Test(t, func(t *testing.T) {
			var syncTime atomic.Int64
			x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
				if op == vfs.OpSyncDirectory || op == vfs.OpSync {
					time.Sleep(time.Duration(syncTime.Load()))
				}
				return nil
			}), "/")
			measureDelivery := func(sequence uint32) time.Duration {
				f, start := newSource(sequence, fmt.Sprint(sequence), 10, func(f *sourceFile) { f.K = 1 }), time.Now()
				requireSuccess(t, writePieces(x.store, f, 0), commitAll(x.store))
				return time.Since(start)
			}
			syncTime.Store(int64(firstSyncTime))
			measureDelivery(1)
			time.Sleep(time.Minute)
			syncTime.Store(int64(slowSyncTime))
			x.store.groupCount.Add(1) // An assembly is running.
			if first, second := measureDelivery(2), measureDelivery(3); second > first != expectsPause {
				t.Errorf("after a batch with fsyncs of %s, two deliveries took %s and %s, expected a pause: %t", firstSyncTime, first, second, expectsPause)
			}
		})
	}
}
