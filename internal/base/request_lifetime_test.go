package base_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/knownbug"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

func (x restoreFleet) expireFiles(ids ...string) {
	_, err := x.station.ExpireFiles(x.Context(), ids)
	x.requireSuccess(err)
}

func TestFileOfAnEarlierFleetIsDeliveredUnderItsID(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		id := x.sendText("event", "1")
		x.fast.Visit(x.station)
		newFleet := roletest.NewFleet(x.T)
		for _, moved := range []*roletest.Node{x.base, x.slow, x.station} {
			newFleet.ReplaceKey(moved, true)
		}
		time.Sleep(3 * time.Second)
		x.slow.Visit(x.base, x.station, x.base)
		x.expectOutput("event", "1")
		x.expectLocation(id, "delivered")
	})
}

func TestFilesBeyondTheCutOffTravelOnlyAfterAnApproval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		x := restoreFleet{T: t, base: nodes.StartNode("base", fleet.RoleBase, 1e9), station: nodes.StartNode("station", fleet.RoleStation, 1e9)}
		x.slow = nodes.StartNode("slow", fleet.RoleRelay, 1e9)
		sentID, approvedID := x.sendText("sent", "1"), x.sendText("approved", "2")
		x.sendText("unknown", "3")
		nodes.ReplaceKey(x.station, false)
		revocation := identity.Revocation{Node: fleet.ComputeNodeID("station"), Generation: 1}
		record := custody.NewFact(fleet.Authority, &custody.Revocation{Node: revocation.Node, Statement: revocation.Encode()}, nodes.GetFleetKey())
		_, err := x.station.GetCore().Node.MergeRecords(record)
		x.requireSuccess(err)
		if x.station.FindWarning("files_revoked") == "" {
			t.Error("the station lacks the warning files_revoked")
		}
		if id := x.sendText("sent", "1"); id == sentID {
			t.Errorf("send returned the revoked ID %s", id)
		}
		_, err = x.station.Service.(*station.Service).ReissueRevoked(t.Context(), api.ReissueRequest{IDs: []string{approvedID}})
		x.requireSuccess(err)
		x.slow.Visit(x.base, x.station, x.base)
		x.expectOutput("sent", "1")
		x.expectOutput("approved", "2")
		x.expectOutput("unknown", "")
	})
}

func TestRestoredBaseLearnsOfDeliveriesWhoseAcksAreGone(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		restore := x.backUpNode(x.base)
		x.sendText("event", "1")
		x.fast.Visit(x.station, x.base, x.station)
		x.station.RestartWith(func(*config.Config) { x.station.RemoveTree("/node/store/gossip") })
		restore()
		x.slow.Visit(x.base, x.station)
		time.Sleep(3 * time.Second)
		x.slow.Visit(x.station, x.base)
		time.Sleep(3 * time.Second)
		if file := x.base.GetFile("event"); file.State != fleet.FileDelivered || file.SHA256 == "" {
			x.Errorf("the base lists %+v, expected a delivered file with its hash", file)
		}
	})
}

func TestResendFetchesAnExpiredFileThatNoCatalogueNames(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		var ids []string
		for index := range 1100 {
			ids = append(ids, x.sendText(fmt.Sprint("frame-", index), "1"))
		}
		x.expireFiles(ids...)
		x.fast.Visit(x.station, x.base)
		x.changeRequests(api.RequestResend, "frame-0")
		x.answerRequests()
		x.expectOutput("frame-0", "1")
	})
}

func TestFulfilledRequestsEnd(t *testing.T) {
	runBothCases(t, "isExpired", func(x restoreFleet, isExpired bool) {
		if id := x.sendText("event", "1"); isExpired {
			x.expireFiles(id)
		}
		x.fast.Visit(x.station, x.base)
		x.changeRequests(api.RequestResend, "event")
		x.answerRequests()
		if rows := x.changeRequests(api.RequestList, ""); len(rows) > 0 {
			x.Errorf("open requests are %+v, expected none", rows)
		}
		x.base.GetCore().Node.WithState(func(state *node.State) {
			if count := state.Ledger.ResendRequested().Len(); count > 0 && !isExpired {
				x.Errorf("the base still publishes %d requests, expected none", count)
			}
		})
	})
}

func (x restoreFleet) restoreAfterRequest(carriers ...*roletest.Node) {
	x.expireFiles(x.sendText("event", "1"))
	x.fast.Visit(x.station, x.base)
	restore := x.backUpNode(x.base)
	x.changeRequests(api.RequestResend, "event")
	for _, carrier := range carriers {
		carrier.Visit(x.base)
	}
	restore()
	x.base.Restart()
	x.answerRequests()
	x.confirmBase(api.Confirmation{})
	x.answerRequests()
	x.expectOutput("event", "1")
}

func TestRestoredBaseKeepsARequestThatARelayHas(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) { x.restoreAfterRequest(x.fast) })
}

// restoreBehindCarrier restores the base while only x.slow has its request. x.slow hears of the new run from x.fast,
// and meets the base after beforeReturn.
func (x restoreFleet) restoreBehindCarrier(beforeReturn func()) {
	x.expireFiles(x.sendText("event", "1"), x.sendText("other", "2"))
	x.fast.Visit(x.station, x.base)
	restore := x.backUpNode(x.base)
	x.changeRequests(api.RequestResend, "event")
	x.slow.Visit(x.base)
	restore()
	x.base.Restart()
	x.fast.Visit(x.base, x.slow)
	beforeReturn()
	x.slow.Visit(x.base)
	x.answerRequests()
	x.confirmBase(api.Confirmation{})
	x.answerRequests()
	x.expectOutput("event", "1")
}

func TestRelayReturnsARequestAfterItHasHeardOfTheRestoredBase(t *testing.T) {
	runBothCases(t, "isRelayRestarted", func(x restoreFleet, isRelayRestarted bool) {
		x.restoreBehindCarrier(func() {
			if isRelayRestarted {
				x.slow.Restart()
			}
		})
	})
}

func TestRestoredBaseAddsAReturnedRequestToItsOwn(t *testing.T) {
	knownbug.Expect(t, "I9", `expected "1"`)
	runRestoreTest(t, func(x restoreFleet) {
		x.restoreBehindCarrier(func() { x.changeRequests(api.RequestResend, "other") })
	})
}

func TestRestoredBaseKeepsARequestThatNoRelayHas(t *testing.T) {
	knownbug.Expect(t, "I9", `expected "1"`)
	runRestoreTest(t, func(x restoreFleet) { x.restoreAfterRequest() })
}
