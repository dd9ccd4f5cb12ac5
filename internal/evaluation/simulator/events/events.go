// Package events runs the discrete events of a simulation, on one core or on all.
package events

import (
	"context"

	"courier/internal/scheduler"
)

// Nodes has the indexes of the nodes that an event reads and changes. They are equal if it concerns one.
type Nodes [2]int32

// AllNodes marks an event that runs alone. Only such an event, or the caller before [Queue.Run], may schedule one.
var AllNodes = Nodes{-1, -1}

// Queue has the future events of a simulation.
type Queue interface {
	// Schedule adds an event that calls handle. origin is one of nodes that the calling event concerns too, or
	// any of them if that is an event of [AllNodes].
	Schedule(origin int32, nodes Nodes, seconds float64, handle func())
	// Run handles the events up to endSeconds, until isFinished reports true or ctx ends. Before each it
	// passes the event's nodes and time to begin.
	Run(ctx context.Context, endSeconds float64, begin func(Nodes, float64), isFinished func() bool) error
}

// Serial is a [Queue] that handles one event at a time. Events with equal times keep their order. The zero value is empty.
type Serial struct{ queue scheduler.Queue[serialEvent] }

type serialEvent struct {
	nodes  Nodes
	handle func()
}

// Schedule implements [Queue].
func (s *Serial) Schedule(_ int32, nodes Nodes, seconds float64, handle func()) {
	s.queue.Push(serialEvent{nodes, handle}, -seconds)
}

// Run implements [Queue]. It calls isFinished before every event.
func (s *Serial) Run(ctx context.Context, endSeconds float64, begin func(Nodes, float64), isFinished func() bool) error {
	for !isFinished() && -s.queue.PeekRank() <= endSeconds {
		if err := ctx.Err(); err != nil {
			return err
		}
		e, rank := s.queue.Pop()
		begin(e.nodes, -rank)
		e.handle()
	}
	return nil
}
