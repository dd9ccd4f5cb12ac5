package base

import (
	"math/bits"
	"sync"

	"courier/internal/vfs"
)

// A buffer holds one block at an address that suits direct I/O.
type buffer struct {
	bytes     []byte
	sizeClass int
}

// bufferPools[n] holds buffers of 2^n bytes.
var bufferPools [bits.UintSize]sync.Pool

// acquireBuffer returns sizeBytes of arbitrary content.
func acquireBuffer(sizeBytes int) *buffer {
	sizeClass := bits.Len(uint(max(sizeBytes, 4096) - 1))
	b, _ := bufferPools[sizeClass].Get().(*buffer)
	if b == nil {
		b = &buffer{vfs.NewAlignedBuffer(1 << sizeClass), sizeClass}
	}
	b.bytes = b.bytes[:sizeBytes]
	return b
}

func releaseBuffer(b *buffer) { bufferPools[b.sizeClass].Put(b) }
