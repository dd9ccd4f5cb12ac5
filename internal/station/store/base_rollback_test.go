package store

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestDeltaIsReissuedForABaseThatWasRolledBack(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 400_000)
	f.acceptContent("a", content[:200_000])
	f.acknowledgeFiles(f.acceptContent("a", content[:300_000]))
	if delta := f.acceptContent("a", content); !delta.HasReference {
		t.Fatalf("the version is %+v, expected a delta", delta)
	}
	selectNone := func(manifest.FileID) bool { return false }
	f.ReissueRecoded(t.Context(), News{IsDelivered: f.node.hasAck, IsGivenUp: selectNone, IsSpreading: func(manifest.Header) bool { return true }})
	if latest, err := f.GetLatest("a"); err != nil || latest.HasReference {
		t.Errorf("the newest version still has a reference (error %v), expected a whole copy for release 0.2.0", err)
	}
}
