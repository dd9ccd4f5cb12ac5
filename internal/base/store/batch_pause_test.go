package store

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestPauseBetweenBatchesEndsAtMaxPausedBytes(t *testing.T) {
	x := newMemoryFixture(t)
	s := x.store
	x.closeStore()      // The deliverer would take the verified files.
	s.groupCount.Add(1) // An assembly is running.
	for sequence := range uint32(4) {
		if !s.mayBatchGrow() {
			t.Fatalf("the pause ended after %d quarters of maxPausedBytes", sequence)
		}
		file := &stagedFile{}
		file.Header = manifest.Header{ID: manifest.FileID{Sequence: sequence}, SizeBytes: maxPausedBytes / 4}
		s.mutex.Lock()
		s.setState(file, stateVerified)
		s.mutex.Unlock()
	}
	if s.mayBatchGrow() {
		t.Error("the pause continued after maxPausedBytes")
	}
}
