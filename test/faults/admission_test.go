package faults

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/clitest"
	"courier/internal/config"
)

// A relay stores the manifest with each piece, which here doubles the size of a piece.
func TestLongPathsDoNotDeadlockAFullRelay(t *testing.T) {
	const fileCount, pieceBytes = 2, kibibyte
	r := newRoute(t, pieceBytes)
	r.relay.Configure(func(c *config.Config) { c.Quota = 40 * kibibyte })
	r.startNodes()
	directory := filepath.Join(r.sourceDirectory, strings.Repeat(strings.Repeat("d", 199)+"/", 4))
	for index := range fileCount {
		r.station.Send("--root", r.sourceDirectory, clitest.WriteRandomFile(t, filepath.Join(directory, fmt.Sprint(index)), 16*pieceBytes))
	}
	mock := r.enrollMockRelay("mock")
	fillWithIncompleteFiles(mock, r.relay, mock.fetchFiles(r.station, fileCount))
	r.requireDelivery(fileCount + 1)
}

// The base has room for the rest of one file and the relay is full with another.
func TestBaseDiscardsAStalledFileThatBlocksARelay(t *testing.T) {
	const pieceBytes = 32 * kibibyte
	r := newRoute(t, pieceBytes)
	for _, node := range []*clitest.Node{r.relay, r.base} {
		node.Configure(func(c *config.Config) { c.Quota = 20 * pieceBytes })
	}
	r.startNodes().sendFiles(16 * pieceBytes)
	r.relay.Visit(r.station)
	stalledID, mock := r.sendFiles(16 * pieceBytes)[0].ID, r.enrollMockRelay("mock")
	for _, file := range mock.fetchFiles(r.station, 2) {
		if file.ID.String() == stalledID {
			c := mock.beginContact(r.base)
			c.transferPieces(file, file.indexes.TakeLowest(8))
			c.endContact()
		}
	}
	requirePieceCount(t, r.base, 8)
	r.requireDelivery(5)
}
