package faults

import (
	"slices"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/format/piece"
)

// fillWithIncompleteFiles gives node one piece of each file in turn, up to k - 1, and returns how many
// offers it declined.
func fillWithIncompleteFiles(mock *mockRelay, node *clitest.Node, files []*carriedFile) (declinedCount int) {
	c := mock.beginContact(node)
	defer c.endContact()
	for pieceCount := 1; pieceCount < int(files[0].K); pieceCount++ {
		for _, file := range files {
			declinedCount += 1 - c.transferPieces(file, file.indexes.TakeLowest(pieceCount).Subtract(file.indexes.TakeLowest(pieceCount-1)))
		}
	}
	return declinedCount
}

func listPieces(node *clitest.Node) map[string][]int {
	indexesByID := map[string][]int{}
	for _, file := range node.ListFiles() {
		indexesByID[file.ID] = file.PieceIndexes
	}
	return indexesByID
}

func TestFullFleetDeliversWithoutEviction(t *testing.T) {
	const fileCount, pieceBytes = 20, 32 * kibibyte
	r := newRoute(t, pieceBytes)
	r.relay.Configure(func(c *config.Config) { c.Quota = 40 * pieceBytes })
	r.base.Configure(func(c *config.Config) { c.Quota = 30 * pieceBytes })
	r.startNodes().sendFiles(slices.Repeat([]int64{4 * pieceBytes}, fileCount)...)
	lostRelay := r.fleet.AddNode("lost", "relay", "--quota", "1MiB").Start()
	mock := r.enrollMockRelay("mock")
	for _, node := range []*clitest.Node{r.base, lostRelay, r.relay} {
		if fillWithIncompleteFiles(mock, node, mock.fetchFiles(r.station, fileCount)) == 0 || node.GetStatus().PieceCount == 0 {
			t.Fatalf("%s is not full of incomplete files", node.Name)
		}
		mock.spreadRecords(r.station, mock.fetchRecords(node)...)
	}
	lostRelay.Destroy()

	for range fileCount {
		for _, peer := range []*clitest.Node{r.station, r.base} {
			before := listPieces(r.relay)
			r.relay.Visit(peer)
			after := listPieces(r.relay)
			for _, file := range r.base.ListFiles("--state", "delivered") {
				delete(before, file.ID)
			}
			for id, indexes := range before {
				if slices.ContainsFunc(indexes, func(index int) bool { return !slices.Contains(after[id], index) }) {
					t.Fatalf("the relay's pieces of the undelivered file %s changed from %v to %v", id, indexes, after[id])
				}
			}
		}
		if r.base.GetStatus().DeliveredFiles == fileCount {
			break
		}
	}
	r.requireDelivery(1)
	requirePieceCount(t, r.relay, 0)
}

// The relay has room to complete the small file, but not the large one, of which it has a short
// prefix. More of the large one would leave room for neither.
func TestShortPrefixDoesNotDeadlockAFullRelay(t *testing.T) {
	r := newRoute(t, mebibyte)
	r.relay.Configure(func(c *config.Config) { c.Quota = 4*mebibyte + 512*kibibyte })
	r.startNodes().sendFiles(4*mebibyte, 3*mebibyte)
	mock := r.enrollMockRelay("mock")
	files := mock.fetchFiles(r.station, 2)
	slices.SortFunc(files, func(a, b *carriedFile) int { return int(b.K) - int(a.K) })
	large, small := files[0], files[1]

	c := mock.beginContact(r.relay)
	complete := large.pieces[0]
	large.pieces[0] = carriedPiece{blocks: complete.blocks[:1]}
	if count := c.transferPieces(large, piece.NewIndexSet(0)) + c.transferPieces(small, piece.NewIndexSet(0)); count != 2 {
		t.Fatalf("the relay requested %d pieces, expected 2", count)
	}
	large.pieces[0] = complete
	c.transferPieces(large, piece.NewIndexSet(0, 1, 2))
	c.endContact()
	r.requireDelivery(3)
}
