package custody

import (
	"slices"
	"sort"

	"courier/internal/fleet"
)

// feed is one author's hints about one station. They are sent in counter order.
type feed struct {
	station fleet.NodeID
	counter uint64      // the highest so far, even if its record has been removed
	entries []feedEntry // ascending by counter
	// digest is the sum of mixBits over the counters of entries.
	digest uint64
	// backfillRevision is the revision of the latest entry that did not join at the end.
	backfillRevision uint64
}

type feedEntry struct {
	record   *Record
	revision uint64 // of the ledger, before it had record
}

// mixBits is a bijection that scatters similar values, so that a sum of its results identifies a set.
func mixBits(value uint64) uint64 {
	for _, factor := range [...]uint64{0x9e3779b97f4a7c15, 0xbf58476d1ce4e5b9, 0x94d049bb133111eb} {
		value = (value + 1) * factor
		value ^= value >> 29
	}
	return value
}

// findAbove returns the index of the first entry whose counter exceeds counter.
func (f *feed) findAbove(counter uint64) int {
	return sort.Search(len(f.entries), func(i int) bool { return f.entries[i].record.Version.Counter > counter })
}

func (f *feed) insertRecord(record *Record, revision uint64) {
	index := f.findAbove(record.Version.Counter)
	if index < len(f.entries) {
		f.backfillRevision = revision
	}
	f.entries, f.digest = slices.Insert(f.entries, index, feedEntry{record, revision}), f.digest+mixBits(record.Version.Counter)
}

func (f *feed) removeRecord(record *Record) {
	index := f.findAbove(record.Version.Counter) - 1
	for f.entries[index].record != record { // A faulty author may repeat a counter.
		index--
	}
	switch f.digest -= mixBits(record.Version.Counter); {
	case len(f.entries) == 1: // Most feeds are those of former holders.
		f.entries = nil
	case index < len(f.entries)/2 && len(f.entries) > maxListedCounterCount: // Acks remove the oldest entries first.
		copy(f.entries[1:], f.entries[:index])
		f.entries[0], f.entries = feedEntry{}, f.entries[1:]
	default:
		f.entries = slices.Delete(f.entries, index, index+1)
	}
}

func (f *feed) hasEntries() bool { return len(f.entries) > 0 }

func (f *feed) hasHoldings() bool {
	return slices.ContainsFunc(f.entries, func(entry feedEntry) bool { return entry.record.kind == KindHoldings })
}

func (f *feed) iterateRecords(yield func(*Record) bool) {
	for _, entry := range f.entries {
		if !yield(entry.record) {
			return
		}
	}
}

// getLastRecord returns nil if f is empty.
func (f *feed) getLastRecord() *Record {
	if len(f.entries) == 0 {
		return nil
	}
	return f.entries[len(f.entries)-1].record
}

// getHighestCounter returns 0 if f is empty.
func (f *feed) getHighestCounter() uint64 {
	if last := f.getLastRecord(); last != nil {
		return last.Version.Counter
	}
	return 0
}

// listCounters overwrites buffer, which may be nil.
func (f *feed) listCounters(buffer counterSet) counterSet {
	counters := buffer[:0]
	for _, entry := range f.entries {
		counters = counters.addRange(counterRange{entry.record.Version.Counter, entry.record.Version.Counter})
	}
	return counters
}

// feedCursor is what a peer has of one feed. The highest counter alone would not do, because a relay could hide the
// earlier hints by forwarding only the newest.
type feedCursor struct {
	station fleet.NodeID
	// counter is the highest that the peer has listed or sent.
	counter uint64
	// The peer needs neither the entries before syncedRevision nor the counters in known.
	syncedRevision uint64
	known          counterSet
	// The peer has no memory for the holdings and catalogues before refusedRevision.
	refusedRevision uint64
	// head is what the peer has listed in place of its counters, until resolveHead has compared it.
	head           *feedHead
	awaitsCounters bool
}

// appendMissing appends the records of f that the peer lacks, and advances c to the ledger's revision. A peer that
// is ahead gets none until f has caught up, because it may have replaced them.
func (c *feedCursor) appendMissing(missing []*Record, f *feed, revision uint64) []*Record {
	if f.counter < c.counter || c.awaitsCounters {
		return missing
	}
	entries := f.entries
	if f.backfillRevision < c.syncedRevision {
		start := len(entries)
		for start > 0 && entries[start-1].revision >= c.syncedRevision {
			start--
		}
		entries = entries[start:]
	}
	for _, entry := range entries {
		isRefused := entry.revision < c.refusedRevision && isBulkKind(entry.record.Body.Kind())
		if entry.revision >= c.syncedRevision && !isRefused && !c.known.contains(entry.record.Version.Counter) {
			missing = append(missing, entry.record)
		}
	}
	c.syncedRevision, c.known = revision, nil
	return missing
}
