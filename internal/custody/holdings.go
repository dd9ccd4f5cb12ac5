package custody

import (
	"iter"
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
//
// A relay has this record from each other holder of its files, so it takes at most two bytes for a file with
// consecutive indexes. [Record.Encode] derives the signed bytes from it again.
type Holdings struct {
	// The fields that a plan reads of every holder come first, so that they share cache lines.
	offsets piece.IndexSet
	// entries has an element for each of offsets, or a single one that applies to all.
	entries []holdingEntry
	levels  [LevelCount]piece.IndexSet

	irregular []irregularHolding
	outlines  *[ChunkSize]Outline // by offset
	// record is the compact one of which this is the body, or nil.
	record *Record
	Chunk  Chunk
	// maxOffset is the highest offset in this or any earlier version. Once every file up to it is
	// settled, all versions are obsolete, so the record can be dropped without a tombstone.
	maxOffset uint8
	// sharesOutlines is true if outlines belongs to a ledger.
	sharesOutlines bool
}

// holdingEntry is count consecutive indexes from first. If count is 0, first is an index into Holdings.irregular.
type holdingEntry struct{ first, count uint8 }

type irregularHolding struct {
	indexes    piece.IndexSet
	extraCount uint8
}

// NewHoldings returns the holdings of files, which ascend by offset.
func NewHoldings(chunk Chunk, files []Holding) *Holdings {
	h := &Holdings{Chunk: chunk, outlines: new([ChunkSize]Outline)}
	entries, isUniform := make([]holdingEntry, 0, ChunkSize), true
	for i := range files {
		file := &files[i]
		h.offsets.Add(file.Offset)
		h.maxOffset, h.outlines[file.Offset] = file.Offset, file.Outline
		if i > 0 && file.Indexes == files[i-1].Indexes && file.ExtraCount == files[i-1].ExtraCount {
			entries = append(entries, entries[i-1])
		} else {
			entries, isUniform = append(entries, h.addEntry(file)), i == 0
		}
		if !file.Indexes.IsEmpty() {
			level := (LevelCount - 1) * file.Indexes.Len() / max(int(file.Outline.K), 1)
			h.levels[min(level, LevelCount-1)].Add(file.Offset)
		}
	}
	for level := LevelCount - 1; level > 0; level-- {
		h.levels[level-1] = h.levels[level-1].Union(h.levels[level])
	}
	if isUniform {
		entries = entries[:min(len(entries), 1)]
	}
	h.entries = append(h.entries, entries...)
	return h
}

func (h *Holdings) addEntry(file *Holding) holdingEntry {
	for first := range file.Indexes.All() {
		if count := uint8(file.Indexes.Len()); file.ExtraCount == 0 && file.Indexes == piece.NewIndexRange(first, int(count)) {
			return holdingEntry{first, count}
		}
		break
	}
	h.irregular = append(h.irregular, irregularHolding{file.Indexes, file.ExtraCount})
	return holdingEntry{first: uint8(len(h.irregular) - 1)}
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

// All iterates over the files in ascending order of offset. h may be nil.
func (h *Holdings) All() iter.Seq[Holding] {
	return func(yield func(Holding) bool) {
		if h == nil {
			return
		}
		index := 0
		for offset := range h.offsets.All() {
			if !yield(h.getHolding(index, offset)) {
				return
			}
			index++
		}
	}
}

// GetOutline returns the outline of a file that h lists.
func (h *Holdings) GetOutline(offset uint8) Outline { return h.outlines[offset] }

// getHolding returns the file at offset, which index others precede.
func (h *Holdings) getHolding(index int, offset uint8) Holding {
	entry := h.entries[min(index, len(h.entries)-1)]
	file := Holding{Indexes: h.getIndexes(entry), Offset: offset, Outline: h.outlines[offset]}
	if entry.count == 0 {
		file.ExtraCount = h.irregular[entry.first].extraCount
	}
	return file
}

func (h *Holdings) getIndexes(entry holdingEntry) piece.IndexSet {
	switch end := int(entry.first) + int(entry.count); {
	case entry.count == 0:
		return h.irregular[entry.first].indexes
	case end < len(indexesBelow):
		return indexesBelow[end].Subtract(indexesBelow[entry.first])
	}
	return piece.NewIndexRange(entry.first, int(entry.count))
}

// indexesBelow[n] has the indexes that are less than n.
var indexesBelow = func() (sets [ChunkSize + 1]piece.IndexSet) {
	for end := range sets {
		sets[end] = piece.NewIndexRange(0, end)
	}
	return sets
}()

// FindIndexes returns the Indexes of [Holdings.Find], without reading the outlines.
func (h *Holdings) FindIndexes(offset uint8) piece.IndexSet {
	if h == nil || !h.offsets.Contains(offset) {
		return piece.IndexSet{}
	}
	return h.getIndexes(h.entries[min(h.countFilesBefore(offset), len(h.entries)-1)])
}

func (h *Holdings) countFilesBefore(offset uint8) int {
	return h.offsets.Intersect(indexesBelow[offset]).Len()
}

func (h *Holdings) hasFiles(files []Holding) bool {
	if h == nil || h.offsets.Len() != len(files) {
		return h == nil && len(files) == 0
	}
	for index, file := range files {
		if !h.offsets.Contains(file.Offset) || h.getHolding(index, file.Offset) != file {
			return false
		}
	}
	return true
}

// AddHoldings returns a copy of h that also has the indexes in files. h may be nil.
func (h *Holdings) AddHoldings(files []Holding) *Holdings {
	var byOffset [ChunkSize]Holding
	var chunk Chunk
	if h != nil {
		chunk = h.Chunk
	}
	addFile := func(file Holding) {
		file.Indexes = file.Indexes.Union(byOffset[file.Offset].Indexes)
		byOffset[file.Offset] = file
	}
	for _, file := range files {
		addFile(file)
	}
	for file := range h.All() {
		addFile(file)
	}
	return NewHoldings(chunk, slices.DeleteFunc(byOffset[:], func(file Holding) bool { return file.Indexes.IsEmpty() }))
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
	return h.getHolding(h.countFilesBefore(offset), offset)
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
	b = wire.AppendUvarint(b, h.offsets.Len())
	for file := range h.All() {
		b = append(b, file.Offset, file.ExtraCount, file.Outline.K, file.Outline.sizeClass)
		b = wire.AppendVarint(b, int64(int32(file.Outline.getTick()-previousTick)))
		previousTick = file.Outline.getTick()
		b = piece.AppendIndexSet(b, file.Indexes)
	}
	return b
}

// readHoldings accepts only what appendTo writes, because the signed bytes are not kept.
func readHoldings(d *wire.Decoder) Body {
	chunk, maxOffset := readChunk(d), d.ReadUint8()
	files, previous, tick := make([]Holding, 0, ChunkSize), -1, uint32(0)
	for count := d.ReadBoundedCount(ChunkSize); count > 0 && d.Err() == nil; count-- {
		file := Holding{Offset: d.ReadUint8(), ExtraCount: d.ReadUint8(), Outline: Outline{K: d.ReadUint8(), sizeClass: d.ReadUint8()}}
		tickChange := d.ReadVarint()
		tick += uint32(tickChange)
		file.Outline.setTick(tick)
		file.Indexes = piece.ReadIndexSet(d)
		if int(file.Offset) <= previous || file.Offset > maxOffset || tickChange != int64(int32(tickChange)) {
			d.Failf("file offset %d follows %d, with the maximum %d and a time change of %d", file.Offset, previous, maxOffset, tickChange)
		}
		files, previous = append(files, file), int(file.Offset)
	}
	h := NewHoldings(chunk, files)
	h.maxOffset = maxOffset
	return h
}
