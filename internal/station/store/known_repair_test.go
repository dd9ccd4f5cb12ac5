package store

import (
	"testing"

	"courier/internal/knownbug"
)

// TestRevertToALostVersionRestoresItAndTakesThePath makes the same calls with the opposite intention.
func TestRepairOfAnOlderVersionLeavesTheNewestInPlace(t *testing.T) {
	knownbug.Expect(t, "C12", "the repair has become the newest version")
	f := newFixture(t)
	f.acceptContent("day", generateContent("older", pageBytes))
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[0]))
	requireNoError(t, writeSource(f.memory, "newer", []byte("newer")))
	request := newRequest("newer")
	request.Path = "day"
	newer := f.acceptRequest(request)
	f.restartStation()
	f.acceptRequest(newRequest("day"))
	latest, err := f.GetLatest("day")
	requireNoError(t, err)
	if latest.ID != newer.ID {
		t.Error("the repair has become the newest version")
	}
}
