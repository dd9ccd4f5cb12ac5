package role_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/relay"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

// lostStoreFleet has a station that has lost its store and one file, of which only holder has pieces.
type lostStoreFleet struct {
	t                             *testing.T
	base, station, holder, second *roletest.Node
	*roletest.Fleet
}

func newLostStoreFleet(t *testing.T, holderQuotaBytes int64) *lostStoreFleet {
	f := &lostStoreFleet{t: t, Fleet: roletest.NewFleet(t)}
	f.base, f.station = f.StartNode("base", fleet.RoleBase, 1<<30), f.StartNode("north", fleet.RoleStation, 1<<30)
	f.holder, f.second = f.StartNode("holder", fleet.RoleRelay, holderQuotaBytes), f.StartNode("second", fleet.RoleRelay, 1<<30)
	f.holder.Visit(f.station, f.base, f.station)
	f.second.Visit(f.station, f.base, f.station)
	messenger := f.StartNode("messenger", fleet.RoleRelay, 1)
	f.station.Send("trace", 3_000_000, api.SendOptions{})
	messenger.Visit(f.station) // It carries the catalogue, and no news of the holder's pieces.
	f.holder.Visit(f.station)
	f.station.ReplaceStationStore()
	messenger.Visit(f.station)
	f.station.MarkRelay(messenger, custody.RelayLost)
	return f
}

func (f *lostStoreFleet) expectUnrecoverable(expected bool) {
	f.t.Helper()
	var results []api.Recoverability
	err := f.station.Service.(*station.Service).ListRecoverability(f.t.Context(), api.Empty{}, func(result api.Recoverability) error {
		results = append(results, result)
		return nil
	})
	if err != nil || len(results) != 1 || results[0].IsUnrecoverable != expected {
		f.t.Fatalf("ListRecoverability = %+v, %v; expected one file with IsUnrecoverable %t", results, err, expected)
	}
}

func TestPiecesCopiedAfterAReportKeepTheirFile(t *testing.T) {
	f := newLostStoreFleet(t, 1<<30)
	f.expectUnrecoverable(false)
	f.second.Visit(f.station, f.base, f.station, f.holder)
	if len(f.second.QueryFiles(api.FileQuery{})) != 1 {
		t.Fatal("the second relay has not copied the file")
	}
	f.holder.RestartWith(func(*config.Config) {
		f.holder.RemoveTree("/node/store")
		if err := relay.Initialize(f.holder.Disk, "/node"); err != nil {
			t.Fatal(err)
		}
	})
	for range 3 {
		f.holder.Visit(f.station, f.base, f.station)
		f.expectUnrecoverable(false)
	}
	f.second.Visit(f.base)
	roletest.WaitUntil(t, "the file is delivered", func() bool { return f.base.GetFile("trace").State == fleet.FileDelivered })
}

func TestIncompleteFileIsUnrecoverableAfterTwoQueries(t *testing.T) {
	f := newLostStoreFleet(t, 1_000_000)
	for range 2 {
		f.expectUnrecoverable(false)
		f.station.Restart()
		f.holder.Visit(f.station)
		f.holder.Restart()
		f.second.Visit(f.station, f.base, f.station)
	}
	f.expectUnrecoverable(true)
	f.station.Restart()
	f.expectUnrecoverable(true)
}

func TestRelayOfAnotherStationAnswersThroughTheBase(t *testing.T) {
	f := newLostStoreFleet(t, 1_000_000)
	south, distant := f.StartNode("south", fleet.RoleStation, 1<<30), f.StartNode("distant", fleet.RoleRelay, 1<<30)
	distant.Visit(f.base)
	f.second.Visit(f.base, f.station)
	distant.Visit(south, f.base)
	for range 2 {
		f.expectUnrecoverable(false)
		f.holder.Visit(f.station, f.base, f.station)
		f.second.Visit(f.station)
		f.expectUnrecoverable(false)
		distant.Visit(f.base)
		f.second.Visit(f.base, f.station)
	}
	f.expectUnrecoverable(true)
}

func TestRelayThatReturnsToServiceRestartsTheCount(t *testing.T) {
	f := newLostStoreFleet(t, 1<<30)
	f.station.MarkRelay(f.holder, custody.RelayLost)
	for range 2 {
		f.expectUnrecoverable(false)
		f.second.Visit(f.station, f.base, f.station)
	}
	f.expectUnrecoverable(true)
	f.station.Restart()
	f.station.MarkRelay(f.holder, custody.RelayActive)
	for range 3 {
		f.expectUnrecoverable(false)
		f.second.Visit(f.station, f.base, f.station)
	}
}
