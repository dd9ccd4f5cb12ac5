// Package maxflow computes maximum flows.
package maxflow

import "slices"

// Sink is the sink of every flow problem.
const Sink = 0

// Edge joins two vertices with a capacity in each direction.
type Edge struct {
	From, To                    int32
	ForwardBytes, BackwardBytes int64
}

// arc is one direction of an edge in the residual graph.
type arc struct {
	to, reverse   int32
	residualBytes int64
}

// flowSolver is the FIFO push-relabel algorithm with periodic global relabelling.
type flowSolver struct {
	firstArcs   []int32 // the arcs of vertex v are arcs[firstArcs[v]:firstArcs[v+1]]
	arcs        []arc
	excessBytes []int64
	heights     []int32 // lower bounds of the distance to the sink; len(heights) if there is no path
}

// Compute returns how much of supplyBytes, which is indexed by vertex, can flow to
// Sink. It overwrites supplyBytes.
func Compute(supplyBytes []int64, edges []Edge) int64 {
	vertexCount := len(supplyBytes)
	s := flowSolver{
		firstArcs:   make([]int32, vertexCount+1),
		arcs:        make([]arc, 2*len(edges)),
		excessBytes: supplyBytes,
		heights:     make([]int32, vertexCount),
	}
	for _, e := range edges {
		s.firstArcs[e.From+1]++
		s.firstArcs[e.To+1]++
	}
	for vertex := range vertexCount {
		s.firstArcs[vertex+1] += s.firstArcs[vertex]
	}
	nextArcs := slices.Clone(s.firstArcs)
	for _, e := range edges {
		s.arcs[nextArcs[e.From]] = arc{e.To, nextArcs[e.To], e.ForwardBytes}
		s.arcs[nextArcs[e.To]] = arc{e.From, nextArcs[e.From], e.BackwardBytes}
		nextArcs[e.From]++
		nextArcs[e.To]++
	}

	var next []int32
	active, relabelCount := s.relabelGlobally(), 0
	for len(active) > 0 {
		for _, vertex := range active {
			relabelCount += s.discharge(vertex, &next)
		}
		active, next = next, active[:0]
		if relabelCount > vertexCount/2 {
			active, relabelCount = s.relabelGlobally(), 0
		}
	}
	return s.excessBytes[Sink]
}

func (s *flowSolver) getArcs(vertex int32) []arc {
	return s.arcs[s.firstArcs[vertex]:s.firstArcs[vertex+1]]
}

// relabelGlobally sets each height to the exact distance to the sink, and returns the vertices
// whose excess has a path to it.
func (s *flowSolver) relabelGlobally() (active []int32) {
	unreachable := int32(len(s.heights))
	for vertex := range s.heights {
		s.heights[vertex] = unreachable
	}
	s.heights[Sink] = 0
	queue := append(make([]int32, 0, len(s.heights)), Sink)
	for i := 0; i < len(queue); i++ {
		for _, a := range s.getArcs(queue[i]) {
			if s.heights[a.to] == unreachable && s.arcs[a.reverse].residualBytes > 0 {
				s.heights[a.to] = s.heights[queue[i]] + 1
				queue = append(queue, a.to)
				if s.excessBytes[a.to] > 0 {
					active = append(active, a.to)
				}
			}
		}
	}
	slices.Reverse(active) // Farthest first, so that excess merges on its way to the sink.
	return active
}

// discharge pushes the excess of vertex until none is left or it has no path to the sink. It
// appends the vertices that become active to activated, and returns its number of relabellings.
func (s *flowSolver) discharge(vertex int32, activated *[]int32) (relabelCount int) {
	arcs, unreachable := s.getArcs(vertex), int32(len(s.heights))
	for ; s.heights[vertex] < unreachable; relabelCount++ {
		lowestHeight := unreachable
		for i := range arcs {
			a := &arcs[i]
			if a.residualBytes == 0 {
				continue
			}
			if s.heights[a.to] >= s.heights[vertex] {
				lowestHeight = min(lowestHeight, s.heights[a.to]+1)
				continue
			}
			if s.excessBytes[a.to] == 0 && a.to != Sink {
				*activated = append(*activated, a.to)
			}
			pushedBytes := min(s.excessBytes[vertex], a.residualBytes)
			a.residualBytes -= pushedBytes
			s.arcs[a.reverse].residualBytes += pushedBytes
			s.excessBytes[a.to] += pushedBytes
			if s.excessBytes[vertex] -= pushedBytes; s.excessBytes[vertex] == 0 {
				return relabelCount
			}
		}
		s.heights[vertex] = lowestHeight
	}
	return relabelCount
}
