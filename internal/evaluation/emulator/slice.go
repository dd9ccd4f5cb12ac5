package emulator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/evaluation/emulator/link"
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

// contactReports holds the open contacts of each end of the connections of a slice.
type contactReports map[*node][]api.Contact

// playSlice lets the connections carry the traffic from startSeconds to endSeconds, and records the
// outcome. It reports whether they all ran out of traffic, so that scenario time may skip ahead.
func (e *emulation) playSlice(ctx context.Context, connections []*connection, startSeconds, endSeconds float64) (isIdle bool, err error) {
	for _, c := range connections {
		c.beginSlice(ctx, endSeconds-startSeconds)
	}
	reports, err := waitUntilSettled(ctx, connections)
	if err != nil {
		return false, err
	}
	statuses, err := queryEnds(ctx, connections, (*node).getLocalStatus)
	if err != nil {
		return false, err
	}

	isIdle = true
	for _, c := range connections {
		c.countPayload(reports)
		isIdle = isIdle && c.isDone(reports)
	}
	for n := range statuses {
		n.setTime(endSeconds)
	}
	// All ends are in one contact group, so any of them collects for the others.
	if err := connections[0].ends[0].collectDeliveries(); err != nil {
		return false, err
	}
	for n, status := range statuses {
		n.recordStatus(status)
	}
	return isIdle, nil
}

// waitUntilSettled returns the reports of the connections' ends once nothing more can happen
// without a new budget. Reports are not read at one instant, so they count only if no link moved
// a byte from before the first to after the last.
func waitUntilSettled(ctx context.Context, connections []*connection) (contactReports, error) {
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
		reports, err := queryEnds(ctx, connections, (*node).getContacts)
		if err != nil {
			return nil, err
		}
		busyIndex := slices.IndexFunc(connections, func(c *connection) bool { return !c.isSettled(reports) })
		switch {
		case hasChanged():
		case busyIndex < 0:
			return reports, nil
		case sumSentBytes(states) > progressBytes+minProgressBytes:
			progressBytes, progressAt = sumSentBytes(states), time.Now()
		case time.Since(progressAt) > stallTimeout:
			return nil, fmt.Errorf("no progress for %v although %s", stallTimeout, connections[busyIndex].describeStall(reports))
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

// queryEnds calls query once for each node that is an end of any of the connections, in parallel.
func queryEnds[Response any](
	ctx context.Context, connections []*connection, query func(*node, context.Context) (Response, error),
) (map[*node]Response, error) {
	var nodes []*node
	for _, c := range connections {
		for _, n := range c.ends {
			if !slices.Contains(nodes, n) {
				nodes = append(nodes, n)
			}
		}
	}
	var queries errgroup.Group
	responses := make([]Response, len(nodes))
	for index, n := range nodes {
		queries.Go(func() (err error) {
			responses[index], err = query(n, ctx)
			return err
		})
	}
	if err := queries.Wait(); err != nil {
		return nil, err
	}
	responseByNode := map[*node]Response{}
	for index, n := range nodes {
		responseByNode[n] = responses[index]
	}
	return responseByNode, nil
}
