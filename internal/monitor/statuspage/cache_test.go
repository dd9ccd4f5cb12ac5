package statuspage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
)

func TestPausedComputationDelaysNoRequestAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var values cache[time.Time]
		tasks, status := &background{ctx: t.Context()}, &api.Status{DeliveredFiles: maxUncachedFiles + 1}
		getValue := func() *time.Time {
			start := time.Now()
			value := values.getValue(t.Context(), tasks, status, func(context.Context) *time.Time {
				time.Sleep(time.Hour)
				return &start
			})
			if duration := time.Since(start); duration > refreshTimeout {
				t.Errorf("the request took %s, expected at most %s", duration, refreshTimeout)
			}
			tasks.group.Wait()
			return value
		}
		if value := getValue(); value != nil {
			t.Errorf("the first request got %s, expected nothing yet", value)
		}
		if first := getValue(); first == nil || getValue() != first {
			t.Fatal("the third request computed again, expected the cached value")
		}
		time.Sleep(5 * time.Minute)
		if outdated := getValue(); outdated != nil || getValue() == nil {
			t.Errorf("the request after 5 minutes got %v, expected nothing and then a new value", outdated)
		}
	})
}
