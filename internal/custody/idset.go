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

// IDSet is an immutable set of file IDs, stored as runs of consecutive sequence numbers. Its size
// follows the number of gaps, not the number of files. The zero value is empty.
type IDSet struct {
	runs []idRun // ascending, neither overlapping nor adjacent
}

type idRun struct {
	first        manifest.FileID
	lastSequence uint32
}

func (r idRun) last() manifest.FileID {
	id := r.first
	id.Sequence = r.lastSequence
	return id
}

func isSameEpoch(a, b manifest.FileID) bool { return a.Station == b.Station && a.Epoch == b.Epoch }

// appendRun appends a run that starts no earlier than the last of runs, and joins them if they touch.
func appendRun(runs []idRun, run idRun) []idRun {
	if len(runs) > 0 {
		previous := &runs[len(runs)-1]
		if isSameEpoch(previous.first, run.first) && uint64(run.first.Sequence) <= uint64(previous.lastSequence)+1 {
			previous.lastSequence = max(previous.lastSequence, run.lastSequence)
			return runs
		}
	}
	return append(runs, run)
}

// NewIDSet returns the set of ids.
func NewIDSet(ids ...manifest.FileID) IDSet {
	if !slices.IsSortedFunc(ids, manifest.FileID.Compare) {
		ids = slices.SortedFunc(slices.Values(ids), manifest.FileID.Compare)
	}
	var runs []idRun
	for _, id := range ids {
		runs = appendRun(runs, idRun{id, id.Sequence})
	}
	return IDSet{runs}
}

// IsEmpty reports whether s has no ID.
func (s IDSet) IsEmpty() bool { return len(s.runs) == 0 }

// Len returns the number of IDs.
func (s IDSet) Len() int64 {
	var count int64
	for _, run := range s.runs {
		count += int64(run.lastSequence-run.first.Sequence) + 1
	}
	return count
}

// Contains reports whether id is in s.
func (s IDSet) Contains(id manifest.FileID) bool { return s.ContainsRange(id, 1) }

// ContainsRange reports whether s has count consecutive IDs from first. count is at least 1.
func (s IDSet) ContainsRange(first manifest.FileID, count int) bool {
	i := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].first.Compare(first) > 0 }) - 1
	return i >= 0 && isSameEpoch(s.runs[i].first, first) &&
		int64(s.runs[i].lastSequence) >= int64(first.Sequence)+int64(count)-1
}

// SelectChunk returns the offsets of the IDs of s that are in chunk.
func (s IDSet) SelectChunk(chunk Chunk) (offsets piece.IndexSet) {
	first, last := chunk.FileID(0), chunk.FileID(ChunkSize-1)
	start := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].last().Compare(first) >= 0 })
	for _, run := range s.runs[start:] {
		if run.first.Compare(last) > 0 {
			break
		}
		low, high := max(run.first.Sequence, first.Sequence), min(run.lastSequence, last.Sequence)
		offsets = offsets.Union(piece.NewIndexRange(uint8(low-first.Sequence), int(high-low)+1))
	}
	return offsets
}

// Union returns the IDs that are in s or in other.
func (s IDSet) Union(other IDSet) IDSet {
	a, b := s.runs, other.runs
	runs := make([]idRun, 0, max(len(a), len(b)))
	for len(a) > 0 || len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].first.Compare(a[0].first) < 0 {
			a, b = b, a
		}
		runs, a = appendRun(runs, a[0]), a[1:]
	}
	return IDSet{runs}
}

// Subtract returns the IDs that are in s and not in other.
func (s IDSet) Subtract(other IDSet) IDSet {
	var runs []idRun
	removed := other.runs
nextRun:
	for _, run := range s.runs {
		for ; len(removed) > 0 && removed[0].first.Compare(run.last()) <= 0; removed = removed[1:] {
			if removed[0].last().Compare(run.first) < 0 {
				continue
			}
			if removed[0].first.Sequence > run.first.Sequence {
				runs = append(runs, idRun{run.first, removed[0].first.Sequence - 1})
			}
			if removed[0].lastSequence >= run.lastSequence {
				continue nextRun
			}
			run.first.Sequence = removed[0].lastSequence + 1
		}
		runs = append(runs, run)
	}
	return IDSet{runs}
}

// SelectStation returns the IDs of one station.
func (s IDSet) SelectStation(station fleet.NodeID) IDSet {
	start := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].first.Station >= station })
	end := sort.Search(len(s.runs), func(i int) bool { return s.runs[i].first.Station > station })
	return IDSet{s.runs[start:end]}
}

// ListStations returns the stations that have an ID in s, in ascending order.
func (s IDSet) ListStations() []fleet.NodeID {
	var stations []fleet.NodeID
	for i := 0; i < len(s.runs); i += len(s.SelectStation(s.runs[i].first.Station).runs) {
		stations = append(stations, s.runs[i].first.Station)
	}
	return stations
}

// All iterates over the IDs in ascending order.
func (s IDSet) All() iter.Seq[manifest.FileID] {
	return func(yield func(manifest.FileID) bool) {
		for _, run := range s.runs {
			for id := run.first; ; id.Sequence++ {
				if !yield(id) {
					return
				}
				if id.Sequence == run.lastSequence {
					break
				}
			}
		}
	}
}

// The low two bits of a run's first varint say how its start is encoded.
const (
	runAfterGap    = iota // in the previous run's epoch; the gap follows
	runStartsEpoch        // at sequence 0 of a later epoch; the epoch difference follows
	runAtID               // a whole file ID follows
	runFormBits    = 2
)

// AppendIDSet appends the encoding of s. An epoch without gaps takes about 7 bytes.
func AppendIDSet(b []byte, s IDSet) []byte {
	var previous manifest.FileID
	return wire.AppendList(b, s.runs, func(b []byte, run idRun) []byte {
		length := uint64(run.lastSequence-run.first.Sequence) << runFormBits
		switch {
		case isSameEpoch(previous, run.first):
			b = wire.AppendUvarint(wire.AppendUvarint(b, length+runAfterGap), run.first.Sequence-previous.Sequence)
		case previous.Station == run.first.Station && run.first.Sequence == 0:
			b = wire.AppendUvarint(wire.AppendUvarint(b, length+runStartsEpoch), run.first.Epoch-previous.Epoch)
		default:
			b = manifest.AppendFileID(wire.AppendUvarint(b, length+runAtID), run.first)
		}
		previous = run.last()
		return b
	})
}

// ReadIDSet reverses [AppendIDSet].
func ReadIDSet(d *wire.Decoder) IDSet {
	var runs []idRun
	var previous manifest.FileID
	for count := d.ReadCount(); count > 0 && d.Err() == nil; count-- {
		head, first := d.ReadUvarint(), previous
		switch head % (1 << runFormBits) {
		case runAfterGap:
			first.Sequence += uint32(d.ReadBounded(uint64(math.MaxUint32 - first.Sequence)))
		case runStartsEpoch:
			first.Epoch += fleet.Epoch(d.ReadBounded(uint64(fleet.MaxEpoch - first.Epoch)))
			first.Sequence = 0
		default:
			first = manifest.ReadFileID(d)
		}
		lastSequence := uint64(first.Sequence) + head>>runFormBits
		if lastSequence > math.MaxUint32 || len(runs) > 0 && first.Compare(previous) <= 0 {
			d.Failf("ID run from %s to sequence %d follows %s", first, lastSequence, previous)
			return IDSet{}
		}
		run := idRun{first, uint32(lastSequence)}
		runs, previous = appendRun(runs, run), run.last()
	}
	return IDSet{runs}
}
