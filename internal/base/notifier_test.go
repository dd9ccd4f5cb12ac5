package base

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/custody"
	"courier/internal/history"
)

// runNotifier runs a notifier for an hour of simulated time and returns the paths that it announced.
func (x *fixture) runNotifier(shouldFail func(path string) bool) (paths []string, pendingCount int64) {
	notifier := requireValue(x.store.OpenNotifier())
	ctx, cancel := context.WithTimeout(x.t.Context(), time.Hour)
	defer cancel()
	notifier.Run(ctx, func(_ context.Context, entry *history.Entry) error {
		if shouldFail(entry.Path) {
			return errors.New("exit status 1")
		}
		paths = append(paths, entry.Path)
		return nil
	})
	pendingCount, _ = notifier.GetFailure()
	return paths, pendingCount
}

func TestNotifierRetriesAcrossRestartsWithoutBlockingOtherFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failingCount = 3 * maxConsecutiveFailures
		x := newMemoryFixture(t)
		x.sendFiles(newSource(100, "before the hook was configured", 10))
		x.restartStore()
		for sequence := range uint32(failingCount) {
			x.sendFiles(newSource(sequence, fmt.Sprint(sequence), 10))
		}
		var sender sync.WaitGroup
		sender.Go(func() {
			time.Sleep(10 * time.Minute)
			accepted := newSource(50, "accepted", 10)
			x.sendFiles(accepted, newSource(51, "accepted", 0, copyContentOf(accepted)))
		})
		paths, pendingCount := x.runNotifier(func(path string) bool { return path != "accepted" })
		sender.Wait()
		if !slices.Equal(paths, []string{"accepted"}) || pendingCount != failingCount {
			t.Errorf("announced %q with %d pending, expected one file and %d pending", paths, pendingCount, failingCount)
		}

		x.restartStore()
		recoveryTime := time.Now().Add(20 * time.Minute)
		paths, pendingCount = x.runNotifier(func(string) bool { return time.Now().Before(recoveryTime) })
		if len(paths) != failingCount || pendingCount != 0 {
			t.Errorf("announced %q with %d pending, expected the %d failed files", paths, pendingCount, failingCount)
		}
	})
}

func FuzzDecodeNotified(f *testing.F) {
	f.Add(encodeNotified(custody.NewIDSet(newSource(1, "a", 0).ID)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if ids, err := decodeNotified(encoded); err == nil && requireValue(decodeNotified(encodeNotified(ids))).Len() != ids.Len() {
			t.Errorf("%x does not survive a round trip", encoded)
		}
	})
}
