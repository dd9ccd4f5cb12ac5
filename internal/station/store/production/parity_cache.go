package production

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// CacheSuffix ends the names of the files of the parity cache.
const CacheSuffix = ".parity"

const (
	// cacheMemoryBytes limits the pieces that all requests together keep in memory.
	cacheMemoryBytes = 16 << 20
	// maxUnusedPieceCount limits the pieces of one payload that cut contacts have not reached.
	maxUnusedPieceCount = 32
)

// A parityPiece holds the plaintext of a parity piece from the pass that computes it until it is sent. A piece is sent
// from start to end before the next, but one pass computes many. Its file is never synced: the checksums exist only in
// memory, and a block that fails them is computed again.
type parityPiece struct {
	index uint8
	path  string // empty if the content is in blocks
	// isPrefilled marks a file that is read long after it was written. Any other need never leave the page cache.
	isPrefilled bool
	// An element of blocks or checksums is constant once that of isFilled is set.
	blocks    [][]byte
	checksums []uint32

	// These fields are guarded by parityCache.mutex.
	isFilled  []bool
	hasFailed bool // a block could not be stored
	useCount  int
	// isStarted marks a piece that is or was the next to be sent. After a cut, its relay will ask for the rest.
	isStarted bool
	isKept    bool // it stays while it is unused; only kept files count in parityCache.keptBytes
}

// A paritySet has the parity pieces of one payload, at most one for each index.
type paritySet struct {
	header      manifest.Header
	passSlot    concurrency.Semaphore // one pass at a time fills the pieces of all requests
	fillerCount atomic.Int32

	// These fields are guarded by parityCache.mutex.
	pieces    []*parityPiece // in the order of their indexes
	nextIndex int            // above every parity index that was sent or cached in this run
	isQueued  bool
}

func newParitySet(header manifest.Header) *paritySet {
	return &paritySet{header: header, passSlot: concurrency.NewSemaphore(1), nextIndex: int(header.K)}
}

func (set *paritySet) findPiece(index uint8) (position int, isFound bool) {
	return slices.BinarySearchFunc(set.pieces, index, func(p *parityPiece, index uint8) int { return int(p.index) - int(index) })
}

// parityCache owns the parity pieces. It is an optimization: whenever it fails, blocks are computed one by one. It is safe
// for concurrent use, and never calls the station.
type parityCache struct {
	fileSystem vfs.FS
	directory  string
	memory     *buffer.Account
	logger     *slog.Logger
	keptBytes  atomic.Int64

	mutex sync.Mutex
	// changed is broadcast when a stripe is filled or a filler ends.
	changed sync.Cond
	// sets has the pending payloads that one window cannot hold. The pieces of any other cost one sequential read, so they
	// last only as long as their request.
	sets                        map[manifest.FileID]*paritySet
	prefillQueue                []manifest.FileID
	memoryBytes, transientBytes int64 // transientBytes counts the files that are not kept
	fileCount                   int
}

func (c *parityCache) addPayload(header manifest.Header) {
	if header.StripeCount() <= maxWindowStripeCount {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sets[header.ID] == nil {
		c.sets[header.ID] = newParitySet(header)
		c.queuePrefill(c.sets[header.ID])
	}
}

func (c *parityCache) queuePrefill(set *paritySet) {
	if !set.isQueued {
		set.isQueued = true
		c.prefillQueue = append(c.prefillQueue, set.header.ID)
	}
}

func (c *parityCache) removePayloads(ids []manifest.FileID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		if set := c.sets[id]; set != nil {
			c.evictPieces(set, set.pieces...)
			delete(c.sets, id)
		}
	}
	if len(c.prefillQueue) > 2*len(c.sets) {
		c.prefillQueue = slices.DeleteFunc(c.prefillQueue, func(id manifest.FileID) bool { return c.sets[id] == nil })
	}
}

// evictBytes shrinks the cache by at least sizeBytes, or empties it.
func (c *parityCache) evictBytes(sizeBytes int64) {
	if sizeBytes <= 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	targetBytes := max(c.keptBytes.Load()-sizeBytes, 0)
	for _, set := range c.sets {
		if c.keptBytes.Load() <= targetBytes {
			return
		}
		c.evictPieces(set, set.pieces...)
	}
}

// markSent evicts a piece that has been sent, since each index is issued once.
func (c *parityCache) markSent(id piece.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	set := c.sets[id.File]
	if set == nil {
		return
	}
	set.nextIndex = max(set.nextIndex, int(id.Index)+1)
	if position, isFound := set.findPiece(id.Index); isFound {
		c.evictPieces(set, set.pieces[position])
	}
	c.queuePrefill(set)
}

// acquirePieces returns pieces for as many of the first indexes as possible: the existing ones, and new ones in memory or
// in files of at most roomBytes. The caller passes them to releasePieces. A pass over a large payload reads k times each
// piece, so with a new piece it adds the next fresh ones, which later requests will ask for.
func (c *parityCache) acquirePieces(header manifest.Header, indexes []uint8, roomBytes int64) (set *paritySet, pieces []*parityPiece) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if set = c.sets[header.ID]; set == nil {
		set = newParitySet(header)
	}
	roomBytes -= c.transientBytes
	pieceBytes, isLarge, addedCount := header.PlainPieceBytes(), c.sets[header.ID] != nil, 0
	for _, index := range indexes {
		position, isFound := set.findPiece(index)
		fitsMemory, fitsDisk := c.memoryBytes+pieceBytes <= cacheMemoryBytes, pieceBytes <= roomBytes
		switch {
		case isFound:
			set.pieces[position].useCount++
			pieces = append(pieces, set.pieces[position])
			continue
		case fitsDisk && (isLarge || !fitsMemory):
			roomBytes -= pieceBytes
			pieces = append(pieces, c.addPiece(set, index, true))
		case fitsMemory:
			pieces = append(pieces, c.addPiece(set, index, false))
		default:
			return set, pieces
		}
		addedCount++
	}
	for ; isLarge && addedCount > 0 && addedCount < int(header.K) && set.nextIndex < erasure.IndexCount && 2*pieceBytes <= roomBytes; addedCount++ {
		roomBytes -= 2 * pieceBytes // Half of the room stays for requests.
		c.addPiece(set, uint8(set.nextIndex), true).useCount = 0
	}
	return set, pieces
}

// acquirePrefillPieces is acquirePieces for the next fresh indexes of the payload that has waited longest for them. It
// returns none if no payload needs pieces that fit in roomBytes.
func (c *parityCache) acquirePrefillPieces(roomBytes int64) (set *paritySet, pieces []*parityPiece) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.prefillQueue) > 0 && len(pieces) == 0 {
		set, c.prefillQueue = c.sets[c.prefillQueue[0]], c.prefillQueue[1:]
		if set == nil {
			continue
		}
		set.isQueued = false
		k := int(set.header.K)
		rowCount := min(k, erasure.IndexCount-set.nextIndex)
		for _, p := range set.pieces {
			if p.isPrefilled || !slices.Contains(p.isFilled, false) {
				rowCount--
			}
		}
		// A pass for k/2 rows reads twice what it stores.
		if rowCount <= k/2 || int64(rowCount)*set.header.PlainPieceBytes() > roomBytes {
			continue
		}
		for range rowCount {
			p := c.addPiece(set, uint8(set.nextIndex), true)
			p.isPrefilled = true
			pieces = append(pieces, p)
		}
	}
	return set, pieces
}

// addPiece adds an empty piece that has one user. The first pass creates its file.
func (c *parityCache) addPiece(set *paritySet, index uint8, isFile bool) *parityPiece {
	stripeCount, sizeBytes := set.header.StripeCount(), set.header.PlainPieceBytes()
	p := &parityPiece{index: index, checksums: make([]uint32, stripeCount), isFilled: make([]bool, stripeCount), useCount: 1}
	if isFile {
		c.fileCount++
		p.path = filepath.Join(c.directory, fmt.Sprintf("%s.%d%s", set.header.ID, c.fileCount, CacheSuffix))
		p.isKept = c.sets[set.header.ID] == set
	}
	switch {
	case p.isKept:
		c.keptBytes.Add(sizeBytes)
	case isFile:
		c.transientBytes += sizeBytes
	default:
		p.blocks = make([][]byte, stripeCount)
		c.memoryBytes += sizeBytes
		c.memory.Charge(sizeBytes)
	}
	position, _ := set.findPiece(index)
	set.pieces, set.nextIndex = slices.Insert(set.pieces, position, p), max(set.nextIndex, int(index)+1)
	return p
}

// acquirePassPieces returns the pieces that a pass from firstStripe on should fill, in the order of their indexes: those
// of own that are still in use, up to k started ones, and as many others as make k. The later pieces of other requests
// are left out, because a short contact never reaches them. The caller passes the result to releasePieces.
func (c *parityCache) acquirePassPieces(set *paritySet, own []*parityPiece, firstStripe int) []*parityPiece {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isSelected := map[*parityPiece]bool{}
	selectPieces := func(maxCount int, isEligible func(*parityPiece) bool) {
		for _, p := range set.pieces {
			if len(isSelected) < maxCount && !isSelected[p] && !p.hasFailed && !p.isFilled[firstStripe] && isEligible(p) {
				isSelected[p] = true
				p.useCount++
			}
		}
	}
	selectPieces(erasure.IndexCount, func(p *parityPiece) bool { return p.useCount > 0 && (p.isStarted || slices.Contains(own, p)) })
	selectPieces(len(own)+int(set.header.K), func(p *parityPiece) bool { return p.isStarted })
	selectPieces(int(set.header.K), func(*parityPiece) bool { return true })
	return slices.DeleteFunc(slices.Clone(set.pieces), func(p *parityPiece) bool { return !isSelected[p] })
}

func (c *parityCache) markStarted(p *parityPiece) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p.isStarted = true
}

func (c *parityCache) releasePieces(set *paritySet, pieces ...*parityPiece) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, p := range pieces {
		if p.useCount--; !p.isKept || p.hasFailed {
			c.evictPieces(set, p)
		}
	}
	unused := slices.DeleteFunc(slices.Clone(set.pieces), func(p *parityPiece) bool { return p.useCount > 0 || p.isStarted })
	c.evictPieces(set, unused[:max(len(unused)-maxUnusedPieceCount, 0)]...)
}

// evictPieces frees the unused ones of pieces, and leaves the others to their last user.
func (c *parityCache) evictPieces(set *paritySet, pieces ...*parityPiece) {
	sizeBytes := set.header.PlainPieceBytes()
	for _, p := range slices.Clone(pieces) {
		if p.isKept {
			p.isKept = false
			c.keptBytes.Add(-sizeBytes)
			c.transientBytes += sizeBytes
		}
		if p.useCount > 0 {
			continue
		}
		set.pieces = slices.DeleteFunc(set.pieces, func(other *parityPiece) bool { return other == p })
		if p.path != "" {
			c.transientBytes -= sizeBytes
			c.logError(vfs.RemoveIfExists(c.fileSystem, p.path))
			continue
		}
		c.memoryBytes -= sizeBytes
		c.memory.Release(sizeBytes)
		for _, block := range p.blocks {
			buffer.Release(block)
		}
	}
}

func (c *parityCache) isKept(p *parityPiece) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return p.isKept
}

func (c *parityCache) logError(err error) {
	if err != nil {
		c.logger.Warn("parity cache operation failed", "error", err)
	}
}
