// Package dataset describes a data set: files whose marker, itself a file, is delivered and uploaded only after all of them.
// The description travels in the marker's manifest, and stays in its history entry. The members are ordinary files.
package dataset

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// maxEncodedBytes has room for about 1,500 ranges of IDs.
const maxEncodedBytes = 3072

// ErrFragmented reports members whose IDs do not fit in a manifest.
var ErrFragmented = errors.New("the IDs of the members are too fragmented for one manifest")

// Set is the decoded form of [manifest.Secret.DataSet].
type Set struct {
	MemberCount int
	// Required has the members. If those have too many ranges, it also has some files that were accepted between them.
	Required custody.IDSet
}

// Encode returns the description of members for the marker at markerPath. live has the files that are pending or delivered.
// Only those may join two ranges, because the marker waits for them too.
func Encode(markerPath string, members, live custody.IDSet) (string, error) {
	limit := min(maxEncodedBytes, manifest.MaxPathBytes-len(markerPath)) // Together they take the room of the longest path.
	required, gaps := members, listGaps(members, live)
	for {
		encoded := custody.AppendIDSet(wire.AppendUvarint(nil, int(members.Len())), required)
		if len(encoded) <= limit {
			return string(encoded), nil
		} else if len(gaps) == 0 {
			return "", fmt.Errorf("%w: %d bytes exceed the limit %d", ErrFragmented, len(encoded), limit)
		}
		var joined custody.IDSetBuilder
		joined.AddSet(required)
		count := min((len(encoded)-limit)/4+1, len(gaps)) // A range takes 2 to 4 bytes.
		for _, gap := range gaps[:count] {
			joined.AddRange(gap.first, gap.count)
		}
		required, gaps = joined.Build(), gaps[count:]
	}
}

type gap struct {
	first manifest.FileID
	count int
}

// listGaps returns the ranges of live files that separate two members, the shortest first.
func listGaps(members, live custody.IDSet) (gaps []gap) {
	var next manifest.FileID
	for first, last := range members.Ranges() {
		if count := int(first.Sequence - next.Sequence); first.Station == next.Station && first.Epoch == next.Epoch && live.ContainsRange(next, count) {
			gaps = append(gaps, gap{next, count})
		}
		next = last
		next.Sequence++
	}
	slices.SortStableFunc(gaps, func(a, b gap) int { return cmp.Compare(a.count, b.count) })
	return gaps
}

// Decode reverses [Encode]. isMarker is false for the empty string, which every other file has, and for a malformed one.
func Decode(encoded string) (_ Set, isMarker bool) {
	if encoded == "" {
		return Set{}, false
	}
	d := wire.NewDecoder([]byte(encoded))
	set := Set{MemberCount: d.ReadInt(), Required: custody.ReadIDSet(d)}
	if d.Finish() != nil {
		return Set{}, false
	}
	return set, true
}

// CountPresent returns the number of members that are not in missing. It is a lower bound if Required has other files.
func (s Set) CountPresent(missing custody.IDSet) int {
	return max(s.MemberCount-int(missing.Len()), 0)
}
