package uploader

import (
	"testing"
	"time"
)

func TestMeterGivesTheDrainTimeAndWarnsOnlyOfALastingGrowth(t *testing.T) {
	const bytesPerSecond = 1_000_000
	for name, test := range map[string]struct {
		getBacklogBytes func(second int64) int64
		isGrowing       bool
	}{
		"growing":          {func(second int64) int64 { return 1e9 + second*1000 }, true},
		"draining":         {func(second int64) int64 { return 1e10 - second*bytesPerSecond }, false},
		"recently emptied": {func(second int64) int64 { return max(second-1000, 1000-second) * bytesPerSecond }, false},
	} {
		var meter Meter
		var backlogBytes int64
		for second := int64(0); second <= 4000; second += 2 {
			backlogBytes = test.getBacklogBytes(second)
			meter.AddSample(Sample{Time: time.Unix(second, 0), Totals: Totals{SentBytes: second * bytesPerSecond}, BacklogFiles: min(backlogBytes, 1), BacklogBytes: backlogBytes})
		}
		summary, isGrowing := meter.Summarize()
		if isGrowing != test.isGrowing || summary.BytesPerSecond != bytesPerSecond || int64(*summary.DrainSeconds) != backlogBytes/bytesPerSecond {
			t.Errorf("%s: %s, growing %t; expected %d s and %t", name, summary.Describe(), isGrowing, backlogBytes/bytesPerSecond, test.isGrowing)
		}
	}
}
