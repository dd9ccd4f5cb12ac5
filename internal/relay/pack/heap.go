// Package pack stores variable-size objects in a few large files, and frees them in any order
// without moving a byte.
//
// An object is a list of extents. Allocation takes the first free pages and splits the object if
// they are too few, so freed space is reused before any file grows and no compaction is needed.
// Fragments, the free bytes that share a page with an object, are used last, because writing them
// rewrites that page. The caller keeps the durable list of objects and checksums their contents.
// Each extent starts with a header from which [Heap.Scan] finds the objects without that list.
// docs/formats/relay-store.md describes the files.
package pack

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

const (
	// DefaultPackBytes is the size limit of a pack file, far below the 4 GiB of FAT32.
	DefaultPackBytes = 256 << 20

	fileNameFormat = "%08x.pack"
	// maxStreamMemoryBytes bounds the large buffers of all writers. Three streams at a time get the largest.
	maxStreamMemoryBytes = 28 << 20
)

// Options configures a [Heap].
type Options struct {
	FS         vfs.FS
	Directory  string
	QuotaBytes int64
	// PackBytes limits the size of each file. Zero selects DefaultPackBytes.
	PackBytes uint32
	// GenerateID draws the ID of a new pack. Nil selects a randomly seeded generator.
	GenerateID func() uint32
}

// Heap is a directory of pack files. It is safe for concurrent use. It keeps files open only on
// behalf of a [Writer] or a [Reader], so it needs no Close.
type Heap struct {
	options      Options
	streamMemory *buffer.Account
	syncMutex    sync.Mutex // serializes Sync; taken before mutex

	mutex              sync.Mutex
	packs              []*packFile // in allocation order
	packsByID          map[uint32]*packFile
	cursors            [spaceKindCount]cursor // no space of that kind precedes the cursor
	fragmentBytes      int64                  // of all free lists
	usedBytes          int64                  // sum of all allocated extents
	fileBytes          int64                  // sum of all sizeBytes
	keepsFreeRanges    bool                   // the file system cannot punch holes
	needsTrim          bool
	needsDirectorySync bool
	syncFailureCount   int
	scanPosition       *Position // nil unless bytes are quarantined
	idleStream         *stream   // ends where the latest object ended
}

type packFile struct {
	id        uint32
	sizeBytes uint32 // the file's size once every allocated extent is written
	free      freeList
	claims    []byteRange // only until FinishClaims
	needsTrim bool
	// quarantined ranges are neither free nor claimed.
	quarantined   freeList
	existedAtOpen bool

	file        vfs.File // open while writerCount is positive
	writerCount int
}

// Open lists the packs in an existing directory. Before the heap allocates, the caller passes each
// live object to [Heap.Claim] and then calls [Heap.FinishClaims].
func Open(options Options) (*Heap, error) {
	options.PackBytes = cmp.Or(options.PackBytes, DefaultPackBytes)
	if options.GenerateID == nil {
		options.GenerateID = rand.Uint32
	}
	entries, err := options.FS.ReadDir(options.Directory)
	if err != nil {
		return nil, err
	}
	h := &Heap{options: options, packsByID: map[uint32]*packFile{}, needsTrim: true, needsDirectorySync: true}
	h.streamMemory = buffer.NewBudget(maxStreamMemoryBytes).OpenAccount(0, maxStreamMemoryBytes)
	for _, entry := range entries {
		var id uint32
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &id); err != nil || entry.Name() != filepath.Base(h.getPath(id)) {
			continue // not ours, such as the metadata files that macOS leaves on a USB disk
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		pack := h.addPack(id)
		pack.needsTrim, pack.existedAtOpen = true, true
		h.resizePack(pack, uint32(min(info.Size(), int64(options.PackBytes))))
	}
	return h, nil
}

func (h *Heap) getPath(packID uint32) string {
	return filepath.Join(h.options.Directory, fmt.Sprintf(fileNameFormat, packID))
}

func (h *Heap) addPack(id uint32) *packFile {
	pack := &packFile{id: id}
	h.packs, h.packsByID[id] = append(h.packs, pack), pack
	return pack
}

func (h *Heap) resizePack(pack *packFile, sizeBytes uint32) {
	h.fileBytes += int64(sizeBytes) - int64(pack.sizeBytes)
	pack.sizeBytes = sizeBytes
}

// Claim marks an existing object as allocated. It returns false, and claims nothing, if a pack is
// missing or too short for its extent.
func (h *Heap) Claim(extents []Extent) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, extent := range extents {
		if !h.containsExtent(extent) {
			return false
		}
	}
	for _, extent := range extents {
		pack := h.packsByID[extent.PackID]
		pack.claims = append(pack.claims, extent.getRange())
		h.usedBytes += int64(extent.Length)
	}
	return true
}

func (h *Heap) containsExtent(extent Extent) bool {
	pack := h.packsByID[extent.PackID]
	return pack != nil && extent.Length > headerBytes && int64(extent.Offset)+int64(extent.Length) <= int64(pack.sizeBytes)
}

// FinishClaims frees everything that was not claimed. It returns the IDs of the packs in which claims
// overlap. If there are any, the heap must not be used.
func (h *Heap) FinishClaims() (conflictingPackIDs []uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, pack := range h.packs {
		free, err := buildFreeList(pack.claims, h.options.PackBytes)
		if err != nil {
			conflictingPackIDs = append(conflictingPackIDs, pack.id)
		}
		pack.free, pack.claims = free, nil
		h.fragmentBytes += free.countFragmentBytes(h.options.PackBytes)
	}
	return conflictingPackIDs
}

// acquireFile opens or creates the pack for one more writer. The caller holds mutex.
func (h *Heap) acquireFile(pack *packFile) error {
	if pack.writerCount == 0 {
		file, err := h.options.FS.OpenFile(h.getPath(pack.id), os.O_RDWR, 0)
		if errors.Is(err, os.ErrNotExist) {
			h.needsDirectorySync = true
			file, err = h.options.FS.OpenFile(h.getPath(pack.id), os.O_RDWR|os.O_CREATE, 0o600)
		}
		if err != nil {
			return err
		}
		pack.file = file
	}
	pack.writerCount++
	return nil
}

// releaseFiles reverses acquireFile for each of packs.
func (h *Heap) releaseFiles(packs []*packFile) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, pack := range packs {
		if pack.writerCount--; pack.writerCount == 0 {
			err = errors.Join(err, pack.file.Close())
		}
	}
	return err
}
