package base_test

import (
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/storage/vfs"
)

func TestStagedFileIsDeliveredAfterEveryLedgerHasLostItsStation(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.sendOnce("event", "1")
		x.backUpNode(x.base)()
		x.fast.Visit(x.station, x.base) // The restored base holds the file back.
		x.deleteGossip(x.base)
		x.confirmBase(api.Confirmation{AcceptsVersions: true})
		x.expectOutput("event", "1")
	})
}

func TestStationLearnsOfALostFileThatOnlyTheJournalNames(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		id := x.sendOnce("event", "1")
		x.backUpNode(x.base)()
		x.fast.Visit(x.station, x.base) // The restored base holds the file back, and this relay never returns.
		for len(x.base.GetFile("event").PieceIndexes) > 0 {
			x.base.RestartWith(func(*config.Config) { // The record of the piece follows that of the file.
				journal, err := vfs.ReadFile(x.base.Disk, "/node/staging/journal.log")
				x.requireSuccess(err, vfs.WriteFileAtomic(x.base.Disk, "/node/staging/journal.log", journal[:len(journal)-20], 0o600))
			})
		}
		x.deleteGossip(x.base)
		x.station.ReplaceStationStore()
		for range 4 { // Each node publishes its answer after the contact.
			x.slow.Visit(x.base, x.station)
			time.Sleep(time.Minute)
		}
		if file := x.base.GetFile("event"); file.ReasonCode != api.ReasonSourceLost {
			x.Errorf("the base lists %+v, expected the reason %s", file, api.ReasonSourceLost)
		}

		_, err := x.station.ExpireFiles(x.Context(), []string{id})
		x.requireSuccess(err)
		x.slow.Visit(x.station, x.base)
		if status := x.base.Monitor.GetStatus(); status.PendingFiles > 0 {
			x.Errorf("the base has %d pending files after the expiry, expected none", status.PendingFiles)
		}
	})
}

func TestRestoredBaseKeepsWhatItHasLearnedWhenItsLedgerIsLost(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		oldID, otherID := x.sendLargeFile("table"), x.sendLargeFile("other")
		x.slow.Visit(x.station)
		x.station.Send("table", 3, api.SendOptions{})
		x.fast.Visit(x.station, x.base)
		restore()
		x.fast.Visit(x.base, x.station, x.base) // Neither the station nor this relay is heard of again.
		x.confirmBase(api.Confirmation{})
		x.deleteGossip(x.base)
		x.slow.Visit(x.base)
		x.expectLocation(oldID, "versions")
		x.expectLocation(otherID, "delivered")
		x.expectWarning("version_unconfirmed", false)
		x.expectWarning("history_incomplete", false)
	})
}
