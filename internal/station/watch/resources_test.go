package watch

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestMemoryPerFileIsBounded(t *testing.T) {
	requireDiskBackedDirectory(t)
	const fileCount, maxWaitingBytes, maxAcceptedBytes = 2000, 400, 80
	f := newFixture(t, "")
	for index := range fileCount {
		f.writeFile(fmt.Sprintf("2027/%02d/XX.STA..HHZ.D.2027.%04d", index%50, index), "")
	}
	for _, test := range []struct {
		acceptErr error
		maxBytes  int64
	}{{piece.ErrQuotaExceeded, maxWaitingBytes}, {nil, maxAcceptedBytes}} {
		f.acceptErr = test.acceptErr
		f.advanceMinutes(2)
		heapBytes := measureLiveHeap()
		f.options.StateDirectory = t.TempDir()
		f.restartWatcher(0)
		if bytesPerFile := (heapBytes - measureLiveHeap()) / fileCount; bytesPerFile > test.maxBytes {
			t.Errorf("%d bytes per file with accept error %v, expected at most %d", bytesPerFile, test.acceptErr, test.maxBytes)
		}
	}
}

func BenchmarkScanOfDeliveredFiles(b *testing.B) {
	const fileCount = 2000
	f := newFixture(b, "")
	for index := range fileCount {
		f.writeFile(fmt.Sprintf("2027/XX/STA/HHZ.D/XX.STA..HHZ.D.2027.%04d", index), "")
	}
	f.advanceMinutes(1)
	for _, file := range f.latest {
		file.State = fleet.FileDelivered
	}
	measureCPU := func() int64 {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start := measureCPU()
	for b.Loop() {
		f.scanTree(b.Context())
	}
	b.ReportMetric(float64(measureCPU()-start)/float64(b.N*fileCount), "cpu-ns/file")
}
