package test

import (
	"os"
	"slices"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/fleet"
)

func TestBaseLearnsOfAGrownFileAndASilentInstrument(t *testing.T) {
	r := startRoute(t, &config.Watch{MaxIdleTime: &config.Duration{Duration: time.Second}})
	r.writeFile("day", 1000)
	r.waitForState(fleet.FileAccepted, 1)
	r.runRoundTrip()
	r.station.Stop()
	r.station.Configure(func(settings *config.Config) { settings.Watches[0].SettleTime.Duration = time.Hour })
	grownAt := time.Now().Truncate(time.Second)
	r.requireNoError(os.Symlink(t.TempDir(), r.writeFile("day", 1500)+"-link"))
	r.station.Start()
	clitest.WaitUntil(t, "the growth is exposed and the directory is idle", func() bool {
		return r.station.GetStatus().ExposedBytes == 500 && r.hasWarning("watch_idle")
	})
	clitest.WaitUntil(t, "the base lists the grown file and the link", func() bool {
		r.runRoundTrip()
		return len(r.base.ListFiles("--since", "1h", "--state", "changing")) == 1 && len(r.base.ListFiles("--since", "1h", "--state", "failed")) == 1
	})
	status := r.base.GetStatus()
	if len(status.Instruments) != 1 || status.Instruments[0].Prefix != "data" || status.Instruments[0].NewestFileAt.Before(grownAt) {
		t.Errorf("instruments = %+v, expected data with a file from %s or later", status.Instruments, grownAt)
	}
	if !slices.ContainsFunc(status.Fleet, func(member api.Member) bool { return slices.Contains(member.WarningCodes, "watch_idle") }) {
		t.Errorf("fleet = %+v, expected the station's watch_idle", status.Fleet)
	}
}
