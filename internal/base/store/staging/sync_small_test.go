package staging

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
)

// A countingFile counts its own fsyncs, and has no barrier unless its disk starts one.
type countingFile struct {
	vfs.File
	syncCount *atomic.Int32
}

func (f countingFile) Sync() error {
	f.syncCount.Add(1)
	return f.File.Sync()
}

// A barrierFixture has barriers that take duration.
type barrierFixture struct {
	t            *testing.T
	memory       *vfs.Memory
	fileSystem   vfs.FS
	disk         *Disk
	duration     time.Duration
	fileCount    int
	barrierCount int
	syncCount    atomic.Int32
}

type delayedBarrier struct {
	vfs.Barrier
	done chan struct{}
}

func (b delayedBarrier) Done() <-chan struct{} { return b.done }

func newBarrierFixture(t *testing.T) *barrierFixture {
	x := &barrierFixture{t: t, memory: vfs.NewMemory(), disk: NewDisk()}
	x.disk.MarkQuick()
	x.fileSystem = x.memory
	x.disk.startBarrier = func(files []vfs.File) (vfs.Barrier, error) {
		x.barrierCount++
		var innerFiles []vfs.File
		for _, file := range files {
			innerFiles = append(innerFiles, file.(countingFile).File)
		}
		inner, err := vfs.StartBarrier(innerFiles)
		done := make(chan struct{})
		time.AfterFunc(x.duration, func() { close(done) })
		return delayedBarrier{inner, done}, err
	}
	return x
}

// syncFiles fails the test unless each file is durable exactly if it has no error.
func (x *barrierFixture) syncFiles(count int, sizeBytes int64) []error {
	x.t.Helper()
	var requests []SyncRequest
	for index := range count {
		file, err := x.fileSystem.OpenFile(fmt.Sprint("/", x.fileCount+index), os.O_RDWR|os.O_CREATE, Mode)
		if err == nil {
			_, err = file.WriteAt(make([]byte, sizeBytes), 0)
		}
		if err != nil {
			x.t.Fatal(err)
		}
		requests = append(requests, SyncRequest{File: countingFile{file, &x.syncCount}, SizeBytes: sizeBytes, SetTime: func() error { return nil }})
	}
	errs := x.disk.SyncSmall(requests...)
	if err := x.memory.SyncDirectory("/"); err != nil {
		x.t.Fatal(err)
	}
	for index, err := range errs {
		if isDurable := x.memory.IsDurable(fmt.Sprint("/", x.fileCount+index)); isDurable != (err == nil) {
			x.t.Errorf("file %d has the error %v, and is durable: %t", index, err, isDurable)
		}
	}
	x.fileCount += count
	synctest.Wait()
	return errs
}

func (x *barrierFixture) expectCounts(barrierCount int, syncCount int32) {
	x.t.Helper()
	if x.barrierCount != barrierCount || x.syncCount.Load() != syncCount {
		x.t.Errorf("made %d barriers and %d fsyncs, expected %d and %d", x.barrierCount, x.syncCount.Load(), barrierCount, syncCount)
	}
}

func TestOnlyManyTinyFilesShareABarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newBarrierFixture(t)
		x.syncFiles(MinBarrierCount, maxTinyBytes)
		x.expectCounts(1, 0)
		x.syncFiles(MinBarrierCount-1, 1)
		x.syncFiles(MinBarrierCount, maxTinyBytes+1)
		x.expectCounts(1, 2*MinBarrierCount-1)
		x.disk.isQuick = false
		x.syncFiles(MinBarrierCount, 1)
		x.expectCounts(1, 3*MinBarrierCount-1)
	})
}

func TestBarrierReportsTheErrorOfEachFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newBarrierFixture(t)
		x.fileSystem = vfs.Inject(x.memory, func(op vfs.Op, path string) error {
			if op == vfs.OpSync && path == "/7" {
				return syscall.EIO
			}
			return nil
		})
		for index, err := range x.syncFiles(MinBarrierCount, 1) {
			if errors.Is(err, syscall.EIO) != (index == 7) {
				t.Errorf("file %d has the error %v, expected EIO only for file 7", index, err)
			}
		}
		x.expectCounts(1, 0)
	})
}

func TestSlowBarrierGivesWayToFsyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, start := newBarrierFixture(t), time.Now()
		x.duration = time.Minute
		if x.syncFiles(MinBarrierCount, 1); time.Since(start) != barrierTimeout {
			t.Errorf("the batch took %s, expected barrierTimeout", time.Since(start))
		}
		time.Sleep(barrierBackoffFactor * time.Minute)
		x.syncFiles(MinBarrierCount, 1)
		x.expectCounts(1, 2*MinBarrierCount)
		time.Sleep(time.Minute)
		x.duration = time.Millisecond
		x.syncFiles(MinBarrierCount, 1)
		x.expectCounts(2, 2*MinBarrierCount)
	})
}

func TestFileSystemWithoutBarrierGetsFsyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newBarrierFixture(t)
		x.disk.startBarrier = vfs.StartBarrier // A countingFile has none.
		x.syncFiles(MinBarrierCount, 1)
		x.expectCounts(0, MinBarrierCount)
	})
}
