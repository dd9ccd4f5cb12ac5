package sample

import (
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestSampleOfABusyStationLeavesAQuietOneExact(t *testing.T) {
	deliveries, err := history.Open(history.Options{FS: vfs.NewMemory(), Paths: []string{"/log"}, Logger: slog.New(slog.DiscardHandler), ReportLoss: func() error { return nil }})
	if err != nil {
		t.Fatal(err)
	}
	const busyCount, stationCount, now = 40_000, 500, 1_800_000_000
	var sampler Sampler
	addFiles := func(station fleet.NodeID, first, count int) Snapshot {
		for sequence := first; sequence < first+count && err == nil; sequence++ {
			id := manifest.FileID{Station: station, Sequence: uint32(sequence)}
			err = deliveries.Append(history.Entry{ID: id, Path: fmt.Sprint(sequence), SizeBytes: 10, AcceptedAt: fleet.Time(now - 1 - sequence%1000), SettledAt: now})
		}
		snapshot, updateErr := sampler.Update(t.Context(), deliveries, time.Unix(now, 0))
		if err != nil || updateErr != nil {
			t.Fatal(err, updateErr)
		}
		return snapshot
	}
	for station := range fleet.NodeID(stationCount - 1) {
		addFiles(2+station, 0, 3)
	}
	addFiles(1, 0, busyCount/2)
	snapshot := addFiles(1, busyCount/2, busyCount/2)

	sampledCount, totalCount, expectedCount := 0, 0, busyCount+3*(stationCount-1)
	for _, weight := range snapshot.All {
		sampledCount, totalCount = sampledCount+1, totalCount+weight
	}
	if sampledCount > minStationCount+3*stationCount || math.Abs(float64(totalCount-expectedCount)) > 0.05*busyCount || snapshot.WrittenBytes != int64(10*expectedCount) {
		t.Errorf("%d files stand for %d, with %d bytes; expected few for %d, with 10 bytes each", sampledCount, totalCount, snapshot.WrittenBytes, expectedCount)
	}
	latencies, slow := snapshot.MeasureLatencies()
	if busy := latencies[1]; latencies[2] != (Latency{2 * time.Second, 3 * time.Second}) || math.Abs(busy.Median.Seconds()-500) > 50 || math.Abs(slow.Seconds()-900) > 50 {
		t.Errorf("the latencies are %v, %v and %v for the fleet; expected 2 s and 3 s, a median of 500 s, and 900 s", latencies[2], busy, slow)
	}
	var pendingCount, deliveredCount int
	for _, file := range snapshot.JoinPending([]PendingRun{{First: manifest.FileID{Station: 1, Sequence: busyCount}, FileCount: 10 * busyCount}}) {
		if file.Station == 1 && file.DeliveredAt == 0 {
			pendingCount++
		} else if file.Station == 1 {
			deliveredCount++
		}
	}
	if ratio := float64(pendingCount) / float64(deliveredCount); math.Abs(ratio-10) > 0.5 {
		t.Errorf("the sample has %d pending and %d delivered files, expected a ratio of 10", pendingCount, deliveredCount)
	}
}
