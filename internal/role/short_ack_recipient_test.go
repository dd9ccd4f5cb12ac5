package role_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

func TestOnlyItsStationImportsAnEmptyShortAck(t *testing.T) {
	nodes := roletest.NewFleet(t)
	base, station := nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e9)
	base.Visit(station)
	for name, isAccepted := range map[string]bool{"station": true, "other": false} {
		var message []byte
		var err error
		base.GetCore().Node.WithState(func(state *node.State) {
			message, err = state.Ledger.ExportShortAck(fleet.ComputeNodeID(name), state.Now(), custody.DefaultShortAckBytes)
		})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := role.ImportShortAckForTest(station.GetCore(), t.Context(), message); (err == nil) != isAccepted {
			t.Errorf("the import of the short ack for %q returned %v, expected success: %t", name, err, isAccepted)
		}
	}
}
