package base_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/role/roletest"
	"courier/internal/station"
	"courier/internal/storage/vfs"
)

func TestRequestByForgottenIDFollowsToARecordedDuplicate(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		firstID := x.sendText("event", "1")
		x.station.ReplaceStationStore()
		x.sendText("event", "1")
		x.answerRequests()
		x.changeRequests(api.RequestResend, firstID)
		x.answerRequests()
		x.expectOutput("event", "1")
		x.expectNoRequests()
	})
}

func TestRequestForTwoForgottenIDsStaysUnavailable(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		firstID := x.sendText("event", "1")
		x.station.ReplaceStationStore()
		x.sendText("event", "1")
		x.answerRequests()
		x.station.ReplaceStationStore()
		x.changeRequests(api.RequestResend, firstID)
		for range 2 {
			x.answerRequests()
			x.expectRequestReason("no record of file " + firstID)
		}
	})
}

func (x restoreFleet) expectNoRequests() {
	x.Helper()
	if rows := x.changeRequests(api.RequestList, ""); len(rows) > 0 {
		x.Errorf("open requests are %+v, expected none", rows)
	}
}

func TestResendsOfADisplacedFileLeaveTheDirectory(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		id := x.sendText("survey", "old")
		x.sendText("survey/x", "new")
		x.answerRequests()
		for count := 2; count <= 3; count++ {
			x.changeRequests(api.RequestResend, id)
			x.answerRequests()
			files := slices.DeleteFunc(x.base.QueryFiles(api.FileQuery{}), func(file api.File) bool { return file.Path != "survey" })
			if len(files) != count {
				x.Fatalf("the base lists %d files, expected %d", len(files), count)
			}
			id = files[count-1].ID
			x.expectOutput("survey/x", "new")
		}
	})
}

func TestRequestFallsBackToAnIDInTheBackupOfAStation(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.slow.Visit(x.station)
		restore := x.backUpNode(x.station)
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		restore()
		x.base.RemoveTree(restoreOutputDirectory)
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		x.expectOutput("event", "1")
		x.expectNoRequests()
	})
}

func TestOneResendAnswersBothUnrecordedIDsOfAVersion(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		ids := []string{x.sendText("event", "1"), x.raisePriority("event", "urgent")}
		x.answerRequests()
		restore()
		x.answerRequests()
		for _, id := range ids {
			x.changeRequests(api.RequestResend, id)
		}
		x.answerRequests()
		x.expectOutput("event", "1")
		x.expectNoRequests()
	})
}

func TestResendCompletesTheDayOfAnExpiredFile(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.expireFiles(x.sendText("event", "1"))
		x.fast.Visit(x.station, x.base)
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		x.sendText("event", "2")
		x.base.GetCore().Clock.(*roletest.Clock).Advance(48 * time.Hour)
		x.station.Restart()
		x.answerRequests()
		x.expectNoRequests()
		for _, end := range []*roletest.Node{x.base, x.station} {
			days, err := role.ListDays(x.Context(), end.Service, api.FileQuery{})
			if err != nil || days[0].State != "complete" {
				x.Errorf("%s has the days %+v (error %v), expected the first to be complete", end.GetCore().Identity.Name, days, err)
			}
		}
	})
}

func TestInquiryLeavesASecondCopyOfAnUnarchivedFile(t *testing.T) {
	runBothCases(t, "isArchived", func(x restoreFleet, isArchived bool) {
		x.base.SetDeliveryHook(func(map[string]string) error {
			return map[bool]error{false: errors.New("the uplink is down")}[isArchived]
		})
		content := strings.Repeat("1", 40_000)
		x.requireSuccess(x.station.Disk.Mkdir("/watched", 0o700), vfs.WriteFileAtomic(x.station.Disk, "/watched/event", []byte(content), 0o600))
		x.requireSuccess(x.station.Disk.Chtimes("/watched/event", time.Unix(1e8, 5e8)))
		x.station.RestartWith(func(settings *config.Config) { settings.Watches = []config.Watch{{Directory: "/watched", Prefix: "."}} })
		x.scanWatches()
		x.answerRequests()
		x.requireSuccess(x.station.Disk.Chtimes("/watched/event", time.Unix(1e8, 0))) // The archive is copied back.
		x.station.ReplaceStationStore()
		x.scanWatches()
		if file := x.station.GetFile("event"); file.State != fleet.FileReconciling {
			x.Fatalf("the station lists %+v, expected an inquiry", file)
		}
		x.answerRequests()
		x.expectDuplicate(x.station.GetFile("event").ID)
		x.station.RemoveTree("/watched/event")
		x.base.RemoveTree(restoreOutputDirectory)
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		x.expectOutput("event", map[bool]string{false: content}[isArchived])
	})
}

func (x restoreFleet) scanWatches() {
	for range 2 {
		x.base.GetCore().Clock.(*roletest.Clock).Advance(2 * time.Hour)
		_, err := x.station.Service.(*station.Service).ScanWatches(x.Context(), api.Empty{})
		x.requireSuccess(err)
	}
}

// A station of release 0.1.0 answers a request like "send --again", and after its upgrade repeats that answer.
func TestRequestThatASecondSendHasAnsweredIsNotDeliveredAgain(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.slow.Visit(x.station)
		x.changeRequests(api.RequestResend, "event")
		_, err := x.station.AcceptFile(x.Context(), api.Source{SourcePath: "/event", Path: "event"}, api.SendOptions{Priority: "normal", Again: true}, func(int64) {})
		x.requireSuccess(err)
		x.fast.Visit(x.base, x.station, x.base, x.station)
		x.expectOutput("event", "1")
		x.base.RemoveTree(restoreOutputDirectory)
		time.Sleep(3 * time.Second)
		x.answerRequests()
		x.expectOutput("event", "")
	})
}
