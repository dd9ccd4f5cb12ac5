package baseline

import (
	"maps"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// nodeState holds a T for each unsettled file on one node.
type nodeState[T any] struct {
	nodes     map[fleet.NodeID]*nodeState[T] // every node of the run
	id        fleet.NodeID
	isStation bool
	chunks    map[custody.Chunk]*[custody.ChunkSize]T

	// The chunk used last is cached, because planners visit files in order.
	lastChunk  custody.Chunk
	lastStates *[custody.ChunkSize]T
}

// getState returns the state of f, which starts as the zero value.
func (n *nodeState[T]) getState(f *scheduler.File) *T {
	chunk, offset := custody.LocateFile(f.ID)
	if n.lastStates == nil || n.lastChunk != chunk {
		if n.chunks[chunk] == nil {
			n.chunks[chunk] = new([custody.ChunkSize]T)
		}
		n.lastChunk, n.lastStates = chunk, n.chunks[chunk]
	}
	return &n.lastStates[offset]
}

// getPeerState returns the state of f at the other end of c.
func (n *nodeState[T]) getPeerState(c *scheduler.Contact, f *scheduler.File) *T {
	return n.nodes[c.Peer().ID].getState(f)
}

func (n *nodeState[T]) removeSettled(settled custody.IDSet) {
	n.lastStates = nil
	maps.DeleteFunc(n.chunks, func(chunk custody.Chunk, _ *[custody.ChunkSize]T) bool {
		return settled.ContainsRange(chunk.FileID(0), custody.ChunkSize)
	})
}
