package arrival

import (
	"slices"

	"courier/internal/fleet"
)

// An outage is a time without deliveries, while files wait, that exceeds both minOutageSeconds and
// outageFactor times what is usual.
const (
	minOutageSeconds = 3 * 24 * 3600
	outageFactor     = 4
)

// findOutageEnd returns the start of the first batch after the last outage, or 0 if there was none.
// The latencies that include an outage would make every later estimate far too late.
func findOutageEnd(files []File) fleet.Time {
	batches, latencies := make([]fleet.Time, 0, len(files)), make([]fleet.Time, 0, len(files))
	for _, file := range files {
		if file.DeliveredAt != 0 {
			batches = append(batches, file.DeliveredAt/batchSeconds*batchSeconds)
			latencies = append(latencies, file.DeliveredAt-file.AcceptedAt)
		}
	}
	if len(batches) == 0 {
		return 0
	}
	slices.Sort(batches)
	batches = slices.Compact(batches)
	gaps := make([]fleet.Time, len(batches)) // before each batch
	for index := 1; index < len(batches); index++ {
		gaps[index] = batches[index] - batches[index-1]
	}
	minSeconds := computeMinOutage(gaps, 90)
	for index, end := range slices.Backward(batches) {
		if gaps[index] > minSeconds && hasFileWaited(files, end-minSeconds, end) {
			return end
		}
	}
	// The gap before the first batch is outside the window, so only its latencies can show an outage.
	if end := batches[0]; hasFileWaited(files, end-computeMinOutage(latencies, 50), end) {
		return end
	}
	return 0
}

// computeMinOutage takes a percentile of durations as the usual value.
func computeMinOutage(durations []fleet.Time, percentile int) fleet.Time {
	sorted := slices.Clone(durations)
	slices.Sort(sorted)
	usual := sorted[(len(durations)-1)*percentile/100]
	return max(minOutageSeconds, outageFactor*usual)
}

func hasFileWaited(files []File, start, end fleet.Time) bool {
	return slices.ContainsFunc(files, func(file File) bool {
		return file.AcceptedAt < start && (file.DeliveredAt == 0 || file.DeliveredAt >= end)
	})
}
