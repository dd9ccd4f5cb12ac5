package history

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestRivalsAgreeWithAModel(t *testing.T) {
	memory, random := vfs.NewMemory(), rand.New(rand.NewPCG(3, 4))
	h, _ := openHistory(t, memory, "/log")
	paths := []string{"a", "ab", "a/b", "a/c", "a/b/c", "b/a", "b/a/c/d"}
	var entries []Entry
	for _, sequence := range random.Perm(450) {
		entry := newEntry(sequence, paths[random.IntN(len(paths))])
		entry.ID.Station, entry.ID.Epoch, entry.Outcome = fleet.NodeID(1+random.IntN(2)), fleet.Epoch(1+random.IntN(3)), Outcome(random.IntN(6))
		requireSuccess(t, h.Append(entry), h.Maintain())
		entries = append(entries, entry)
	}
	for _, phase := range []string{"before a restart", "after a restart"} {
		for _, path := range append(paths, "b", "a/b/c/d", "c") {
			rivals, err := h.ListRivals(PathKey{1, path})
			requireSuccess(t, err)
			checkRivals(t, phase, path, rivals, entries)
		}
		requireSuccess(t, h.Sync(), h.Close())
		h, _ = openHistory(t, memory, "/log")
	}
	requireSuccess(t, h.Close())
}

// checkRivals compares the rivals of path at station 1 with entries, whose versions ascend with their sequences.
func checkRivals(t *testing.T, phase, path string, rivals []*Entry, entries []Entry) {
	t.Helper()
	isRival := func(entry *Entry) bool {
		isAncestor := strings.HasPrefix(path, entry.Path+"/")
		return entry.ID.Station == 1 && (isAncestor && entry.Outcome.isVersion() || (isAncestor || entry.Path == path) && entry.Outcome == Conflict ||
			strings.HasPrefix(entry.Path, path+"/") && entry.Outcome != Late && entry.Outcome != Unconfirmed)
	}
	if index := slices.IndexFunc(rivals, func(rival *Entry) bool { return !isRival(rival) }); index >= 0 {
		t.Errorf("%s: the rivals of %q include %+v, expected only related paths", phase, path, rivals[index])
	}
	for _, entry := range entries {
		isCovered := slices.ContainsFunc(rivals, func(rival *Entry) bool {
			return rival.ID.Sequence >= entry.ID.Sequence && (rival.ID.Epoch == entry.ID.Epoch || rival.Path == entry.Path && len(entry.Path) < len(path))
		})
		if isRival(&entry) && !isCovered {
			t.Errorf("%s: the rivals of %q lack %+v and every newer entry", phase, path, entry)
		}
	}
}

func TestPositionSurvivesEncoding(t *testing.T) {
	entry := newEntry(3, "a")
	entry.ResendOf, entry.Position = newEntry(2, "a").ID, manifest.FileID{Station: 1, Epoch: 2, Sequence: 1}
	if decoded, err := DecodeEntry(AppendEntry(nil, entry)); err != nil || decoded.Position != entry.Position || decoded.Origin != "" {
		t.Errorf("DecodeEntry() = %+v, %v, expected %+v", decoded, err, entry)
	}
}
