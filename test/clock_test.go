package test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/clitest"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/scenario"
	"courier/internal/vfs"
)

// unsetClock starts at 1970, as on a computer without a real-time clock.
type unsetClock struct{ clock.Source }

func (c unsetClock) Now() time.Time { return time.Unix(0, 0).Add(c.Uptime()) }

// startWithUnsetClock runs node's daemon in the test process until the test ends.
func startWithUnsetClock(t *testing.T, node *clitest.Node) {
	settings := config.Default()
	settings.Listen, settings.Discovery = "127.0.0.1:0", false
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- daemon.Run(ctx, daemon.Options{
			Directory: node.Directory, Config: settings, FS: vfs.OS, Clock: unsetClock{clock.System}, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() {
		cancel()
		requireSuccess(t, <-result)
	})
	node.Wait(api.ConditionReady)
}

func TestEmptiedStationWithAnUnsetClockSupersedesItsEarlierVersions(t *testing.T) {
	t.Parallel()
	station, relay, base := startChain(t)
	source := t.TempDir()
	grownBefore, grownAfter := clitest.WriteRandomFile(t, source+"/before", 1000), clitest.WriteRandomFile(t, source+"/after", 1000)
	station.Send("--root", source, source)
	makeRoundTrip(relay, station, base)
	clitest.WriteRandomFile(t, grownBefore, 2000)
	station.Kill()
	requireSuccess(t, os.RemoveAll(filepath.Join(station.Directory, daemon.StoreDirectoryName)))
	station.MustRun("init", "store")
	startWithUnsetClock(t, station)

	station.Send("--root", source, grownBefore) // before any contact, so only its modification time orders it
	station.Visit(relay)
	requireSuccess(t, os.Chtimes(clitest.WriteRandomFile(t, grownAfter, 2000), time.Time{}, time.Unix(60, 0)))
	station.Send("--root", source, grownAfter) // only the relay's contact history orders it
	station.Visit(relay)
	relay.Visit(base)

	clitest.CompareTrees(t, base.GetDeliveredPath("station", ""), source)
}

func TestRelaysDeliverWithClocksAt1970And2099(t *testing.T) {
	t.Parallel()
	const yearSeconds = 365.25 * 24 * 3600
	s := newShuttleScenario(1, 800e3, 800e3, 800e3) // Each relay has to carry one file.
	s.Faults = []scenario.Fault{
		{TimeSeconds: 0, Node: shuttleRelay, Kind: scenario.FaultClockSkew, Value: -57 * yearSeconds},
		{TimeSeconds: 0, Node: shuttleRelay + 1, Kind: scenario.FaultClockSkew, Value: 72 * yearSeconds},
		{TimeSeconds: 3050, Node: shuttleRelay + 2, Kind: scenario.FaultClockSkew, Value: 72 * yearSeconds},
		{TimeSeconds: 3550, Node: shuttleRelay + 2, Kind: scenario.FaultClockSkew, Value: -99 * yearSeconds},
	}
	emulateScenario(t, s, len(s.Files), "--policy", "first")
}
