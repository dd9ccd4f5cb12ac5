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
// follows the number of gaps, not the number of files. A set shares the ranges of each unchanged station with
// the sets that it was derived from, and operations skip shared ranges. The zero value is empty.
type IDSet struct {
	stations []rangeList // ascending, and none is empty
}

// groupRanges returns the set of ranges, which may belong to several stations.
func groupRanges(ranges rangeList) (s IDSet) {
	for len(ranges) > 0 {
		count := sort.Search(len(ranges), func(i int) bool { return ranges[i].first.Station > ranges.getStation() })
		s.stations, ranges = append(s.stations, ranges[:count:count]), ranges[count:]
	}
	return s
}

// NewIDSet returns the set of ids.
func NewIDSet(ids ...manifest.FileID) IDSet {
	if !slices.IsSortedFunc(ids, manifest.FileID.Compare) {
		ids = slices.SortedFunc(slices.Values(ids), manifest.FileID.Compare)
	}
	var ranges rangeList
	for _, id := range ids {
		ranges = appendRange(ranges, idRange{id, id.Sequence})
	}
	return groupRanges(ranges)
}

// NewEpochSet returns every ID that a station can issue in one run.
func NewEpochSet(station fleet.NodeID, epoch fleet.Epoch) IDSet {
	return groupRanges(rangeList{{manifest.FileID{Station: station, Epoch: epoch}, math.MaxUint32}})
}

func (s IDSet) findStation(station fleet.NodeID) (index int, isFound bool) {
	index = sort.Search(len(s.stations), func(i int) bool { return s.stations[i].getStation() >= station })
	return index, index < len(s.stations) && s.stations[index].getStation() == station
}

func (s IDSet) getRanges(station fleet.NodeID) rangeList {
	if index, isFound := s.findStation(station); isFound {
		return s.stations[index]
	}
	return nil
}

func (s IDSet) iterateRanges(yield func(idRange) bool) {
	for _, ranges := range s.stations {
		for _, r := range ranges {
			if !yield(r) {
				return
			}
		}
	}
}

func (s IDSet) countRanges() (count int) {
	for _, ranges := range s.stations {
		count += len(ranges)
	}
	return count
}

// IsEmpty reports whether s has no ID.
func (s IDSet) IsEmpty() bool { return len(s.stations) == 0 }

// Equal reports whether s and other have the same IDs.
func (s IDSet) Equal(other IDSet) bool {
	return slices.EqualFunc(s.stations, other.stations, func(a, b rangeList) bool { return a.isIdentical(b) || slices.Equal(a, b) })
}

// Len returns the number of IDs.
func (s IDSet) Len() int64 {
	var count int64
	for r := range s.iterateRanges {
		count += int64(r.lastSequence-r.first.Sequence) + 1
	}
	return count
}

// Contains reports whether id is in s.
func (s IDSet) Contains(id manifest.FileID) bool { return s.ContainsRange(id, 1) }

// ContainsRange reports whether s has count consecutive IDs from first. count is at least 1.
func (s IDSet) ContainsRange(first manifest.FileID, count int) bool {
	ranges := s.getRanges(first.Station)
	i := sort.Search(len(ranges), func(i int) bool { return ranges[i].first.Compare(first) > 0 }) - 1
	return i >= 0 && isSameEpoch(ranges[i].first, first) && int64(ranges[i].lastSequence) >= int64(first.Sequence)+int64(count)-1
}

// ContainsAll reports whether s has every ID of other.
func (s IDSet) ContainsAll(other IDSet) bool {
	return !slices.ContainsFunc(other.stations, func(ranges rangeList) bool { return !s.getRanges(ranges.getStation()).containsAll(ranges) })
}

// SelectChunk returns the offsets of the IDs of s that are in chunk.
func (s IDSet) SelectChunk(chunk Chunk) piece.IndexSet {
	return s.getRanges(chunk.Station).selectChunk(chunk)
}

func (a rangeList) selectChunk(chunk Chunk) (offsets piece.IndexSet) {
	first, last := chunk.FileID(0), chunk.FileID(ChunkSize-1)
	for _, r := range a.skipBefore(first) {
		if r.first.Compare(last) > 0 {
			break
		}
		low, high := max(r.first.Sequence, first.Sequence), min(r.lastSequence, last.Sequence)
		offsets = offsets.Union(indexesBelow[high-first.Sequence+1].Subtract(indexesBelow[low-first.Sequence]))
	}
	return offsets
}

// Union returns the IDs that are in s or in other.
func (s IDSet) Union(other IDSet) IDSet {
	if len(s.stations) < len(other.stations) {
		s, other = other, s
	}
	union := growingSet{IDSet: s, isShared: true}
	union.addAll(other)
	return union.IDSet
}

// Intersect returns the IDs that are in both s and other.
func (s IDSet) Intersect(other IDSet) IDSet { return s.Subtract(s.Subtract(other)) }

// Subtract returns the IDs that are in s and not in other.
func (s IDSet) Subtract(other IDSet) (difference IDSet) {
	for _, ranges := range s.stations {
		if kept := ranges.subtract(other.getRanges(ranges.getStation())); len(kept) > 0 {
			difference.stations = append(difference.stations, kept)
		}
	}
	return difference
}

// SelectStation returns the IDs of one station.
func (s IDSet) SelectStation(station fleet.NodeID) IDSet {
	if ranges := s.getRanges(station); ranges != nil {
		return IDSet{[]rangeList{ranges}}
	}
	return IDSet{}
}

// SelectFiles returns s with only the IDs of versions.
func (s IDSet) SelectFiles() IDSet {
	var ranges rangeList
	for r := range s.iterateRanges {
		if r.first.IsFile() {
			ranges = append(ranges, idRange{r.first, min(r.lastSequence, manifest.FirstPartSequence-1)})
		}
	}
	return groupRanges(ranges)
}

// CountFiles returns the length of [IDSet.SelectFiles], without a copy of the set.
func (s IDSet) CountFiles() (count int64) {
	for r := range s.iterateRanges {
		if r.first.IsFile() {
			count += int64(min(r.lastSequence, manifest.FirstPartSequence-1)-r.first.Sequence) + 1
		}
	}
	return count
}

// ListStations returns the stations that have an ID in s, in ascending order.
func (s IDSet) ListStations() (stations []fleet.NodeID) {
	for _, ranges := range s.stations {
		stations = append(stations, ranges.getStation())
	}
	return stations
}

// Ranges iterates over the first and the last ID of each range of consecutive IDs.
func (s IDSet) Ranges() iter.Seq2[manifest.FileID, manifest.FileID] {
	return func(yield func(first, last manifest.FileID) bool) {
		s.iterateRanges(func(r idRange) bool { return yield(r.first, r.last()) })
	}
}

// All iterates over the IDs in ascending order.
func (s IDSet) All() iter.Seq[manifest.FileID] {
	return func(yield func(manifest.FileID) bool) {
		for r := range s.iterateRanges {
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

// growingSet is a set that changes in place, and is copied only at the first change after a snapshot.
type growingSet struct {
	IDSet    // must not be retained
	isShared bool
}

func (g *growingSet) takeSnapshot() IDSet {
	g.isShared = true
	return g.IDSet
}

func (g *growingSet) addAll(files IDSet) {
	for _, added := range files.stations {
		index, isFound := g.findStation(added.getStation())
		if isFound {
			if added = g.stations[index].union(added); added.isIdentical(g.stations[index]) {
				continue
			}
		}
		if g.prepareChange(); isFound {
			g.stations[index] = added
		} else {
			g.stations = slices.Insert(g.stations, index, added)
		}
	}
}

// shareRanges replaces the ranges of their station with ranges, if they are equal.
func (g *growingSet) shareRanges(ranges rangeList) {
	if len(ranges) == 0 {
		return
	}
	if index, isFound := g.findStation(ranges.getStation()); isFound && !ranges.isIdentical(g.stations[index]) && slices.Equal(ranges, g.stations[index]) {
		g.prepareChange()
		g.stations[index] = ranges
	}
}

func (g *growingSet) prepareChange() {
	if g.isShared {
		g.stations, g.isShared = slices.Clone(g.stations), false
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
	b = wire.AppendUvarint(b, s.countRanges())
	for r := range s.iterateRanges {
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
	}
	return b
}

// ReadIDSet reverses [AppendIDSet].
func ReadIDSet(d *wire.Decoder) IDSet {
	var ranges rangeList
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
	return groupRanges(ranges)
}
