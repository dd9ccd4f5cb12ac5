package dataset

import (
	"errors"
	"strings"
	"testing"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

var firstID = manifest.FileID{Station: 7, Epoch: 3}

func selectEveryThird(count int) custody.IDSet {
	ids := make([]manifest.FileID, count)
	for index := range ids {
		ids[index] = firstID
		ids[index].Sequence = uint32(3 * index)
	}
	return custody.NewIDSet(ids...)
}

func TestSetRequiresExactlyItsMembersIfTheyFit(t *testing.T) {
	for name, members := range map[string]custody.IDSet{
		"empty": {}, "ten million consecutive": custody.NewIDRange(firstID, 10_000_000), "1,000 ranges": selectEveryThird(1000),
	} {
		encoded, err := Encode("run/COMPLETE", members, custody.NewIDRange(firstID, 10_000_000))
		if set, isMarker := Decode(encoded); err != nil || !isMarker || !set.Required.Equal(members) || set.MemberCount != int(members.Len()) {
			t.Errorf("%s: decoded %d members and %d required files (%v, %v), expected %d", name, set.MemberCount, set.Required.Len(), isMarker, err, members.Len())
		}
	}
}

func TestFragmentedSetAlsoRequiresLiveFilesBetweenItsMembers(t *testing.T) {
	members, expired := selectEveryThird(200_000), firstID
	expired.Sequence = 1
	live := custody.NewIDRange(firstID, 600_000).Subtract(custody.NewIDSet(expired))
	for _, path := range []string{"run/COMPLETE", strings.Repeat("x", 4000)} {
		encoded, err := Encode(path, members, live)
		set, _ := Decode(encoded)
		if err != nil || len(encoded)+len(path) > manifest.MaxPathBytes || set.MemberCount != 200_000 {
			t.Fatalf("Encode returned %d bytes for %d members and %v, expected 200000 members beside a path of %d bytes", len(encoded), set.MemberCount, err, len(path))
		}
		if !set.Required.ContainsAll(members) || !live.ContainsAll(set.Required) {
			t.Error("Required lacks a member or has an expired file")
		}
	}
	if _, err := Encode("run/COMPLETE", members, members); !errors.Is(err, ErrFragmented) {
		t.Errorf("Encode without live files between the members returned %v, expected ErrFragmented", err)
	}
}
