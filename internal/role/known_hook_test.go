package role_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

// A relay of release 0.2.0 sends acks before profiles, and carries no statement of the base.
func TestStationKeepsItsCopyIfOnlyAcksFollowAnAddedHook(t *testing.T) {
	knownbug.Expect(t, "A5", "delivered with 0 spool files")
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		base, station := nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e9)
		relay := nodes.StartNode("relay", fleet.RoleRelay, 1e9)
		relay.Visit(base, station)
		base.SetDeliveryHook(func(map[string]string) error { return errors.New("the uplink is down") })
		station.Send("frame", 1000, api.SendOptions{})
		relay.Visit(station, base)
		var records []*custody.Record
		base.GetCore().Node.WithState(func(state *node.State) { records = slices.Collect(state.Ledger.Records()) })
		acks := slices.DeleteFunc(records, func(record *custody.Record) bool { return record.Body.Kind() != custody.KindAck })
		_, err := station.GetCore().Node.MergeRecords(acks...)
		if err := errors.Join(err, station.GetCore().Node.Flush()); err != nil {
			t.Fatal(err)
		}
		station.Restart()
		spools, err := station.Disk.ReadDir("/node/store/station/spool")
		if len(spools) != 1 {
			t.Errorf("the file is %s with %d spool files (error %v), expected 1", station.GetFile("frame").State, len(spools), err)
		}
	})
}
