package store

import (
	"errors"
	"io/fs"
	"testing"
)

func TestInquiryIsAbandonedIfItsSourceChangesType(t *testing.T) {
	for _, path := range []string{"run", "run/a"} {
		f, request, root := newFixture(t), newRequest(path), newRequest("run").SourcePath
		request.PredatesStore = true
		if path != "run" {
			requireNoError(t, f.memory.Mkdir(root, 0o755))
		}
		requireNoError(t, writeSource(f.memory, path, generateContent("old", minDeltaBytes)))
		inquiry := f.acceptRequest(request)
		requireNoError(t, f.memory.Remove(request.SourcePath))
		if path == "run" {
			requireNoError(t, f.memory.Mkdir(root, 0o755))
		} else {
			requireNoError(t, errors.Join(f.memory.Remove(root), writeSource(f.memory, "run", nil)))
		}
		if err := f.node.reviewDeltas(f.Station, inquiry.ID); !f.node.isSettled(inquiry.ID) {
			t.Errorf("the inquiry for %q is still pending; the review returned %v", path, err)
		}
		if _, err := MatchPrefix(t.Context(), f.memory, request, &File{}); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("MatchPrefix(%q) returned %v, expected %v", path, err, fs.ErrNotExist)
		}
	}
}
