package station_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

// These tests check that a delta weakens no promise.

func TestUnusableDeltasLeaveFullRelays(t *testing.T) {
	r := newRoute(t)
	r.setQuota(r.relays[0], 500_000)
	for version := range 3 {
		for index := range 12 {
			r.writeRandom(fmt.Sprint("log", index), version*50_000, 50_000)
		}
		r.settleFiles()
		r.removeBaseCopies()
		r.deliverAll()
	}
	for index := range 12 {
		r.expectFinished(fmt.Sprint("log", index))
	}
	r.expectDeliveredRows(36)
}

func TestWaitingDeltasLeaveRelaysThatHaveNoRoomForTheirBasis(t *testing.T) {
	r := newRoute(t)
	r.setQuota(r.station, 900_000)
	r.setQuota(r.relays[0], 300_000)
	r.growFile("database", 400_000)
	r.visitStation(r.relays[1]) // This relay never returns.
	for range 4 {
		r.writeRandom("database", 0, 60_000)
		r.settleFiles()
	}
	r.relays[0].Visit(r.station)
	r.setQuota(r.relays[0], 450_000)
	r.deliverAll()
	r.expectFinished("database")
	r.expectDeliveredRows(4)
}

func TestFullStationReplacesAnUnusableDelta(t *testing.T) {
	r := newRoute(t)
	r.setQuota(r.station, 1_000_000)
	r.growFile("database", 200_000)
	r.deliverAll()
	for r.station.Monitor.GetStatus().RefusedFiles == 0 {
		r.writeRandom("database", 10_000, 60_000)
		r.settleFiles()
	}
	r.writeRandom("refused", 0, 700_000) // Freed space is kept for it.
	r.station.RemoveTree(watchedDirectory + "database")
	r.settleFiles()
	acceptedCount := r.station.Monitor.GetStatus().PendingFiles
	r.removeBaseCopies()
	r.deliverAll()
	r.settleFiles()
	r.deliverAll()
	r.expectDeliveredRows(acceptedCount + 1)
	if acceptedCount < 10 {
		t.Errorf("%d versions were accepted, expected at least 10", acceptedCount)
	}
}

func TestFilesWithEqualChecksumsAreDelivered(t *testing.T) {
	r := newRoute(t)
	for _, name := range []string{"first", "second"} {
		r.writeRandom(name, 0, 65536)
		r.writeSource(name, 65536, binary.LittleEndian.AppendUint32(nil, manifest.UpdateChecksum(0, r.readSource(name))))
	}
	r.settleFiles()
	r.deliverAll()
	r.base.RemoveTree(deliveredDirectory + "first")
	r.writeSource("second", 0, r.readSource("first"))
	r.settleFiles()
	r.deliverAll()
	r.expectFinished("second")
}

func TestAckedBytesOfAVersionAreHealed(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 400_000)
	r.deliverAll()
	r.settleFiles()
	content := r.readSource("day")
	r.station.RestartWith(func(*config.Config) {
		r.station.RemoveTree(watchedDirectory + "day")
		file, err := r.station.Disk.OpenFile(r.findLargestStoredFile(), os.O_WRONLY, 0)
		r.requireNoError(err)
		_, err = file.WriteAt([]byte("damage"), 200_000)
		r.requireNoError(err)
		r.requireNoError(file.Close())
	})
	r.removeBaseCopies()
	r.deliverAll()
	r.expectAtBase(deliveredDirectory+"day", content)
	r.expectDeliveredRows(1)
}

func TestGrowingTreeHasOnlyStatesOfTheSource(t *testing.T) {
	r := newRoute(t)
	r.growFile("log", 200_000)
	r.deliverAll()
	r.writeSource("log", 100_000, []byte("corrected"))
	r.growFile("log", 2000)
	r.deliverAll()
	r.expectAtBase(growingDirectory+"log", r.readSource("log"))
}

func TestParkedRelayGetsFewIncrementsAndAnArrivingOneGetsEveryByte(t *testing.T) {
	r := newRoute(t)
	disconnect := r.relays[1].Connect(r.station)
	for range 90 { // 2 hours
		r.growFile("day", 512)
		r.getStationService().FlushIncrements(t.Context())
	}
	if count := len(r.station.QueryFiles(api.FileQuery{State: fleet.FilePartial})); count > 12 {
		t.Errorf("%d increments are pending, expected at most 12", count)
	}
	disconnect()
	r.visitStation(r.relays[0])
	r.relays[0].Visit(r.base)
	r.expectAtBase(growingDirectory+"day", r.readSource("day"))
}

// acceptGrownFile leaves an increment of 200,000 bytes on the second relay, and its version at the station.
func (r *route) acceptGrownFile() api.File {
	r.growFile("day", 200_000)
	r.visitStation(r.relays[1])
	r.growFile("day", 1000)
	r.settleFiles()
	return r.station.GetFile("day")
}

func TestExpediteAppliesToIncrements(t *testing.T) {
	r := newRoute(t)
	id, err := manifest.ParseFileID(r.acceptGrownFile().ID)
	r.requireNoError(err)
	r.base.GetCore().Node.WithState(func(state *node.State) {
		state.Ledger.Publish(&custody.Request{Station: id.Station, Expedite: custody.NewIDSet(id)})
	})
	r.setQuota(r.relays[0], 100_000)
	r.relays[0].Visit(r.station, r.base, r.station)
	roletest.WaitUntil(t, "the increment is expedited", func() bool {
		return r.station.QueryFiles(api.FileQuery{State: fleet.FilePartial})[0].IsExpedited
	})
}

func TestExpiryFreesEveryByteOfAGrownFile(t *testing.T) {
	r := newRoute(t)
	r.expireFile(r.acceptGrownFile())
	r.relays[1].Visit(r.station)
	for _, n := range []*roletest.Node{r.station, r.relays[1]} {
		if status := n.Monitor.GetStatus(); status.UsedBytes+status.RetainedBytes > 0 {
			t.Errorf("%s has %d used and %d retained bytes, expected none", status.Name, status.UsedBytes, status.RetainedBytes)
		}
	}
}

func TestExpiryFreesASmallGrownFile(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 2000)
	r.visitStation(r.relays[0])
	r.settleFiles()
	r.expireFile(r.station.GetFile("day"))
	if usedBytes := r.station.Monitor.GetStatus().UsedBytes; usedBytes > 0 {
		t.Errorf("%d bytes are used, expected none", usedBytes)
	}
}

func TestReplacedVersionStaysPendingUntilAnOperatorExpiresIt(t *testing.T) {
	for name, expireFile := range map[string]func(*route, api.File){
		"at the station": (*route).expireFile,
		"with the fleet key": func(r *route, file api.File) {
			id, err := manifest.ParseFileID(file.ID)
			r.requireNoError(err)
			r.station.GetCore().Node.WithState(func(state *node.State) {
				state.Ledger.Merge(custody.NewFact(fleet.Authority, &custody.Expiry{Files: custody.NewIDSet(id)}, nil))
			})
			r.getStationService().ReviewDeltas(r.t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			r.growFile("day", 200_000)
			r.deliverAll()
			r.removeBaseCopies()
			r.settleFiles()
			accepted := r.station.GetFile("day")
			roletest.WaitUntil(t, "the version has a replacement", func() bool {
				r.relays[0].Visit(r.base, r.station)
				r.getStationService().ReviewDeltas(t.Context())
				return r.station.GetFile("day").ReplacementID != ""
			})
			r.station.Restart()
			if file := r.station.GetFile("day"); file.ID != accepted.ID || file.State != fleet.FileAccepted {
				t.Errorf("the station lists %s as %s, expected %s as accepted", file.ID, file.State, accepted.ID)
			}
			expireFile(r, accepted)
			if status := r.station.Monitor.GetStatus(); status.UsedBytes+status.RetainedBytes > 0 || r.station.GetFile("day").State != fleet.FileExpired {
				t.Errorf("status = %+v, expected an expired file and no bytes", status)
			}
		})
	}
}

// announceReplacement returns a version whose replacement the base knows only from the catalogue.
func (r *route) announceReplacement() api.File {
	t := r.t
	r.growFile("day", 200_000)
	r.deliverAll()
	r.removeBaseCopies()
	r.setQuota(r.relays[0], 100_000)
	r.settleFiles()
	roletest.WaitUntil(t, "the base knows of the replacement", func() bool {
		r.getStationService().ReviewDeltas(t.Context())
		r.relays[0].Visit(r.station, r.base)
		return r.base.GetFile(r.station.GetFile("day").ID).ReplacementID != ""
	})
	return r.station.GetFile("day")
}

func TestReplacementOfALostStoreIsListedAndCanBeExpired(t *testing.T) {
	r := newRoute(t)
	accepted := r.announceReplacement()
	r.station.RemoveTree(watchedDirectory + "day")
	r.station.ReplaceStationStore()
	for _, n := range []*roletest.Node{r.station, r.base} {
		roletest.WaitUntil(t, "the version is source-lost", func() bool {
			r.relays[0].Visit(r.station, r.base)
			lost := n.QueryFiles(api.FileQuery{State: fleet.FileSourceLost})
			return len(lost) == 1 && lost[0].ID == accepted.ID
		})
	}
	r.expireFile(accepted)
	r.relays[0].Visit(r.station, r.base)
	if status, files := r.base.Monitor.GetStatus(), r.station.QueryFiles(api.FileQuery{}); status.PendingFiles > 0 || len(files) > 0 {
		t.Errorf("the base has %d pending files and the station lists %+v, expected none", status.PendingFiles, files)
	}
}

func TestLostReplacementOfAVersionWithOnlyAnAckIsNotPending(t *testing.T) {
	r := newRoute(t)
	id, err := manifest.ParseFileID(r.announceReplacement().ID)
	r.requireNoError(err)
	r.base.GetCore().Node.MarkDelivered(custody.NewIDSet(id)) // as a relay tells a restored base
	if files := r.base.QueryFiles(api.FileQuery{State: fleet.FileAccepted}); len(files) > 0 {
		t.Errorf("the base lists %+v as accepted, expected no file", files)
	}
}

func TestBasisAboveAQuarterOfTheQuotaAtTheBaseTravelsOnce(t *testing.T) {
	r := newRoute(t)
	r.setQuota(r.base, 600_000)
	for _, sizeBytes := range []int{200_000, 10_000, 10_000} {
		r.growFile("day", sizeBytes)
		r.deliverAll()
		r.requireNoError(r.base.GetCore().Node.Store.Maintain(t.Context(), true))
	}
	r.expectPayloadBytes(220_000)
}

func TestVersionOutlivesTheExpiryOfItsPredecessor(t *testing.T) {
	r := newRoute(t)
	first := r.acceptGrownFile()
	r.growFile("day", 1000)
	r.settleFiles()
	content := r.readSource("day")
	r.station.RemoveTree(watchedDirectory + "day")
	r.expireFile(first)
	r.station.Restart()
	r.deliverAll()
	r.expectAtBase(deliveredDirectory+"day", content)
}

func TestGrownFileIsAsSafeAsItsLeastSafeBytes(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.LossTolerance = 0 })
	r.setQuota(r.relays[1], 100_000)
	for _, relay := range r.relays {
		relay.Visit(r.base)
	}
	r.acceptGrownFile()
	r.relays[1].Visit(r.station) // takes only the version
	if status := r.station.Monitor.GetStatus(); status.ExposedFiles != 1 || status.ExposedBytes != 201_000 {
		t.Errorf("%d files with %d bytes are exposed, expected 1 with 201000", status.ExposedFiles, status.ExposedBytes)
	}
	r.relays[0].Visit(r.station)
	r.requireRelayedDelta(r.station.GetFile("day").ID)
	r.relays[0].Visit(r.base)
	r.expectFinished("day")
}

func TestDeltaThatWaitsAtTheBaseForAckedBytesIsExposed(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.LossTolerance = 0 })
	r.growFile("day", 200_000)
	r.deliverAll()
	r.removeBaseCopies()
	r.settleFiles()
	r.relays[0].Visit(r.station, r.base)
	// The station would replace the delta at once, so this diagnoses it with the relay's equal knowledge.
	r.relays[0].GetCore().Node.WithState(func(state *node.State) {
		header := slices.Collect(state.Scheduler.Files())[0].Header
		result := diagnosis.DiagnoseFile(state.Scheduler, diagnosis.File{Header: header, HasReference: true, IsBasisAssured: true}, 1e9)
		if result.Reason != api.ReasonAwaitsContent || result.IsProtected || !result.IsExposed {
			t.Errorf("DiagnoseFile = %+v, expected an exposed file that awaits content", result)
		}
	})
}

func TestEqualFilesNeedNeitherTheStationNorEachOther(t *testing.T) {
	for name, sizeBytes := range map[string]int{"random": 100_000, "zeros": 0} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			r.writeSource("original", 0, make([]byte, 100_000))
			r.writeRandom("original", 0, sizeBytes)
			r.settleFiles()
			r.deliverAll()
			r.base.RemoveTree(deliveredDirectory)
			r.writeSource("copy", 0, r.readSource("original"))
			r.settleFiles()
			r.relays[0].Visit(r.station, r.base)
			r.expectFinished("copy")
		})
	}
}

func TestNewTimeAloneTravelsWholeOnlyIfTheBaseLacksTheFile(t *testing.T) {
	for isMoved, maxBytes := range map[bool]int64{false: 102_000, true: 202_000} {
		t.Run(fmt.Sprint("moved by the uplink: ", isMoved), func(t *testing.T) {
			r := newRoute(t)
			r.writeRandom("clip", 0, 100_000)
			r.settleFiles()
			r.deliverAll()
			content := r.readSource("clip")
			for range 2 {
				r.writeSource("clip", 0, content)
				r.settleFiles()
			}
			r.station.RestartWith(func(*config.Config) { r.station.RemoveTree(watchedDirectory + "clip") })
			if isMoved {
				r.base.RemoveTree(deliveredDirectory)
			}
			r.visitStation(r.relays[0])
			if count := r.station.Monitor.GetStatus().ExposedFiles; count != 2 {
				t.Errorf("%d files are exposed, expected 2", count)
			}
			r.deliverAll()
			r.expectAtBase(deliveredDirectory+"clip", content)
			r.expectDeliveredRows(3)
			if r.sumPayloadBytes() > maxBytes {
				t.Errorf("payloads = %v, expected at most %d bytes", r.payloadBytes, maxBytes)
			}
		})
	}
}

func TestNoEmptyPayloadRevealsEqualContent(t *testing.T) {
	r := newRoute(t)
	r.writeRandom("clip", 0, 100_000)
	for _, name := range []string{"clip", "clip", "copy"} {
		r.writeSource(name, 0, r.readSource("clip"))
		r.settleFiles()
	}
	r.deliverAll()
	for id, sizeBytes := range r.payloadBytes {
		if sizeBytes == 0 {
			t.Errorf("%s has an empty payload", id)
		}
	}
}

func TestUnfinishedVersionsTakeTheirQuotaOnce(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) {
		settings.Quota, settings.Watches[0].MaxDelay = 1_500_000, &config.Duration{Duration: time.Minute}
	})
	for index := range 14 {
		r.growFile(fmt.Sprint("day", index), 100_000)
	}
	r.settleFiles()
	if status := r.station.Monitor.GetStatus(); status.RefusedFiles > 0 || status.UsedBytes < 1_400_000 {
		t.Errorf("%d files are refused beside %d used and %d retained bytes, expected none", status.RefusedFiles, status.UsedBytes, status.RetainedBytes)
	}
}

func TestLostIncrementEndsWithALaterVersion(t *testing.T) {
	r := newRoute(t)
	r.setQuota(r.relays[1], 100_000)
	r.growFile("day", 200_000)
	r.visitStation(r.relays[1])
	lost, err := manifest.ParseFileID(r.station.QueryFiles(api.FileQuery{State: fleet.FilePartial})[0].ID)
	r.requireNoError(err)
	r.relays[1].Visit(r.base)
	r.station.ReplaceStationStore()
	r.relays[1].Visit(r.station) // returns the catalogue of the lost store
	r.settleFiles()
	roletest.WaitUntil(t, "the increment is settled at the base", func() (isSettled bool) {
		r.deliverAll()
		r.base.GetCore().Node.WithState(func(state *node.State) { isSettled = state.Ledger.Settled().Contains(lost) })
		return isSettled
	})
	r.expectDeliveredRows(1)
}

func TestStaleReportDoesNotRepeatAReplacement(t *testing.T) {
	r := newRoute(t)
	r.growFile("day", 200_000)
	r.deliverAll()
	r.removeBaseCopies()
	r.growFile("day", 2000)
	roletest.WaitUntil(t, "the relay has the whole file", func() bool {
		r.relays[0].Visit(r.base)
		r.visitStation(r.relays[0])
		r.getStationService().ReviewDeltas(t.Context())
		return r.relays[0].Monitor.GetStatus().UsedBytes > 200_000
	})
	r.growFile("day", 2000)
	r.settleFiles()
	r.relays[0].Visit(r.base)
	var facts []*custody.Record // They arrive without the base's new request, as in a short ack.
	r.base.GetCore().Node.WithState(func(state *node.State) { facts = append(facts, state.Ledger.Facts()...) })
	r.station.GetCore().Node.WithState(func(state *node.State) {
		for _, fact := range facts {
			state.Ledger.Merge(fact)
		}
	})
	r.requireNoError(r.station.GetCore().Node.Flush())
	r.clock.Advance(time.Hour)
	r.getStationService().ReviewDeltas(t.Context())
	if usedBytes := r.station.Monitor.GetStatus().UsedBytes; usedBytes > 10_000 {
		t.Errorf("%d bytes are pending, expected only the version's last bytes", usedBytes)
	}
}

func TestEditedFileCostsItsChangedBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		editFile func(r *route, step int)
		maxRatio float64
	}{
		"appends with a header update": {func(r *route, step int) {
			r.writeRandom("file", step*200_000, 200_000)
			r.writeRandom("file", 4, 4)
		}, 1.1},
		"rows in a database": {func(r *route, step int) {
			if step == 0 {
				r.writeRandom("file", 0, 2_000_000)
			}
			r.writeRandom("file", 24, 4)
			r.writeRandom("file", 1_000_000+step*50_000, 200)
		}, 1.3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoute(t)
			for step := range 13 {
				test.editFile(r, step)
				r.settleFiles()
			}
			r.deliverAll()
			r.expectFinished("file")
			if ratio := float64(r.sumPayloadBytes()) / float64(len(r.readSource("file"))); ratio > test.maxRatio {
				t.Errorf("the payloads are %.2f times the file, expected at most %.1f", ratio, test.maxRatio)
			}
		})
	}
}

func TestHeaderFlagThatIsClearedAgainCostsOneBlock(t *testing.T) {
	r := newRoute(t)
	r.growFile("scan", 200_000)
	for _, flag := range []byte{0, 1, 0} {
		r.writeSource("scan", 1024, []byte{flag})
		r.growFile("scan", 10_000)
		r.deliverAll()
	}
	r.expectAtBase(growingDirectory+"scan", r.readSource("scan"))
	r.expectPayloadBytes(230_000 + 2*512)
}
