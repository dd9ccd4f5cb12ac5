package station_test

import (
	"testing"
	"time"

	"courier/internal/config"
)

func TestRestartsOfAnAckedChainDoNotBecomeRarer(t *testing.T) {
	r := newRoute(t)
	r.station.RestartWith(func(settings *config.Config) {
		settings.Watches[0].SettleTime = &config.Duration{Duration: 2 * time.Hour}
		settings.Watches[0].MaxDelay = &config.Duration{Duration: 24 * time.Hour}
	})
	r.growFile("day", 200_000)
	for range 4 {
		r.writeRandom("day", 0, 20_000)
		r.growFile("day", 1000)
		r.deliverAll()
		r.expectAtBase(growingDirectory+"day", r.readSource("day"))
		r.clock.Advance(51 * time.Minute)
	}
}
