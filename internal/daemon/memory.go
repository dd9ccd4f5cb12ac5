package daemon

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"courier/internal/buffer"
)

const (
	memoryCheckInterval = 5 * time.Second
	// A process that allocates less than maxIdleAllocationBytes in one interval is idle.
	maxIdleAllocationBytes = 1 << 20
	// minReleaseAllocationBytes is how much is allocated between two releases, at least.
	minReleaseAllocationBytes = 16 << 20
)

// releaseIdleMemory returns unused memory to the system after each period of work, until ctx ends.
// An idle Go process would keep its garbage for 2 minutes, and twice its live heap for ever.
func releaseIdleMemory(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var bytesAtCheck, bytesAtRelease uint64
	for ticks := time.Tick(memoryCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(sample)
		allocatedBytes := sample[0].Value.Uint64()
		if allocatedBytes-bytesAtCheck < maxIdleAllocationBytes && allocatedBytes-bytesAtRelease >= minReleaseAllocationBytes {
			buffer.DropRetained()
			debug.FreeOSMemory()
			bytesAtRelease = allocatedBytes
		}
		bytesAtCheck = allocatedBytes
	}
}
