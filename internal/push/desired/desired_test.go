package desired

import (
	"slices"
	"strings"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

// storeStages adds stageCount second stages of path, of which the base releases the first releasedCount, and returns what the store keeps.
func storeStages(t *testing.T, path string, stageCount, releasedCount uint32) []Push {
	store := Store{FS: vfs.NewMemory(), Directory: "/fleet"}
	var releasedIDs []manifest.FileID
	for sequence := range stageCount {
		push := Push{ID: manifest.FileID{Epoch: 1, Sequence: sequence}, Kind: bundle.KindFiles, Paths: []string{path}, IsSecondStage: true}
		if err := store.AddPush(push, strings.NewReader(""), releasedIDs...); err != nil {
			t.Fatal(err)
		}
		if sequence < releasedCount {
			releasedIDs = append(releasedIDs, push.ID)
		}
	}
	pushes, err := store.ListPushes()
	if err != nil {
		t.Fatal(err)
	}
	return pushes
}

func TestHeldStagesDisplaceNoReleasedOne(t *testing.T) {
	var sequences []uint32
	for _, push := range storeStages(t, "courier-linux-amd64", 8, 4) {
		sequences = append(sequences, push.ID.Sequence)
	}
	if expected := []uint32{1, 2, 3, 4, 5, 6, 7}; !slices.Equal(sequences, expected) {
		t.Errorf("the store has the pushes %v, expected %v", sequences, expected)
	}
}

func TestReleasedProgramNoLongerWaitsForAContact(t *testing.T) {
	for path, expected := range map[string][]bool{"hook.sh": {false, true, true}, "courier-linux-amd64": {true, true, true}} {
		var actual []bool
		for _, push := range storeStages(t, path, 3, 1) {
			actual = append(actual, push.IsSecondStage)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the pushes of %s have IsSecondStage %v, expected %v", path, actual, expected)
		}
	}
}
