package store

import (
	"testing"

	"courier/internal/station/store/tips"
)

func TestVersionContinuesItsChainRightAfterARestart(t *testing.T) {
	f := newFixture(t)
	content := generateContent("day", 300_000)
	for index, sizeBytes := range []int{100_000, 200_000} {
		requireNoError(t, writeSource(f.memory, "day", content[:sizeBytes]))
		requireNoError(t, f.AcceptIncrement(t.Context(), newRequest("day")))
		if index == 0 {
			var increment Result
			increment.ID = f.tips.ReadTip(tips.GetName("day")).ID
			f.acknowledgeFiles(increment)
		}
	}
	f.restartStation()
	if version := f.acceptContent("day", content); !version.HasReference {
		t.Error("the version is stored whole, expected a delta on the pending increment")
	}
	if f.collectLayers(); len(f.ListLost()) > 0 {
		t.Errorf("ListLost = %v, expected no file", f.ListLost())
	}
}
