package test

import (
	"os"
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

func TestRevokeFindsKeysThatTheFleetBackupLacks(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base := testFleet.Base.Start()
	testFleet.AddNode("truck", "relay")
	backupDirectories := []string{filepath.Join(t.TempDir(), "fleet"), filepath.Join(t.TempDir(), "fleet")}
	for _, directory := range backupDirectories {
		requireSuccess(t, os.CopyFS(directory, os.DirFS(testFleet.Directory)))
	}
	stolen := testFleet.AddNode("truck", "relay", "--replace").Start()
	stolen.Visit(base)

	testFleet.Directory = backupDirectories[0]
	testFleet.AddNode("truck", "relay", "--replace")
	requireExit(t, base.Run("revoke", "truck", "--fleet", testFleet.Directory, "--generation", "1"), 2, "two keys of generation 2")

	testFleet.Directory = backupDirectories[1]
	requireExit(t, base.Run("revoke", "truck", "--fleet", testFleet.Directory), 2, "--generation 2")
	base.MustRun("revoke", "truck", "--fleet", testFleet.Directory, "--generation", "2")
	requireExit(t, stolen.Run("connect", base.Address), 1, "revoked")
	testFleet.AddNode("truck", "relay", "--replace").Start().Visit(base)
}

func TestPiecesOfAReplacedRelayStopCounting(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	destroyed, drone := testFleet.AddNode("truck", "relay").Start(), testFleet.AddNode("drone", "relay", "--quota", "1kB").Start()
	destroyed.Visit(base)
	for range 2 { // The station then knows a later generation of its hints than the base does.
		destroyed.Stop()
		destroyed.Start()
	}
	_, id := sendRandomFile(t, station, "event", "--loss-tolerance", "0")
	destroyed.Visit(station)
	expectFileState(t, station, id, fleet.FileProtected)
	destroyed.Destroy()
	testFleet.AddNode("truck", "relay", "--replace").Start().Visit(base)
	drone.Visit(base)
	drone.Visit(station)
	expectFileState(t, station, id, fleet.FileAccepted)
	station.Stop()
	expectFileState(t, station.Start(), id, fleet.FileAccepted)
}

func TestPushDoesNotLockOutARelayWhoseSpareIsEnrolled(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, truck := testFleet.Base.Start(), testFleet.AddNode("truck", "relay").Start()
	spare := testFleet.AddNode("truck", "relay", "--replace")
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "table"), 100)
	base.MustRun("push", "--fleet", testFleet.Directory, "--to", "truck", source)
	truck.Visit(base)
	spare.Start().Connect(base)
	clitest.WaitUntil(t, "the spare has the push", func() bool {
		_, err := os.Stat(filepath.Join(spare.Directory, "inbox", "table"))
		return err == nil
	})
}
