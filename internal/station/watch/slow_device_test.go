package watch

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// slowShare answers reads in their order of arrival, at a fixed rate, except those of the file "bad".
type slowShare struct {
	vfs.FS
	bytesPerSecond int
	server         concurrency.Semaphore
	ended          chan struct{}
}

type slowFile struct {
	vfs.File
	share *slowShare
	isBad bool
}

func (s *slowShare) OpenFile(path string, flag int, mode os.FileMode) (vfs.File, error) {
	file, err := s.FS.OpenFile(path, flag, mode)
	return slowFile{file, s, strings.HasSuffix(path, "bad")}, err
}

func (f slowFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.isBad || f.share.bytesPerSecond == 0 {
		<-f.share.ended
		return 0, io.ErrUnexpectedEOF
	}
	f.share.server.Acquire()
	defer f.share.server.Release()
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(f.share.bytesPerSecond))
	return f.File.ReadAt(data, offset)
}

// shareResult describes the acceptance of all files of a [slowShare].
type shareResult struct {
	failedCount int64
	duration    time.Duration
	// maxLocalWait is the longest that another source has waited for one of the streams.
	maxLocalWait time.Duration
}

// acceptShare reads the files concurrently, as the station does: a short one in one call, and any other with one of 6 streams.
func acceptShare(t *testing.T, bytesPerSecond, sizeBytes int, names []string) (result shareResult) {
	synctest.Test(t, func(t *testing.T) {
		share := &slowShare{vfs.NewMemory(), bytesPerSecond, concurrency.NewSemaphore(1), make(chan struct{})}
		for _, name := range names {
			requireNoError(t, vfs.WriteFileAtomic(share.FS, "/"+name, make([]byte, sizeBytes), 0o600))
		}
		source, streams := NewTimeoutFS(share), concurrency.NewSemaphore(6)
		var failedCount, endedCount atomic.Int64
		var group sync.WaitGroup
		start := time.Now()
		for _, name := range names {
			readFile := func(fileSystem vfs.FS) error {
				file, err := fileSystem.OpenFile("/"+name, os.O_RDONLY, 0)
				if err == nil {
					_, err = file.ReadAt(make([]byte, sizeBytes), 0)
				}
				return err
			}
			group.Go(func() {
				defer endedCount.Add(1)
				var err error
				if sizeBytes <= 64<<10 {
					err = source.RunWithTimeout("/"+name, readFile)
				} else {
					err = source.RetryStalled(t.Context(), "/"+name, false, func(fileSystem vfs.FS) error {
						streams.Acquire()
						defer streams.Release()
						return readFile(fileSystem)
					})
				}
				if err != nil {
					failedCount.Add(1)
				}
			})
		}
		for endedCount.Load() < int64(len(names)) {
			time.Sleep(time.Second)
			requestedAt := time.Now()
			streams.Acquire()
			streams.Release()
			result.maxLocalWait = max(result.maxLocalWait, time.Since(requestedAt))
		}
		group.Wait()
		result.failedCount, result.duration = failedCount.Load(), time.Since(start)
		close(share.ended)
		time.Sleep(time.Hour) // The abandoned reads return.
	})
	return result
}

func listNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint(index))
	}
	return names
}

func TestSlowShareIsReadAtItsOwnSpeedAndLeavesStreamsToOthers(t *testing.T) {
	for _, bytesPerSecond := range []int{4000, 30_000, 250_000} {
		for sizeBytes, fileCount := range map[int]int{60_000: 512, 300_000: 100, 3_000_000: 12} {
			result := acceptShare(t, bytesPerSecond, sizeBytes, listNames(fileCount))
			maxDuration := time.Duration(fileCount*sizeBytes/bytesPerSecond) * time.Second * 11 / 10
			if result.failedCount > 0 || result.duration > maxDuration || result.maxLocalWait > 10*time.Second {
				t.Errorf("%d files of %d bytes at %d B/s: %+v, expected no failure within %s, and a wait of 10 s", fileCount, sizeBytes, bytesPerSecond, result, maxDuration)
			}
		}
	}
}

func TestHungShareFailsAllItsFilesWithinTwoTimeouts(t *testing.T) {
	for _, sizeBytes := range []int{1000, 100_000} {
		result := acceptShare(t, 0, sizeBytes, listNames(512))
		if result.failedCount != 512 || result.duration > 2*operationTimeout+2*stallTimeout || result.maxLocalWait > stallTimeout {
			t.Errorf("files of %d bytes: %+v, expected 512 failures within two timeouts, and a wait of %s", sizeBytes, result, stallTimeout)
		}
	}
}

func TestOneHungFileFailsAlone(t *testing.T) {
	for _, sizeBytes := range []int{1000, 100_000} {
		for _, bytesPerSecond := range []int{250_000, 100_000_000} {
			if result := acceptShare(t, bytesPerSecond, sizeBytes, append([]string{"bad"}, listNames(200)...)); result.failedCount != 1 {
				t.Errorf("files of %d bytes at %d B/s: %+v, expected 1 failure", sizeBytes, bytesPerSecond, result)
			}
		}
	}
}
