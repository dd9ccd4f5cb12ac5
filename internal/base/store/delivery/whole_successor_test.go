package delivery

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

func TestWholeSuccessorKeepsAFinishedVersion(t *testing.T) {
	for knownBytes, expected := range map[int64]bool{0: false, 100: true} {
		delta := &manifest.Delta{Kind: manifest.DeltaVersion, IsChained: true, KnownBytes: knownBytes}
		d := &Delivery{HasReference: delta.HasReference(), superseded: &history.Entry{}}
		if actual := d.mayDropSuperseded(); actual != expected {
			t.Errorf("KnownBytes = %d: mayDropSuperseded = %t, expected %t", knownBytes, actual, expected)
		}
	}
}
