package simulator

import (
	"slices"

	"courier/internal/evaluation/simulator/events"
)

const (
	// minParallelNodeCount is the size from which a fleet has enough simultaneous contacts for several cores.
	minParallelNodeCount = 256
	// lookaheadSeconds is the time after which an idle link of a parallel run reacts to its ends' other links.
	lookaheadSeconds = maxStepSeconds
)

// createQueue selects a parallel run unless the nodes share state, or a node's contacts take turns, which needs no delay.
func (sim *simulation) createQueue() {
	sim.events = &events.Serial{}
	sim.isParallel = sim.options.HasIndependentPolicies && len(sim.nodes) >= minParallelNodeCount &&
		!sim.options.RestartRelays && !slices.ContainsFunc(sim.nodes, (*node).hasSharedDevice)
	if sim.isParallel {
		sim.events = events.NewParallel(len(sim.nodes), lookaheadSeconds)
	}
}

// beginEvent sets the time of the nodes of an event.
func (sim *simulation) beginEvent(nodes events.Nodes, seconds float64) {
	if !sim.isParallel || nodes == events.AllNodes {
		sim.nowSeconds = seconds
	} else {
		sim.nodes[nodes[0]].eventSeconds, sim.nodes[nodes[1]].eventSeconds = seconds, seconds
	}
}

// getSeconds returns the true time during an event that concerns n.
func (n *node) getSeconds() float64 { return max(n.eventSeconds, n.sim.nowSeconds) }

func (l *link) getSeconds() float64 { return l.ends[0].getSeconds() }

// scheduleEvent runs handleEvent at seconds, while no other event runs.
func (sim *simulation) scheduleEvent(seconds float64, handleEvent func()) {
	sim.events.Schedule(0, events.AllNodes, seconds, handleEvent)
}

// scheduleEvent adds an event that concerns only n.
func (n *node) scheduleEvent(seconds float64, handleEvent func()) {
	n.scheduleEventWith(n, seconds, handleEvent)
}

// scheduleEventWith adds an event that concerns n and peer.
func (n *node) scheduleEventWith(peer *node, seconds float64, handleEvent func()) {
	n.sim.events.Schedule(n.index, events.Nodes{n.index, peer.index}, seconds, handleEvent)
}

func (l *link) scheduleEvent(seconds float64, handleEvent func()) {
	l.ends[0].scheduleEventWith(l.ends[1].node, seconds, handleEvent)
}

// scheduleInOrder handles count items, which ascend by time. It queues one event at a time, and in a parallel run one for each pair of nodes.
func (sim *simulation) scheduleInOrder(count int, describeItem func(index int) (nodes [2]int, seconds float64), handleItem func(index int)) {
	var scheduleFirst func(indexes []int32)
	scheduleFirst = func(indexes []int32) {
		if len(indexes) > 0 {
			nodes, seconds := describeItem(int(indexes[0]))
			sim.events.Schedule(int32(nodes[0]), events.Nodes{int32(nodes[0]), int32(nodes[1])}, seconds, func() {
				handleItem(int(indexes[0]))
				scheduleFirst(indexes[1:])
			})
		}
	}
	var series [][]int32
	seriesByNodes := map[[2]int]int{}
	for index := range count {
		var nodes [2]int
		if sim.isParallel {
			nodes, _ = describeItem(index)
		}
		position, exists := seriesByNodes[nodes]
		if !exists {
			position, seriesByNodes[nodes], series = len(series), len(series), append(series, nil)
		}
		series[position] = append(series[position], int32(index))
	}
	for _, indexes := range series {
		scheduleFirst(indexes)
	}
}

// wakeLinks makes the node's idle links react to a change of its ledger or store.
func (n *node) wakeLinks(excluded *link) {
	for _, l := range n.links {
		switch {
		case l == excluded:
		case n.sim.isParallel:
			l.wakeLater(n)
		default:
			l.wake()
		}
	}
}

func (l *link) wake() {
	if seconds := max(l.getSeconds(), l.lastStepSeconds+l.stepSeconds/wakesPerStep); len(l.queue) == 0 && seconds < l.nextStepSeconds {
		l.scheduleStep(seconds)
	}
}

// wakeLater wakes l during an event of its end n, in which the other end may be at another time.
func (l *link) wakeLater(n *node) {
	e, seconds := &l.ends[0], n.getSeconds()+lookaheadSeconds
	if e.node != n {
		e = e.peer
	}
	if e.isWakeScheduled || len(l.queue) > 0 || seconds >= min(l.nextStepSeconds, l.EndSeconds) {
		return
	}
	e.isWakeScheduled = true
	stepNumber := l.stepNumber
	n.scheduleEventWith(e.peer.node, seconds, func() {
		if l.stepNumber == stepNumber {
			l.runStep()
		}
	})
}
