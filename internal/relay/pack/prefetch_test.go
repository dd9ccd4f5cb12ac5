package pack

import (
	"testing"

	"courier/internal/storage/vfs"
)

func TestOnlyShortObjectsArePrefetched(t *testing.T) {
	for sizeBytes, expectedOpenCount := range map[int]int{minRunBytes / 2: 1, minRunBytes: 0} {
		openCount := 0
		heap := openHeap(t, Options{Directory: "/", QuotaBytes: 1 << 30, FS: vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
			if op == vfs.OpOpen {
				openCount++
			}
			return nil
		})}, nil)
		object, err := writeObject(heap, make([]byte, sizeBytes), 0)
		if err != nil {
			t.Fatal(err)
		}
		openCount = 0
		reader := heap.NewReader()
		reader.PrefetchExtents(object.extents)
		if reader.Close(); openCount != expectedOpenCount {
			t.Errorf("the prefetch of %d bytes opened %d packs, expected %d", sizeBytes, openCount, expectedOpenCount)
		}
	}
}
