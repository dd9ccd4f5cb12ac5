// Package buffer recycles the large, aligned buffers of the data path.
//
// A sync.Pool keeps one buffer of each size private to every core, and its free buffers count as
// live heap, which the collector then doubles. Here all cores share one list of weak pointers per
// size, so memory follows the buffers in use. journal/station-acceptance.md has the measurements.
package buffer

import (
	"math/bits"
	"sync"
	"weak"

	"courier/internal/vfs"
)

// maxRetainedBytes of the latest releases survive a collection. With none, allocating the buffers
// again would soon start the next collection.
const maxRetainedBytes = 24 << 20

var (
	mutex          sync.Mutex
	freeByCapacity = map[int][]weak.Pointer[[]byte]{}
	retained       []*[]byte // oldest first
	retainedBytes  int
)

// Acquire returns length bytes of arbitrary content at an address that suits direct I/O. The
// capacity exceeds length by at most a quarter or 4 KiB.
func Acquire(length int) []byte {
	step := max(1<<bits.Len(uint(length))/8, vfs.BulkAlignmentBytes)
	capacity := (max(length, 1) + step - 1) / step * step
	if data := takeFree(capacity); data != nil {
		return (*data)[:length]
	}
	return vfs.NewAlignedBuffer(capacity)[:length:capacity]
}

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

// Release ends the use of a result of [Acquire], which may have been resliced from its start.
func Release(data []byte) {
	pointer := weak.Make(&data)
	mutex.Lock()
	defer mutex.Unlock()
	freeByCapacity[cap(data)] = append(freeByCapacity[cap(data)], pointer)
	retained, retainedBytes = append(retained, &data), retainedBytes+cap(data)
	for retainedBytes > maxRetainedBytes {
		retainedBytes -= cap(*retained[0])
		retained[0], retained = nil, retained[1:]
	}
}

// DropRetained lets the next collection free every released buffer.
func DropRetained() {
	mutex.Lock()
	defer mutex.Unlock()
	retained, retainedBytes = nil, 0
}
