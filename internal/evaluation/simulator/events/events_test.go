package events_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"courier/internal/evaluation/simulator/events"
)

const nodeCount, lookaheadSeconds, endSeconds = 12, 5, 300

// runRandomEvents returns the events that each node has seen. Each event schedules a successor, which depends on all earlier
// events of its nodes. Times are whole seconds, so many are equal.
func runRandomEvents(t *testing.T, queue events.Queue) [nodeCount][]float64 {
	t.Helper()
	var seenSeconds [nodeCount][]float64
	var states [nodeCount]uint64
	var schedule func(nodes events.Nodes, seconds float64)
	schedule = func(nodes events.Nodes, seconds float64) {
		queue.Schedule(nodes[0], nodes, seconds, func() {
			random := rand.New(rand.NewPCG(states[nodes[0]]+uint64(nodes[0]), states[nodes[1]]))
			states[nodes[0]], states[nodes[1]] = random.Uint64(), random.Uint64()
			runtime.Gosched()
			if random.IntN(2) == 0 {
				schedule(nodes, seconds+float64(random.IntN(3)))
			} else {
				schedule(events.Nodes{nodes[1], random.Int32N(nodeCount)}, seconds+lookaheadSeconds)
			}
		})
	}
	for node := range int32(nodeCount) {
		schedule(events.Nodes{node, node}, 0)
	}
	queue.Schedule(0, events.AllNodes, endSeconds/2, func() { clear(states[:]) })
	err := queue.Run(t.Context(), endSeconds, func(nodes events.Nodes, seconds float64) {
		for node := range int32(nodeCount) {
			if nodes == events.AllNodes || slices.Contains(nodes[:], node) {
				seenSeconds[node] = append(seenSeconds[node], seconds)
			}
		}
	}, func() bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	for node, seconds := range seenSeconds {
		if len(seconds) < endSeconds/lookaheadSeconds/2 || !slices.IsSorted(seconds) || slices.Max(seconds) > endSeconds {
			t.Fatalf("node %d saw the times %v, expected many ascending ones up to %d", node, seconds, endSeconds)
		}
	}
	return seenSeconds
}

func TestSerialQueueKeepsTheOrderOfTime(t *testing.T) { runRandomEvents(t, &events.Serial{}) }

func TestParallelOrderIsIndependentOfTheCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	expected := runRandomEvents(t, events.NewParallel(nodeCount, lookaheadSeconds))
	for coreCount := 2; coreCount <= 8; coreCount++ {
		runtime.GOMAXPROCS(coreCount)
		if actual := runRandomEvents(t, events.NewParallel(nodeCount, lookaheadSeconds)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the events on %d cores differ from those on one", coreCount)
		}
	}
}

func TestRunEndsWithItsContext(t *testing.T) {
	for _, queue := range []events.Queue{&events.Serial{}, events.NewParallel(1, lookaheadSeconds)} {
		ctx, cancel := context.WithCancel(t.Context())
		queue.Schedule(0, events.Nodes{}, 1, cancel)
		queue.Schedule(0, events.Nodes{}, 2, func() { t.Errorf("%T handled an event after the cancellation", queue) })
		if err := queue.Run(ctx, endSeconds, func(events.Nodes, float64) {}, func() bool { return false }); !errors.Is(err, context.Canceled) {
			t.Errorf("%T returned %v, expected %v", queue, err, context.Canceled)
		}
	}
}
