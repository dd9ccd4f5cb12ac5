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

// File is an unsettled file of which the node stores the source or some pieces.
type File struct {
	manifest.Header
	// Indexes are the pieces that the node can send. They are empty once the file is removed.
	Indexes piece.IndexSet

	// issued is what a station has given to relays since it last ran out of fresh indexes.
	issued     piece.IndexSet
	extraCount uint8
	outline    custody.Outline
	// manifestBytes is 0 until [Scheduler.SetManifestBytes] reports a large manifest.
	manifestBytes uint16
}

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
	f.Indexes = f.Indexes.Union(indexes)
	if s.GetPriority(f) == manifest.PriorityUrgent {
		s.urgentArrivalCount++
	}
	s.inventory.markDirty(f)
	s.reconsiderFile(f)
}

// RemovePieces reports damaged pieces.
func (s *Scheduler) RemovePieces(id manifest.FileID, indexes piece.IndexSet) {
	f := s.inventory.find(id)
	if f == nil {
		return
	}
	s.inventory.markDirty(f)
	if f.Indexes = f.Indexes.Subtract(indexes); f.Indexes.IsEmpty() {
		s.inventory.remove(f)
		s.scan.changeCount++
	}
	s.reconsiderFile(f)
	s.allowRetries(nil)
}

// RequireExtraPieces makes the base pull k+count pieces of a file.
func (s *Scheduler) RequireExtraPieces(id manifest.FileID, count int) {
	if f := s.inventory.find(id); f != nil {
		f.extraCount = uint8(min(count, math.MaxUint8))
		s.inventory.markDirty(f)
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

// Chunks iterates over the inventory by chunk, in ascending order. The array is indexed by offset.
func (s *Scheduler) Chunks() iter.Seq2[custody.Chunk, *[custody.ChunkSize]*File] {
	return func(yield func(custody.Chunk, *[custody.ChunkSize]*File) bool) {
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
	fileCount   int
	// completeBytes is the space that k pieces of every file would occupy.
	completeBytes int64
	// maxFileBytes is the same for the largest file so far.
	maxFileBytes int64
}

type fileChunk struct {
	id        custody.Chunk
	files     [custody.ChunkSize]*File
	fileCount int
	// minStartBytes is the least result of estimateStartBytes so far.
	minStartBytes int64
	isDirty       bool
}

func (c *fileChunk) listHoldings() []custody.Holding {
	holdings := make([]custody.Holding, 0, c.fileCount)
	for offset, f := range &c.files {
		if f != nil {
			holdings = append(holdings, custody.Holding{Indexes: f.Indexes, Offset: uint8(offset), ExtraCount: f.extraCount, Outline: f.outline})
		}
	}
	return holdings
}

func (v *inventory) all(yield func(*File) bool) {
	for _, chunk := range v.chunks {
		for _, f := range &chunk.files {
			if f != nil && !yield(f) {
				return
			}
		}
	}
}

func (v *inventory) find(id manifest.FileID) *File {
	chunkID, offset := custody.LocateFile(id)
	if chunk := v.chunkByID[chunkID]; chunk != nil {
		return chunk.files[offset]
	}
	return nil
}

func (v *inventory) findPosition(id custody.Chunk) int {
	position, _ := slices.BinarySearchFunc(v.chunks, id, func(chunk *fileChunk, id custody.Chunk) int {
		return manifest.FileID(chunk.id).Compare(manifest.FileID(id))
	})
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
	chunk.files[offset] = &File{Header: header, outline: custody.NewOutline(header)}
	chunk.fileCount++
	chunk.minStartBytes = min(chunk.minStartBytes, estimateStartBytes(header))
	v.fileCount++
	v.completeBytes += estimateFileBytes(header)
	v.maxFileBytes = max(v.maxFileBytes, estimateFileBytes(header))
	return chunk.files[offset]
}

func (v *inventory) remove(f *File) {
	chunkID, offset := custody.LocateFile(f.ID)
	chunk := v.chunkByID[chunkID]
	chunk.files[offset], f.Indexes = nil, piece.IndexSet{}
	v.fileCount--
	v.completeBytes -= estimateFileBytes(f.Header)
	if chunk.fileCount--; chunk.fileCount == 0 {
		position := v.findPosition(chunkID)
		v.chunks = slices.Delete(v.chunks, position, position+1)
		delete(v.chunkByID, chunkID)
	}
}

// removeFiles takes time proportional to the smaller of ids and the inventory.
func (v *inventory) removeFiles(ids custody.IDSet) {
	if ids.Len() > int64(v.fileCount) {
		for _, f := range slices.Collect(v.all) {
			if ids.Contains(f.ID) {
				v.remove(f)
			}
		}
		return
	}
	for id := range ids.All() {
		if f := v.find(id); f != nil {
			v.remove(f)
		}
	}
}

func (v *inventory) markDirty(f *File) {
	chunkID, _ := custody.LocateFile(f.ID)
	if chunk := v.chunkByID[chunkID]; !chunk.isDirty {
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
