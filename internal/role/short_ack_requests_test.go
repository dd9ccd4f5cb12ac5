package role_test

import (
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/role/roletest"
)

func TestShortAckOfANewerRunKeepsTheRequests(t *testing.T) {
	nodes := roletest.NewFleet(t)
	base, station := nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e9)
	relay := nodes.StartNode("relay", fleet.RoleRelay, 1e9)
	id, err := manifest.ParseFileID(station.Send("frame", 1000, api.SendOptions{}).ID)
	if err != nil {
		t.Fatal(err)
	}
	base.GetCore().Node.ChangeResendRequests(custody.NewIDSet(id), custody.IDSet{})
	relay.Visit(base, station)
	base.Restart()
	var message []byte
	base.GetCore().Node.WithState(func(state *node.State) {
		state.Scheduler.Publish(state.Now())
		message, err = state.Ledger.ExportShortAck(id.Station, state.Now(), custody.MaxShortAckBytes)
	})
	if err == nil {
		_, err = role.ImportShortAckForTest(station.GetCore(), t.Context(), message)
	}
	if err != nil || !station.GetCore().Node.IsResendRequested(id) {
		t.Errorf("the station has lost the request for %s (error %v)", id, err)
	}
}
