package faults

import (
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/config"
	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

func TestWrongBlocksAreDiscarded(t *testing.T) {
	r := newRoute(t, 512*kibibyte).startNodes()
	r.sendFiles(3 * 512 * kibibyte)
	mock := r.enrollMockRelay("mock")
	file := mock.fetchFiles(r.station, 1)[0]
	file.pieces[0].blocks[1][100] ^= 1
	file.pieces[1], file.pieces[2] = file.pieces[2], file.pieces[1]

	for _, node := range []*clitest.Node{r.relay, r.base} {
		c := mock.beginContact(node)
		if count := c.transferPieces(file, file.indexes); count != 3 {
			t.Fatalf("%s requested %d pieces, expected 3", node.Name, count)
		}
		c.endContact()
		requirePieceCount(t, node, 0)
	}
	r.requireDelivery(1)
}

// A relay cannot verify a prefix. It must not store so many that it lacks the space to resume one,
// because only the signature at the end shows that the prefix is wrong.
func TestWrongPrefixesDoNotFillARelay(t *testing.T) {
	r := newRoute(t, mebibyte)
	r.relay.Configure(func(c *config.Config) { c.Quota = 5 * mebibyte })
	r.startNodes().sendFiles(2*mebibyte, 2*mebibyte)
	mock := r.enrollMockRelay("mock")
	file := mock.fetchFiles(r.station, 2)[0]

	c := mock.beginContact(r.relay)
	for index := range piece.NewIndexRange(0, erasure.IndexCount).All() {
		file.pieces[index] = carriedPiece{blocks: [][]byte{make([]byte, file.SealedBlockSize(0))}}
		if c.transferPieces(file, piece.NewIndexSet(index)) == 0 {
			break
		}
	}
	c.endContact()
	remainingBytes := 2 * (file.PieceBytes() - file.SealedOffset(1))
	if status := r.relay.GetStatus(); status.UsedBytes == 0 || status.QuotaBytes-status.UsedBytes < remainingBytes {
		t.Errorf("prefixes use %d of %d bytes, expected some, with %d left to resume k", status.UsedBytes, status.QuotaBytes, remainingBytes)
	}
	r.requireDelivery(12)
}

func TestForgedManifestsAreDeclined(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	r.sendFiles(1000)
	mock := r.enrollMockRelay("mock")
	genuine := mock.fetchFiles(r.station, 1)[0]
	ownHeader := genuine.Header
	ownHeader.ID.Station = mock.ID

	for _, node := range []*clitest.Node{r.relay, r.base} {
		c := mock.beginContact(node)
		for _, header := range []manifest.Header{genuine.Header, ownHeader} {
			forged, err := manifest.Seal(header, manifest.Secret{Path: "forged"}, mock.BasePublicKey, mock)
			requireSuccess(t, err)
			if ranges := c.offerPieces(&carriedFile{Manifest: forged}, genuine.indexes); len(ranges) > 0 {
				t.Errorf("%s requested %v of the forged file %s, expected nothing", node.Name, ranges, header.ID)
			}
		}
		if len(c.offerPieces(genuine, genuine.indexes)) == 0 {
			t.Errorf("%s declined the genuine manifest", node.Name)
		}
		c.endContact()
	}
	r.requireDelivery(1)
}
