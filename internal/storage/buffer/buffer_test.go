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
