package maxflow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMaxFlowEqualsMinimumCut(t *testing.T) {
	const vertexCount = 9
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		supplies, edges := make([]int64, vertexCount), make([]Edge, 14)
		for vertex := Sink + 1; vertex < vertexCount; vertex++ {
			supplies[vertex] = random.Int64N(8)
		}
		for i := range edges {
			ends := random.Perm(vertexCount)
			edges[i] = Edge{int32(ends[0]), int32(ends[1]), random.Int64N(15), random.Int64N(15)}
		}
		minimumCut := int64(math.MaxInt64)
		for sourceSide := int64(0); sourceSide < 1<<vertexCount; sourceSide += 2 {
			var cut int64
			for vertex, supply := range supplies {
				cut += supply * (1 - sourceSide>>vertex&1)
			}
			for _, e := range edges {
				from, to := sourceSide>>e.From&1, sourceSide>>e.To&1
				cut += e.ForwardBytes*(from&^to) + e.BackwardBytes*(to&^from)
			}
			minimumCut = min(minimumCut, cut)
		}
		if flow := Compute(slices.Clone(supplies), edges); flow != minimumCut {
			t.Fatalf("Compute(%v, %v) = %d, expected %d", supplies, edges, flow, minimumCut)
		}
	}
}
