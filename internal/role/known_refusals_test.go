package role_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/knownbug"
	"courier/internal/role/roletest"
	"courier/internal/storage/vfs"
)

func TestRevokedStationWithoutCoverageCompletesNoDay(t *testing.T) {
	knownbug.Expect(t, "J2", "State:complete")
	f := newCompleteFleet(t)
	revocation := identity.Revocation{Node: fleet.ComputeNodeID("south"), Generation: 1}
	f.mergeProfileWithoutCoverage(revocation.Node)
	record := custody.NewFact(fleet.Authority, &custody.Revocation{Node: revocation.Node, Statement: revocation.Encode()}, f.GetFleetKey())
	_, err := f.base.GetCore().Node.MergeRecords(record)
	f.requireSuccess(err)
	f.expectDay(f.base, 1, api.DayUnknown)
}

func TestRefusalIsDurableWhenSendReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		nodes.StartNode("base", fleet.RoleBase, 1<<30)
		north := nodes.StartNode("north", fleet.RoleStation, 100_000)
		north.Send("first", 60_000, api.SendOptions{})
		synctest.Wait()
		_, err := north.AcceptFile(t.Context(), api.Source{SourcePath: "/input", Path: "second"}, api.SendOptions{Priority: "normal"}, func(int64) {})
		if !errors.Is(err, api.ErrQuotaExceeded) {
			t.Fatalf("AcceptFile = %v, expected ErrQuotaExceeded", err)
		}
		if saved, err := vfs.ReadFile(north.Disk.Crash(nil), "/node/store/station/refusals"); !bytes.Contains(saved, []byte("second")) {
			t.Errorf("a crash loses the refusal (error %v)", err)
		}
	})
}
