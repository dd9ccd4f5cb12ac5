package node_test

import (
	"bytes"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestRelaySavesACertificateBeforeThePiecesOfItsStation(t *testing.T) {
	const ledgerPath = "/node/store/gossip/records.log"
	nodes := roletest.NewFleet(t)
	station, relay := nodes.StartNode("station", fleet.RoleStation, 1e9), nodes.StartNode("relay", fleet.RoleRelay, 1e9)
	var commitCount atomic.Int64
	relay.InjectFaults(func(op vfs.Op, path string) error {
		if op == vfs.OpWrite && path == ledgerPath {
			time.Sleep(50 * time.Millisecond)
		}
		if op == vfs.OpSync && filepath.Ext(path) == ".pack" {
			commitCount.Add(1)
			if ledger, err := vfs.ReadFile(relay.Disk, ledgerPath); !bytes.Contains(ledger, station.GetCore().Identity.DER) {
				t.Errorf("%s is synced while the ledger lacks the certificate of the station (error %v)", path, err)
			}
		}
		return nil
	})
	station.Send("event", 10, api.SendOptions{})
	relay.Visit(station)
	if commitCount.Load() == 0 {
		t.Error("no pack was synced, expected at least one")
	}
}
