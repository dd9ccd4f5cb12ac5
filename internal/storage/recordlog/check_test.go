package recordlog

import (
	"slices"
	"testing"

	"courier/internal/storage/vfs"
)

func TestIsIntactIgnoresOnlyATornSyncMarker(t *testing.T) {
	encoded := encodeLog(t, "first", "second")
	markerOffset := len(encoded) - FrameBytes
	expectIntact := func(name string, content []byte, expected bool) {
		t.Helper()
		memory := vfs.NewMemory()
		if err := vfs.WriteFileAtomic(memory, testPath, content, 0o600); err != nil {
			t.Fatal(err)
		}
		if isIntact, err := IsIntact(memory, testPath, testFormat); isIntact != expected || err != nil {
			t.Errorf("%s, %d bytes: IsIntact = %v, %v, expected %v", name, len(content), isIntact, err, expected)
		}
	}
	for end := markerOffset; end <= len(encoded); end++ {
		expectIntact("truncated marker", encoded[:end], true)
		expectIntact("zeroed marker", slices.Concat(encoded[:end], make([]byte, len(encoded)-end)), true)
	}
	for end := headerBytes; end < markerOffset; end++ {
		expectIntact("zeroed record", slices.Concat(encoded[:end], make([]byte, len(encoded)-end)), false)
	}
	expectIntact("truncated record", encoded[:markerOffset-1], false)
}
