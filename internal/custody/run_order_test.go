package custody

import (
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
)

const stationID = 1

// startRun returns the ledger of a station that starts from the saved facts and accepts a file.
func startRun(saved []*Record, epoch fleet.Epoch) *Ledger {
	l := NewLedger(stationID, epoch, nil)
	for _, record := range saved {
		l.Merge(record)
	}
	l.DeclareRun(epoch)
	return l
}

func TestRunOrderIsTrueAndCoversEveryKnownRun(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 4))
		base, relays := NewLedger(2, 1, nil), []*Ledger{NewLedger(3, 1, nil), NewLedger(4, 1, nil)}
		backups := [][]*Record{nil}
		var epochs []fleet.Epoch
		var peers []*Ledger
		for range 15 {
			saved := backups[len(backups)-1]
			if random.IntN(3) == 0 {
				saved = backups[random.IntN(len(backups))]
			}
			epoch, relay := fleet.Epoch(random.Uint32()), relays[random.IntN(len(relays))]
			station := startRun(saved, epoch)
			sendGossip(t, relay, station, noLimit)
			sendGossip(t, station, relay, noLimit)
			sendGossip(t, relay, base, noLimit)
			backups, epochs, peers = append(backups, slices.Clone(station.Facts())), append(epochs, epoch), append(peers, relay)
		}
		for later := range epochs {
			for earlier := range later {
				order := base.CompareRuns(stationID, epochs[earlier], epochs[later])
				if order > 0 || order == 0 && peers[earlier] == peers[later] || order != -base.CompareRuns(stationID, epochs[later], epochs[earlier]) {
					t.Fatalf("seed %d: CompareRuns(run %d, run %d) = %d, expected -1, or 0 if they met different relays", seed, earlier, later, order)
				}
			}
		}
	}
}

func TestRestartsLeaveOneRunOrder(t *testing.T) {
	var saved []*Record
	for index := range fleet.Epoch(1000) {
		saved = startRun(saved, fleet.MaxEpoch-index).Facts()
	}
	if sizeBytes := saved[0].SizeBytes(); len(saved) != 1 || sizeBytes > 7100 {
		t.Errorf("1,000 runs leave %d facts, the first of %d bytes, expected 1 with 7 bytes per run", len(saved), sizeBytes)
	}
}

func TestRunsSinceARestoreFollowTheLostRuns(t *testing.T) {
	const lost, isolated, connected = 30, 20, 10
	l := NewLedger(stationID, connected, nil)
	l.Merge(startRun(nil, isolated).Facts()[0])
	l.DeclareRun(connected, isolated, connected)
	l.Merge(startRun(nil, lost).Facts()[0])
	if order := l.CompareRuns(stationID, lost, isolated); order != -1 {
		t.Errorf("CompareRuns(lost, isolated) = %d, expected -1", order)
	}
}
