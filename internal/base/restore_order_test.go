package base_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

// sendOnce is sendText for a source that is then deleted, so that no resend can confirm the version.
func (x restoreFleet) sendOnce(path, text string) string {
	id := x.sendText(path, text)
	x.station.RemoveTree("/" + path)
	return id
}

func (x restoreFleet) deleteGossip(nodes ...*roletest.Node) {
	for _, node := range nodes {
		node.RestartWith(func(*config.Config) { node.RemoveTree("/node/store/gossip") })
	}
}

func TestEachStoreOfAStationAnswersTheTakeover(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.sendOnce("old", "1")
		x.fast.Visit(x.station, x.base)
		x.deleteGossip(x.base)
		x.slow.Visit(x.base) // It gets the ack without the run order.
		restore()
		x.station.ReplaceStationStore()
		x.sendOnce("other", "1")
		x.station.Restart()
		x.slow.Visit(x.base, x.station, x.base)
		x.station.ReplaceStationStore()
		x.sendOnce("new", "2")
		x.station.Restart()
		x.slow.Visit(x.station, x.base)
		x.confirmBase(api.Confirmation{})
		x.expectOutput("new", "2")
	})
}

func TestRunThatEndedBeforeItsFirstContactFollowsTheLostStore(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.station.ReplaceStationStore()
		for _, text := range []string{"1", "2", "3"} { // The clock stands still, so each raises the version number.
			x.station.Restart()
			x.sendOnce("table", text)
		}
		x.fast.Visit(x.station, x.base)
		x.station.ReplaceStationStore()
		x.sendOnce("table", "new")
		x.station.Restart()
		x.fast.Visit(x.station, x.base)
		x.expectOutput("table", "new")
	})
}

func TestRevertIsWrittenAfterTheVersionBetweenWasDeliveredAgain(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		original := make([]byte, 1_100_000)               // too large for x.fast
		_, _ = rand.NewChaCha8([32]byte{}).Read(original) // It cannot fail.
		x.sendOnce("table", string(original))
		x.slow.Visit(x.station, x.base)
		restore := x.backUpNode(x.base)
		changedID := x.sendOnce("table", "changed")
		x.fast.Visit(x.station)
		x.slow.Visit(x.station, x.base)
		x.deleteGossip(x.slow) // with the only ack of changedID
		x.sendOnce("table", string(original))
		x.slow.Visit(x.station)
		restore()
		x.base.RemoveTree(restoreOutputDirectory) // An uplink has taken the changed version.
		x.fast.Visit(x.base, x.station, x.base)
		x.confirmBase(api.Confirmation{})
		x.expectHeld(changedID)
		x.slow.Visit(x.base)
		x.expectLocation(changedID, "versions")
		x.expectOutput("table", string(original))
	})
}

func TestVersionWaitsForTheOperatorIfEveryRecordOfItsSuccessorIsLost(t *testing.T) {
	for _, hasBackup := range []bool{false, true} {
		runRestoreTest(t, func(x restoreFleet) {
			restore := x.backUpNode(x.base)
			oldID := x.sendLargeFile("table")
			x.slow.Visit(x.station)
			restoreStation := x.backUpNode(x.station)
			x.station.Send("table", 3, api.SendOptions{})
			x.fast.Visit(x.station, x.base) // It never returns with the ack.
			restore()
			if hasBackup {
				restoreStation()
			} else {
				x.station.ReplaceStationStore()
			}
			x.slow.Visit(x.base, x.station, x.base)
			x.confirmBase(api.Confirmation{})
			x.expectHeld(oldID)
			x.confirmBase(api.Confirmation{AcceptsVersions: true})
			x.expectLocation(oldID, "delivered")
		})
	}
}

func TestHeldVersionSurvivesAnotherRestore(t *testing.T) {
	runBothCases(t, "isImported", func(x restoreFleet, isImported bool) {
		restore := x.backUpNode(x.base)
		restore()
		x.confirmBase(api.Confirmation{})
		id := x.sendOnce("table", "1")
		x.slow.Visit(x.station, x.base)
		if x.expectHeld(id); isImported {
			restore = x.backUpNode(x.base)
			x.slow.Visit(x.station, x.base)
		}
		restore("delivered", "versions")
		x.slow.Visit(x.base, x.station, x.base)
		x.confirmBase(api.Confirmation{})
		x.slow.Visit(x.base)
		x.expectOutput("table", "1")
		x.expectLocation(id, "delivered")
	})
}

func TestStationAnswersAgainIfAPowerLossTookItsClearance(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		const ledgerPath = "/node/store/gossip/records.log"
		x.backUpNode(x.base)()
		x.fast.Visit(x.base, x.station) // It never returns with the answer.
		var clearance []byte
		x.station.GetCore().Node.WithState(func(state *node.State) {
			facts := state.Ledger.Facts()
			clearance = facts[slices.IndexFunc(facts, func(fact *custody.Record) bool { return fact.Body.Kind() == custody.KindClearance })].Encode()
		})
		x.station.RestartWith(func(*config.Config) {
			ledger, err := vfs.ReadFile(x.station.Disk, ledgerPath)
			x.requireSuccess(err, vfs.WriteFileAtomic(x.station.Disk, ledgerPath, ledger[:bytes.Index(ledger, clearance)], 0o600))
		})
		x.sendOnce("event", "1")
		x.slow.Visit(x.station, x.base)
		x.expectOutput("event", "1")
	})
}

func TestOldFileDoesNotDisplaceANewerUnrecordedTree(t *testing.T) {
	for _, paths := range [][2]string{{"log", "log/2027/day"}, {"log/2027/day", "log"}} {
		runRestoreTest(t, func(x restoreFleet) {
			restore := x.backUpNode(x.base)
			oldID, unrelatedID := x.sendLargeFile(paths[0]), x.sendLargeFile("logbook")
			x.slow.Visit(x.station)
			x.station.Restart()
			x.sendText(paths[1], "new")
			x.fast.Visit(x.station, x.base)
			restore("delivered")
			x.fast.Visit(x.base, x.station, x.base)
			x.confirmBase(api.Confirmation{})
			x.slow.Visit(x.base)
			x.expectOutput(paths[1], "new")
			x.expectLocation(oldID, "versions")
			x.expectLocation(unrelatedID, "delivered")
			x.expectWarning("version_unconfirmed", false)
		})
	}
}

func TestRevertIsWrittenIfEveryRecordOfTheVersionBetweenIsLost(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.sendOnce("table", "A")
		x.slow.Visit(x.station, x.base)
		restore := x.backUpNode(x.base)
		x.sendOnce("table", "B")
		x.fast.Visit(x.station, x.base) // It never returns with the ack.
		restore()
		x.base.RemoveTree(restoreOutputDirectory) // An uplink has taken B.
		x.station.ReplaceStationStore()
		x.slow.Visit(x.base, x.station)
		x.sendOnce("table", "A")
		x.slow.Visit(x.station, x.base)
		x.expectOutput("table", "A")
	})
}

func TestImportedFileWaitsForTheAckThatALateRelayHas(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		id := x.sendText("event", "1")
		x.slow.Visit(x.station, x.base)
		restore()
		x.answerRequests()
		x.station.Visit(x.base)
		x.slow.Visit(x.base)
		x.answerRequests()
		if _, err := x.base.Disk.Stat("/node/delivered/station/event"); err == nil || x.base.GetFile(id).State != fleet.FileDelivered {
			x.Errorf("the file is %s, and Stat() = %v, expected it to count as delivered without a second copy", x.base.GetFile(id).State, err)
		}
	})
}
