package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

const (
	// backlogFileCount exceeds the files that travel alone, so that later ones become members of bundles.
	backlogFileCount = 700
	backlogFileBytes = 1000
)

func (f *linkFleet) sendBacklog(name string) {
	directory := filepath.Join(f.t.TempDir(), name)
	for index := range backlogFileCount {
		clitest.WriteRandomFile(f.t, filepath.Join(directory, fmt.Sprintf("%03d", index)), backlogFileBytes)
	}
	f.station.Send("--priority", "bulk", directory)
}

func TestUrgentFileLeavesByLinkDespiteABacklogOfBundles(t *testing.T) {
	for name, dialInterval := range map[string]*config.Duration{"connected": nil, "dialed hourly": {Duration: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			f := newLinkFleet(t)
			f.configureLink(scheduler.MinPriorityUrgent, 1_000_000, dialInterval).Start().Wait(api.ConditionContactDone)
			f.sendBacklog("raw")
			if dialInterval != nil { // Members that the link does not carry must not keep it connected.
				clitest.WaitUntil(t, "the station hangs up", func() bool { return strings.Contains(f.station.ReadLog(), "hung up") })
			}
			directory := t.TempDir()
			f.station.Send("--priority", "urgent",
				clitest.WriteRandomFile(t, filepath.Join(directory, "video"), 2_000_000), clitest.WriteRandomFile(t, filepath.Join(directory, "event"), 1000))
			f.waitForState("event", fleet.FileDelivered)
		})
	}
}

func TestMembersCloseDuringAContactOverALinkThatCarriesThem(t *testing.T) {
	f := newLinkFleet(t)
	f.configureLink(scheduler.MinPriorityNormal, 100_000_000, nil).Start().Wait(api.ConditionContactDone)
	f.sendBacklog("raw")
	f.sendFile("frame", "normal", 1000)
	f.waitForState("frame", fleet.FileDelivered)
	if count := f.base.GetStatus().DeliveredFiles; count != 1 {
		t.Errorf("%d files are delivered, expected no bulk file", count)
	}
}

func TestLinkCarriesOnlyTheExpeditedMembersOfABundle(t *testing.T) {
	f := newLinkFleet(t)
	f.configureLink(scheduler.MinPriorityUrgent, 10_000_000, nil).Start()
	f.sendBacklog("earlier") // Every file of the next one is then a member.
	f.sendBacklog("raw")
	f.station.MustRun("connect", f.proxy.address) // The start of a contact closes the bundle.
	f.station.Wait(api.ConditionContactDone)
	f.base.MustRun("request", "expedite", "--standing", "ridge/raw/[4-6]*")
	clitest.WaitUntil(t, "300 files are delivered", func() bool { return f.station.GetStatus().DeliveredFiles >= 300 })
	f.station.Wait(api.ConditionContactDone)
	if count := f.base.GetStatus().DeliveredFiles; count != 300 {
		t.Errorf("%d files are delivered, expected 300", count)
	}
}

func TestFirstLimitedContactSeparatesUrgentMembers(t *testing.T) {
	f := newLinkFleet(t)
	f.station.Start()
	f.sendBacklog("raw")
	f.sendFile("video", "urgent", 2_000_000)
	f.sendFile("event", "urgent", 1000)
	f.station.MustRun("connect", "--min-priority", "urgent", "--max-bytes-per-day", "1MB", "--hang-up", f.proxy.address)
	f.waitForState("event", fleet.FileDelivered)
}
