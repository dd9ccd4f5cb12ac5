package station_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role/roletest"
	"courier/internal/station"
)

func TestCrashAfterAnAckOnAFullDiskLosesNoSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		base, sender := nodes.StartNode("base", fleet.RoleBase, 1e9), nodes.StartNode("station", fleet.RoleStation, 1e9)
		relay := nodes.StartNode("relay", fleet.RoleRelay, 1e9)
		relay.Visit(base, sender)
		file := sender.Send("frame", 100_000, api.SendOptions{})
		sender.Restart() // which syncs the index
		relay.Visit(sender, base)
		synctest.Wait()

		var facts []*custody.Record
		relay.GetCore().Node.WithState(func(state *node.State) { facts = append(facts, state.Ledger.Facts()...) })
		sender.Disk.SetCapacity(1)
		defer sender.Disk.SetCapacity(1e9)
		if _, err := sender.GetCore().Node.MergeRecords(facts...); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()

		options := sender.GetCore().Options
		disk := sender.Disk.Crash(rand.New(rand.NewPCG(1, 1)))
		disk.SetCapacity(1e9)
		options.FS = disk
		restarted, err := station.Open(options)
		if err != nil {
			t.Fatal(err)
		}
		defer restarted.Node.Close()
		restarted.Node.FlushStart()
		err = restarted.ListFiles(t.Context(), api.FileQuery{Pattern: api.Path(file.ID)}, func(listed api.File) error {
			file = listed
			return nil
		})
		if err != nil || file.State != fleet.FileDelivered {
			t.Errorf("the file is %s (error %v), expected delivered", file.State, err)
		}
	})
}
