package scheduler_test

import (
	"fmt"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// BenchmarkFirstPlan times the first offer of a contact. Each of 12 relays holds a quarter of the
// files, and the sending relay holds 16 pieces of every file.
func BenchmarkFirstPlan(b *testing.B) {
	for _, test := range []struct {
		role      string
		fileCount int
	}{{"station", 300_000}, {"station", 3_000_000}, {"relay", 40_000}, {"relay", 400_000}} {
		b.Run(fmt.Sprintf("%s/files=%d", test.role, test.fileCount), func(b *testing.B) {
			f := newTestFleet(b, "utility")
			sender, receiver, holders := f.station, f.addKnownRelay(), make([]*testNode, 12)
			if test.role == "relay" {
				sender = f.addKnownRelay()
			}
			for i := range holders {
				holders[i] = f.addKnownRelay()
			}
			for i := range test.fileCount {
				f.now += 9
				header := f.acceptFile(16, manifest.PriorityNormal)
				sender.AddPieces(header, piece.NewIndexRange(64, 16))
				for copyIndex := range 3 {
					holders[(i/500+4*copyIndex)%len(holders)].AddPieces(header, piece.NewIndexRange(uint8(16*copyIndex), 16))
				}
			}
			// Without an urgent file, no transfer is worthwhile once the relays have not met the base for weeks.
			sender.AddPieces(f.acceptFile(1, manifest.PriorityUrgent), piece.NewIndexSet(0))
			for _, holder := range holders {
				f.openLink(sender, holder).endContact()
			}
			for b.Loop() {
				b.StopTimer()
				f.now += 4 * hour // outdates the forecast
				l := f.openLink(sender, receiver)
				b.StartTimer()
				if _, ok := l.sending.PlanTransfer(f.now); !ok {
					b.Fatal("no transfer was planned")
				}
				l.endContact()
			}
		})
	}
}
