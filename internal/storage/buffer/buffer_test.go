package buffer

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestAcquireWastesLittle(t *testing.T) {
	for _, length := range []int{0, 1, 4096, 4097, 1<<20 - 1, 1 << 20, 1<<20 + 1} {
		if data := Acquire(length); len(data) != length || cap(data) > length+max(length/4, 4096) {
			t.Errorf("Acquire(%d) has length %d and capacity %d", length, len(data), cap(data))
		}
	}
}

func TestReleasedBufferIsReusedUntilACollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	first := Acquire(100_000)
	first[0] = 1
	Release(first[:10])
	second, third := Acquire(100_001), Acquire(100_000)
	if second[0] != 1 || third[0] != 0 {
		t.Errorf("first bytes = %d and %d, expected exactly one reuse", second[0], third[0])
	}
	Release(second)
	Release(Acquire(maxRetainedBytes))
	runtime.GC()
	if Acquire(100_000)[0] != 0 {
		t.Error("a free buffer beyond maxRetainedBytes survived a collection")
	}
}

func TestRetentionFollowsTheSpareMemory(t *testing.T) {
	defer AdjustRetention(maxRetainedBytes)
	for _, spareBytes := range []int64{-1 << 40, 1 << 20} {
		DropRetained()
		AdjustRetention(spareBytes)
		released := Acquire(300_000)
		released[0] = 1
		Release(released)
		runtime.GC()
		if isRetained := Acquire(300_000)[0] == 1; isRetained != (spareBytes > 0) {
			t.Errorf("with %d spare bytes, a free buffer survived a collection: %t", spareBytes, isRetained)
		}
	}
}
