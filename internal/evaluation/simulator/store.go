package simulator

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// store accounts for what one node has on disk.
type store struct {
	chunks   []storedChunk // ascending by ID
	prefixes []storedPrefix
	// damaged has the pieces with a flipped byte that the node has not read since.
	damaged    map[*file]piece.IndexSet
	usedBytes  int64
	pieceCount int
	// queues has a station's members that are in no bundle yet. sourceCount is all its pending files, members included.
	queues      []memberQueue
	sourceCount int
}

type storedChunk struct {
	id    custody.Chunk
	files custody.ChunkMap[storedFile]
}

type storedFile struct {
	file     *file
	indexes  piece.IndexSet // empty in a source
	isSource bool
	// presentedCount is how many of the pieces have been brought to the base.
	presentedCount int32
}

// getUsedBytes omits prefixes.
func (f *storedFile) getUsedBytes() int64 {
	if f.isSource {
		return f.file.header.SizeBytes
	}
	return int64(f.indexes.Len()) * f.file.pieceBytes
}

type storedPrefix struct {
	piece.Prefix
	usedBytes int64
}

func newStore() *store { return &store{damaged: map[*file]piece.IndexSet{}} }

func (s *store) clone() *store {
	chunks := slices.Clone(s.chunks)
	for index := range chunks {
		chunks[index].files = chunks[index].files.Clone()
	}
	return &store{chunks, slices.Clone(s.prefixes), maps.Clone(s.damaged), s.usedBytes, s.pieceCount, cloneQueues(s.queues), s.sourceCount}
}

// iterateFiles yields the entries in ascending order of ID.
func (s *store) iterateFiles(yield func(*storedFile) bool) {
	for index := range s.chunks {
		for _, stored := range s.chunks[index].files.All() {
			if !yield(stored) {
				return
			}
		}
	}
}

func (s *store) searchChunk(id custody.Chunk) (index int, isFound bool) {
	index = sort.Search(len(s.chunks), func(i int) bool { return s.chunks[i].id.Compare(id) >= 0 })
	return index, index < len(s.chunks) && s.chunks[index].id == id
}

// ensureFile returns the entry of f, which is valid until a file is added or removed.
func (s *store) ensureFile(f *file) *storedFile {
	chunk, offset := custody.LocateFile(f.header.ID)
	index, isFound := s.searchChunk(chunk)
	if !isFound {
		s.chunks = slices.Insert(s.chunks, index, storedChunk{id: chunk})
	}
	stored := s.chunks[index].files.Ensure(offset)
	stored.file = cmp.Or(stored.file, f)
	return stored
}

// findFile is like ensureFile, but returns nil if the store has no entry.
func (s *store) findFile(id manifest.FileID) *storedFile {
	chunk, offset := custody.LocateFile(id)
	if index, isFound := s.searchChunk(chunk); isFound {
		return s.chunks[index].files.Find(offset)
	}
	return nil
}

func (s *store) getIndexes(id manifest.FileID) piece.IndexSet {
	if stored := s.findFile(id); stored != nil {
		return stored.indexes
	}
	return piece.IndexSet{}
}

func (s *store) setIndexes(stored *storedFile, indexes piece.IndexSet) {
	addedCount := indexes.Len() - stored.indexes.Len()
	s.usedBytes, s.pieceCount = s.usedBytes+int64(addedCount)*stored.file.pieceBytes, s.pieceCount+addedCount
	stored.indexes = indexes
}

func (s *store) addSource(f *file) {
	s.ensureFile(f).isSource = true
	s.usedBytes += f.header.SizeBytes
	s.sourceCount += max(len(f.members), 1)
}

// addPieces returns the number of pieces of f in the store.
func (s *store) addPieces(f *file, indexes piece.IndexSet) int {
	s.removePrefixes(func(id piece.ID) bool { return id.File == f.header.ID && indexes.Contains(id.Index) })
	stored := s.ensureFile(f)
	s.setIndexes(stored, stored.indexes.Union(indexes))
	return stored.indexes.Len()
}

func (s *store) removePieces(f *file, indexes piece.IndexSet) {
	stored := s.ensureFile(f)
	s.setIndexes(stored, stored.indexes.Subtract(indexes))
	s.damaged[f] = s.damaged[f].Subtract(indexes)
}

// removeFiles removes the files in ids and returns those that the store had.
func (s *store) removeFiles(ids custody.IDSet) (removed []*file) {
	hasEmptyChunk := false
	for index, offsets := range ids.SelectChunks(len(s.chunks), func(index int) custody.Chunk { return s.chunks[index].id }) {
		files := &s.chunks[index].files
		for offset := range offsets.Intersect(files.Offsets()).All() {
			stored := files.Find(offset)
			s.usedBytes, removed = s.usedBytes-stored.getUsedBytes(), append(removed, stored.file)
			s.pieceCount -= stored.indexes.Len()
			delete(s.damaged, stored.file)
		}
		files.Delete(offsets)
		hasEmptyChunk = hasEmptyChunk || files.Len() == 0
	}
	if hasEmptyChunk {
		s.chunks = slices.DeleteFunc(s.chunks, func(chunk storedChunk) bool { return chunk.files.Len() == 0 })
	}
	s.removePrefixes(func(id piece.ID) bool { return ids.Contains(id.File) })
	return removed
}

// setPrefix stores the first stripeCount blocks of a piece.
func (s *store) setPrefix(f *file, index uint8, stripeCount int) {
	prefix := piece.Prefix{ID: piece.ID{File: f.header.ID, Index: index}, StripeCount: stripeCount}
	s.removePrefixes(func(id piece.ID) bool { return id == prefix.ID })
	s.prefixes = append(s.prefixes, storedPrefix{prefix, f.header.SealedOffset(stripeCount)})
	s.usedBytes += f.header.SealedOffset(stripeCount)
}

func (s *store) removePrefixes(isRemoved func(piece.ID) bool) {
	s.prefixes = slices.DeleteFunc(s.prefixes, func(prefix storedPrefix) bool {
		if !isRemoved(prefix.ID) {
			return false
		}
		s.usedBytes -= prefix.usedBytes
		return true
	})
}

func (s *store) listPrefixes() []piece.Prefix {
	prefixes := make([]piece.Prefix, len(s.prefixes))
	for i, prefix := range s.prefixes {
		prefixes[i] = prefix.Prefix
	}
	return prefixes
}

// listResumable returns the missing range of each cut piece of f.
func (s *store) listResumable(f *file) (ranges []piece.Range) {
	for _, prefix := range s.prefixes {
		if prefix.File == f.header.ID {
			ranges = append(ranges, piece.Range{Index: prefix.Index, FirstStripe: prefix.StripeCount})
		}
	}
	return ranges
}
