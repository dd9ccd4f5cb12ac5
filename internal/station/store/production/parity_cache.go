package production

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// CacheSuffix ends the names of the files of the parity cache.
const CacheSuffix = ".parity"

const (
	// maxMemoryGroupBytes limits the parity that one ReadPieces call keeps in memory.
	maxMemoryGroupBytes = 16 << 20
	maxGroupRowCount    = 16
	maxGroupsPerFile    = 4
)

// parityCache owns the parity groups that are stored in files. It is an optimization: whenever it
// fails, blocks are computed directly. It is safe for concurrent use, and never calls the station.
type parityCache struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	sizeBytes  atomic.Int64

	mutex        sync.Mutex
	files        map[manifest.FileID]*cachedFile // every pending file of more than one stripe
	prefillQueue []manifest.FileID
	groupCount   int
}

type cachedFile struct {
	header    manifest.Header
	groups    []*parityGroup // oldest first
	nextIndex int            // above every parity index that was sent or cached in this run
	isQueued  bool
}

func (c *parityCache) addFile(header manifest.Header) {
	if header.StripeCount() == 1 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files[header.ID] == nil {
		c.files[header.ID] = &cachedFile{header: header, nextIndex: int(header.K)}
		c.queuePrefill(c.files[header.ID])
	}
}

func (c *parityCache) queuePrefill(file *cachedFile) {
	if !file.isQueued {
		file.isQueued = true
		c.prefillQueue = append(c.prefillQueue, file.header.ID)
	}
}

func (c *parityCache) removeFiles(ids []manifest.FileID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		if file := c.files[id]; file != nil {
			c.evictGroups(file, func(*parityGroup) bool { return true })
			delete(c.files, id)
		}
	}
	if len(c.prefillQueue) > 2*len(c.files) {
		c.prefillQueue = slices.DeleteFunc(c.prefillQueue, func(id manifest.FileID) bool { return c.files[id] == nil })
	}
}

// evictBytes shrinks the cache by at least sizeBytes, or empties it.
func (c *parityCache) evictBytes(sizeBytes int64) {
	if sizeBytes <= 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	targetBytes := max(c.sizeBytes.Load()-sizeBytes, 0)
	for _, file := range c.files {
		if c.sizeBytes.Load() <= targetBytes {
			return
		}
		c.evictGroups(file, func(*parityGroup) bool { return true })
	}
}

// markSent evicts a group once all of its pieces have been sent, since each index is issued once.
func (c *parityCache) markSent(id piece.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[id.File]
	if file == nil {
		return
	}
	file.nextIndex = max(file.nextIndex, int(id.Index)+1)
	for _, group := range file.groups {
		group.unsent.Remove(id.Index)
	}
	c.evictGroups(file, func(group *parityGroup) bool { return group.unsent.IsEmpty() })
	c.queuePrefill(file)
}

// acquireGroups returns groups that hold as many of indexes as is worthwhile: the cached ones, and
// new ones that add at most roomBytes to the cache. The caller passes them to releaseGroups.
func (c *parityCache) acquireGroups(header manifest.Header, indexes piece.IndexSet, roomBytes int64) []*parityGroup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[header.ID]
	if file == nil {
		return nil
	}
	var groups []*parityGroup
	for _, group := range file.groups {
		if !group.indexes.Intersect(indexes).IsEmpty() && c.openGroup(group, 0) {
			groups = append(groups, group)
			indexes = indexes.Subtract(group.indexes)
		}
	}
	for memoryBytes := int64(maxMemoryGroupBytes); indexes.Len() > 1; {
		rowCount := min(max(max(memoryBytes, roomBytes)/header.PieceBytes(), 2), maxGroupRowCount)
		group := newParityGroup(header, indexes.TakeLowest(int(rowCount)))
		switch sizeBytes := group.getSizeBytes(); {
		case sizeBytes <= memoryBytes:
			group.memory = buffer.Acquire(int(sizeBytes))
			memoryBytes -= sizeBytes
		case sizeBytes <= roomBytes && c.storeGroup(file, group):
			roomBytes -= sizeBytes
			group.isTransient = true
		default:
			return groups
		}
		groups = append(groups, group)
		indexes = indexes.Subtract(group.indexes)
	}
	return groups
}

// acquirePrefillGroup returns an empty group with the next fresh indexes of the file that has waited
// longest for them, or nil if no file needs one that fits in roomBytes. The caller fills it and passes
// it to releaseGroups.
func (c *parityCache) acquirePrefillGroup(roomBytes int64) *parityGroup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.prefillQueue) > 0 {
		file := c.files[c.prefillQueue[0]]
		c.prefillQueue = c.prefillQueue[1:]
		if file == nil {
			continue
		}
		file.isQueued = false
		k := int(file.header.K)
		rowCount := min(k, erasure.IndexCount-file.nextIndex)
		if len(file.groups) > 0 {
			rowCount -= file.groups[len(file.groups)-1].unsent.Len()
		}
		if rowCount <= k/2 { // a pass for so few rows reads more than twice what it stores
			continue
		}
		group := newParityGroup(file.header, piece.NewIndexRange(uint8(file.nextIndex), rowCount))
		if group.getSizeBytes() <= roomBytes && c.storeGroup(file, group) {
			return group
		}
	}
	return nil
}

func (c *parityCache) releaseGroups(groups []*parityGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, group := range groups {
		if group.path == "" {
			buffer.Release(group.memory)
		} else if group.useCount--; group.useCount == 0 {
			c.logError(group.file.Close())
			c.removeIfUnused(group)
		}
	}
}

// storeGroup creates and opens the file of a new group.
func (c *parityCache) storeGroup(file *cachedFile, group *parityGroup) bool {
	c.groupCount++
	group.path = filepath.Join(c.directory, fmt.Sprintf("%s.%d%s", file.header.ID, c.groupCount, CacheSuffix))
	if !c.openGroup(group, os.O_CREATE) {
		return false
	}
	if len(file.groups) == maxGroupsPerFile {
		oldest := file.groups[0]
		c.evictGroups(file, func(other *parityGroup) bool { return other == oldest })
	}
	file.groups = append(file.groups, group)
	for index := range group.indexes.All() {
		file.nextIndex = max(file.nextIndex, int(index)+1)
	}
	c.sizeBytes.Add(group.getSizeBytes())
	return true
}

func (c *parityCache) openGroup(group *parityGroup, flag int) bool {
	if group.useCount == 0 {
		file, err := c.fileSystem.OpenFile(group.path, os.O_RDWR|flag, 0o600)
		if err != nil {
			c.logError(err)
			return false
		}
		group.file = file
	}
	group.useCount++
	return true
}

func (c *parityCache) evictGroups(file *cachedFile, isEvicted func(*parityGroup) bool) {
	file.groups = slices.DeleteFunc(file.groups, func(group *parityGroup) bool {
		if group.isEvicted = isEvicted(group); group.isEvicted {
			c.sizeBytes.Add(-group.getSizeBytes())
			c.removeIfUnused(group)
		}
		return group.isEvicted
	})
}

func (c *parityCache) isGroupEvicted(group *parityGroup) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return group.isEvicted
}

func (c *parityCache) removeIfUnused(group *parityGroup) {
	if group.isEvicted && group.useCount == 0 {
		c.logError(c.fileSystem.Remove(group.path))
	}
}

func (c *parityCache) logError(err error) {
	if err != nil {
		c.logger.Warn("parity cache operation failed", "error", err)
	}
}
