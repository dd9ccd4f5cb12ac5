package custody

import (
	"math"
	"slices"
	"sort"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// feed is one author's hints about one station. They travel in counter order.
type feed struct {
	station  fleet.NodeID
	counter  uint64    // the highest so far, even if its record has been removed
	records  []*Record // ascending by counter
	counters []uint64  // of records; immutable, and nil until listCounters is called
}

// findCounter returns the index of the first record whose counter is at least counter.
func (f *feed) findCounter(counter uint64) int {
	return sort.Search(len(f.records), func(i int) bool { return f.records[i].Version.Counter >= counter })
}

func (f *feed) insertRecord(record *Record) {
	f.records, f.counters = slices.Insert(f.records, f.findCounter(record.Version.Counter), record), nil
}

func (f *feed) removeRecord(record *Record) {
	index := f.findCounter(record.Version.Counter)
	index += slices.Index(f.records[index:], record) // A faulty author may repeat a counter.
	f.records, f.counters = slices.Delete(f.records, index, index+1), nil
}

func (f *feed) iterateRecords(yield func(*Record) bool) { slices.Values(f.records)(yield) }

func (f *feed) listCounters() []uint64 {
	if f.counters == nil {
		f.counters = make([]uint64, len(f.records))
		for i, record := range f.records {
			f.counters[i] = record.Version.Counter
		}
	}
	return f.counters
}

// feedCursor is what a peer has of one feed. It lists every counter, because the highest alone would
// let a relay hide the earlier hints by forwarding only the newest.
type feedCursor struct {
	station fleet.NodeID
	// Up to listedCounter, the peer has exactly the records in counters, which ascend. It has sent
	// those from there to counter.
	counters               []uint64
	listedCounter, counter uint64
}

func newFeedCursor(station fleet.NodeID, counters []uint64) feedCursor {
	var highest uint64
	if len(counters) > 0 {
		highest = counters[len(counters)-1]
	}
	return feedCursor{station, counters, highest, highest}
}

// appendMissing appends the records of f that the peer lacks, and advances c over them. A peer that
// is ahead gets none until f has caught up, because it may have replaced them.
func (c *feedCursor) appendMissing(missing []*Record, f *feed) []*Record {
	if f.counter < c.counter {
		return missing
	}
	listed := c.counters
	for i, counter := range f.listCounters() {
		for len(listed) > 0 && listed[0] < counter {
			listed = listed[1:]
		}
		isListed, isReceived := len(listed) > 0 && listed[0] == counter, c.listedCounter < counter && counter <= c.counter
		if !isListed && !isReceived {
			missing = append(missing, f.records[i])
		}
	}
	c.counters, c.listedCounter, c.counter = f.listCounters(), f.counter, f.counter
	return missing
}

func appendFeedCursor(b []byte, c feedCursor) []byte {
	var previous uint64
	return wire.AppendList(wire.AppendUint32(b, c.station), c.counters, func(b []byte, counter uint64) []byte {
		b, previous = wire.AppendUvarint(b, counter-previous), counter
		return b
	})
}

func readFeedCursor(d *wire.Decoder, maxCount int) feedCursor {
	var counter uint64
	return newFeedCursor(readNodeID(d), wire.ReadBoundedList(d, maxCount, func(d *wire.Decoder) uint64 {
		counter += d.ReadBounded(math.MaxUint64 - counter)
		return counter
	}))
}
