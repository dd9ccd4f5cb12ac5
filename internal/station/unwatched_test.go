package station_test

import (
	"testing"

	"courier/internal/config"
	"courier/internal/role/roletest"
)

func TestInterruptedRemovalIsReversedAfterItsWatchHasEnded(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) { settings.Watches[0].RemoveWhen = config.RemoveWhenDelivered })
	r.station.RestartWith(func(settings *config.Config) {
		settings.Watches = nil
		r.requireNoError(r.station.Disk.Mkdir(watchedDirectory+"day", 0o700))
		r.writeSource("day/.courier-removing.frame", 0, []byte("not accepted"))
	})
	roletest.WaitUntil(t, "the file has its name again", func() bool { return string(r.readSource("day/frame")) == "not accepted" })
}
