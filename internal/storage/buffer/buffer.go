// Package buffer recycles the large, aligned buffers of the data path.
//
// A sync.Pool keeps one buffer of each size private to every core, and its free buffers count as
// live heap, which the collector then doubles. Here all cores share one list of weak pointers per
// size, so memory follows the buffers in use. journal/station-acceptance.md has the measurements.
package buffer

import (
	"math/bits"
	"sync"
	"unsafe"
	"weak"
)

// AlignmentBytes is a multiple of every common logical block size, to which direct I/O must align
// addresses, offsets and lengths.
const AlignmentBytes = 4096

// minHugePageBufferBytes keeps a node that handles only small blocks from occupying huge pages.
const minHugePageBufferBytes = 128 << 10

// maxRetainedBytes of the latest releases survive a collection. With none, allocating the buffers
// again would soon start the next collection.
const maxRetainedBytes = 24 << 20

var (
	mutex          sync.Mutex
	freeByCapacity = map[int][]weak.Pointer[[]byte]{}
	retained       []*[]byte // oldest first
	retainedBytes  int
	retentionBytes = maxRetainedBytes // the limit of retainedBytes
)

// Acquire returns length bytes of arbitrary content at an address that suits direct I/O. The
// capacity exceeds length by at most a quarter or 4 KiB.
func Acquire(length int) []byte {
	step := max(1<<bits.Len(uint(length))/8, AlignmentBytes)
	capacity := (max(length, 1) + step - 1) / step * step
	if data := takeFree(capacity); data != nil {
		return (*data)[:length]
	}
	data := make([]byte, capacity+AlignmentBytes)
	if capacity >= minHugePageBufferBytes {
		adviseHugePages(data)
	}
	return data[AlignmentBytes-getAddress(data)%AlignmentBytes:][:length:capacity]
}

// IsAligned reports whether the address of data suits direct I/O.
func IsAligned(data []byte) bool { return getAddress(data)%AlignmentBytes == 0 }

// AlignUp rounds length up to a multiple of [AlignmentBytes].
func AlignUp(length int) int { return (length + AlignmentBytes - 1) &^ (AlignmentBytes - 1) }

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

func takeFree(capacity int) (data *[]byte) {
	mutex.Lock()
	defer mutex.Unlock()
	free := freeByCapacity[capacity]
	for data == nil && len(free) > 0 {
		data, free = free[len(free)-1].Value(), free[:len(free)-1]
	}
	freeByCapacity[capacity] = free
	return data
}

// Release ends the use of a result of [Acquire], which may have been resliced from its start. It
// ignores nil.
func Release(data []byte) {
	if data == nil {
		return
	}
	pointer := weak.Make(&data)
	mutex.Lock()
	defer mutex.Unlock()
	freeByCapacity[cap(data)] = append(freeByCapacity[cap(data)], pointer)
	retained, retainedBytes = append(retained, &data), retainedBytes+cap(data)
	trimRetained()
}

// AdjustRetention changes how much of the latest releases survives a collection by spareBytes, which is negative if the process
// is short of memory.
func AdjustRetention(spareBytes int64) {
	mutex.Lock()
	defer mutex.Unlock()
	retentionBytes = int(min(max(int64(retainedBytes)+spareBytes, 0), maxRetainedBytes))
	trimRetained()
}

func trimRetained() {
	for retainedBytes > retentionBytes {
		retainedBytes -= cap(*retained[0])
		retained[0], retained = nil, retained[1:]
	}
}

// DropRetained lets the next collection free every released buffer.
func DropRetained() {
	withdrawHugePages()
	mutex.Lock()
	defer mutex.Unlock()
	retained, retainedBytes = nil, 0
}
