package station

import (
	"math/bits"
	"sync"

	"courier/internal/spool"
	"courier/internal/vfs"
)

// bufferPools[i] holds aligned buffers of 2^i + spool.ReadSlackBytes bytes.
var bufferPools [bits.UintSize]sync.Pool

// acquireBuffer returns length bytes with arbitrary content, and the extra capacity that
// [spool.Reader.ReadContent] needs. The caller passes it to releaseBuffer.
func acquireBuffer(length int) []byte {
	class := bits.Len(uint(max(length, spool.PageBytes) - 1))
	if buffer, ok := bufferPools[class].Get().(*[]byte); ok {
		return (*buffer)[:length]
	}
	capacity := 1<<class + spool.ReadSlackBytes
	return vfs.NewAlignedBuffer(capacity)[:length:capacity]
}

func releaseBuffer(buffer []byte) {
	bufferPools[bits.Len(uint(cap(buffer)-spool.ReadSlackBytes-1))].Put(&buffer)
}
