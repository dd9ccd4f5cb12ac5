// Package sample follows the base's history, and keeps a bounded sample of each station's recent deliveries.
// The latencies, the charts and the arrival estimates come from it, so none of them scans a month of the history.
package sample

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"courier/internal/base/arrival"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

const (
	// WriteWindow is the period of [Snapshot.WrittenBytes].
	WriteWindow = 3 * 24 * time.Hour
	// maxFileCount is shared equally by the stations, each of which gets at least minStationCount.
	maxFileCount, minStationCount = 250_000, 500
	// rescanInterval lets the sample of a station grow again after its load has fallen.
	rescanInterval = 24 * time.Hour
	writeBucket    = 600
)

// File is a delivery.
type File struct {
	AcceptedAt, DeliveredAt fleet.Time
	SizeBytes               int64
	priority                manifest.Priority
	level                   uint8 // the result of getLevel
}

// getLevel is at least n for one in 2^n IDs. It scatters them, because instruments write in a fixed rotation.
func getLevel(sequence uint32) uint8 {
	const goldenRatio = 0x9e3779b9
	return uint8(bits.LeadingZeros32((sequence + 1) * goldenRatio))
}

// stationSample has the station's files of at least level. Snapshots share files, which is therefore only appended to or replaced.
type stationSample struct {
	files []File
	level uint8
}

func (s *stationSample) deleteFiles(isDeleted func(File) bool) {
	if slices.ContainsFunc(s.files, isDeleted) {
		s.files = slices.DeleteFunc(slices.Clone(s.files), isDeleted)
	}
}

func (s *stationSample) limitSize(maxCount int) {
	for len(s.files) > maxCount {
		s.level++
		s.deleteFiles(func(file File) bool { return file.level < s.level })
	}
}

// Sampler is safe for concurrent use. Its zero value has read nothing.
type Sampler struct {
	mutex       sync.Mutex
	cursor      history.Cursor
	startedAt   time.Time
	repairCount int64
	byStation   map[fleet.NodeID]*stationSample
	// writtenBytes is by the time of delivery, divided by writeBucket.
	writtenBytes map[fleet.Time]int64
}

// Snapshot describes the delivered files that were accepted within [arrival.Window]. It is immutable.
type Snapshot struct {
	byStation map[fleet.NodeID]stationSample
	// WrittenBytes is the size of all those that were written within [WriteWindow].
	WrittenBytes int64
}

func getStationShare(stationCount int) int {
	return max(maxFileCount/max(stationCount, 1), minStationCount)
}

// Update reads the entries that deliveries has gained since the last call. With an error, it returns what it could read.
func (s *Sampler) Update(ctx context.Context, deliveries *history.History, now time.Time) (Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if repairCount := deliveries.CountRepairs(); s.cursor.Position == 0 || repairCount != s.repairCount || now.Sub(s.startedAt).Abs() > rescanInterval {
		s.cursor, s.startedAt, s.repairCount = history.Cursor{}, now, repairCount
		s.byStation, s.writtenBytes = map[fleet.NodeID]*stationSample{}, map[fleet.Time]int64{}
	}
	start := now.Add(-arrival.Window)
	err := deliveries.Scan(ctx, history.Filter{Since: start, SkipsVersionLookup: true, Cursor: &s.cursor}, s.addEntry)
	if err != nil {
		s.cursor.Position = 0
	}
	snapshot := Snapshot{byStation: map[fleet.NodeID]stationSample{}}
	for id, station := range s.byStation {
		station.deleteFiles(func(file File) bool { return file.AcceptedAt < fleet.ConvertTime(start) })
		station.limitSize(getStationShare(len(s.byStation)))
		snapshot.byStation[id] = *station
	}
	for bucket, sizeBytes := range s.writtenBytes {
		if bucket >= fleet.ConvertTime(now.Add(-WriteWindow))/writeBucket {
			snapshot.WrittenBytes += sizeBytes
		}
	}
	return snapshot, err
}

func (s *Sampler) addEntry(entry *history.Entry) error {
	if entry.Outcome != history.Duplicate {
		s.writtenBytes[entry.SettledAt/writeBucket] += entry.SizeBytes
	}
	station := s.byStation[entry.ID.Station]
	if station == nil {
		station = &stationSample{}
		s.byStation[entry.ID.Station] = station
	}
	if level := getLevel(entry.ID.Sequence); level >= station.level {
		station.files = append(station.files, File{entry.AcceptedAt, entry.SettledAt, entry.SizeBytes, entry.Priority, level})
		station.limitSize(getStationShare(len(s.byStation)))
	}
	return nil
}

// All iterates over the files, each with the number of deliveries that it stands for.
func (s Snapshot) All(yield func(File, int) bool) {
	for _, station := range s.byStation {
		for _, file := range station.files {
			if !yield(file, 1<<station.level) {
				return
			}
		}
	}
}

// Latency is the median and the 90th percentile of the time from acceptance to delivery.
type Latency struct{ Median, Slow time.Duration }

// MeasureLatencies returns the latency of each station that has a file, and the 90th percentile of the fleet.
func (s Snapshot) MeasureLatencies() (byStation map[fleet.NodeID]Latency, slow time.Duration) {
	byStation = map[fleet.NodeID]Latency{}
	var maxLevel uint8
	for _, station := range s.byStation {
		maxLevel = max(maxLevel, station.level)
	}
	var all []time.Duration
	for id, station := range s.byStation {
		latencies := make([]time.Duration, len(station.files))
		for index, file := range station.files {
			if latencies[index] = file.DeliveredAt.UTC().Sub(file.AcceptedAt.UTC()); file.level >= maxLevel {
				all = append(all, latencies[index])
			}
		}
		if slices.Sort(latencies); len(latencies) > 0 {
			byStation[id] = Latency{latencies[(len(latencies)-1)/2], latencies[len(latencies)*9/10]}
		}
	}
	if slices.Sort(all); len(all) > 0 {
		slow = all[len(all)*9/10]
	}
	return byStation, slow
}

// A PendingRun is FileCount consecutive IDs from First.
type PendingRun struct {
	First      manifest.FileID
	FileCount  int
	AcceptedAt fleet.Time
	Priority   manifest.Priority
}

// JoinPending returns, for each station, the same fraction of its pending and of its delivered files.
func (s Snapshot) JoinPending(pending []PendingRun) (files []arrival.File) {
	counts, levels := map[fleet.NodeID]int{}, map[fleet.NodeID]uint8{}
	for _, run := range pending {
		counts[run.First.Station] += run.FileCount
	}
	for id, count := range counts {
		levels[id] = max(uint8(bits.Len(uint(count/getStationShare(len(counts))))), s.byStation[id].level)
	}
	for _, run := range pending {
		for index, level := 0, levels[run.First.Station]; index < run.FileCount; index++ {
			if getLevel(run.First.Sequence+uint32(index)) >= level {
				files = append(files, arrival.File{Station: run.First.Station, AcceptedAt: run.AcceptedAt, Priority: run.Priority})
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.byStation)) {
		for _, file := range s.byStation[id].files {
			if file.level >= levels[id] {
				files = append(files, arrival.File{Station: id, AcceptedAt: file.AcceptedAt, DeliveredAt: file.DeliveredAt, Priority: file.priority})
			}
		}
	}
	return files
}
