package station_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestGrowingFileTravelsOnceInAnyOrder(t *testing.T) {
	r := newRoute(t)
	for _, relay := range r.relays {
		r.growFile("day", 100_000)
		r.visitStation(relay)
	}
	r.relays[1].Visit(r.base)
	r.relays[0].Visit(r.base, r.station)
	r.expectAtBase(growingDirectory+"day", r.readSource("day"))
	r.expectEmptyAtBase(deliveredDirectory)
	for _, n := range []*roletest.Node{r.base, r.station} {
		if status := n.Monitor.GetStatus(); status.DeliveredFiles+status.PendingFiles+status.ExpiredFiles > 0 || len(status.Warnings) > 0 {
			t.Errorf("%s counts increments as files, or warns: %+v", status.Name, status)
		}
	}
	if retainedBytes := r.station.Monitor.GetStatus().RetainedBytes; retainedBytes != 0 {
		t.Errorf("%d bytes retained after the increments' acks, expected none", retainedBytes)
	}

	r.growFile("day", 50_000)
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day")
	r.expectPayloadBytes(250_000)
	roletest.WaitUntil(t, "the station retains nothing", func() bool { return r.station.Monitor.GetStatus().RetainedBytes == 0 })
	r.clock.Advance(4 * 24 * time.Hour)
	r.relays[0].Visit(r.station, r.base) // The base ages a basis by the station's news.
	r.expectEmptyAtBase("/node/basis")
}

func TestGrowingFileSurvivesADisturbance(t *testing.T) {
	for name, test := range map[string]struct {
		disturb       func(*route)
		expectedBytes int64
	}{
		"header rewritten":  {func(r *route) { r.writeRandom("day", 300, 20) }, 300_000 + 512},
		"truncated":         {func(r *route) { r.station.RemoveTree(watchedDirectory + "day"); r.growFile("day", 100_000) }, 400_000},
		"both ends restart": {func(r *route) { r.station.Restart(); r.base.Restart() }, 300_000},
		"increment expired": {func(r *route) {
			_, err := r.station.ExpireFiles(r.t.Context(), []string{r.station.QueryFiles(api.FileQuery{State: fleet.FilePartial})[0].ID})
			r.requireNoError(err)
		}, 300_000 + 200_000},
		"base loses its copy": {func(r *route) { r.base.RemoveTree("/node/basis") }, 300_000 + 300_000},
		"both lose their copies": {func(r *route) {
			r.base.RemoveTree("/node/basis")
			r.station.RemoveTree("/node/store/station/tips")
			r.deliverAll()
		}, 200_000 + 300_000},
		"station's store replaced": {func(r *route) { r.station.ReplaceStationStore() }, 200_000 + 300_000},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			r.growFile("day", 100_000)
			r.deliverAll()
			r.growFile("day", 100_000)
			r.visitStation(r.relays[0])
			test.disturb(r)
			r.growFile("day", 100_000)
			r.deliverAll()
			r.deliverAll() // carries a chain that starts again
			r.expectAtBase(growingDirectory+"day", r.readSource("day"))
			r.settleFiles()
			r.deliverAll()
			r.expectFinished("day")
			r.expectPayloadBytes(test.expectedBytes)
		})
	}
}

func TestVersionPatchesScatteredChanges(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 1_024_000)
	r.deliverAll()
	for index := range 100 {
		r.writeRandom("day", index*10_240, 8)
	}
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("day")
	r.expectPayloadBytes(1_024_000 + 536_064) // 100 blocks, and the 38 shortest gaps between them
}

func TestUnfinishedVersionsAreMarkedAndLeaveNoPrefixes(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved by the uplink: ", isMoved), func(t *testing.T) {
			r := newRoute(t)
			r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].MaxDelay = &config.Duration{Duration: time.Minute} })
			for range 3 {
				r.growFile("day", 100_000)
				r.deliverAll()
				r.expectAtBase(deliveredDirectory+"day", r.readSource("day"))
				if isMoved {
					r.base.RemoveTree(deliveredDirectory)
				}
			}
			r.settleFiles()
			r.deliverAll()
			r.expectFinished("day")
			r.expectEmptyAtBase("/node/versions/station")
			r.expectPayloadBytes(300_000)
			if files := r.base.QueryFiles(api.FileQuery{State: fleet.FileDelivered}); len(files) != 4 || !files[2].Unfinished || files[3].Unfinished {
				t.Errorf("files = %+v, expected three unfinished versions and a finished one", files)
			}
		})
	}
}

func TestRenamedGrowingFileTravelsOnce(t *testing.T) {
	r := newRoute(t)
	r.growFile("log", 200_000)
	r.deliverAll()
	r.requireNoError(r.station.Disk.Rename(watchedDirectory+"log", watchedDirectory+"log.1"))
	r.growFile("log", 50_000)
	r.deliverAll()
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("log")
	r.expectFinished("log.1")
	if totalBytes := r.sumPayloadBytes(); totalBytes > 300_000 {
		t.Errorf("payloads = %v, expected the 200000 bytes of the renamed file once", r.payloadBytes)
	}
}

func TestReplacedStationSendsOnlyWhatTheBaseNeverHad(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("sent", 0, 100_000)
	r.settleFiles()
	r.deliverAll()
	r.base.RemoveTree(deliveredDirectory)
	for _, name := range []string{"unsent", "purged"} {
		r.writeRandom(name, 0, 50_000)
	}
	r.clock.Advance(2 * time.Second)
	r.station.ReplaceStationStore()
	r.settleFiles()
	if files := r.station.QueryFiles(api.FileQuery{State: fleet.FileReconciling}); len(files) != 3 {
		t.Fatalf("reconciling files = %+v, expected all 3", files)
	}
	r.station.RemoveTree(watchedDirectory + "purged")
	r.deliverAll()
	r.expectFinished("unsent")
	r.expectAtBase(deliveredDirectory+"sent", nil)
	r.expectPayloadBytes(150_000)
}

func TestAbandonedInquiryIsNotAttributedToAnOperator(t *testing.T) {
	r := newRoute(t)
	r.base.RestartWith(func(settings *config.Config) { settings.Quota = 450_000 })
	r.writeRandom("purged", 0, 50_000)
	r.clock.Advance(2 * time.Second)
	r.station.ReplaceStationStore()
	r.settleFiles()
	r.station.Send("oversize", 900_000, api.SendOptions{Priority: "bulk"}) // It stays pending in the class of an inquiry, so the base keeps the catalogue record of both.
	r.station.RemoveTree(watchedDirectory + "purged")
	roletest.WaitUntil(t, "the base lists the purged file as expired", func() bool {
		r.getStationService().ReviewDeltas(t.Context())
		r.relays[0].Visit(r.station, r.base)
		return len(r.base.QueryFiles(api.FileQuery{State: fleet.FileExpired})) == 1
	})
	if purged := r.base.GetFile("purged"); purged.State != fleet.FileExpired || !strings.HasPrefix(purged.Reason, "not accepted") {
		t.Errorf("the base lists the purged file as %s (%s), expected expired and not accepted", purged.State, purged.Reason)
	}
}

func TestInquiryOfALostStoreIsAnsweredByALaterDelivery(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("unsent", 0, 50_000)
	r.relays[0].Visit(r.station, r.base)
	for range 2 {
		r.clock.Advance(2 * time.Second)
		r.station.ReplaceStationStore()
		r.settleFiles()
		if files := r.station.QueryFiles(api.FileQuery{State: fleet.FileReconciling}); len(files) != 1 {
			t.Fatalf("reconciling files = %+v, expected 1", files)
		}
		r.relays[0].Visit(r.station, r.base)
	}
	r.deliverAll()
	r.expectFinished("unsent")
	roletest.WaitUntil(t, "the first inquiry is settled", func() bool {
		r.relays[0].Visit(r.base, r.station)
		return len(r.base.QueryFiles(api.FileQuery{State: fleet.FileDelivered})) == 2 &&
			len(r.station.QueryFiles(api.FileQuery{State: fleet.FileSourceLost})) == 0
	})
}

func TestRandomHistoryEndsWithTheSourcesAtTheBase(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRoute(t), rand.New(rand.NewPCG(seed, 0))
			steps := []func(){
				func() { r.writeRandom("edited", random.IntN(1000), 10) },
				func() { r.writeRandom("edited", random.IntN(len(r.readSource("edited"))+1), 3000) },
				func() { r.station.RemoveTree(watchedDirectory + "edited") },
				func() { r.writeSource("copy", 0, r.readSource("log")) },
				func() { r.base.RestartWith(func(*config.Config) { r.base.RemoveTree(deliveredDirectory + "log") }) },
				func() { r.base.RestartWith(func(*config.Config) { r.base.RemoveTree("/node/basis") }) },
				r.station.Restart, r.settleFiles, r.settleFiles,
			}
			for range 12 {
				steps[random.IntN(len(steps))]()
				r.growFile([]string{"log", "edited"}[random.IntN(2)], 2+random.IntN(80_000))
				r.visitStation(r.relays[random.IntN(2)])
				r.relays[random.IntN(2)].Visit(r.base)
				if prefix, _ := vfs.ReadFile(r.base.Disk, growingDirectory+"log"); !bytes.HasPrefix(r.readSource("log"), prefix) {
					t.Fatalf("the %d growing bytes are not a prefix of the source", len(prefix))
				}
			}
			for _, name := range []string{"log", "edited", "copy"} {
				r.growFile(name, 10)
			}
			r.settleFiles()
			r.deliverAll()
			for _, name := range []string{"log", "edited", "copy"} {
				r.expectFinished(name)
			}
			if status := r.station.Monitor.GetStatus(); status.ExpiredFiles > 0 {
				t.Errorf("%d versions expired, expected none", status.ExpiredFiles)
			}
		})
	}
}

func TestWaitingIncrementsLeaveTheBaseRoomForANewChain(t *testing.T) {
	r := newRoute(t)
	r.base.RestartWith(func(settings *config.Config) { settings.Quota = 450_000 })
	r.growFile("day", 100_000)
	r.deliverAll()
	r.base.RemoveTree("/node/basis")
	for range 3 {
		r.growFile("day", 100_000)
		r.visitStation(r.relays[0])
	}
	r.deliverAll()
	r.deliverAll() // carries the chain that starts again
	r.expectAtBase(growingDirectory+"day", r.readSource("day"))
}

func TestRepeatsThatArriveTogetherLeaveNoCopies(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("clip", 0, 100_000)
	r.settleFiles()
	r.deliverAll()
	for range 6 {
		r.writeSource("clip", 0, r.readSource("clip"))
		r.settleFiles()
	}
	r.deliverAll()
	if copies, _ := r.base.Disk.ReadDir("/node/versions/station"); len(copies) > 0 {
		t.Errorf("%d copies in the versions directory, expected none", len(copies))
	}
}
