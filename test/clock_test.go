package test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/evaluation/scenario"
	"courier/internal/storage/vfs"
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
	fleet := clitest.NewFleet(t)
	base, station, relays := fleet.Base.Start(), fleet.AddNode("station", "station").Start(), startRelays(fleet, 2)
	relay, slowRelay := relays[0], relays[1]
	source := t.TempDir()
	writeVersion := func(name string, sizeBytes int64, modTime time.Time) string {
		path := clitest.WriteRandomFile(t, filepath.Join(source, name), sizeBytes)
		requireSuccess(t, os.Chtimes(path, time.Time{}, modTime))
		return path
	}
	now, unsetTime := time.Now(), time.Unix(60, 0)
	station.Send(writeVersion("dated", 1000, now), writeVersion("before-contact", 1000, now), writeVersion("after-contact", 1000, now),
		writeVersion("future", 1000, now.AddDate(5, 0, 0)))
	makeRoundTrip(relay, station, base)
	station.Send(writeVersion("overtaken", 1000, now))
	slowRelay.Visit(station)
	station.Kill()
	requireSuccess(t, os.RemoveAll(filepath.Join(station.Directory, daemon.StoreDirectoryName)))
	station.MustRun("init", "store")
	startWithUnsetClock(t, station)

	station.Send(writeVersion("dated", 2000, time.Now()), writeVersion("before-contact", 2000, unsetTime),
		writeVersion("future", 2000, time.Now()), writeVersion("overtaken", 2000, unsetTime))
	station.Visit(relay)
	station.Send(writeVersion("after-contact", 2000, unsetTime))
	station.Visit(relay)
	relay.Visit(base)
	slowRelay.Visit(base)

	clitest.CompareTrees(t, base.GetDeliveredPath("station", ""), source)
}

func TestRelaysDeliverWithClocksAt1970And2099(t *testing.T) {
	t.Parallel()
	const yearSeconds = 365.25 * 24 * 3600
	for name, step := range map[string]scenario.Fault{
		"1970 from the start":               {TimeSeconds: 0, Value: -57 * yearSeconds},
		"2099 from the start":               {TimeSeconds: 0, Value: 72 * yearSeconds},
		"2099 during the station's contact": {TimeSeconds: 1050, Value: 72 * yearSeconds},
		"1970 during the base's contact":    {TimeSeconds: 1550, Value: -57 * yearSeconds},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShuttleScenario(1, 800e3)
			s.Nodes = s.Nodes[:shuttleRelay+1]
			s.Contacts = slices.DeleteFunc(s.Contacts, func(c scenario.Contact) bool { return c.NodeB != shuttleRelay })
			step.Node, step.Kind = shuttleRelay, scenario.FaultClockSkew
			s.Faults = []scenario.Fault{step}
			emulateScenario(t, s, 1)
		})
	}
}
