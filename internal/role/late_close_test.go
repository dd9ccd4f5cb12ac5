package role_test

import (
	"testing"
	"time"

	"courier/internal/api"
)

func TestDayOfAFileThatClosedAtMidnightIsNotCalledEmpty(t *testing.T) {
	f := newCompleteFleet(t)
	f.Clock.Advance(f.Clock.Now().Truncate(24 * time.Hour).Add(24*time.Hour - 2*time.Second).Sub(f.Clock.Now()))
	f.scanRepeatedly(1, "day")
	f.scanRepeatedly(4, "")
	f.Clock.Advance(12 * time.Hour)
	f.truck.Visit(f.station, f.base)
	f.waitForDay(f.base, 1, api.DayComplete)
	if day := f.getDay(f.base, 1); day.Reason == "no file was accepted" {
		t.Errorf("day = %+v, expected a reason that admits its delivered file", day)
	}
}
