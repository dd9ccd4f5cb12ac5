package station_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/storage/vfs"
)

// copyStationTree requires a stopped station.
func (r *route) copyStationTree(source, destination string) {
	disk := r.station.Disk
	r.requireNoError(vfs.MkdirAllSynced(disk, destination, 0o700))
	entries, err := disk.ReadDir(source)
	r.requireNoError(err)
	for _, entry := range entries {
		if name := "/" + entry.Name(); entry.IsDir() {
			r.copyStationTree(source+name, destination+name)
		} else {
			content, err := vfs.ReadFile(disk, source+name)
			r.requireNoError(err)
			r.requireNoError(vfs.WriteFileAtomic(disk, destination+name, content, 0o600))
		}
	}
}

func TestRestoredStationKeepsTheIncrementThatALostVersionNeeds(t *testing.T) {
	r := newProtectedRoute(t)
	for range 2 {
		r.growFile("day", 200_000)
		r.deliverAll()
	}
	r.growFile("day", 20_000)
	r.visitStation(r.relays[0])
	r.station.RestartWith(func(*config.Config) { r.copyStationTree("/node/store", "/backup") })
	r.writeRandom("day", 420_000, 150_000)
	r.settleFiles()
	r.relays[0].Visit(r.station)
	id := r.station.GetFile("day").ID
	r.requireRelayedDelta(id)
	r.station.RestartWith(func(settings *config.Config) {
		settings.Watches = nil
		r.station.RemoveTree("/node/store")
		r.copyStationTree("/backup", "/node/store")
		r.station.RemoveTree("/node/store/station/spool") // That makes the increment unusable.
		r.requireNoError(r.station.Disk.Mkdir("/node/store/station/spool", 0o700))
	})
	for range 3 {
		r.getStationService().ReviewDeltas(t.Context())
		r.relays[0].Visit(r.station)
	}
	r.waitForDelivery(id, r.relays[0])
}

func TestEmptiedStationRefusesToExpireThePredecessorOfALostVersion(t *testing.T) {
	r := newProtectedRoute(t)
	first, second := r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)
	r.relays[0].Visit(r.station)
	r.station.ReplaceStationStore()
	r.relays[0].Visit(r.station)
	if _, err := r.station.ExpireFiles(t.Context(), []string{first}); err == nil {
		t.Fatal("ExpireFiles(first) = nil, expected a refusal while the relays can deliver the second version")
	}
	_, err := r.station.ExpireFiles(t.Context(), []string{first, second})
	r.requireNoError(err)
}

func TestSmallDeltaOnASmallRelayDoesNotEndADeferredExpiry(t *testing.T) {
	r := newProtectedRoute(t)
	first, id := r.acceptEdit(0, 200_000), r.acceptEdit(0, 100)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.clock.Advance(30 * 24 * time.Hour)
	r.setQuota(r.relays[0], 190_000)
	r.expireFile(api.File{ID: first})
	for range 3 {
		r.relays[0].Visit(r.station, r.base)
		r.getStationService().ReviewDeltas(t.Context())
	}
	r.relays[0].Visit(r.station, r.base)
	r.waitForDelivery(id, r.relays[1])
}

func TestNoClockExpiresTheIncrementsOfALostStore(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 200_000)
	r.visitStation(r.relays[0])
	content := r.readSource("day")
	r.requireNoError(r.station.Disk.Remove(watchedDirectory + "day"))
	r.station.ReplaceStationStore()
	r.relays[0].Visit(r.station)
	r.clock.Advance(40 * 24 * time.Hour)
	r.getStationService().ReviewDeltas(t.Context())
	r.relays[0].Visit(r.station, r.base)
	r.waitForAbandonedFile(content)
}

func TestFinishedVersionDoesNotRepeatTheBytesOfAnUnfinishedOne(t *testing.T) {
	knownbug.Expect(t, "H9", "the same content was delivered twice")
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].MaxDelay = &config.Duration{Duration: time.Minute} })
	r.growFile("day", 100_000)
	r.deliverAll()
	r.settleFiles()
	r.deliverAll()
	if files := r.base.QueryFiles(api.FileQuery{State: fleet.FileDelivered}); len(files) > 1 && files[len(files)-1].SHA256 == files[len(files)-2].SHA256 {
		t.Errorf("the same content was delivered twice: %+v", files)
	}
}

func TestClosedFrameThatAScanHasSeenIsDelivered(t *testing.T) {
	knownbug.Expect(t, "C13", "the first frame is missing")
	r := newRoute(t)
	r.writeRandom("frame", 0, 10_000)
	first := r.readSource("frame")
	r.scanAfter(time.Second)
	r.writeRandom("frame", 0, 10_000)
	r.settleFiles()
	r.deliverAll()
	if !r.hasCopyAtBase("/node/versions", first) {
		t.Error("the first frame is missing at the base")
	}
}

func TestPausedLogIsNotDeliveredAsFinished(t *testing.T) {
	knownbug.Expect(t, "H12", "a part of the log is finished")
	r := newRoute(t)
	for index := range 2 {
		r.writeRandom("log", index*1000, 1000)
		r.settleFiles()
	}
	if slices.ContainsFunc(r.station.QueryFiles(api.FileQuery{}), func(file api.File) bool { return file.SizeBytes < 2000 && !file.Unfinished }) {
		t.Error("a part of the log is finished")
	}
}

func TestSnapshotIsNotTakenInsideADatabaseCommit(t *testing.T) {
	knownbug.Expect(t, "C10", "half of a commit was delivered")
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].MaxDelay = &config.Duration{Duration: time.Minute} })
	r.writeSource("database", 0, make([]byte, 2<<20))
	for commit := byte(1); commit <= 4; commit++ { // A commit writes its number to the first and the last page.
		r.writeSource("database", 0, []byte{commit})
		r.scanAfter(40 * time.Second)
		r.writeSource("database", 2<<20-1, []byte{commit})
	}
	r.deliverAll()
	if content, _ := vfs.ReadFile(r.base.Disk, deliveredDirectory+"database"); len(content) > 0 && !bytes.HasSuffix(content, content[:1]) {
		t.Error("half of a commit was delivered")
	}
}

func TestOverdueDeltaThatFillsARelayIsKept(t *testing.T) { expectOverdueDeltaIsKept(t, 100_000) }

func TestOverdueDeltaThatBlocksItsReplacementIsKept(t *testing.T) {
	knownbug.Expect(t, "D8", "the predecessor has left the relay")
	expectOverdueDeltaIsKept(t, 310_000)
}

// expectOverdueDeltaIsKept takes the quota of the only relay that is not overdue. The replacement has 260,000 bytes.
func expectOverdueDeltaIsKept(t *testing.T, quotaBytes config.Size) {
	r := newProtectedRoute(t)
	first, id := r.acceptEdit(0, 200_000), r.acceptEdit(0, 60_000)
	r.relays[1].Visit(r.station)
	r.requireRelayedDelta(id)
	r.clock.Advance(30 * 24 * time.Hour)
	r.setQuota(r.relays[0], quotaBytes)
	r.expireFile(api.File{ID: first})
	for range 3 {
		r.relays[0].Visit(r.station, r.base)
		r.getStationService().ReviewDeltas(t.Context())
	}
	r.relays[0].Visit(r.station, r.relays[1])
	if !slices.ContainsFunc(r.relays[1].QueryFiles(api.FileQuery{}), func(file api.File) bool { return file.ID == first }) {
		t.Error("the predecessor has left the relay before the replacement was protected")
	}
}
