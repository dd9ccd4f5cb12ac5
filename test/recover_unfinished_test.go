package test

import (
	"os"
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
)

func TestRecoverReplacesARevokedKey(t *testing.T) {
	t.Parallel()
	p := startProcedure(t)
	p.sendFile("first", 1000)
	p.requireDelivery()
	p.base.MustRun("revoke", p.station.Name, "--fleet", p.fleet.Directory, "--keep-known-files")
	p.runRecover(p.station, 1, "(?s)has revoked.*--approve new-key", "--fleet", p.fleet.Directory)
	p.station.Stop()
	p.runRecover(p.station, 0, "enrolled station", "--fleet", p.fleet.Directory, "--approve", "new-key")
	p.station.Start()
	p.sendFile("second", 1000)
	p.requireDelivery()
	p.runRecover(p.station, 0, "done", "--fleet", p.fleet.Directory)
}

func TestRecoverLeavesForeignDirectoriesInTheStore(t *testing.T) {
	t.Parallel()
	p := startProcedure(t)
	p.station.Stop()
	p.runBlock(p.station, `mkdir "$NODE/store/instrument" && rm -r "$NODE/store/station" && echo damaged > "$NODE/store/station"`)
	p.runRecover(p.station, 0, "created the store", "--approve", "replace-store")
	p.runBlock(p.station, `test -d "$NODE/store/instrument"`)
}

func TestRecoverIsUnfinishedWhileADamagedFileBlocksItsPath(t *testing.T) {
	t.Parallel()
	p := startProcedure(t)
	p.sendFile("table", 10_000)
	p.requireDelivery()
	destination := p.base.GetDeliveredPath(p.station.Name, "table")
	requireSuccess(t, os.Truncate(destination, 100))
	requireSuccess(t, os.WriteFile(filepath.Join(p.sourceDirectory, "table"), []byte("second version"), 0o600))
	p.station.Send("--root", p.sourceDirectory, p.sourceDirectory)
	clitest.WaitUntil(p, "the second version is delivered", func() bool {
		makeRoundTrip(p.relay, p.station, p.base)
		return p.base.GetStatus().DeliveredFiles == 2
	})
	p.runRecover(p.base, 1, "out of the output directory")
	requireSuccess(t, os.Remove(destination))
	p.base.MustRun("request", "resend", "table")
	clitest.WaitUntil(p, "the path has the second version", func() bool {
		makeRoundTrip(p.relay, p.station, p.base)
		content, _ := os.ReadFile(destination) // It does not exist at first.
		return string(content) == "second version"
	})
	p.finishBaseRecovery()
}
