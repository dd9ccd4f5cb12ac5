package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/upload"
)

func TestNotifierRetriesAcrossRestartsWithoutBlockingOtherFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failingCount = 3 * upload.MaxConsecutiveFailures
		x := newMemoryFixture(t)
		x.sendFiles(newSource(100, "before the hook was configured", 10))
		var successCount atomic.Int32
		recoveryTime := time.Now().Add(150 * time.Minute)
		addHook := func(options *Options) {
			options.Notify = func(_ context.Context, entry upload.Notification) error {
				if entry.Path != "accepted" && time.Now().Before(recoveryTime) {
					return errors.New("exit status 1")
				}
				successCount.Add(1)
				return nil
			}
		}
		expectAfterAnHour := func(expectedSuccesses int32, expectedPending int) {
			t.Helper()
			time.Sleep(time.Hour)
			summary := x.store.GetSummary()
			if successCount.Load() != expectedSuccesses || summary.UnnotifiedFiles != expectedPending || (summary.NotifyErr != nil) != (expectedPending > 0) {
				t.Errorf("%d successes and %+v, expected %d successes and %d pending", successCount.Load(), summary, expectedSuccesses, expectedPending)
			}
		}
		x.restartStore(addHook)
		for sequence := range uint32(failingCount) {
			x.sendFiles(newSource(sequence, fmt.Sprint(sequence), 10))
		}
		expectAfterAnHour(0, failingCount)

		accepted := newSource(50, "accepted", 10)
		x.sendFiles(accepted, newSource(51, "accepted", 0, copyContentOf(accepted)))
		expectAfterAnHour(1, failingCount)

		x.restartStore(addHook)
		expectAfterAnHour(1+failingCount, 0)
	})
}
