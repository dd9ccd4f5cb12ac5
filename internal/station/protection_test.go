package station_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

// These tests check that a delta which is not exposed needs neither its station nor the output directory.

const (
	baseDiskBytes = 16_000_000
	fillerPath    = "/filler"
)

// newProtectedRoute returns a route on which one holder protects a file.
func newProtectedRoute(t *testing.T) *route {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.LossTolerance = 0 })
	r.base.RestartWith(func(*config.Config) { r.base.Disk.SetCapacity(baseDiskBytes) })
	for _, relay := range r.relays {
		relay.Visit(r.station, r.base, r.station)
	}
	return r
}

// fillBaseDisk leaves availableBytes beside the space that the base keeps for its logs.
func (r *route) fillBaseDisk(availableBytes int64) {
	space, err := r.base.Disk.GetSpace("/")
	r.requireNoError(err)
	r.requireNoError(vfs.WriteFileAtomic(r.base.Disk, fillerPath, make([]byte, space.FreeBytes-baseDiskBytes/50-availableBytes), 0o600))
}

// startChain accepts a version of 200,000 bytes that the base will keep as a basis.
func (r *route) startChain() {
	r.writeRandom("database", 0, 1)
	r.settleFiles()
	r.deliverAll()
	r.writeRandom("database", 0, 200_000)
	r.settleFiles()
}

// acceptEdit returns the ID of the new version.
func (r *route) acceptEdit(offset, sizeBytes int) string {
	r.writeRandom("database", offset, sizeBytes)
	r.settleFiles()
	return r.station.QueryFiles(api.FileQuery{IsNewestFirst: true, Pattern: "database"})[0].ID
}

func (r *route) requireState(id string, expected fleet.FileState) {
	r.t.Helper()
	if file := r.station.GetFile(id); file.State != expected {
		r.t.Fatalf("the station lists %+v, expected the state %s", file, expected)
	}
}

// waitForDelivery takes the relays to the base, and not to the station.
func (r *route) waitForDelivery(id string, relays ...*roletest.Node) {
	r.t.Helper()
	roletest.WaitUntil(r.t, id+" is delivered", func() bool {
		for _, relay := range relays {
			relay.Visit(r.base)
		}
		return r.base.GetFile(id).State == fleet.FileDelivered
	})
}

func (r *route) runUplink() {
	r.base.RemoveTree(deliveredDirectory)
	r.base.RemoveTree("/node/versions/station")
}

func TestProtectedDeltaKeepsItsBasisOnAFullDisk(t *testing.T) {
	r := newProtectedRoute(t)
	r.startChain()
	r.deliverAll()
	r.runUplink()
	r.station.Send("other", 50_000, api.SendOptions{})
	r.relays[0].Visit(r.station)
	id := r.acceptEdit(0, 100)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.fillBaseDisk(0)
	r.relays[0].Visit(r.base)
	r.base.RemoveTree(fillerPath)
	r.waitForDelivery(id, r.relays[1])
}

func TestPredecessorOfAProtectedDeltaWaitsForTheSpaceOfItsBasis(t *testing.T) {
	r := newProtectedRoute(t)
	r.startChain()
	first := r.station.QueryFiles(api.FileQuery{State: fleet.FileAccepted})[0].ID
	r.relays[0].Visit(r.station)
	id := r.acceptEdit(0, 100)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.base.InjectFaults(func(op vfs.Op, path string) error {
		if op.NeedsSpace() && strings.HasPrefix(path, "/node/basis/") {
			return syscall.ENOSPC
		}
		return nil
	})
	r.relays[0].Visit(r.base)
	r.base.InjectFaults(func(vfs.Op, string) error { return nil })
	r.waitForDelivery(first, r.relays[0])
	r.runUplink()
	r.waitForDelivery(id, r.relays[1])
}

func TestProtectedDeltaOnAWholeFileNeedsNoCatalogue(t *testing.T) {
	r := newProtectedRoute(t)
	first := r.acceptEdit(0, 200_000)
	id := r.acceptEdit(0, 100_000)
	r.setQuota(r.relays[0], 260_000)
	r.relays[0].Visit(r.station)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.relays[0].RestartWith(func(*config.Config) { r.relays[0].RemoveTree("/node/store/gossip/records.log") })
	r.waitForDelivery(first, r.relays[0])
	r.runUplink()
	r.waitForDelivery(id, r.relays[1])
}

func TestBasisOutlastsAReportThatArrivesWithoutItsCatalogue(t *testing.T) {
	r := newProtectedRoute(t)
	r.startChain()
	r.deliverAll()
	r.runUplink()
	id := r.acceptEdit(0, 100)
	r.clock.Advance(90 * 24 * time.Hour)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	var reports []*custody.Record
	r.station.GetCore().Node.WithState(func(state *node.State) { reports, _ = state.Ledger.ListMissing(custody.NewSummary(0)) })
	r.base.GetCore().Node.WithState(func(state *node.State) {
		for _, record := range reports {
			state.Ledger.Merge(record)
		}
	})
	r.relays[0].Visit(r.base, r.base, r.base)
	r.base.Restart()
	r.waitForDelivery(id, r.relays[1])
}

func TestBasisOutlastsTheReportsOfAStoreThatHasLostItsDelta(t *testing.T) {
	for name, silence := range map[string]time.Duration{"relay on its way": 4 * 24 * time.Hour, "overdue relay": 90 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			r := newProtectedRoute(t)
			r.clock.Advance(5 * 24 * time.Hour) // A relay with trips of this length is overdue after 10 days.
			for _, relay := range r.relays {
				relay.Visit(r.station, r.base)
			}
			r.startChain()
			r.deliverAll()
			id := r.acceptEdit(0, 100)
			r.relays[1].Visit(r.station)
			r.requireRelayedDelta(id)
			r.station.RemoveTree(watchedDirectory + "database")
			r.station.ReplaceStationStore()
			r.runUplink()
			r.clock.Advance(silence)
			r.relays[0].Visit(r.station, r.base, r.base, r.base)
			r.base.Restart()
			r.waitForDelivery(id, r.relays[1])
		})
	}
}

func TestDeltaIsNotProtectedIfTheBaseMayLackItsBasis(t *testing.T) {
	for name, changeBase := range map[string]func(*route){
		"basis removed": (*route).removeBaseCopies,
		"small disk":    func(r *route) { r.base.RestartWith(func(*config.Config) { r.base.Disk.SetCapacity(700_000) }) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newProtectedRoute(t)
			r.startChain()
			r.deliverAll()
			changeBase(r)
			id := r.acceptEdit(0, 100)
			r.relays[1].Visit(r.base, r.station)
			r.requireState(id, fleet.FileAccepted)
			if count := r.station.Monitor.GetStatus().ExposedFiles; count != 1 {
				t.Errorf("%d files are exposed, expected 1", count)
			}
		})
	}
}

func TestProtectedDeltaStaysOnARelayThatHasNoRoomForItsReplacement(t *testing.T) {
	r := newProtectedRoute(t)
	r.setQuota(r.relays[0], 300_000)
	r.growFile("day", 200_000)
	r.deliverAll()
	r.growFile("day", 200_000)
	r.deliverAll()
	r.growFile("day", 20_000)
	r.visitStation(r.relays[0])
	r.growFile("day", 150_000)
	r.settleFiles()
	r.relays[0].Visit(r.station)
	id := r.station.GetFile("day").ID
	r.requireRelayedDelta(id)
	r.fillBaseDisk(100_000)
	roletest.WaitUntil(t, "the version has a replacement", func() bool {
		r.relays[0].Visit(r.base, r.station)
		r.getStationService().ReviewDeltas(t.Context())
		return r.station.GetFile(id).ReplacementID != ""
	})
	r.relays[0].Visit(r.station, r.base)
	r.base.RemoveTree(fillerPath)
	r.waitForDelivery(id, r.relays[0])
}

func TestProtectedDeltaSurvivesTheExpiryOfItsPredecessor(t *testing.T) {
	for name, quotaBytes := range map[string]config.Size{"no room for the replacement": 100_000, "room": 1e6} {
		t.Run(name, func(t *testing.T) {
			r := newProtectedRoute(t)
			r.setQuota(r.relays[0], quotaBytes)
			first, id := r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)
			r.relays[1].Visit(r.station)
			r.requireRelayedDelta(id)
			r.expireFile(api.File{ID: first})
			r.station.Restart()
			r.requireState(first, fleet.FileExpired)
			for range 2 {
				r.getStationService().ReviewDeltas(t.Context())
				r.relays[0].Visit(r.station)
			}
			r.relays[0].Visit(r.relays[1])
			isKept := slices.ContainsFunc(r.relays[1].QueryFiles(api.FileQuery{}), func(file api.File) bool { return file.ID == first })
			if expected := quotaBytes < 200_000; isKept != expected || r.station.Monitor.GetStatus().RetainedBytes > 0 != expected {
				t.Fatalf("the relay keeps the expired version: %t, expected %t from it and the station", isKept, expected)
			}
			r.waitForDelivery(id, r.relays[:]...)
			r.relays[1].Visit(r.base, r.station)
			if count, files := r.station.Monitor.GetStatus().ExpiredFiles, r.station.QueryFiles(api.FileQuery{State: fleet.FileExpired}); count != len(files) {
				t.Errorf("the station counts %d expired files, and lists %d", count, len(files))
			}
		})
	}
}

func TestBlackoutDoesNotEndADeferredExpiry(t *testing.T) {
	r := newProtectedRoute(t)
	r.setQuota(r.relays[0], 100_000)
	first, id := r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.clock.Advance(30 * 24 * time.Hour)
	r.expireFile(api.File{ID: first})
	for range 2 {
		r.getStationService().ReviewDeltas(t.Context())
		r.relays[0].Visit(r.station, r.base)
	}
	r.waitForDelivery(id, r.relays[1])
}
