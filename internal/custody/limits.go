package custody

import (
	"cmp"
	"slices"
	"unsafe"

	"courier/internal/fleet"
)

// The limits on the hints of other nodes. See journal/facts-and-hints.md.
const (
	// MaxAuthorBytes limits the memory that the hints of one relay occupy.
	MaxAuthorBytes = 64 << 20
	// maxRelayHintBytes limits the memory of all authors' hints on a relay, which has 256 MiB, and
	// maxHintBytes on a station or the base.
	maxRelayHintBytes = 64 << 20
	maxHintBytes      = 1 << 30
	// maxFeedCount limits the feeds of one station or relay. Station 0 has a feed too.
	maxFeedCount = MaxStationCount + 1
)

// isBulkKind reports whether the hints of kind grow in number with the pending files. They give way to all others.
func isBulkKind(kind Kind) bool { return kind == KindHoldings || kind == KindCatalogue }

// estimateMemory returns the bytes that a record occupies with its index entries, apart from a shared outlineTable.
// record may be nil.
func estimateMemory(record *Record) int {
	const fixedBytes = 256
	if record == nil {
		return 0
	}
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

// getFreeHintBytes returns the memory that is left for the hints of other nodes.
func (l *Ledger) getFreeHintBytes() int {
	return l.getMaxHintBytes() - l.hintBytes - len(l.holders)*int(unsafe.Sizeof(outlineTable{}))
}

func (l *Ledger) getMaxHintBytes() int {
	if l.self.hasRole(fleet.RoleRelay) {
		return maxRelayHintBytes
	}
	return maxHintBytes
}

// getFreeAuthorBytes returns what is left of the limit of a alone. The catalogue of a station has none, because only
// the base can list the files that it names.
func (l *Ledger) getFreeAuthorBytes(a *author) int {
	if role := l.getAuthorRole(a); role == fleet.RoleStation || role == fleet.RoleBase {
		return maxHintBytes - a.hintBytes
	}
	return MaxAuthorBytes - a.hintBytes
}

// reserveSpace reports whether added may replace removed among the hints of another node a. At this
// node's limit it drops hints of the author with the largest share, unless that would be a. A flood
// therefore cannot displace an author that has less than an equal share.
func (l *Ledger) reserveSpace(a *author, removed, added *Record) bool {
	addedBytes, isBulk := estimateMemory(added)-estimateMemory(removed), isBulkKind(added.Body.Kind())
	for addedBytes > min(l.getFreeAuthorBytes(a), l.getFreeHintBytes()) {
		largest := slices.MaxFunc(l.authors, func(x, y *author) int { return cmp.Compare(x.hintBytes, y.hintBytes) })
		if addedBytes > l.getFreeAuthorBytes(a) || largest.hintBytes <= a.hintBytes+addedBytes {
			largest = a
		}
		dropped := largest.findLastHint(isBulkKind)
		if dropped == nil && largest != a {
			dropped = largest.findLastHint(func(Kind) bool { return true })
		}
		if dropped == nil || largest == a && isBulk {
			return false
		}
		l.removeHint(largest, dropped)
		largest.hasRefused = true
	}
	return true
}

// findLastHint returns the hint of a selected kind that peers send last, so that full nodes keep the same ones, or nil.
func (a *author) findLastHint(isSelected func(Kind) bool) *Record {
	for _, f := range slices.Backward(a.feeds) {
		for _, entry := range slices.Backward(f.entries) {
			if isSelected(entry.record.Body.Kind()) {
				return entry.record
			}
		}
	}
	return nil
}

// isRefusing reports whether this node has lost hints of a to a limit, and has yet to regain a quarter of that limit.
func (l *Ledger) isRefusing(a *author) bool {
	if a.hasRefused && len(a.feeds) < maxFeedCount && l.getFreeHintBytes() > l.getMaxHintBytes()/4 && l.getFreeAuthorBytes(a) > MaxAuthorBytes/4 {
		a.hasRefused = false
	}
	return a.hasRefused
}

// ListRefusedAuthors returns the nodes of which this node lacks holdings or catalogues, because it has no memory for them.
func (l *Ledger) ListRefusedAuthors() (nodes []fleet.NodeID) {
	for _, a := range l.authors {
		if l.isRefusing(a) {
			nodes = append(nodes, a.id)
		}
	}
	return nodes
}
