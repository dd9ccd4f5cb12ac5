package monitor_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

const (
	megabyte = 1 << 20
	day      = 24 * time.Hour
)

// chain is a station, a relay and the base.
type chain struct {
	*roletest.Fleet
	station, relay, base *roletest.Node
}

func startChain(t *testing.T, relayQuotaBytes, baseQuotaBytes int64) chain {
	t.Parallel()
	c := chain{Fleet: roletest.NewFleet(t)}
	c.base = c.StartNode("base", fleet.RoleBase, baseQuotaBytes)
	c.station = c.StartNode("station", fleet.RoleStation, 100*megabyte)
	c.relay = c.StartNode("relay", fleet.RoleRelay, relayQuotaBytes)
	return c
}

// checkDeparture connects the two nodes and checks what each tells its driver.
func checkDeparture(t *testing.T, own, peer *roletest.Node, expectedOwn, expectedPeer api.DepartureState, expectedReason api.Reason) {
	t.Helper()
	defer own.Connect(peer)()
	for side, expectedState := range map[*roletest.Node]api.DepartureState{own: expectedOwn, peer: expectedPeer} {
		status := side.Monitor.GetStatus()
		departure := status.Departure
		isComplete := strings.Contains(departure.Message, "everything is on disk")
		if departure.State != expectedState || departure.ReasonCode != expectedReason || isComplete != (expectedReason == "") {
			t.Errorf("departure of %s = %+v, expected state %s and reason %q", status.Name, departure, expectedState, expectedReason)
		}
	}
}

// checkFile checks that the file list and the status agree about a node's only pending file.
func checkFile(t *testing.T, observer *roletest.Node, expectedState fleet.FileState, expectedReason api.Reason) api.File {
	t.Helper()
	file, status := observer.GetFile("data"), observer.Monitor.GetStatus()
	if file.State != expectedState || file.ReasonCode != expectedReason || file.Reason == "" {
		t.Errorf("%s lists state %s and reason %s (%q), expected %s and %s", status.Name, file.State, file.ReasonCode, file.Reason, expectedState, expectedReason)
	}
	expected := []api.ReasonTotal{{Reason: expectedReason, FileCount: 1, SizeBytes: file.SizeBytes}}
	if !slices.Equal(status.Waiting, expected) || status.PendingFiles != 1 {
		t.Errorf("%s has %d pending files that wait for %v, expected 1 and %v", status.Name, status.PendingFiles, status.Waiting, expected)
	}
	return file
}

func TestStatusWithInventoryHasTheCountsOfAWholeStatus(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	c.station.Send("data", megabyte, api.SendOptions{})
	c.relay.Connect(c.station)()
	listCounts := func(status api.Status) [3]int64 {
		return [3]int64{int64(status.PendingFiles), int64(status.PieceCount), status.UsedBytes}
	}
	for _, observer := range []*roletest.Node{c.station, c.relay} {
		counts, expected := listCounts(observer.Monitor.GetStatusWithInventory()), listCounts(observer.Monitor.GetStatus())
		if counts != expected || counts[0] != 1 {
			t.Errorf("pending files, pieces and used bytes are %v, expected %v with 1 file", counts, expected)
		}
	}
}

func TestOrdinaryDeliveryHasReasonsAndNoWarning(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	c.station.Send("data", megabyte, api.SendOptions{})
	checkFile(t, c.station, fleet.FileAccepted, api.ReasonAtStation)
	checkDeparture(t, c.relay, c.station, api.DepartureDone, api.DepartureDone, "")
	checkFile(t, c.station, fleet.FileAccepted, api.ReasonInTransit)
	checkDeparture(t, c.relay, c.base, api.DepartureDone, api.DepartureDone, "")
	checkDeparture(t, c.relay, c.station, api.DepartureDone, api.DepartureDone, "")
	for _, observer := range []*roletest.Node{c.station, c.relay, c.base} {
		if status := observer.Monitor.GetStatus(); len(status.Waiting)+len(status.Warnings) > 0 || status.DeliveredFiles != 1 {
			t.Errorf("%s has %d delivered files, reasons %v and warnings %v, expected 1 and none", status.Name, status.DeliveredFiles, status.Waiting, status.Warnings)
		}
	}
}

func TestFullBaseIsReportedEverywhere(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	c.base.Disk.SetCapacity(12 * megabyte)
	for index := range 8 {
		c.station.Send(fmt.Sprint("earlier-", index), megabyte, api.SendOptions{})
		c.relay.Visit(c.station, c.base)
	}
	roletest.WaitUntil(t, "the base gives notice", func() bool { return c.base.FindWarning("disk_low") != "" })

	c.station.Send("data", megabyte, api.SendOptions{})
	c.relay.Visit(c.station)
	c.base.Disk.SetCapacity(9 * megabyte)
	checkDeparture(t, c.relay, c.base, api.DepartureBlocked, api.DepartureBlocked, api.ReasonBaseFull)
	c.relay.Visit(c.station)
	for _, observer := range []*roletest.Node{c.base, c.station} {
		checkFile(t, observer, fleet.FileAccepted, api.ReasonBaseFull)
		if message := observer.FindWarning("base_full"); !strings.Contains(message, "data") {
			t.Errorf("warning base_full = %q, expected the file's path", message)
		}
	}

	c.base.Disk.SetCapacity(100 * megabyte)
	checkDeparture(t, c.relay, c.base, api.DepartureDone, api.DepartureDone, "")
	if message := c.base.FindWarning("base_full") + c.base.FindWarning("disk_low"); message != "" {
		t.Errorf("the base still warns %q", message)
	}
}

func TestFullRelaySaysThatFilesRemain(t *testing.T) {
	c := startChain(t, 4*megabyte, 100*megabyte)
	for index := range 6 {
		c.station.Send(fmt.Sprint(index), megabyte, api.SendOptions{})
	}
	checkDeparture(t, c.relay, c.station, api.DepartureDone, api.DepartureBlocked, api.ReasonRelayFull)
	large := c.StartNode("large", fleet.RoleRelay, 100*megabyte)
	large.Visit(c.station)
	checkDeparture(t, large, c.relay, api.DepartureBlocked, api.DepartureDone, api.ReasonRelayFull)
}

func TestMarkedRelaySaysThatItTakesNothing(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	c.station.Send("data", 1000, api.SendOptions{})
	c.station.MarkRelay(c.relay, custody.RelayRetired)
	checkDeparture(t, c.relay, c.station, api.DepartureDone, api.DepartureDone, api.ReasonRelayRetired)
	c.station.MarkRelay(c.relay, custody.RelayLost)
	checkDeparture(t, c.relay, c.station, api.DepartureBlocked, api.DepartureBlocked, api.ReasonRelayLost)
	defer c.relay.Connect(c.base)()
	if departure := c.relay.Monitor.GetStatus().Departure; departure.ReasonCode != api.ReasonRelayLost {
		t.Errorf("departure at the base = %+v, expected the reason %s", departure, api.ReasonRelayLost)
	}
}

func TestVanishedStoreIsAFault(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	defer c.relay.Connect(c.base)()
	directory := role.LocateStore(c.relay.GetCore().Directory, fleet.RoleRelay)
	for _, step := range []struct {
		oldPath, newPath string
		expected         api.DepartureState
	}{{directory, "/unplugged", api.DepartureFault}, {"/unplugged", directory, api.DepartureDone}} {
		if err := c.relay.Disk.Rename(step.oldPath, step.newPath); err != nil {
			t.Fatal(err)
		}
		roletest.WaitUntil(t, "the state is "+string(step.expected), func() bool { return c.relay.Monitor.GetStatus().Departure.State == step.expected })
	}
}

func TestMissingHolderEndsProtection(t *testing.T) {
	for expectedState, loseHolder := range map[api.MemberState]func(chain){
		api.MemberOverdue: func(c chain) { c.Clock.Advance(6 * day) },
		"lost":            func(c chain) { c.station.MarkRelay(c.relay, custody.RelayLost) },
	} {
		t.Run(string(expectedState), func(t *testing.T) {
			c := startChain(t, 100*megabyte, 100*megabyte)
			c.station.Send("data", megabyte, api.SendOptions{LossTolerance: new(0)})
			c.relay.Visit(c.base, c.station)
			checkFile(t, c.station, fleet.FileProtected, api.ReasonInTransit)

			loseHolder(c)
			file := checkFile(t, c.station, fleet.FileAccepted, api.ReasonHoldersMissing)
			if file.DistinctPieces != 0 || len(file.Holders) != 1 || file.Holders[0].State != expectedState {
				t.Errorf("the file has %d distinct pieces and the holders %+v, expected 0 and one that is %s", file.DistinctPieces, file.Holders, expectedState)
			}
			status := c.station.Monitor.GetStatus()
			if status.UnprotectedFiles != 1 || status.ExposedFiles != 1 {
				t.Errorf("the station has %d unprotected and %d exposed files, expected 1 and 1", status.UnprotectedFiles, status.ExposedFiles)
			}
			if holder := status.Fleet[len(status.Fleet)-1]; holder.HeldFiles != 1 || holder.UsedBytes < megabyte*9/10 {
				t.Errorf("%s holds %d files in %d bytes, expected 1 in about 1 MiB", holder.Name, holder.HeldFiles, holder.UsedBytes)
			}
		})
	}
}

func TestFileWithoutProgressIsStalledAtTheBase(t *testing.T) {
	for name, prepareTrip := range map[string]func(c chain, trip int){
		"nothing moves and no time passes": func(chain, int) {},
		"later files overtake it for days": func(c chain, trip int) {
			c.Clock.Advance(day / 2)
			c.station.Send(fmt.Sprint("later-", trip), 1000, api.SendOptions{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChain(t, megabyte/8, 100*megabyte)
			c.station.Send("data", megabyte, api.SendOptions{})
			tripCount := 0
			roletest.WaitUntil(t, "the base warns", func() bool {
				tripCount++
				prepareTrip(c, tripCount)
				c.relay.Visit(c.station, c.base)
				return strings.Contains(c.base.FindWarning("files_stalled"), "data")
			})
			if tripCount < 6 {
				t.Errorf("the base warns after %d trips, expected at least 6", tripCount)
			}
			c.base.Restart()
			if files := c.base.QueryFiles(api.FileQuery{IsStalled: true}); len(files) != 1 || files[0].Path != "data" {
				t.Errorf("stalled files after a restart = %+v, expected data", files)
			}
			c.StartNode("large", fleet.RoleRelay, 100*megabyte).Visit(c.base, c.station, c.base)
			if message := c.base.FindWarning("files_stalled"); message != "" {
				t.Errorf("after the delivery the base warns %q", message)
			}
		})
	}
}

func TestFileThatExceedsTheRelaysIsNamedInAWarning(t *testing.T) {
	c := startChain(t, megabyte/8, 100*megabyte)
	c.station.Send("data", megabyte, api.SendOptions{})
	c.relay.Visit(c.station, c.base, c.station, c.base, c.station, c.base)
	checkFile(t, c.station, fleet.FileAccepted, api.ReasonRelaysTooSmall)
	if message := c.station.FindWarning("relays_too_small"); !strings.Contains(message, "data") {
		t.Errorf("warning relays_too_small = %q, expected the file's path", message)
	}
	if message := c.base.FindWarning("member_unhealthy"); !strings.Contains(message, "relays_too_small") {
		t.Errorf("the base reports %q, expected the station's warning", message)
	}
}

func TestReportFromTheFutureProtectsNothing(t *testing.T) {
	c := startChain(t, 100*megabyte, 100*megabyte)
	c.station.Send("data", megabyte, api.SendOptions{LossTolerance: new(0)})
	c.relay.Visit(c.base)
	c.Clock.Advance(2000 * day)
	c.relay.Visit(c.station)
	checkFile(t, c.station, fleet.FileProtected, api.ReasonInTransit)
	c.Clock.Advance((40 - 2000) * day)
	checkFile(t, c.station, fleet.FileAccepted, api.ReasonHoldersMissing)
}
