// Package sequence issues the sequence numbers of the versions that one run of a station accepts.
//
// Each class draws from a block of its own, so the files that are delivered together have consecutive IDs and a short
// ack. A version never gets a lower number than an earlier one that competes for its path, so the run and the sequence
// number remain the order key of versions. See journal/id-blocks.md.
package sequence

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/storage/history"
)

const (
	// maxClassCount leaves most blocks to the classes that fill one. Further classes share the highest block.
	maxClassCount = 16
	blockCount    = manifest.FirstPartSequence / manifest.SequenceBlockSize
	// filterBitCount keeps the false positives of 10 million names at 14%.
	filterBitCount = 1 << 26
)

// Allocator issues the numbers of one run. The zero value is ready, and safe for concurrent use.
type Allocator struct {
	mutex   sync.Mutex
	blocks  []block
	byClass map[bundling.Class]uint32
	// names is a Bloom filter of the paths outside block 0, and of their ancestors with a final slash.
	names []uint64

	partCount, improvementCount, basisCount atomic.Uint32
}

// IssuePart returns the number of an increment or a replacement.
func (a *Allocator) IssuePart() uint32 { return manifest.FirstPartSequence + a.partCount.Add(1) - 1 }

// IssueImprovement returns the number of a payload that was compressed after its acceptance.
func (a *Allocator) IssueImprovement() uint32 {
	return manifest.FirstImprovementSequence + a.improvementCount.Add(1) - 1
}

// IssueBasis returns the number of a chain of deltas.
func (a *Allocator) IssueBasis() uint32 { return manifest.FirstBasisSequence + a.basisCount.Add(1) }

type block struct {
	issuedCount uint32
	successor   uint32 // the block that continues a full one, or 0
}

// SelectBlock returns the block of class, and reports whether a higher one may have a file at path, above it or below it.
// The caller must then raise the block to that of any such file.
func (a *Allocator) SelectBlock(class bundling.Class, path string) (index uint32, mayHaveHigherRival bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index, hasBlock := a.byClass[class]
	if !hasBlock {
		if a.byClass == nil {
			a.byClass = map[bundling.Class]uint32{}
		}
		index = a.openBlock(len(a.byClass) < maxClassCount)
		a.byClass[class] = index
	}
	return index, int(index) < len(a.blocks)-1 && a.hasOverlap(path)
}

// GetHighestBlock returns a block whose next number exceeds all that were issued.
func (a *Allocator) GetHighestBlock() uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.openBlock(false)
}

// openBlock returns the highest block, after adding one if isNew and the run has one left.
func (a *Allocator) openBlock(isNew bool) uint32 {
	if len(a.blocks) == 0 || isNew && len(a.blocks) < blockCount {
		a.blocks = append(a.blocks, block{})
	}
	return uint32(len(a.blocks) - 1)
}

// ReserveNumbers returns the first of one consecutive number for each of paths, in the block at index or else a higher one.
func (a *Allocator) ReserveNumbers(index uint32, paths ...string) (first uint32) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.openBlock(false)
	for index < blockCount-1 && (a.blocks[index].successor != 0 || a.blocks[index].issuedCount+uint32(len(paths)) > manifest.SequenceBlockSize) {
		if a.blocks[index].successor == 0 {
			successor := a.openBlock(true)
			a.blocks[index].successor = successor
		}
		index = a.blocks[index].successor
	}
	first = index*manifest.SequenceBlockSize + a.blocks[index].issuedCount
	a.blocks[index].issuedCount += uint32(len(paths))
	if index > 0 {
		a.addNames(paths)
	}
	return first
}

func (a *Allocator) addNames(paths []string) {
	if a.names == nil {
		a.names = make([]uint64, filterBitCount/64)
	}
	addName := func(name string) {
		word, mask := locateBit(name)
		a.names[word] |= mask
	}
	for _, path := range paths {
		addName(path)
		for ancestor := range history.IterateAncestors(path) {
			addName(path[:len(ancestor)+1])
		}
	}
}

func (a *Allocator) hasOverlap(path string) bool {
	hasName := func(name string) bool {
		word, mask := locateBit(name)
		return a.names != nil && a.names[word]&mask != 0
	}
	for ancestor := range history.IterateAncestors(path) {
		if hasName(ancestor) {
			return true
		}
	}
	return hasName(path) || hasName(path+"/")
}

func locateBit(name string) (word int, mask uint64) {
	bit := xxhash.Sum64String(name) % filterBitCount
	return int(bit / 64), 1 << (bit % 64)
}
