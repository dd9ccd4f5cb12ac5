package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// runWithAndWithoutBundles calls test with a store whose files travel alone, and with one whose files are members.
func runWithAndWithoutBundles(t *testing.T, test func(*testing.T, *fixture)) {
	t.Run("alone", func(t *testing.T) { test(t, newFixture(t)) })
	t.Run("members", func(t *testing.T) { test(t, newMemberFixture(t).fixture) })
}

func (f *fixture) acceptWithPriority(path string, content int, priority manifest.Priority) Result {
	f.t.Helper()
	requireNoError(f.t, writeSource(f.memory, "source", fmt.Append(nil, content)))
	request := newRequest("source")
	request.Path, request.Priority = path, priority
	return f.acceptRequest(request)
}

func TestInterleavedPrioritiesHaveOneRangeOfIDsEach(t *testing.T) {
	runWithAndWithoutBundles(t, func(t *testing.T, f *fixture) {
		var idsByPriority [manifest.PriorityBulk + 1][]manifest.FileID
		for index := range 60 {
			priority := manifest.Priority(index % len(idsByPriority))
			result := f.acceptWithPriority(fmt.Sprintf("data/%s-%d", priority, index%9), index, priority)
			idsByPriority[priority] = append(idsByPriority[priority], result.ID)
		}
		for priority, ids := range idsByPriority {
			if !custody.NewIDSet(ids...).ContainsRange(ids[0], len(ids)) {
				t.Errorf("priority %d has the IDs %v, expected consecutive ones", priority, ids)
			}
		}
	})
}

func TestSequenceOrdersEveryPairOfCompetingVersions(t *testing.T) {
	paths := []string{"a", "a/b", "a/b/c", "a/d", "e", "f/g", "f"}
	for seed := range uint64(20) {
		runWithAndWithoutBundles(t, func(t *testing.T, f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			var accepted []Result
			for index := range 12 {
				later := f.acceptWithPriority(paths[random.IntN(len(paths))], index, manifest.Priority(random.IntN(3)))
				for _, earlier := range accepted {
					if earlier.PathKey().Overlaps(later.PathKey()) && earlier.ID.Sequence >= later.ID.Sequence {
						t.Fatalf("seed %d: %q has %s after %q had %s, expected a higher sequence", seed, later.Path, later.ID, earlier.Path, earlier.ID)
					}
				}
				if accepted = append(accepted, later); random.IntN(2) == 0 {
					f.acknowledgeFiles(later)
				}
			}
		})
	}
}
