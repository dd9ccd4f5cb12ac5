package custody

import (
	"math/rand/v2"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

func TestIDSetBuilderAgreesWithUnion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var builder IDSetBuilder
		var expected IDSet
		for range random.IntN(12) {
			first, count := manifest.FileID{Epoch: fleet.Epoch(random.IntN(2)), Sequence: random.Uint32N(60)}, 1+random.IntN(8)
			if expected = expected.Union(NewIDRange(first, count)); random.IntN(3) == 0 {
				builder.AddSet(NewIDRange(first, count))
			} else {
				builder.AddRange(first, count)
			}
		}
		if actual := builder.Build(); !slices.Equal(AppendIDSet(nil, actual), AppendIDSet(nil, expected)) {
			t.Fatalf("Build() = %v, expected %v", actual, expected)
		}
	}
}
