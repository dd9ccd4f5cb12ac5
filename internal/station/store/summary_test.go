package store

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/station/store/directory"
)

func TestSummaryOfAPartOfABatchHasItsExactSize(t *testing.T) {
	const sizeBytes = 5000
	f := newMemberFixture(t)
	members := f.acceptMembers("member", 40, sizeBytes)
	for _, part := range [][2]int{{0, 5}, {0, 30}, {3, 33}, {10, 30}, {35, 5}} {
		start, expectedBytes, actualBytes := members[part[0]].ID, int64(part[1]*sizeBytes), int64(0)
		remaining, err := f.backlog.Summarize(t.Context(), custody.NewIDRange(start, part[1]), false, func(_ *directory.Entry, _ int, totalBytes int64) error {
			actualBytes += totalBytes
			return nil
		})
		if actualBytes != expectedBytes || !remaining.IsEmpty() || err != nil {
			t.Errorf("%d members from index %d have %d bytes, with %d members left (error %v), expected %d bytes", part[1], part[0], actualBytes, remaining.Len(), err, expectedBytes)
		}
	}
}
