package base_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestLastCopyOfAFileSurvivesANearlyFullNewOutputDisk(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.sendText("day/trace", "1")
		x.slow.Visit(x.station, x.base)
		x.base.RestartWith(func(settings *config.Config) {
			x.base.RemoveTree("/node/delivered")
			x.base.RemoveTree("/node/delivery-log")
			x.requireSuccess(base.Initialize(x.base.Disk, "/node", *settings, false))
			x.requireSuccess(vfs.WriteFileAtomic(x.base.Disk, "/filler", make([]byte, 46e6), 0o600))
			x.base.Disk.SetCapacity(50e6)
		})
		x.station.ReplaceStationStore()
		x.base.GetCore().Clock.(*roletest.Clock).Advance(time.Hour)
		id := x.sendText("day/trace", "1")
		x.slow.Visit(x.station, x.base, x.station)
		_, outputErr := x.base.Disk.Stat("/node/delivered/station/day/trace")
		_, copyErr := x.base.Disk.Stat("/node/duplicates/station/day/trace")
		if x.station.GetFile(id).State == fleet.FileDelivered && outputErr != nil && copyErr != nil {
			x.Error("the file is acked without a copy at the base")
		}
	})
}

func TestResendAfterAnExpiredSuccessorWaitsForTheOperatorAtARestoredBase(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.base.SetDeliveryHook(func(map[string]string) error { return errors.New("the uplink is down") })
		restore := x.backUpNode(x.base)
		id := x.sendText("table", "1")
		x.slow.Visit(x.base, x.station, x.base, x.station)
		successorID := x.sendText("table", "2")
		x.fast.Visit(x.station)
		x.expireFiles(successorID)
		restore()
		x.slow.Visit(x.base, x.station, x.base)
		x.requireSuccess(x.base.Service.(*base.Service).RequestResendByID(x.Context(), id))
		for range 3 {
			x.slow.Visit(x.base, x.station, x.base)
			time.Sleep(2 * time.Second)
		}
		if x.base.FindWarning("version_unconfirmed") == "" {
			x.Error("the warning version_unconfirmed is missing")
		}
		x.confirmBase(api.Confirmation{AcceptsVersions: true})
		time.Sleep(2 * time.Second)
		x.expectOutput("table", "1")
	})
}

func TestSuccessorPassesARelayThatIsFullOfItsWaitingPredecessor(t *testing.T) {
	knownbug.Expect(t, "waiting-versions-fill-relays", "version_unconfirmed")
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.station.Send("day", 600_000, api.SendOptions{})
		x.fast.Visit(x.station)
		x.station.Send("day", 590_000, api.SendOptions{})
		x.slow.Visit(x.station) // This relay is then lost.
		restore()
		for range 3 {
			x.answerRequests()
			x.confirmBase(api.Confirmation{})
		}
		x.expectWarning("version_unconfirmed", false)
	})
}

func TestFileThatWaitsForTheAckOfALostCopyAsksForAConfirmation(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		content := make([]byte, 1_100_000) // too large for x.fast
		rand.Read(content)
		restore := x.backUpNode(x.base)
		x.sendText("event", string(content))
		x.slow.Visit(x.station) // This relay is then lost.
		restore()
		x.answerRequests()
		x.station.ReplaceStationStore()
		x.sendText("event", string(content))
		x.answerRequests()
		x.station.Visit(x.base)
		time.Sleep(3 * time.Second)
		x.expectWarning("history_lost", true)
		x.expectWarning("version_unconfirmed", false)
		x.confirmBase(api.Confirmation{})
		time.Sleep(3 * time.Second)
		x.expectOutput("event", string(content))
		x.expectWarning("history_lost", false)
	})
}

func TestLateRecordOfTheLostBaseBeginsNoSecondTakeover(t *testing.T) {
	knownbug.Expect(t, "late-record-repeats-takeover", "warning history_lost")
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.base.Restart()
		x.slow.Visit(x.base) // Only this relay hears of the lost base's last run.
		restore()
		x.answerRequests()
		x.confirmBase(api.Confirmation{})
		x.base.Restart()
		x.slow.Visit(x.base)
		x.expectWarning("history_lost", false)
	})
}
