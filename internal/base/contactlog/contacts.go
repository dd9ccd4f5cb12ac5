package contactlog

import (
	"cmp"
	"fmt"
	"slices"

	"courier/internal/api"
	"courier/internal/fleet"
)

// minMeasuredSeconds is the shortest contact whose duration, which is in whole seconds, gives a rate.
const minMeasuredSeconds = 10

// Contact is one contact of two nodes.
type Contact struct {
	// Nodes ascend by ID.
	Nodes           [2]fleet.NodeID
	Start           fleet.Time
	DurationSeconds int
	LinkBytes       int64
	BytesPerSecond  float64
	RateSource      api.RateSource
}

// ListContacts returns the contacts that overlap the period from since to until, in order of their start.
func (l *Log) ListContacts(since, until fleet.Time) ([]Contact, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	days, err := l.listDays()
	if err != nil {
		return nil, err
	}
	entries := map[entryKey]entry{}
	for _, day := range days {
		if day+secondsPerDay <= since || day >= until {
			continue
		}
		file, err := l.openDay(day)
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", l.locateDay(day), err)
		}
		selectReports(entries, file.entries)
	}
	var contacts []Contact
	for _, e := range entries {
		contacts = append(contacts, e.convertToContact())
	}
	estimateRates(contacts)
	contacts = slices.DeleteFunc(contacts, func(c Contact) bool { return c.Start >= until || c.Start+fleet.Time(c.DurationSeconds) <= since })
	slices.SortFunc(contacts, func(a, b Contact) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), slices.Compare(a.Nodes[:], b.Nodes[:]))
	})
	return removeOverlaps(contacts), nil
}

// selectReports adds one day's entries to selected. Both nodes of a pair report its contacts, by clocks
// that may differ, so it takes all of them from the node that has reported more bytes.
func selectReports(selected, day map[entryKey]entry) {
	reportedBytes := map[[2]fleet.NodeID]float64{}
	for _, e := range day {
		reportedBytes[[2]fleet.NodeID{e.author, e.Peer}] += float64(max(e.LinkBytes, 1))
	}
	for key, e := range day {
		own, other := reportedBytes[[2]fleet.NodeID{e.author, e.Peer}], reportedBytes[[2]fleet.NodeID{e.Peer, e.author}]
		if (own > other || own == other && e.author < e.Peer) && e.supersedes(selected[key]) {
			selected[key] = e
		}
	}
}

// removeOverlaps keeps one report of a contact that spans two days, for which different nodes were selected.
func removeOverlaps(contacts []Contact) (kept []Contact) {
	lastIndexes := map[[2]fleet.NodeID]int{}
	for _, c := range contacts {
		index, exists := lastIndexes[c.Nodes]
		if !exists || c.Start >= kept[index].Start+fleet.Time(kept[index].DurationSeconds) {
			lastIndexes[c.Nodes] = len(kept)
			kept = append(kept, c)
		} else if c.LinkBytes > kept[index].LinkBytes {
			c.Start = kept[index].Start
			kept[index] = c
		}
	}
	return kept
}

func (e entry) convertToContact() Contact {
	c := Contact{
		Nodes: [2]fleet.NodeID{min(e.author, e.Peer), max(e.author, e.Peer)},
		Start: e.Start, DurationSeconds: max(e.DurationSeconds, 1), LinkBytes: e.LinkBytes, RateSource: api.RateLowerBound,
	}
	c.BytesPerSecond = float64(c.LinkBytes) / float64(c.DurationSeconds)
	if e.IsCut && e.LinkBytes > 0 && e.DurationSeconds >= minMeasuredSeconds {
		c.RateSource = api.RateMeasured
	}
	return c
}

// estimateRates raises the rate of each contact with idle time to the median measured rate of its pair.
// A pair without one gets the highest rate that the slower of its nodes has reached. A node's median
// would be too low, because slow contacts are the ones that are cut.
func estimateRates(contacts []Contact) {
	measured, isMeasured, highest := map[[2]fleet.NodeID][]float64{}, map[fleet.NodeID]bool{}, map[fleet.NodeID]float64{}
	for _, c := range contacts {
		for _, node := range c.Nodes {
			highest[node] = max(highest[node], c.BytesPerSecond)
			isMeasured[node] = isMeasured[node] || c.RateSource == api.RateMeasured
		}
		if c.RateSource == api.RateMeasured {
			measured[c.Nodes] = append(measured[c.Nodes], c.BytesPerSecond)
		}
	}
	for _, rates := range measured {
		slices.Sort(rates)
	}
	for index := range contacts {
		c := &contacts[index]
		if c.RateSource == api.RateMeasured {
			continue
		}
		estimate := min(highest[c.Nodes[0]], highest[c.Nodes[1]])
		if rates := measured[c.Nodes]; len(rates) > 0 {
			estimate = rates[len(rates)/2]
		}
		c.BytesPerSecond = max(c.BytesPerSecond, estimate)
		if isMeasured[c.Nodes[0]] && isMeasured[c.Nodes[1]] {
			c.RateSource = api.RateEstimated
		}
	}
}
