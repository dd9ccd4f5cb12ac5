package base_test

import (
	"slices"
	"testing"

	"courier/internal/api"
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
