package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/quota"
)

// offerWatched offers a file as a watcher does, and checks whether it is refused.
func (f *fixture) offerWatched(path string, sizeBytes int, isRefusalExpected bool) {
	f.t.Helper()
	requireNoError(f.t, writeSource(f.memory, path, generateContent(path, sizeBytes)))
	request := newRequest(path)
	request.Expected, _ = f.memory.Stat(request.SourcePath)
	_, err := f.Accept(context.Background(), request)
	if isRefused := errors.Is(err, piece.ErrQuotaExceeded); isRefused != isRefusalExpected || err != nil && !isRefused {
		f.t.Fatalf("Accept(%q) = %v, expected a refusal: %t", path, err, isRefusalExpected)
	}
}

func TestFreedSpaceIsKeptForTheOldestRefusedFile(t *testing.T) {
	f := newFixture(t)
	f.options.QuotaBytes = 1000
	pending := f.acceptBatch(300, "a", "b", "c")
	f.offerWatched("large", 600, true)
	f.acknowledgeFiles(pending[0])
	f.offerWatched("small", 50, true)
	f.acknowledgeFiles(pending[1])
	f.offerWatched("small", 50, false)
	f.offerWatched("large", 600, false)
	f.offerWatched("last", 30, false)
}

func TestNoSpaceIsKeptInVain(t *testing.T) {
	f := newFixture(t)
	f.options.QuotaBytes = 1000
	now := testTime
	f.options.Now = func() time.Time { return now }
	f.acceptBatch(300, "a", "b")
	f.offerWatched("above the quota", 990, true)
	f.offerWatched("small 1", 10, false)

	f.offerWatched("deleted", 600, true)
	now = now.Add(quota.WaiterTimeout + time.Second)
	f.offerWatched("small 2", 10, false)

	now = now.Add(stalledAge)
	f.offerWatched("behind stalled files", 600, true)
	f.offerWatched("small 3", 10, false)
}

func TestRepeatedSendOnlyRaisesPriorityAndLossTolerance(t *testing.T) {
	f := newFixture(t)
	f.acceptContent("a", []byte("content"))
	for _, step := range []struct {
		priority, expectedPriority   manifest.Priority
		tolerance, expectedTolerance uint8
		isDuplicate                  bool
	}{
		{manifest.PriorityBulk, manifest.PriorityNormal, 0, 0, true},
		{manifest.PriorityBulk, manifest.PriorityNormal, 3, 3, false},
		{manifest.PriorityUrgent, manifest.PriorityUrgent, 0, 3, false},
		{manifest.PriorityNormal, manifest.PriorityUrgent, 2, 3, true},
	} {
		request := newRequest("a")
		request.Priority, request.LossTolerance = step.priority, step.tolerance
		result := f.acceptRequest(request)
		if result.Priority != step.expectedPriority || result.LossTolerance != step.expectedTolerance || result.IsDuplicate != step.isDuplicate {
			t.Errorf("step %+v: priority %s, loss tolerance %d, duplicate %t", step, result.Priority, result.LossTolerance, result.IsDuplicate)
		}
	}
}
