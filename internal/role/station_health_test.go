package role_test

import (
	"context"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/node"
)

func TestRefusalDuringAContactReachesThePeer(t *testing.T) {
	f := newRecorderFleet(t, config.Watch{})
	f.writeOversizeFile("/event")
	f.station.Monitor.ListContacts = func() ([]api.Contact, api.Traffic) { return []api.Contact{{Peer: "truck"}}, api.Traffic{} }
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() { f.station.Monitor.Run(ctx); close(ended) }()
	defer func() { cancel(); <-ended }()
	defer f.truck.Connect(f.station)()
	f.sendRefusedFile("/event", "event")
	refusedCount := 0
	for deadline := time.Now().Add(40 * time.Second); refusedCount == 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		f.truck.GetCore().Node.WithState(func(state *node.State) {
			refusedCount = state.Ledger.GetHealth(fleet.ComputeNodeID("north")).Backlog.RefusedFiles
		})
	}
	if refusedCount != 1 {
		t.Errorf("RefusedFiles = %d before the periodic report, expected 1", refusedCount)
	}
}
