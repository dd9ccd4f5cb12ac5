package role_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

func TestStationHearsOfAnAddedHookWithoutItsStatement(t *testing.T) {
	for name, carryNews := range map[string]func(t *testing.T, base, station *role.Core) error{
		"short ack": func(t *testing.T, base, station *role.Core) (err error) {
			var message []byte
			base.Node.WithState(func(state *node.State) {
				message, err = state.Ledger.ExportShortAck(station.Identity.ID, state.Now(), custody.DefaultShortAckBytes)
			})
			_, importErr := role.ImportShortAckForTest(station, t.Context(), message)
			return errors.Join(err, importErr)
		},
		"records without the statement": func(_ *testing.T, base, station *role.Core) error {
			var records []*custody.Record
			base.Node.WithState(func(state *node.State) { records = slices.Collect(state.Ledger.Records()) })
			_, err := station.Node.MergeRecords(slices.DeleteFunc(records, func(record *custody.Record) bool { return record.Body.Kind() == custody.KindArchival })...)
			return errors.Join(err, station.Node.Flush())
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := roletest.NewFleet(t)
				base, station := nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e9)
				relay := nodes.StartNode("relay", fleet.RoleRelay, 1e9)
				relay.Visit(base, station)
				base.SetDeliveryHook(func(map[string]string) error { return errors.New("the uplink is down") })
				station.Send("frame", 1000, api.SendOptions{})
				relay.Visit(station, base)
				if err := carryNews(t, base.GetCore(), station.GetCore()); err != nil {
					t.Fatal(err)
				}
				station.Restart()
				spools, err := station.Disk.ReadDir("/node/store/station/spool")
				if state := station.GetFile("frame").State; state != fleet.FileDelivered || len(spools) != 1 {
					t.Errorf("the file is %s with %d spool files (error %v), expected delivered with 1", state, len(spools), err)
				}
			})
		})
	}
}
