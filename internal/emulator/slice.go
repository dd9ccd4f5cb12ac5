package emulator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/emulator/link"
)

const (
	// A slice is the resolution of delivery times, and of offers during a contact.
	maxSliceSeconds     = 30.0
	minSliceSeconds     = 0.1
	minSlicesPerContact = 4

	minPollInterval = 500 * time.Microsecond
	maxPollInterval = 20 * time.Millisecond
	// minProgressBytes is more than the heartbeats of a stalled slice.
	minProgressBytes = 1 << 20
)

// statusSet holds one status for each end of the connections of a slice.
type statusSet map[*node]api.Status

// playSlice lets the connections carry the traffic from startSeconds to endSeconds, and records the
// outcome. It reports whether they all ran out of traffic, so that scenario time may skip ahead.
func (e *emulation) playSlice(ctx context.Context, connections []*connection, startSeconds, endSeconds float64) (isIdle bool, err error) {
	for _, c := range connections {
		c.beginSlice(ctx, endSeconds-startSeconds)
	}
	var statuses statusSet
	if !e.RealTime {
		statuses, err = waitUntilSettled(ctx, connections)
	} else if statuses, err = fetchStatuses(ctx, connections); err == nil {
		// Waiting comes last, so that a slow daemon does not delay a cut at endSeconds.
		err = e.timeline.waitForHostClock(ctx, endSeconds)
	}
	if err != nil {
		return false, err
	}

	isIdle = !e.RealTime
	for _, c := range connections {
		c.countPayload(statuses)
		isIdle = isIdle && c.isDone(statuses)
	}
	for n := range statuses {
		n.setTime(endSeconds)
	}
	// All ends are in one episode, so any of them collects for the others.
	if err := connections[0].ends[0].collectDeliveries(); err != nil {
		return false, err
	}
	for n, status := range statuses {
		n.recordStatus(status)
	}
	return isIdle, nil
}

// waitUntilSettled returns the statuses of the connections' ends once nothing more can happen
// without a new budget. Statuses are not read at one instant, so they count only if no link moved
// a byte from before the first to after the last.
func waitUntilSettled(ctx context.Context, connections []*connection) (statusSet, error) {
	states := getLinkStates(connections)
	hasChanged := func() bool {
		previous := states
		states = getLinkStates(connections)
		return !slices.Equal(previous, states)
	}
	progressBytes, progressAt := sumSentBytes(states), time.Now()
	for start := time.Now(); ctx.Err() == nil; {
		time.Sleep(min(minPollInterval+time.Since(start)/8, maxPollInterval))
		if hasChanged() {
			continue
		}
		statuses, err := fetchStatuses(ctx, connections)
		if err != nil {
			return nil, err
		}
		busyIndex := slices.IndexFunc(connections, func(c *connection) bool { return !c.isSettled(statuses) })
		switch {
		case hasChanged():
		case busyIndex < 0:
			return statuses, nil
		case sumSentBytes(states) > progressBytes+minProgressBytes:
			progressBytes, progressAt = sumSentBytes(states), time.Now()
		case time.Since(progressAt) > stallTimeout:
			return nil, fmt.Errorf("no progress for %v although %s", stallTimeout, connections[busyIndex].describeStall(statuses))
		}
	}
	return nil, context.Cause(ctx)
}

func getLinkStates(connections []*connection) []link.State {
	states := make([]link.State, len(connections))
	for index, c := range connections {
		states[index] = c.link.GetState()
	}
	return states
}

func sumSentBytes(states []link.State) (totalBytes int64) {
	for _, state := range states {
		totalBytes += state.SentBytes[0] + state.SentBytes[1]
	}
	return totalBytes
}

func fetchStatuses(ctx context.Context, connections []*connection) (statusSet, error) {
	statuses := statusSet{}
	for _, c := range connections {
		for _, n := range c.ends {
			if _, ok := statuses[n]; ok {
				continue
			}
			status, err := n.getStatus(ctx)
			if err != nil {
				return nil, err
			}
			statuses[n] = status
		}
	}
	return statuses, nil
}
