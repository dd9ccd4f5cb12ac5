package scheduler_test

import (
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/knownbug"
)

func TestInventedHoldingsProtectNoFile(t *testing.T) {
	knownbug.Expect(t, "F10", "the file is protected")
	f := newTestFleet(t, "first")
	header, stolen := f.acceptFile(4, manifest.PriorityNormal), f.addKnownRelay()
	stolen.AddPieces(header, piece.NewIndexRange(0, 4))
	f.runContact(stolen, f.station, 0)
	if header.LossTolerance = 0; f.station.IsProtected(header) {
		t.Error("the file is protected, although no piece has left the station")
	}
}
