package station_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/compression/jpeg/jpegtest"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/station"
	"courier/internal/station/store"
)

// takePhoto has the station accept a new JPEG file, and reports whether it has recoded that.
func (r *route) takePhoto(name string) (isRecoded bool) {
	photo := jpegtest.GeneratePhoto(rand.New(r.random), 320, 240)
	savedBytes := r.station.Monitor.GetStatus().SavedBytes
	r.station.RemoveTree(watchedDirectory + name)
	r.writeSource(name, 0, photo)
	r.settleFiles()
	return r.station.Monitor.GetStatus().SavedBytes-savedBytes > int64(len(photo)/8)
}

func TestStationRecodesOnlyForABaseThatIsKnownToDecode(t *testing.T) {
	r := newRoute(t)
	if r.takePhoto("first.jpg") {
		t.Error("a photo is recoded before any news from the base")
	}
	r.relays[0].Visit(r.base, r.station)
	if r.station.Restart(); !r.takePhoto("second.jpg") {
		t.Error("a photo is not recoded after news from the base")
	}
	r.deliverAll()
	r.expectFinished("second.jpg")
}

// tellStation lets the base publish bodies, and gives their records to the station.
func (r *route) tellStation(publish func(*node.State)) {
	r.base.GetCore().Node.WithState(func(state *node.State) {
		var records []*custody.Record
		state.Ledger.Watch(func(_, added *custody.Record) { records = append(records, added) })
		publish(state)
		r.station.GetCore().Node.WithState(func(state *node.State) {
			for _, record := range records {
				state.Ledger.Merge(record)
			}
		})
	})
}

func TestLightPhotoIsSentAgainAfterTheBaseIsRolledBack(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.LossTolerance = 1 }) // so that two relays protect a file
	for _, relay := range r.relays {
		relay.Visit(r.base, r.station)
	}
	r.tellStation(func(state *node.State) { // The base is too slow for the full model.
		health, profile := &custody.Health{SoftwareVersion: "0.5.0"}, *state.Ledger.GetProfile(state.Scheduler.BaseID())
		health.MarkDecodingRate(1e6)
		health.MarkBundleSupport()
		profile.Visits = []custody.Visit{{Peer: 1, PeerRole: fleet.RoleRelay, Start: 1000, DurationSeconds: 600, LinkBytes: 600e6}}
		state.Ledger.Publish(health)
		state.Ledger.Publish(&profile)
	})
	names := []string{"a.jpg", "b.jpg", "b.jpg", "b.jpg"}
	for index, name := range names {
		savedBytes := r.station.Monitor.GetStatus().SavedBytes
		photo := append(slices.Clone(getImprovablePhoto()), make([]byte, len(names)-index)...) // A shorter version is no delta.
		r.station.RemoveTree(watchedDirectory + name)
		r.writeSource(name, 0, photo)
		r.settleFiles()
		roletest.WaitUntil(t, name+" is recoded", func() bool { return r.station.Monitor.GetStatus().SavedBytes-savedBytes > int64(len(photo)/16) })
	}
	r.relays[0].Visit(r.station)
	r.tellStation(func(state *node.State) { state.Ledger.Publish(&custody.Health{SoftwareVersion: "0.4.0"}) })
	r.getStationService().ReviewDeltas(t.Context())
	if expired := r.station.QueryFiles(api.FileQuery{State: fleet.FileExpired}); len(expired) != 0 {
		t.Fatalf("expired files = %+v, expected none before the copies are on relays", expired)
	}
	for _, relay := range r.relays {
		relay.Visit(r.station)
	}
	r.getStationService().ReviewDeltas(t.Context())
	files := r.station.QueryFiles(api.FileQuery{})
	copies := slices.DeleteFunc(slices.Clone(files), func(file api.File) bool { return file.State == fleet.FileExpired })
	if len(files) != 8 || len(copies) != 4 || slices.ContainsFunc(copies, func(file api.File) bool { return file.SavedBytes != 0 }) {
		t.Fatalf("files = %+v, expected 4 expired originals and 4 copies without recoding", files)
	}
	r.deliverAll()
	r.settleFiles()
	r.expectFinished("a.jpg")
	r.expectFinished("b.jpg")
	if status := r.station.Monitor.GetStatus(); status.DeliveredFiles != 4 || status.PendingFiles != 0 {
		t.Errorf("%d files are delivered and %d pending, expected 4 and 0", status.DeliveredFiles, status.PendingFiles)
	}
}

// getImprovablePhoto returns the least work that a station defers: a file of 256 KiB of which just over half is a scan.
var getImprovablePhoto = sync.OnceValue(func() []byte {
	photo := jpegtest.GeneratePhoto(rand.New(rand.NewPCG(1, 2)), 800, 600)
	trailer := make([]byte, 256<<10-len(photo))
	_, _ = rand.NewChaCha8([32]byte{}).Read(trailer) // It never fails.
	return append(photo, trailer...)
})

// acceptImprovablePhoto accepts a photo before the base is known. The station improves it after [route.meetBase].
func (r *route) acceptImprovablePhoto(name string) {
	r.writeSource(name, 0, getImprovablePhoto())
	r.settleFiles()
}

// meetBase brings news of the base on a relay that takes no piece, and waits for the improvement that this allows.
func (r *route) meetBase() {
	r.setQuota(r.relays[0], 1000)
	r.relays[0].Visit(r.base, r.station)
	roletest.WaitUntil(r.t, "the photo is recoded", func() bool {
		status := r.station.Monitor.GetStatus()
		return status.SavedBytes > status.PendingBytes/16
	})
	r.setQuota(r.relays[0], 1e9)
}

func TestImprovedPhotoArrivesUnderItsID(t *testing.T) {
	r := newRoute(t)
	r.acceptImprovablePhoto("a.jpg")
	accepted := r.station.QueryFiles(api.FileQuery{})
	r.meetBase()
	r.visitStation(r.relays[0])
	if status := r.relays[0].Monitor.GetStatus(); status.PendingFiles != 1 || status.PendingBytes != r.station.Monitor.GetStatus().PendingBytes {
		t.Errorf("the relay has %d pending files of %d bytes, expected the photo", status.PendingFiles, status.PendingBytes)
	}
	r.deliverAll()
	r.expectFinished("a.jpg")
	for _, n := range []*roletest.Node{r.station, r.base} {
		if files := n.QueryFiles(api.FileQuery{}); len(files) != 1 || files[0].ID != accepted[0].ID || files[0].State != fleet.FileDelivered {
			t.Errorf("files = %+v, expected only %s as delivered", files, accepted[0].ID)
		}
	}
}

func TestDeltaRefersToAnImprovedPhoto(t *testing.T) {
	r := newRoute(t)
	r.acceptImprovablePhoto("a.jpg")
	r.meetBase()
	improvedBytes := r.station.Monitor.GetStatus().PendingBytes
	r.writeRandom("a.jpg", len(r.readSource("a.jpg")), 1000)
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("a.jpg")
	if sentBytes := r.sumPayloadBytes(); sentBytes > improvedBytes+10_000 {
		t.Errorf("%d bytes have travelled, expected the %d of the photo and a delta", sentBytes, improvedBytes)
	}
}

func TestBackupFromBeforeAnImprovementDeliversOnce(t *testing.T) {
	r := newRoute(t)
	r.acceptImprovablePhoto("a.jpg")
	r.station.RestartWith(func(*config.Config) { r.copyStationTree("/node/store", "/backup") })
	r.meetBase()
	r.visitStation(r.relays[1])
	r.station.RestartWith(func(*config.Config) {
		r.station.RemoveTree("/node/store")
		r.copyStationTree("/backup", "/node/store")
	})
	r.deliverAll()
	r.expectFinished("a.jpg")
	r.expectDeliveredRows(1)
}

func TestStationLearnsTheRatesOfItsBase(t *testing.T) {
	for _, speed := range []float64{1, 300} {
		t.Run(fmt.Sprint("speed ", speed), func(t *testing.T) { checkLearnedRates(t, speed) })
	}
}

func checkLearnedRates(t *testing.T, speed float64) {
	r := newRoute(t)
	r.station.RestartAtSpeed(speed)
	health := &custody.Health{SoftwareVersion: "0.5.0"}
	health.MarkDecodingRate(30e6)
	r.base.GetCore().Node.WithState(func(state *node.State) { state.Ledger.Publish(health) })
	r.relays[0].Visit(r.base) // The base has decoded nothing in this run, so its next report keeps the rate.
	r.relays[0].Connect(r.station)
	var records []*custody.Record
	r.base.GetCore().Node.WithState(func(state *node.State) {
		profile := *state.Ledger.GetProfile(state.Scheduler.BaseID())
		profile.Visits = []custody.Visit{
			{Peer: 1, PeerRole: fleet.RoleRelay, Start: 1000, DurationSeconds: 100, LinkBytes: 200e6, IsCut: true},
			{Peer: 1, PeerRole: fleet.RoleRelay, Start: 1900, DurationSeconds: 100, LinkBytes: 100e6},
		}
		state.Ledger.Watch(func(_, added *custody.Record) { records = append(records, added) })
		state.Ledger.Publish(&profile)
		r.station.GetCore().Node.WithState(func(state *node.State) { state.Ledger.Merge(records[0]) })
	})
	expected := store.RecodingConditions{
		IsBaseCapable: true, MayUseLightModel: true, BaseIntakeRate: 300e3 * speed, BaseDecodingRate: 32e6, IsConnected: true, SlowestRate: 2e6 * speed,
	}
	if conditions := r.station.Service.(*station.Service).GetRecodingConditions(); conditions != expected {
		t.Errorf("conditions = %+v, expected %+v", conditions, expected)
	}
}
