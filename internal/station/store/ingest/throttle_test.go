package ingest

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleLimitsAcceptancesUnlessTheyHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = maxThrottledBytes / frozenBytes
		throttle, resumed := NewThrottle(), make(chan struct{})
		var startedCount atomic.Int64
		var group sync.WaitGroup
		for range 3 * limit {
			group.Go(func() {
				_ = throttle.RunAcceptance(t.Context(), 1<<20, func() error {
					startedCount.Add(1)
					<-resumed
					return nil
				})
			})
		}
		for _, expectedCount := range []int64{limit, 2 * limit} {
			if synctest.Wait(); startedCount.Load() != expectedCount {
				t.Errorf("%d acceptances have started, expected %d", startedCount.Load(), expectedCount)
			}
			time.Sleep(maxThrottleTime)
		}
		close(resumed)
		group.Wait()
	})
}
