package release

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
)

// lockAddressName names the file with a loopback address that one test at a time holds, because the members' are fixed.
const lockAddressName = "lock-address"

func (f deltaFleet) openOtherMembers() []*clitest.Node {
	open := func(name string) *clitest.Node { return clitest.OpenNode(f.t, name, filepath.Join(f.directory, name)) }
	return []*clitest.Node{open("second"), open("third")}
}

// TestWriteGroupSnapshot stops a base group of which one member is behind.
func TestWriteGroupSnapshot(t *testing.T) {
	f := enrollSnapshotFleet(t)
	f.sendFile(announcedFile)
	f.makeRoundTrip(f.truck)
	f.base.Configure(func(settings *config.Config) {
		settings.GroupListen, settings.DeliveryHook = clitest.NewFixedAddress(t), nil
	}).Stop()
	f.base.Start()
	others := f.openOtherMembers()
	for _, member := range others {
		f.base.MustRun("group", "add", member.Directory, "--fleet", filepath.Join(f.directory, "fleet"), "--name", member.Name, "--address", clitest.NewFixedAddress(t))
		member.Start()
	}
	clitest.WaitForGroup(t, f.base, others[0], others[1])
	f.sendSmallFiles("everywhere")
	f.base.Address = f.base.GetStatus().ListenAddress // The base has listened again as a member.
	f.station.Connect(f.base)
	f.station.Wait(api.ConditionDelivered)
	if leader := clitest.WaitForGroup(t, f.base, others[0], others[1]); leader == others[1] {
		t.Fatalf("%s leads, expected it to follow", leader.Name)
	}

	others[1].Kill()
	f.sendSmallFiles("missed")
	f.sendFile(cutFile)
	f.station.Wait(api.ConditionDelivered)
	f.station.Disconnect(f.base)
	f.sendFile(queuedFile)
	requireSuccess(t, os.WriteFile(filepath.Join(f.directory, lockAddressName), []byte(clitest.NewFixedAddress(t)), 0o644))
	f.saveSnapshot("group", others[0])
}

func TestReleasedGroupContinuesFromItsLogs(t *testing.T) {
	t.Parallel()
	f := extractFleetInPlace(t, getSnapshotPath("0.5.0", "group"))
	lockAddress, err := os.ReadFile(filepath.Join(f.directory, lockAddressName))
	requireSuccess(t, err)
	clitest.WaitUntil(t, "no other test uses the members' addresses", func() bool {
		lock, err := net.Listen("tcp", string(lockAddress))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	members := append(f.openOtherMembers(), f.base)
	for _, member := range members {
		t.Cleanup(member.Start().Kill) // before the lock ends
	}
	leader := clitest.WaitForGroup(t, members...)
	f.station.Start("--peer", leader.GetStatus().ListenAddress)
	f.station.Wait(api.ConditionDelivered)

	files := f.listSnapshotFiles("")
	for _, member := range members {
		waitForSnapshotFiles(t, member, files)
		if count := len(clitest.SummarizeTree(t, member.GetDeliveredPath("", ""))); count != len(files) {
			t.Errorf("%s has %d files, expected %d", member.Name, count, len(files))
		}
		if log := member.ReadLog(); strings.Contains(log, "has no state of its own") {
			t.Errorf("%s has discarded its log:\n%s", member.Name, log)
		}
	}
	f.checkEvents(files)
}
