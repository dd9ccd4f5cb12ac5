package custody

import (
	"iter"
	"math"
	"slices"
	"sort"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// IDSet is an immutable set of file IDs, stored as ranges of consecutive sequence numbers. Its size
// follows the number of gaps, not the number of files. The zero value is empty.
type IDSet struct {
	ranges []idRange // ascending, neither overlapping nor adjacent
}

type idRange struct {
	first        manifest.FileID
	lastSequence uint32
}

func (r idRange) last() manifest.FileID {
	id := r.first
	id.Sequence = r.lastSequence
	return id
}

func isSameEpoch(a, b manifest.FileID) bool { return a.Station == b.Station && a.Epoch == b.Epoch }

// appendRange appends a range that starts no earlier than the last of ranges, and joins them if they touch.
func appendRange(ranges []idRange, r idRange) []idRange {
	if len(ranges) > 0 {
		previous := &ranges[len(ranges)-1]
		if isSameEpoch(previous.first, r.first) && uint64(r.first.Sequence) <= uint64(previous.lastSequence)+1 {
			previous.lastSequence = max(previous.lastSequence, r.lastSequence)
			return ranges
		}
	}
	return append(ranges, r)
}

// NewIDSet returns the set of ids.
func NewIDSet(ids ...manifest.FileID) IDSet {
	if !slices.IsSortedFunc(ids, manifest.FileID.Compare) {
		ids = slices.SortedFunc(slices.Values(ids), manifest.FileID.Compare)
	}
	var ranges []idRange
	for _, id := range ids {
		ranges = appendRange(ranges, idRange{id, id.Sequence})
	}
	return IDSet{ranges}
}

// NewEpochSet returns every ID that a station can issue in one run.
func NewEpochSet(station fleet.NodeID, epoch fleet.Epoch) IDSet {
	return IDSet{[]idRange{{manifest.FileID{Station: station, Epoch: epoch}, math.MaxUint32}}}
}

// IsEmpty reports whether s has no ID.
func (s IDSet) IsEmpty() bool { return len(s.ranges) == 0 }

// Equal reports whether s and other have the same IDs.
func (s IDSet) Equal(other IDSet) bool { return s.Len() == other.Len() && s.Subtract(other).IsEmpty() }

// Len returns the number of IDs.
func (s IDSet) Len() int64 {
	var count int64
	for _, r := range s.ranges {
		count += int64(r.lastSequence-r.first.Sequence) + 1
	}
	return count
}

// Contains reports whether id is in s.
func (s IDSet) Contains(id manifest.FileID) bool { return s.ContainsRange(id, 1) }

// ContainsRange reports whether s has count consecutive IDs from first. count is at least 1.
func (s IDSet) ContainsRange(first manifest.FileID, count int) bool {
	i := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].first.Compare(first) > 0 }) - 1
	return i >= 0 && isSameEpoch(s.ranges[i].first, first) &&
		int64(s.ranges[i].lastSequence) >= int64(first.Sequence)+int64(count)-1
}

// SelectChunk returns the offsets of the IDs of s that are in chunk.
func (s IDSet) SelectChunk(chunk Chunk) (offsets piece.IndexSet) {
	first, last := chunk.FileID(0), chunk.FileID(ChunkSize-1)
	start := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].last().Compare(first) >= 0 })
	for _, r := range s.ranges[start:] {
		if r.first.Compare(last) > 0 {
			break
		}
		low, high := max(r.first.Sequence, first.Sequence), min(r.lastSequence, last.Sequence)
		offsets = offsets.Union(piece.NewIndexRange(uint8(low-first.Sequence), int(high-low)+1))
	}
	return offsets
}

// Union returns the IDs that are in s or in other.
func (s IDSet) Union(other IDSet) IDSet {
	a, b := s.ranges, other.ranges
	ranges := make([]idRange, 0, max(len(a), len(b)))
	for len(a) > 0 || len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].first.Compare(a[0].first) < 0 {
			a, b = b, a
		}
		ranges, a = appendRange(ranges, a[0]), a[1:]
	}
	return IDSet{ranges}
}

// Intersect returns the IDs that are in both s and other.
func (s IDSet) Intersect(other IDSet) IDSet { return s.Subtract(s.Subtract(other)) }

// Subtract returns the IDs that are in s and not in other.
func (s IDSet) Subtract(other IDSet) IDSet {
	var ranges []idRange
	removed := other.ranges
nextRange:
	for _, r := range s.ranges {
		for ; len(removed) > 0 && removed[0].first.Compare(r.last()) <= 0; removed = removed[1:] {
			if removed[0].last().Compare(r.first) < 0 {
				continue
			}
			if removed[0].first.Sequence > r.first.Sequence {
				ranges = append(ranges, idRange{r.first, removed[0].first.Sequence - 1})
			}
			if removed[0].lastSequence >= r.lastSequence {
				continue nextRange
			}
			r.first.Sequence = removed[0].lastSequence + 1
		}
		ranges = append(ranges, r)
	}
	return IDSet{ranges}
}

// SelectStation returns the IDs of one station.
func (s IDSet) SelectStation(station fleet.NodeID) IDSet {
	start := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].first.Station >= station })
	end := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].first.Station > station })
	return IDSet{s.ranges[start:end]}
}

// SelectFiles returns s with only the IDs of versions.
func (s IDSet) SelectFiles() IDSet {
	var ranges []idRange
	for _, r := range s.ranges {
		if r.first.IsFile() {
			ranges = append(ranges, idRange{r.first, min(r.lastSequence, manifest.FirstPartSequence-1)})
		}
	}
	return IDSet{ranges}
}

// ListStations returns the stations that have an ID in s, in ascending order.
func (s IDSet) ListStations() []fleet.NodeID {
	var stations []fleet.NodeID
	for i := 0; i < len(s.ranges); i += len(s.SelectStation(s.ranges[i].first.Station).ranges) {
		stations = append(stations, s.ranges[i].first.Station)
	}
	return stations
}

// Ranges iterates over the first and the last ID of each range of consecutive IDs.
func (s IDSet) Ranges() iter.Seq2[manifest.FileID, manifest.FileID] {
	return func(yield func(first, last manifest.FileID) bool) {
		for _, r := range s.ranges {
			if !yield(r.first, r.last()) {
				return
			}
		}
	}
}

// All iterates over the IDs in ascending order.
func (s IDSet) All() iter.Seq[manifest.FileID] {
	return func(yield func(manifest.FileID) bool) {
		for _, r := range s.ranges {
			for id := r.first; ; id.Sequence++ {
				if !yield(id) {
					return
				}
				if id.Sequence == r.lastSequence {
					break
				}
			}
		}
	}
}

// The low two bits of a range's first varint say how its start is encoded.
const (
	rangeAfterGap    = iota // in the previous range's epoch; the gap follows
	rangeStartsEpoch        // at sequence 0 of a later epoch; the epoch difference follows
	rangeAtID               // a whole file ID follows
	rangeFormBits    = 2
)

// AppendIDSet appends the encoding of s. An epoch without gaps takes about 7 bytes.
func AppendIDSet(b []byte, s IDSet) []byte {
	var previous manifest.FileID
	return wire.AppendList(b, s.ranges, func(b []byte, r idRange) []byte {
		length := uint64(r.lastSequence-r.first.Sequence) << rangeFormBits
		switch {
		case isSameEpoch(previous, r.first):
			b = wire.AppendUvarint(wire.AppendUvarint(b, length+rangeAfterGap), r.first.Sequence-previous.Sequence)
		case previous.Station == r.first.Station && r.first.Sequence == 0:
			b = wire.AppendUvarint(wire.AppendUvarint(b, length+rangeStartsEpoch), r.first.Epoch-previous.Epoch)
		default:
			b = manifest.AppendFileID(wire.AppendUvarint(b, length+rangeAtID), r.first)
		}
		previous = r.last()
		return b
	})
}

// ReadIDSet reverses [AppendIDSet].
func ReadIDSet(d *wire.Decoder) IDSet {
	var ranges []idRange
	var previous manifest.FileID
	for count := d.ReadCount(); count > 0 && d.Err() == nil; count-- {
		head, first := d.ReadUvarint(), previous
		switch head % (1 << rangeFormBits) {
		case rangeAfterGap:
			first.Sequence += uint32(d.ReadBounded(uint64(math.MaxUint32 - first.Sequence)))
		case rangeStartsEpoch:
			first.Epoch += fleet.Epoch(d.ReadBounded(uint64(fleet.MaxEpoch - first.Epoch)))
			first.Sequence = 0
		default:
			first = manifest.ReadFileID(d)
		}
		lastSequence := uint64(first.Sequence) + head>>rangeFormBits
		if lastSequence > math.MaxUint32 || len(ranges) > 0 && first.Compare(previous) <= 0 {
			d.Failf("ID range from %s to sequence %d follows %s", first, lastSequence, previous)
			return IDSet{}
		}
		r := idRange{first, uint32(lastSequence)}
		ranges, previous = appendRange(ranges, r), r.last()
	}
	return IDSet{ranges}
}
