package scheduler

import (
	"iter"
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// allIndexes is what a station can produce of a source.
var allIndexes = piece.NewIndexRange(0, math.MaxUint8+1)

// File is an unsettled file of which the node stores the source or some pieces. It takes 80 bytes and has no pointer, so
// what only a station or the base needs is in [inventory].
type File struct {
	manifest.Header
	// Indexes are the pieces that the node can send. They are empty once the file is removed.
	Indexes piece.IndexSet

	outline custody.Outline
	// manifestBytes is 0 until [Scheduler.SetManifestBytes] reports a large manifest.
	manifestBytes uint16
}

// ChunkFiles are the files of the inventory in one chunk.
type ChunkFiles = custody.ChunkMap[*File]

// Outline returns what the node's holdings say about the file.
func (f *File) Outline() custody.Outline { return f.outline }

// AddSource reports a file of which the station can produce any piece.
func (s *Scheduler) AddSource(header manifest.Header) { s.AddPieces(header, allIndexes) }

// RemoveSource reports a source that is damaged beyond repair.
func (s *Scheduler) RemoveSource(id manifest.FileID) { s.RemovePieces(id, allIndexes) }

// AddPieces reports durable pieces. The scheduler forgets them when the ledger settles their file.
func (s *Scheduler) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	f := s.inventory.find(header.ID)
	if f == nil {
		if indexes.IsEmpty() || s.ledger.IsSettled(header.ID) {
			return
		}
		f = s.inventory.add(header)
		s.addCarriedStation(header.ID.Station)
		s.noteAddedFile(f)
	}
	s.inventory.setIndexes(f, f.Indexes.Union(indexes))
	if s.GetPriority(f) == manifest.PriorityUrgent {
		s.urgentArrivalCount++
	}
	s.reconsiderFile(f)
}

// RemovePieces reports damaged pieces.
func (s *Scheduler) RemovePieces(id manifest.FileID, indexes piece.IndexSet) {
	f := s.inventory.find(id)
	if f == nil {
		return
	}
	if s.inventory.setIndexes(f, f.Indexes.Subtract(indexes)); f.Indexes.IsEmpty() {
		s.inventory.remove(f)
		s.scan.changeCount++
	}
	s.reconsiderFile(f)
	s.allowRetries(nil)
}

// RequireExtraPieces makes the base pull k+count pieces of a file.
func (s *Scheduler) RequireExtraPieces(id manifest.FileID, count int) {
	if f := s.inventory.find(id); f != nil {
		s.inventory.extraCounts[f] = uint8(min(count, math.MaxUint8))
		s.inventory.markDirty(s.inventory.findChunk(f))
		s.allowRetries(nil)
	}
}

// FindFile returns a file of the inventory, or nil.
func (s *Scheduler) FindFile(id manifest.FileID) *File { return s.inventory.find(id) }

// GetPriority returns the priority of f, which is urgent while the base asks to expedite it.
func (s *Scheduler) GetPriority(f *File) manifest.Priority {
	if expedited := s.ledger.Expedited(); !expedited.IsEmpty() && expedited.Contains(f.ID) {
		return manifest.PriorityUrgent
	}
	return f.Priority
}

// FileBytes returns the total size of the files in the inventory, as k pieces each.
func (s *Scheduler) FileBytes() int64 { return s.inventory.completeBytes }

// FileCount returns the number of files in the inventory.
func (s *Scheduler) FileCount() int { return s.inventory.fileCount }

// Files iterates over the inventory in ascending order of ID.
func (s *Scheduler) Files() iter.Seq[*File] { return s.inventory.all }

// Chunks iterates over the inventory by chunk, in ascending order.
func (s *Scheduler) Chunks() iter.Seq2[custody.Chunk, *ChunkFiles] {
	return func(yield func(custody.Chunk, *ChunkFiles) bool) {
		for _, chunk := range s.inventory.chunks {
			if !yield(chunk.id, &chunk.files) {
				return
			}
		}
	}
}

// inventory indexes files by the chunks in which their holdings are published.
type inventory struct {
	chunks      []*fileChunk // ascending by ID
	chunkByID   map[custody.Chunk]*fileChunk
	dirtyChunks []*fileChunk
	// extraCounts has the arguments of [Scheduler.RequireExtraPieces].
	extraCounts map[*File]uint8
	fileCount   int
	// completeBytes is the space that k pieces of every file would occupy.
	completeBytes int64
	// maxFileBytes is the same for the largest file so far.
	maxFileBytes int64
}

type fileChunk struct {
	id    custody.Chunk
	files ChunkFiles
	// issued is what a station has given to relays since it last ran out of fresh indexes.
	issued custody.ChunkMap[piece.IndexSet]
	// incomplete has the files with fewer than k pieces.
	incomplete piece.IndexSet
	// minStartBytes is the least result of estimateStartBytes so far.
	minStartBytes int64
	isDirty       bool
}

func newInventory() inventory {
	return inventory{chunkByID: map[custody.Chunk]*fileChunk{}, extraCounts: map[*File]uint8{}}
}

func (v *inventory) appendHoldings(holdings []custody.Holding, chunk *fileChunk) []custody.Holding {
	for offset, entry := range chunk.files.All() {
		f := *entry
		holdings = append(holdings, custody.Holding{Indexes: f.Indexes, Offset: offset, ExtraCount: v.extraCounts[f], Outline: f.outline})
	}
	return holdings
}

func (v *inventory) all(yield func(*File) bool) {
	for _, chunk := range v.chunks {
		for _, f := range chunk.files.All() {
			if !yield(*f) {
				return
			}
		}
	}
}

// iterateIncomplete yields the files with fewer than k pieces, in ascending order.
func (v *inventory) iterateIncomplete(yield func(*File) bool) {
	for _, chunk := range v.chunks {
		for offset := range chunk.incomplete.All() {
			if !yield(chunk.files.Get(offset)) {
				return
			}
		}
	}
}

func (v *inventory) find(id manifest.FileID) *File {
	chunkID, offset := custody.LocateFile(id)
	if chunk := v.chunkByID[chunkID]; chunk != nil {
		return chunk.files.Get(offset)
	}
	return nil
}

// findChunk returns the chunk of a file of the inventory.
func (v *inventory) findChunk(f *File) *fileChunk {
	chunkID, _ := custody.LocateFile(f.ID)
	return v.chunkByID[chunkID]
}

func (f *File) getOffset() uint8 {
	_, offset := custody.LocateFile(f.ID)
	return offset
}

// getIssued returns the element of [fileChunk.issued] for a file of the inventory.
func (v *inventory) getIssued(f *File) piece.IndexSet {
	return v.findChunk(f).issued.Get(f.getOffset())
}

func (v *inventory) setIssued(f *File, indexes piece.IndexSet) {
	*v.findChunk(f).issued.Ensure(f.getOffset()) = indexes
}

// returnIssued makes indexes fresh again.
func (v *inventory) returnIssued(f *File, indexes piece.IndexSet) {
	if indexes.IsEmpty() {
		return
	}
	if issued := v.findChunk(f).issued.Find(f.getOffset()); issued != nil {
		*issued = issued.Subtract(indexes)
	}
}

func (v *inventory) findPosition(id custody.Chunk) int {
	position, _ := slices.BinarySearchFunc(v.chunks, id, func(chunk *fileChunk, id custody.Chunk) int { return chunk.id.Compare(id) })
	return position
}

func (v *inventory) add(header manifest.Header) *File {
	chunkID, offset := custody.LocateFile(header.ID)
	chunk := v.chunkByID[chunkID]
	if chunk == nil {
		chunk = &fileChunk{id: chunkID, minStartBytes: math.MaxInt64}
		v.chunkByID[chunkID] = chunk
		v.chunks = slices.Insert(v.chunks, v.findPosition(chunkID), chunk)
	}
	f, fileBytes := &File{Header: header, outline: custody.NewOutline(header)}, estimateFileBytes(header)
	*chunk.files.Ensure(offset) = f
	chunk.minStartBytes = min(chunk.minStartBytes, estimateStartBytes(header))
	v.fileCount++
	v.completeBytes += fileBytes
	v.maxFileBytes = max(v.maxFileBytes, fileBytes)
	return f
}

func (v *inventory) setIndexes(f *File, indexes piece.IndexSet) {
	chunk := v.findChunk(f)
	if f.Indexes = indexes; indexes.Len() < int(f.K) {
		chunk.incomplete.Add(f.getOffset())
	} else {
		chunk.incomplete.Remove(f.getOffset())
	}
	v.markDirty(chunk)
}

func (v *inventory) remove(f *File) {
	v.removeOffsets(v.findChunk(f), piece.NewIndexSet(f.getOffset()))
}

func (v *inventory) removeOffsets(chunk *fileChunk, offsets piece.IndexSet) {
	for offset := range offsets.Intersect(chunk.files.Offsets()).All() {
		f := chunk.files.Get(offset)
		f.Indexes = piece.IndexSet{}
		delete(v.extraCounts, f)
		v.fileCount--
		v.completeBytes -= estimateFileBytes(f.Header)
	}
	chunk.files.Delete(offsets)
	chunk.issued.Delete(offsets)
	if chunk.incomplete = chunk.incomplete.Subtract(offsets); chunk.files.Len() == 0 {
		position := v.findPosition(chunk.id)
		v.chunks = slices.Delete(v.chunks, position, position+1)
		delete(v.chunkByID, chunk.id)
	}
}

// removeFiles takes time proportional to the smaller of ids and the inventory.
func (v *inventory) removeFiles(ids custody.IDSet) {
	var chunks []*fileChunk
	for index := range ids.SelectChunks(len(v.chunks), func(index int) custody.Chunk { return v.chunks[index].id }) {
		chunks = append(chunks, v.chunks[index])
	}
	for _, chunk := range chunks {
		v.removeOffsets(chunk, ids.SelectChunk(chunk.id))
	}
}

func (v *inventory) markDirty(chunk *fileChunk) {
	if !chunk.isDirty {
		chunk.isDirty = true
		v.dirtyChunks = append(v.dirtyChunks, chunk)
	}
}

func (v *inventory) takeDirtyChunks() []*fileChunk {
	chunks := v.dirtyChunks
	v.dirtyChunks = nil
	for _, chunk := range chunks {
		chunk.isDirty = false
	}
	return chunks
}
