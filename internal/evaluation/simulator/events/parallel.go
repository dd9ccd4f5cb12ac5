package events

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
)

// Parallel is a [Queue] that handles the events of disjoint nodes at the same time. Each node sees its events in an order that
// depends neither on the number of cores nor on their timing.
//
// An event may schedule others of its own nodes at any later time. One that involves a further node must be
// at least the lookahead later, because that node may have advanced so far.
type Parallel struct {
	lookaheadSeconds float64

	mutex   sync.Mutex
	changed sync.Cond
	nodes   []nodeQueue
	// candidates has at least the events that are first on all their nodes while those are idle.
	candidates eventHeap
	exclusive  Serial
	running    []*event
}

type nodeQueue struct {
	events eventHeap
	isBusy bool
	// scheduledCount is the number of events with this origin.
	scheduledCount int
}

type event struct {
	seconds     float64
	origin      int32
	isCandidate bool
	sequence    int
	nodes       Nodes
	handle      func()
}

// eventHeap implements [heap.Interface].
type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.seconds != b.seconds {
		return a.seconds < b.seconds
	}
	return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (h *eventHeap) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}

// NewParallel returns an empty queue for nodeCount nodes. lookaheadSeconds is positive.
func NewParallel(nodeCount int, lookaheadSeconds float64) *Parallel {
	p := &Parallel{lookaheadSeconds: lookaheadSeconds, nodes: make([]nodeQueue, nodeCount)}
	p.changed.L = &p.mutex
	return p
}

func (n Nodes) listDistinct() []int32 {
	if n[0] == n[1] {
		return n[:1]
	}
	return n[:]
}

// Schedule implements [Queue].
func (p *Parallel) Schedule(origin int32, nodes Nodes, seconds float64, handle func()) {
	if nodes == AllNodes {
		p.exclusive.Schedule(origin, nodes, seconds, handle)
		return
	}
	e := &event{seconds: seconds, origin: origin, nodes: nodes, handle: handle}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nodes[origin].scheduledCount++
	e.sequence = p.nodes[origin].scheduledCount
	for _, node := range nodes.listDistinct() {
		heap.Push(&p.nodes[node].events, e)
	}
	p.nominateFirst(origin)
}

func (p *Parallel) isFirst(e *event) bool {
	a, b := &p.nodes[e.nodes[0]], &p.nodes[e.nodes[1]]
	return !a.isBusy && !b.isBusy && a.events[0] == e && b.events[0] == e
}

// nominateFirst makes the first event of node a candidate if nothing precedes it.
func (p *Parallel) nominateFirst(node int32) {
	if events := p.nodes[node].events; len(events) > 0 && !events[0].isCandidate && p.isFirst(events[0]) {
		events[0].isCandidate = true
		heap.Push(&p.candidates, events[0])
	}
}

// hasRunnable reports whether the first candidate precedes limitSeconds, and every event that can still be scheduled for its nodes.
func (p *Parallel) hasRunnable(limitSeconds float64) bool {
	for len(p.candidates) > 0 && !p.isFirst(p.candidates[0]) {
		heap.Pop(&p.candidates).(*event).isCandidate = false
	}
	for _, e := range p.running {
		limitSeconds = min(limitSeconds, e.seconds+p.lookaheadSeconds)
	}
	return len(p.candidates) > 0 && p.candidates[0].seconds < limitSeconds
}

// Run implements [Queue]. It calls isFinished only before the events of [AllNodes], which precede all others of their time.
func (p *Parallel) Run(ctx context.Context, endSeconds float64, begin func(Nodes, float64), isFinished func() bool) error {
	for {
		seconds := -p.exclusive.queue.PeekRank()
		if limitSeconds := min(seconds, math.Nextafter(endSeconds, math.Inf(1))); p.hasRunnable(limitSeconds) {
			var workers sync.WaitGroup
			for range runtime.GOMAXPROCS(0) {
				workers.Go(func() { p.runWorker(ctx, limitSeconds, begin) })
			}
			workers.Wait()
		}
		if err := ctx.Err(); err != nil || seconds > endSeconds || isFinished() {
			return err
		}
		e, _ := p.exclusive.queue.Pop()
		begin(AllNodes, seconds)
		e.handle()
	}
}

// runWorker returns once no event before limitSeconds remains.
func (p *Parallel) runWorker(ctx context.Context, limitSeconds float64, begin func(Nodes, float64)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.changed.Broadcast()
	for ctx.Err() == nil {
		if !p.hasRunnable(limitSeconds) {
			if len(p.running) == 0 {
				return
			}
			p.changed.Wait()
			continue
		}
		e := heap.Pop(&p.candidates).(*event)
		for _, node := range e.nodes.listDistinct() {
			heap.Pop(&p.nodes[node].events)
			p.nodes[node].isBusy = true
		}
		if p.running = append(p.running, e); p.hasRunnable(limitSeconds) {
			p.changed.Signal()
		}
		p.handleUnlocked(e, begin)
		p.running = slices.DeleteFunc(p.running, func(other *event) bool { return other == e })
		p.nodes[e.nodes[0]].isBusy, p.nodes[e.nodes[1]].isBusy = false, false
		p.nominateFirst(e.nodes[0])
		p.nominateFirst(e.nodes[1])
	}
}

func (p *Parallel) handleUnlocked(e *event, begin func(Nodes, float64)) {
	p.mutex.Unlock()
	defer p.mutex.Lock()
	begin(e.nodes, e.seconds)
	e.handle()
}
