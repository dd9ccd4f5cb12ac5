package custody

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

func generateIDs(random *rand.Rand, count int) []manifest.FileID {
	ids := make([]manifest.FileID, count)
	for i := range ids {
		// The sequences straddle the largest value and zero.
		ids[i] = manifest.FileID{Station: fleet.NodeID(1 + random.IntN(2)), Epoch: fleet.Epoch(random.IntN(2)), Sequence: math.MaxUint32 - 3 + random.Uint32N(20)}
	}
	return ids
}

func TestIDSetMatchesAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		first, second := generateIDs(random, random.IntN(150)), generateIDs(random, random.IntN(150))
		a, b := NewIDSet(first...), NewIDSet(second...)
		difference := slices.DeleteFunc(slices.Clone(first), func(id manifest.FileID) bool { return slices.Contains(second, id) })
		for operation, sets := range map[string][2]IDSet{
			"union":      {a.Union(b), NewIDSet(slices.Concat(first, second)...)},
			"difference": {a.Subtract(b), NewIDSet(difference...)},
			"iteration":  {NewIDSet(slices.Collect(a.All())...), a},
			"encoding":   {ReadIDSet(wire.NewDecoder(AppendIDSet(nil, a))), a},
			"selection":  {a.SelectStation(1), a.Subtract(a.SelectStation(2))},
		} {
			if !reflect.DeepEqual(sets[0], sets[1]) {
				t.Fatalf("%s of %v and %v = %v, expected %v", operation, a, b, sets[0], sets[1])
			}
		}
		if !a.Union(b).ContainsAll(a) || b.ContainsAll(a) != (len(difference) == 0) {
			t.Fatalf("%v contains all of %v: %t", b, a, b.ContainsAll(a))
		}
		for _, id := range second {
			if a.Contains(id) != slices.Contains(first, id) {
				t.Fatalf("%v contains %s: %t", a, id, a.Contains(id))
			}
		}
	}
}

func TestAckOfAThousandEpochsIsUnder8kB(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var files IDSet
	for range 1000 {
		first := manifest.FileID{Station: 7, Epoch: fleet.Epoch(random.Uint64()) & fleet.MaxEpoch}
		files = files.Union(groupRanges(rangeList{{first, random.Uint32N(7300)}})) // a year's files in total
	}
	size := NewFact(1, &Ack{files}, nil).SizeBytes()
	if t.Logf("%d files in %d bytes", files.Len(), size); size >= 8000 {
		t.Error("the ack exceeds 8000 bytes")
	}
}

func FuzzReadIDSet(f *testing.F) {
	f.Add(AppendIDSet(nil, NewIDSet(generateIDs(rand.New(rand.NewPCG(5, 6)), 30)...)))
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wire.NewDecoder(input)
		s := ReadIDSet(d)
		if again := ReadIDSet(wire.NewDecoder(AppendIDSet(nil, s.Union(s)))); d.Finish() == nil && !reflect.DeepEqual(again, s) {
			t.Errorf("%v is not in normal form: %v", s, again)
		}
	})
}

func TestCountFilesOmitsPartsAndBundles(t *testing.T) {
	ids := NewIDRange(manifest.FileID{Station: 1, Sequence: manifest.FirstPartSequence - 2}, 5).
		Union(NewIDSet(manifest.FileID{Station: 1, Sequence: manifest.FirstBundleSequence}, manifest.FileID{Station: 2}))
	if count := ids.CountFiles(); count != 3 || count != ids.SelectFiles().Len() {
		t.Errorf("CountFiles() = %d, and SelectFiles() has %d IDs, expected 3", count, ids.SelectFiles().Len())
	}
}
