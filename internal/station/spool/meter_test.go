package spool

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWriteMeterCountsOverlappingWritesOnceAndNoIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter WriteMeter
		for range 100 {
			meter.update(1, 0)
			meter.update(1, 0)
			time.Sleep(time.Second)
			meter.update(-1, 40e6)
			meter.update(-1, 40e6)
			time.Sleep(time.Minute)
		}
		if rate := meter.GetRate(); rate < 75e6 || rate > 85e6 {
			t.Errorf("rate = %.0f, expected about 80e6", rate)
		}
	})
}
