// Package arrival estimates when a pending file reaches the base, from the latencies of recent files
// that were still pending at the same age, and from the gaps between the visits of relays. It is
// independent of the scheduler. See journal/arrival-estimates.md.
package arrival

import (
	"cmp"
	"slices"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

const (
	// Window is the age of the oldest acceptance that a model uses.
	Window = 30 * 24 * time.Hour
	// coverage is the probability that an [Estimate] holds the arrival.
	coverage = 0.8
	// Files that arrive within the same batchSeconds usually share a relay, so they are one observation.
	batchSeconds = 3600
	// After an outage, files that arrive within the same backlogCorrelationSeconds have waited in the same queue.
	backlogCorrelationSeconds = 24 * 3600
	// minBatchCount is the fewest observations that give an estimate.
	minBatchCount = 5
	// minTailProbability keeps an interval finite when a few large batches dominate.
	minTailProbability = 0.01
)

// File is a delivered or a pending file.
type File struct {
	Station    fleet.NodeID
	AcceptedAt fleet.Time
	// DeliveredAt is 0 while the file is pending.
	DeliveredAt fleet.Time
	Priority    manifest.Priority
}

// Estimate is the median time of an arrival, and an interval that holds it with a probability of 80%.
type Estimate struct{ Earliest, Median, Latest fleet.Time }

// Model is immutable. The zero value gives no estimate.
type Model struct {
	byStation map[fleet.NodeID]stationModel
}

type stationModel struct {
	// start is the end of the last outage, or 0. Ages and latencies count from it at the earliest.
	start      fleet.Time
	all        survivalCurve
	byPriority map[manifest.Priority]survivalCurve
	visits     visitModel
}

// FitModel returns the model of the files that were accepted within [Window] before now. files must
// include the pending ones: without them, only the fast files would count. visits are the base's.
func FitModel(now fleet.Time, files []File, visits []custody.Visit) Model {
	countByStation, filesByStation := map[fleet.NodeID]int{}, map[fleet.NodeID][]File{}
	for _, file := range files {
		countByStation[file.Station]++
	}
	for station, count := range countByStation {
		filesByStation[station] = make([]File, 0, count)
	}
	for _, file := range files {
		if now.UTC().Sub(file.AcceptedAt.UTC()) <= Window {
			filesByStation[file.Station] = append(filesByStation[file.Station], file)
		}
	}
	model := Model{byStation: map[fleet.NodeID]stationModel{}}
	for station, stationFiles := range filesByStation {
		model.byStation[station] = fitStation(now, stationFiles, visits)
	}
	return model
}

func fitStation(now fleet.Time, files []File, visits []custody.Visit) stationModel {
	start := findOutageEnd(files)
	all := make([]sample, 0, len(files))
	for _, file := range files {
		if end := cmp.Or(file.DeliveredAt, now); end >= start {
			all = append(all, sample{file, end - max(file.AcceptedAt, start)})
		}
	}
	// At equal durations a pending file, whose DeliveredAt is 0, has outlasted a delivered one.
	slices.SortFunc(all, func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.seconds, b.seconds), cmp.Compare(b.DeliveredAt, a.DeliveredAt))
	})
	correlationSeconds := fleet.Time(batchSeconds)
	if start != 0 {
		correlationSeconds = backlogCorrelationSeconds
	}
	model := stationModel{start: start, all: fitCurve(all, correlationSeconds), byPriority: map[manifest.Priority]survivalCurve{}, visits: fitVisits(visits, files)}
	selected := make([]sample, len(all))
	for _, priority := range []manifest.Priority{manifest.PriorityUrgent, manifest.PriorityNormal, manifest.PriorityBulk} {
		copy(selected, all)
		model.byPriority[priority] = fitCurve(slices.DeleteFunc(selected, func(s sample) bool { return s.Priority != priority }), correlationSeconds)
	}
	return model
}

// EstimateArrival returns false if too few recent files took longer than the pending file's age.
func (m Model) EstimateArrival(now fleet.Time, file File) (Estimate, bool) {
	station := m.byStation[file.Station]
	waitingSince := max(file.AcceptedAt, station.start)
	for _, curve := range []survivalCurve{station.byPriority[file.Priority], station.all} {
		if estimate, isKnown := curve.estimateArrival(now, waitingSince, minBatchCount); isKnown {
			return station.visits.delayEstimate(now, estimate), true
		}
	}
	return Estimate{}, false
}
