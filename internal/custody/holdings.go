package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// ChunkSize is the number of consecutive file IDs in a [Chunk].
const ChunkSize = 256

// Chunk is a range of file IDs, named by the first. Hints about files are split by chunk, so that a
// change sends one chunk instead of everything that the author holds.
type Chunk manifest.FileID

// LocateFile returns the chunk of id and the offset of id within it.
func LocateFile(id manifest.FileID) (chunk Chunk, offset uint8) {
	offset = uint8(id.Sequence % ChunkSize)
	id.Sequence -= uint32(offset)
	return Chunk(id), offset
}

// FileID reverses [LocateFile].
func (c Chunk) FileID(offset uint8) manifest.FileID {
	c.Sequence += uint32(offset)
	return manifest.FileID(c)
}

func readChunk(d *wire.Decoder) Chunk {
	chunk, offset := LocateFile(manifest.ReadFileID(d))
	if offset != 0 {
		d.Failf("chunk starts at offset %d", offset)
	}
	return chunk
}

// Holdings lists the complete pieces that the author stores of the files in one chunk: the custody
// of a relay, or the progress of the base. It may list files that have since been settled.
type Holdings struct {
	Chunk Chunk
	// Files ascend by offset.
	Files []Holding

	// maxOffset is the highest offset in this or any earlier version. Once every file up to it is
	// settled, all versions are obsolete, so the record can be dropped without a tombstone.
	maxOffset uint8
	// offsets and levels are derived from Files.
	offsets piece.IndexSet
	levels  [LevelCount]piece.IndexSet
}

// Holding is what one node stores of one file.
type Holding struct {
	Indexes piece.IndexSet
	Offset  uint8
	// ExtraCount is the number of pieces beyond k that the base requires.
	ExtraCount uint8
	Outline    Outline
}

// LevelCount is the number of sets that [Holdings.Levels] returns.
const LevelCount = 5

// Levels returns sets of offsets: element n has the files of which the author stores at least one
// piece and at least n quarters of k pieces.
func (h *Holdings) Levels() *[LevelCount]piece.IndexSet { return &h.levels }

func (h *Holdings) computeLevels() {
	h.offsets, h.levels = piece.IndexSet{}, [LevelCount]piece.IndexSet{}
	for i := range h.Files {
		h.offsets.Add(h.Files[i].Offset)
		if file := &h.Files[i]; !file.Indexes.IsEmpty() {
			level := (LevelCount - 1) * file.Indexes.Len() / max(int(file.Outline.K), 1)
			h.levels[min(level, LevelCount-1)].Add(file.Offset)
		}
	}
	for level := LevelCount - 1; level > 0; level-- {
		h.levels[level-1] = h.levels[level-1].Union(h.levels[level])
	}
}

// AddHoldings returns a copy of h that also has the indexes in files. h may be nil.
func (h *Holdings) AddHoldings(files []Holding) *Holdings {
	var byOffset [ChunkSize]Holding
	var merged Holdings
	if h != nil {
		files = slices.Concat(files, h.Files)
	}
	for _, file := range files {
		file.Indexes = file.Indexes.Union(byOffset[file.Offset].Indexes)
		byOffset[file.Offset] = file
	}
	merged.Files = slices.Clone(slices.DeleteFunc(byOffset[:], func(file Holding) bool { return file.Indexes.IsEmpty() }))
	merged.computeLevels()
	return &merged
}

// CountMissing returns how many more pieces the base, whose holding h is, needs of a file with k data
// pieces once it also has indexes. A surplus is negative.
func (h Holding) CountMissing(k uint8, indexes piece.IndexSet) int {
	return int(k) + int(h.ExtraCount) - h.Indexes.Union(indexes).Len()
}

// Find returns the holding at offset, which has no indexes if h is nil or does not list the file.
func (h *Holdings) Find(offset uint8) Holding {
	if h == nil || !h.offsets.Contains(offset) {
		return Holding{Offset: offset}
	}
	return h.Files[h.offsets.CountBelow(offset)]
}

// Kind implements [Body].
func (*Holdings) Kind() Kind { return KindHoldings }

// IsAuthorized implements [Body].
func (*Holdings) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleRelay || role == fleet.RoleBase
}

// Subject implements [Hint].
func (h *Holdings) Subject() Chunk { return h.Chunk }

func (h *Holdings) isObsolete(settled IDSet) bool {
	return settled.ContainsRange(h.Chunk.FileID(0), int(h.maxOffset)+1)
}

func (h *Holdings) appendTo(b []byte) []byte {
	b = append(manifest.AppendFileID(b, h.Chunk.FileID(0)), h.maxOffset)
	var previousTick uint32
	return wire.AppendList(b, h.Files, func(b []byte, file Holding) []byte {
		b = append(b, file.Offset, file.ExtraCount, file.Outline.K, file.Outline.sizeClass)
		b = wire.AppendVarint(b, int64(int32(file.Outline.getTick()-previousTick)))
		previousTick = file.Outline.getTick()
		return piece.AppendIndexSet(b, file.Indexes)
	})
}

func readHoldings(d *wire.Decoder) Body {
	h := &Holdings{Chunk: readChunk(d), maxOffset: d.ReadUint8()}
	previous, tick := -1, uint32(0)
	h.Files = wire.ReadList(d, func(d *wire.Decoder) Holding {
		file := Holding{Offset: d.ReadUint8(), ExtraCount: d.ReadUint8(), Outline: Outline{K: d.ReadUint8(), sizeClass: d.ReadUint8()}}
		tick += uint32(d.ReadVarint())
		file.Outline.setTick(tick)
		file.Indexes = piece.ReadIndexSet(d)
		if int(file.Offset) <= previous || file.Offset > h.maxOffset {
			d.Failf("file offset %d follows %d, with the maximum %d", file.Offset, previous, h.maxOffset)
		}
		previous = int(file.Offset)
		return file
	})
	h.computeLevels()
	return h
}
