package custody

import (
	"cmp"
	"slices"
	"unsafe"

	"courier/internal/fleet"
)

// The limits on the hints of other nodes. See journal/facts-and-hints.md.
const (
	// MaxAuthorBytes limits the memory that the hints of one author occupy.
	MaxAuthorBytes = 64 << 20
	// maxRelayHintBytes limits the memory of all authors' hints on a relay, which has 256 MiB, and
	// maxHintBytes on a station or the base.
	maxRelayHintBytes = 64 << 20
	maxHintBytes      = 1 << 30
	// maxHintCount keeps a [Summary] within a frame.
	maxHintCount = 1 << 18
	// maxFeedCount limits the feeds of one author. Station 0 has a feed too.
	maxFeedCount = MaxStationCount + 1
)

// hintUsage sums a set of hints.
type hintUsage struct{ memoryBytes, count int }

// replaceRecord returns the usage after added has replaced removed. Either may be nil.
func (u hintUsage) replaceRecord(removed, added *Record) hintUsage {
	if removed != nil {
		u = hintUsage{u.memoryBytes - estimateMemory(removed), u.count - 1}
	}
	if added != nil {
		u = hintUsage{u.memoryBytes + estimateMemory(added), u.count + 1}
	}
	return u
}

// estimateMemory returns the bytes that a record occupies with its index entries, apart from a shared outlineTable.
func estimateMemory(record *Record) int {
	const fixedBytes = 256
	switch body := record.Body.(type) {
	case *Holdings:
		sizeBytes := fixedBytes + int(unsafe.Sizeof(*body)) + cap(body.entries)*int(unsafe.Sizeof(holdingEntry{})) +
			cap(body.irregular)*int(unsafe.Sizeof(irregularHolding{}))
		if !body.sharesOutlines {
			sizeBytes += int(unsafe.Sizeof(*body.outlines))
		}
		return sizeBytes
	case *Catalogue: // Its sealed part is not copied.
		return fixedBytes + record.SizeBytes() + body.Files.countRanges()*int(unsafe.Sizeof(idRange{}))
	}
	return fixedBytes + 2*record.SizeBytes()
}

// getTotalUsage returns the usage of all other nodes' hints after added has replaced removed.
func (l *Ledger) getTotalUsage(removed, added *Record) hintUsage {
	usage := l.usage.replaceRecord(removed, added)
	usage.memoryBytes += len(l.outlines) * int(unsafe.Sizeof(outlineTable{}))
	return usage
}

// computeShare returns the fraction of this node's limits that usage occupies.
func (l *Ledger) computeShare(usage hintUsage) float64 {
	maxBytes := float64(maxHintBytes)
	if l.self.hasRole(fleet.RoleRelay) {
		maxBytes = maxRelayHintBytes
	}
	return max(float64(usage.memoryBytes)/maxBytes, float64(usage.count)/maxHintCount)
}

// reserveSpace reports whether added may replace removed among the hints of another node a. At this
// node's limits it drops hints of the author with the largest share, unless that would be a. A flood
// therefore cannot displace an author that has less than an equal share.
func (l *Ledger) reserveSpace(a *author, removed, added *Record) bool {
	usage := a.usage.replaceRecord(removed, added)
	if usage.memoryBytes > MaxAuthorBytes {
		return false
	}
	for l.computeShare(l.getTotalUsage(removed, added)) > 1 {
		largest := slices.MaxFunc(l.authors, func(x, y *author) int { return cmp.Compare(l.computeShare(x.usage), l.computeShare(y.usage)) })
		if l.computeShare(largest.usage) <= l.computeShare(usage) {
			return false
		}
		l.dropLastHint(largest)
	}
	return true
}

// dropLastHint removes the hint of a that peers send last, so that full nodes keep the same ones.
func (l *Ledger) dropLastHint(a *author) {
	for _, f := range slices.Backward(a.feeds) {
		if last := f.getLastRecord(); last != nil {
			l.removeHint(a, last)
			return
		}
	}
}
