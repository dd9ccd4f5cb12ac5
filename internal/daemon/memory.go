package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"courier/internal/fleet"
	"courier/internal/storage/buffer"
)

const (
	memoryCheckInterval = 5 * time.Second
	// A process that allocates less than maxIdleAllocationBytes in one interval is idle.
	maxIdleAllocationBytes = 1 << 20
	// minReleaseAllocationBytes is how much is allocated between two releases, at least.
	minReleaseAllocationBytes = 16 << 20

	// Garbage falls to as little as minTightPercent where that keeps the heap within targetHeapBytes, and so the process
	// within 256 MiB.
	targetHeapBytes = 208 << 20
	minTightPercent = 20
	// stationMemoryBytes is what Go may keep mapped at a station, whose code and version table take the rest of 256 MiB.
	// runtimeBytes of it are stacks and the allocator's own.
	stationMemoryBytes = 208 << 20
	runtimeBytes       = 24 << 20
	// relayMemoryBytes is the same for the 128 MiB of a relay.
	relayMemoryBytes = 96 << 20
)

// garbageLimit lets garbage grow to the size of the live heap, as by default, but beyond maxBytes only to
// minPercent of it.
type garbageLimit struct {
	maxBytes   uint64
	minPercent int
	// memoryBytes, unless 0, also makes the runtime return free pages at once, as long as the live heap fits in it.
	memoryBytes uint64
}

// selectGarbageLimit gives a relay, which has 128 MiB, less than the other roles.
func selectGarbageLimit(role fleet.Role) garbageLimit {
	switch role {
	case fleet.RoleRelay:
		return garbageLimit{16 << 20, 25, relayMemoryBytes}
	case fleet.RoleStation:
		return garbageLimit{64 << 20, 40, stationMemoryBytes}
	}
	return garbageLimit{64 << 20, 40, 0}
}

// manageMemory limits the garbage beside a large index, and returns unused memory to the system
// after each period of work, until ctx ends. See journal/daemon-memory.md.
func manageMemory(ctx context.Context, limit garbageLimit) {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		limit.apply(ctx)
	}
	var bytesAtCheck, bytesAtRelease uint64
	for ticks := time.Tick(memoryCheckInterval); ; {
		allocatedBytes := readMetric("/gc/heap/allocs:bytes")
		if allocatedBytes-bytesAtCheck < maxIdleAllocationBytes && allocatedBytes-bytesAtRelease >= minReleaseAllocationBytes {
			buffer.DropRetained()
			runtime.GC() // a sync.Pool keeps its contents through one collection
			debug.FreeOSMemory()
			bytesAtRelease = allocatedBytes
		}
		bytesAtCheck = allocatedBytes
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// apply sets the collector's target now and after each collection, until ctx ends. The buffers of a burst are allocated
// within a second.
func (g garbageLimit) apply(ctx context.Context) {
	if ctx.Err() == nil {
		liveBytes := readMetric("/gc/heap/live:bytes")
		debug.SetGCPercent(g.computePercent(liveBytes))
		if g.memoryBytes > 0 {
			neededBytes := g.computeNeededBytes(liveBytes)
			buffer.AdjustRetention(int64(g.memoryBytes) - int64(neededBytes))
			debug.SetMemoryLimit(int64(max(g.memoryBytes, neededBytes)))
		}
		runtime.AddCleanup(new(*byte), g.apply, ctx)
	}
}

// computeNeededBytes returns the least memory for a live heap. Garbage gets a tenth of that heap, or what the heap exceeds
// memoryBytes by, so that a node with a large index does not collect all the time.
func (g garbageLimit) computeNeededBytes(liveBytes uint64) uint64 {
	return liveBytes + max(liveBytes/10, liveBytes-min(liveBytes, g.memoryBytes)) + runtimeBytes
}

func (g garbageLimit) computePercent(liveBytes uint64) int {
	liveBytes = max(liveBytes, g.maxBytes)
	percent := max(int(100*g.maxBytes/liveBytes), g.minPercent)
	if tightPercent := int(100*targetHeapBytes/liveBytes) - 100; tightPercent >= minTightPercent {
		return min(percent, tightPercent)
	}
	return percent
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
