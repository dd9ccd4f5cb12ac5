package arrival

import (
	"cmp"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// minGapCount is the fewest gaps that give an estimate. That many lie between minBatchCount deliveries.
const minGapCount = minBatchCount - 1

// visitModel estimates when the next relay that carries a station's files reaches the base. The zero value
// gives no estimate.
type visitModel struct {
	// gaps has the times from the end of one visit to the start of the next.
	gaps    survivalCurve
	lastEnd fleet.Time
	// transferSeconds is the duration of the last visit, up to batchSeconds.
	transferSeconds fleet.Time
}

// fitVisits considers only the relays that were at the base during the delivery of one of files.
func fitVisits(visits []custody.Visit, files []File) (model visitModel) {
	isCarrier := findCarriers(visits, files)
	var gaps []sample
	var lastPeer fleet.NodeID
	for _, visit := range visits {
		if !isCarrier[visit.Peer] {
			continue
		}
		if isOpen := visit.LinkBytes == 0; isOpen {
			return visitModel{}
		}
		seconds := visit.Start - model.lastEnd
		if isReconnection := visit.Peer == lastPeer && seconds < batchSeconds; lastPeer != 0 && seconds > 0 && !isReconnection {
			gaps = append(gaps, sample{File{DeliveredAt: visit.Start}, seconds})
		}
		lastPeer, model.lastEnd = visit.Peer, max(model.lastEnd, visit.End())
		model.transferSeconds = fleet.Time(min(visit.DurationSeconds, batchSeconds))
	}
	slices.SortFunc(gaps, func(a, b sample) int { return cmp.Compare(a.seconds, b.seconds) })
	model.gaps = fitCurve(gaps, batchSeconds)
	return model
}

func findCarriers(visits []custody.Visit, files []File) map[fleet.NodeID]bool {
	deliveryTimes := make([]fleet.Time, len(files))
	for index, file := range files {
		deliveryTimes[index] = file.DeliveredAt
	}
	slices.Sort(deliveryTimes)
	isCarrier := map[fleet.NodeID]bool{}
	for _, visit := range visits {
		index, _ := slices.BinarySearch(deliveryTimes, visit.Start)
		if index < len(deliveryTimes) && deliveryTimes[index] <= visit.End()+verificationSeconds {
			isCarrier[visit.Peer] = true
		}
	}
	return isCarrier
}

// verificationSeconds is how long after a visit a delivery is still attributed to it.
const verificationSeconds = 60

// delayEstimate raises each quantile of estimate to that of the next visit, before which no file arrives.
func (m visitModel) delayEstimate(now fleet.Time, estimate Estimate) Estimate {
	visit, isKnown := m.gaps.estimateArrival(now, m.lastEnd, minGapCount)
	if !isKnown {
		return estimate
	}
	return Estimate{
		Earliest: max(estimate.Earliest, visit.Earliest),
		Median:   max(estimate.Median, visit.Median),
		Latest:   max(estimate.Latest, visit.Latest+m.transferSeconds),
	}
}
