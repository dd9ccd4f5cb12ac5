package simulator

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// store accounts for what one node has on disk.
type store struct {
	files     []storedFile
	positions map[manifest.FileID]int // in files
	prefixes  []storedPrefix
	// damaged has the pieces with a flipped byte that the node has not read since.
	damaged   map[*file]piece.IndexSet
	usedBytes int64
	// queues has a station's members that are in no bundle yet. sourceCount is all its pending files, members included.
	queues      []memberQueue
	sourceCount int
}

type storedFile struct {
	file      *file
	indexes   piece.IndexSet // empty at a station
	usedBytes int64          // without prefixes
	// presentedCount is how many of the pieces have been brought to the base.
	presentedCount int
}

type storedPrefix struct {
	piece.Prefix
	usedBytes int64
}

func newStore() *store {
	return &store{positions: map[manifest.FileID]int{}, damaged: map[*file]piece.IndexSet{}}
}

func (s *store) clone() *store {
	return &store{slices.Clone(s.files), maps.Clone(s.positions), slices.Clone(s.prefixes), maps.Clone(s.damaged), s.usedBytes, cloneQueues(s.queues), s.sourceCount}
}

// ensureFile returns the entry of f, which is valid until a file is added or removed.
func (s *store) ensureFile(f *file) *storedFile {
	position, exists := s.positions[f.header.ID]
	if !exists {
		position = len(s.files)
		s.positions[f.header.ID] = position
		s.files = append(s.files, storedFile{file: f})
	}
	return &s.files[position]
}

// findFile is like ensureFile, but returns nil if the store has no entry.
func (s *store) findFile(id manifest.FileID) *storedFile {
	if position, exists := s.positions[id]; exists {
		return &s.files[position]
	}
	return nil
}

func (s *store) getIndexes(id manifest.FileID) piece.IndexSet {
	if stored := s.findFile(id); stored != nil {
		return stored.indexes
	}
	return piece.IndexSet{}
}

func (s *store) resizeFile(stored *storedFile, usedBytes int64) {
	s.usedBytes += usedBytes - stored.usedBytes
	stored.usedBytes = usedBytes
}

func (s *store) addSource(f *file) {
	s.resizeFile(s.ensureFile(f), f.header.SizeBytes)
	s.sourceCount += max(len(f.members), 1)
}

// addPieces returns the number of pieces of f in the store.
func (s *store) addPieces(f *file, indexes piece.IndexSet) int {
	s.removePrefixes(func(id piece.ID) bool { return id.File == f.header.ID && indexes.Contains(id.Index) })
	stored := s.ensureFile(f)
	stored.indexes = stored.indexes.Union(indexes)
	s.resizeFile(stored, int64(stored.indexes.Len())*f.header.PieceBytes())
	return stored.indexes.Len()
}

func (s *store) removePieces(f *file, indexes piece.IndexSet) {
	stored := s.ensureFile(f)
	stored.indexes = stored.indexes.Subtract(indexes)
	s.resizeFile(stored, int64(stored.indexes.Len())*f.header.PieceBytes())
	s.damaged[f] = s.damaged[f].Subtract(indexes)
}

// removeFiles removes the files in ids and returns those that the store had. It takes time
// proportional to the smaller of ids and the store.
func (s *store) removeFiles(ids custody.IDSet) (removed []*file) {
	if ids.Len() > int64(len(s.files)) {
		for i := range s.files {
			if f := s.files[i].file; ids.Contains(f.header.ID) {
				removed = append(removed, f)
			}
		}
	} else {
		for id := range ids.All() {
			if position, exists := s.positions[id]; exists {
				removed = append(removed, s.files[position].file)
			}
		}
	}
	for _, f := range removed {
		position, last := s.positions[f.header.ID], s.files[len(s.files)-1]
		s.usedBytes -= s.files[position].usedBytes
		s.files[position], s.positions[last.file.header.ID] = last, position
		s.files = s.files[:len(s.files)-1]
		delete(s.positions, f.header.ID)
		delete(s.damaged, f)
	}
	if len(removed) > 0 && len(s.files) < cap(s.files)/4 { // Thousands of relays would otherwise each keep their peak.
		s.files, s.positions = append([]storedFile(nil), s.files...), maps.Collect(maps.All(s.positions))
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
