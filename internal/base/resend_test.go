package base_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/storage/vfs"
)

func runBothCases(t *testing.T, parameterName string, test func(restoreFleet, bool)) {
	for _, value := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s=%t", parameterName, value), func(t *testing.T) {
			runRestoreTest(t, func(x restoreFleet) { test(x, value) })
		})
	}
}

func (x restoreFleet) changeRequests(action api.RequestAction, pattern string) []api.RequestedFile {
	x.Helper()
	request := api.FileRequest{Action: action, FileQuery: api.FileQuery{Pattern: api.Path(pattern)}}
	rows, err := x.base.Service.(*base.Service).ChangeRequests(x.Context(), request)
	x.requireSuccess(err)
	return rows
}

// carryRequests leaves the station's answers at the station, like a contact that is cut after its gossip.
func (x restoreFleet) carryRequests() {
	x.fast.Visit(x.base)
	var records []*custody.Record
	x.fast.GetCore().Node.WithState(func(s *node.State) { records = slices.Collect(s.Ledger.Records()) })
	_, err := x.station.GetCore().Node.MergeRecords(records...)
	x.requireSuccess(err)
	time.Sleep(3 * time.Second)
}

func (x restoreFleet) answerRequests() {
	for range 3 {
		x.fast.Visit(x.base, x.station)
		time.Sleep(3 * time.Second)
		x.fast.Visit(x.station, x.base)
		time.Sleep(3 * time.Second)
	}
}

// deliverAndRemove delivers the first version of "event", which an uplink then takes.
func (x restoreFleet) deliverAndRemove() {
	x.sendText("event", "1")
	x.slow.Visit(x.station, x.base)
	x.base.RemoveTree(restoreOutputDirectory)
}

func (x restoreFleet) expirePendingFile() {
	x.Helper()
	pending := x.station.QueryFiles(api.FileQuery{State: fleet.FileAccepted})
	if len(pending) != 1 {
		x.Fatalf("pending files are %+v, expected one", pending)
	}
	_, err := x.station.ExpireFiles(x.Context(), []string{pending[0].ID})
	x.requireSuccess(err)
}

func (x restoreFleet) expectRequestReason(text string) {
	x.Helper()
	rows := x.changeRequests(api.RequestList, "")
	if !slices.ContainsFunc(rows, func(row api.RequestedFile) bool { return strings.Contains(row.Reason, text) }) {
		x.Errorf("open requests are %+v, expected a reason with %q", rows, text)
	}
}

func TestExpiredResendIsRepeatedOnlyForAnotherRequest(t *testing.T) {
	runBothCases(t, "isRepeated", func(x restoreFleet, isRepeated bool) {
		x.deliverAndRemove()
		x.changeRequests(api.RequestResend, "event")
		x.carryRequests()
		x.expirePendingFile()
		if isRepeated { // The base has heard of neither the resend nor its expiry.
			x.changeRequests(api.RequestResend, "event")
		}
		x.base.Restart()
		x.answerRequests()
		if isRepeated {
			x.expectOutput("event", "1")
		} else {
			x.expectOutput("event", "")
			x.expectRequestReason("expired")
		}
	})
}

func TestRequestIsAnsweredAlthoughTheVersionHasANewerID(t *testing.T) {
	runBothCases(t, "isExpired", func(x restoreFleet, isExpired bool) {
		x.deliverAndRemove()
		raisedID := x.raisePriority("event", "urgent")
		x.changeRequests(api.RequestResend, "event")
		if isExpired {
			_, err := x.station.ExpireFiles(x.Context(), []string{raisedID})
			x.requireSuccess(err)
		}
		x.answerRequests()
		x.expectOutput("event", "1")
	})
}

func TestRequestListNamesTheExpiredVersionThatPreventsAResend(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.slow.Visit(x.station)
		newerID := x.sendText("event", "2")
		x.expirePendingFile()
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		x.expectRequestReason(newerID)
	})
}

func TestResendKeepsTheModificationTimeOfItsVersion(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.requireSuccess(x.station.Disk.Chtimes("/event", time.Unix(2e8, 0)))
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		info, err := x.base.Disk.Stat(restoreOutputDirectory + "event")
		x.requireSuccess(err)
		if expected := time.Unix(1e8, 0); !info.ModTime().Equal(expected) {
			x.Errorf("the resend was modified at %s, expected %s", info.ModTime(), expected)
		}
	})
}

func TestRequestFollowsAVersionToTheIDOfANewStore(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.station.ReplaceStationStore()
		x.changeRequests(api.RequestResend, "event")
		x.sendText("event", "1")
		x.answerRequests()
		x.expectOutput("event", "1")
	})
}

func (x restoreFleet) raisePriority(path, priority string) string {
	file, err := x.station.AcceptFile(x.Context(), api.Source{SourcePath: api.Path("/" + path), Path: api.Path(path)}, api.SendOptions{Priority: priority}, func(int64) {})
	x.requireSuccess(err)
	return file.ID
}

func (x restoreFleet) expectDuplicate(id string) {
	x.Helper()
	if files := x.base.QueryFiles(api.FileQuery{Pattern: api.Path(id)}); len(files) != 1 || !files[0].Duplicate {
		x.Errorf("the base lists %+v, expected one duplicate", files)
	}
}

func TestRestoredBaseDropsASecondIDDespiteALaterVersion(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		raisedID := x.raisePriority("event", "urgent")
		x.sendLargeFile("event")
		x.slow.Visit(x.station)
		x.backUpNode(x.base)()
		x.fast.Visit(x.base, x.station, x.base)
		x.confirmBase(api.Confirmation{})
		x.expectDuplicate(raisedID)
	})
}

func TestRestoredBaseDropsAThirdIDDespiteAnUnrecordedSecond(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.requireSuccess(vfs.WriteFileAtomic(x.station.Disk, "/event", []byte("1"), 0o600))
		x.raisePriority("event", "bulk")
		x.fast.Visit(x.station)
		x.raisePriority("event", "normal")
		x.slow.Visit(x.station)
		thirdID := x.raisePriority("event", "urgent")
		x.fast.Visit(x.base)
		x.base.RemoveTree(restoreOutputDirectory)
		restore := x.backUpNode(x.base)
		x.slow.Visit(x.base)
		restore()
		x.slow.Visit(x.base, x.station, x.base)
		x.expectDuplicate(thirdID)
	})
}

func TestRequestFollowsAVersionThatANewStoreHasExpired(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.station.ReplaceStationStore()
		x.sendText("event", "1")
		x.expirePendingFile()
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		x.expectOutput("event", "1")
	})
}

func TestRequestFollowsAVersionThroughTwoNewStores(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.deliverAndRemove()
		x.changeRequests(api.RequestResend, "event")
		for _, hasSource := range []bool{false, true} {
			x.station.ReplaceStationStore()
			x.sendText("event", "1")
			if !hasSource {
				x.station.RemoveTree("/event")
			}
			x.answerRequests()
		}
		x.expectOutput("event", "1")
	})
}

func TestRequestSelectsALaterIDWithALowerVersionNumber(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		x.station.ReplaceStationStore()
		// A file from the future raises the numbers of this store, like a clock that is set back afterwards.
		x.requireSuccess(vfs.WriteFileAtomic(x.station.Disk, "/event", nil, 0o600), x.station.Disk.Chtimes("/event", time.Unix(4e9, 0)))
		x.raisePriority("event", "normal")
		x.deliverAndRemove()
		x.station.ReplaceStationStore()
		x.sendText("event", "1")
		x.answerRequests()
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		x.expectOutput("event", "1")
	})
}

func TestRequestsOfALostStoreDoNotReplaceLaterOnes(t *testing.T) {
	runBothCases(t, "isRestored", func(x restoreFleet, isRestored bool) {
		x.sendText("other", "2")
		x.station.RemoveTree("/other")
		x.deliverAndRemove()
		restore := x.backUpNode(x.base)
		for range 5 { // Each start raises the generation of the base's records.
			x.base.Restart()
		}
		x.changeRequests(api.RequestResend, "other")
		x.fast.Visit(x.base)
		if isRestored {
			restore()
		} else {
			x.base.RestartWith(func(*config.Config) { x.base.RemoveTree("/node/store/gossip") })
		}
		x.changeRequests(api.RequestResend, "event")
		x.base.Restart()
		x.answerRequests()
		x.expectOutput("event", "1")
	})
}

func TestRequestListHasAReasonForEachOfManyUnavailableFiles(t *testing.T) {
	const fileCount = 1010
	runRestoreTest(t, func(x restoreFleet) {
		for number := range fileCount {
			x.sendText(fmt.Sprint(number, "/event"), "1")
		}
		x.slow.Visit(x.station, x.base)
		x.station.RemoveTree("/event")
		x.changeRequests(api.RequestResend, "*/event")
		x.answerRequests()
		rows := slices.DeleteFunc(x.changeRequests(api.RequestList, ""), func(row api.RequestedFile) bool { return row.Reason == "" })
		if len(rows) != fileCount {
			x.Errorf("%d requests have a reason, expected %d", len(rows), fileCount)
		}
	})
}
