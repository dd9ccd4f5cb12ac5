package node_test

import (
	"testing"
	"time"

	"courier/internal/node"
)

func TestAckWaitFollowsTheBytesAheadAndTheRecentRate(t *testing.T) {
	var queue node.AckQueue
	now := time.Unix(0, 0)
	requireWait := func(step string, position, ownBytes int64, expected time.Duration) {
		t.Helper()
		if wait := queue.EstimateWait(now, position, ownBytes).Round(time.Second); wait != expected {
			t.Errorf("%s: EstimateWait(%d, %d) = %s, expected %s", step, position, ownBytes, wait, expected)
		}
	}
	first, second := queue.Add(now, 1000), queue.Add(now, 500)
	requireWait("nothing measured", first, 1000, 0)
	now = now.Add(10 * time.Second)
	queue.Finish(now, 100)
	requireWait("first in the queue", first, 900, 90*time.Second)
	requireWait("behind another contact", second, 500, 140*time.Second)
	now = now.Add(30 * time.Second)
	requireWait("within a large file", first, 900, time.Minute)
	now = now.Add(110 * time.Second)
	requireWait("overdue", first, 900, 0)
	queue.Finish(now, 1400)
	now = now.Add(24 * time.Hour)
	requireWait("after an idle day", queue.Add(now, 200), 200, 20*time.Second)
}
