package base_test

import (
	"fmt"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
)

func TestAnnouncedFileHasAnExpectedArrival(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	home, station := nodes.StartNode("base", fleet.RoleBase, 1<<30), nodes.StartNode("station", fleet.RoleStation, 1<<30)
	truck, messenger := nodes.StartNode("truck", fleet.RoleRelay, 1<<30), nodes.StartNode("messenger", fleet.RoleRelay, 1<<30)
	station.MarkRelay(messenger, custody.RelayRetired) // It carries news and no piece.
	for hours := range time.Duration(9) {
		station.Send(fmt.Sprint("earlier-", int(hours)), 1000, api.SendOptions{})
		truck.Visit(station)
		nodes.Clock.Advance((6 + hours) * time.Hour)
		truck.Visit(home)
	}
	station.Send("data", 1000, api.SendOptions{})
	truck.Visit(station)
	messenger.Visit(station)
	nodes.Clock.Advance(2 * time.Hour)
	messenger.Visit(home)
	for range 2 {
		roletest.WaitUntil(t, "the estimate follows the latencies of 6 to 14 h and the gaps of 7 to 14 h", func() bool {
			estimate := home.GetFile("data").Arrival
			return estimate != nil && estimate.FormatWait(nodes.Clock.Now()) == "expected in 8 h (80%: 5 h to 12 h)"
		})
		home.Restart()
	}
}

func TestNoFileIsExpectedBeforeTheOnlyTruckReturns(t *testing.T) {
	t.Parallel()
	nodes := roletest.NewFleet(t)
	home, station := nodes.StartNode("base", fleet.RoleBase, 1<<30), nodes.StartNode("station", fleet.RoleStation, 1<<30)
	truck := nodes.StartNode("truck", fleet.RoleRelay, 1<<30)
	driveRoundTrip := func(path string, waitAtStation time.Duration) {
		nodes.Clock.Advance(9*time.Hour - waitAtStation)
		station.Send(path, 1000, api.SendOptions{})
		nodes.Clock.Advance(waitAtStation)
		truck.Visit(station)
		nodes.Clock.Advance(3 * time.Hour)
		truck.Visit(home)
	}
	for trip := range 9 {
		driveRoundTrip(fmt.Sprint("earlier-", trip), time.Duration(1+trip)*20*time.Minute)
	}
	station.MarkRelay(truck, custody.RelayRetired) // It takes the catalogue and no piece, as in a cut contact.
	driveRoundTrip("data", 0)
	home.Restart() // Discards the model of the previous contact.
	var estimate *api.Arrival
	roletest.WaitUntil(t, "the file has an estimate", func() bool {
		estimate = home.GetFile("data").Arrival
		return estimate != nil
	})
	if wait, expected := estimate.FormatWait(nodes.Clock.Now()), "expected in 12 h (80%: 12 h to 12 h)"; wait != expected {
		t.Errorf("the file is %s, but the truck is %s", wait, expected)
	}
}
