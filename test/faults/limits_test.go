package faults

import (
	"slices"
	"testing"
	"time"

	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/identity"
)

// encodeRepeated returns a list of count copies of item.
func encodeRepeated(item []byte, count int) []byte {
	return append(wire.AppendUvarint(nil, count), slices.Repeat(item, count)...)
}

func TestProtocolViolationsEndTheContact(t *testing.T) {
	r := newRoute(t, mebibyte).startNodes()
	r.sendFiles(1000)
	mock := r.enrollMockRelay("mock")
	file := mock.fetchFiles(r.station, 1)[0]
	prefix := append(manifest.AppendFileID(nil, file.ID), 0, 1)

	for expectedReason, frame := range map[string][]byte{
		"frame of type 99":                  {99},
		"trailing bytes":                    {frameAbort, 0},
		"has type 1":                        {frameHello, 0, 0, 0, 0, 0},
		"payload without a request":         {frameBlock, 0},
		"request without an offer":          {frameRequest, 0},
		"1 offers confirmed, 0 answered":    {frameConfirm, 1},
		"frame of type 12":                  wire.AppendUvarint([]byte{frameRawBlock}, 1<<30),
		"count 257 exceeds the limit 256":   append([]byte{frameRequest}, encodeRepeated([]byte{0, 0}, 257)...),
		"count 4097 exceeds the limit 4096": append([]byte{frameCapacity, 0, 0}, encodeRepeated(prefix, 4097)...),
		"offer to a station":                append([]byte{frameOffer}, encodeOffer(file, file.indexes)...),
	} {
		c := mock.beginContact(r.station)
		c.sendFrame(frame[0], frame[1:])
		c.requireEnd(expectedReason)
	}

	c := mock.dialNode(r.relay)
	_, err := c.conn.Write(wire.AppendUint32(nil, uint32(4*mebibyte+17)))
	requireSuccess(t, err)
	c.requireEnd("frame of 4194321 bytes exceeds the limit")

	c = mock.dialNode(r.relay)
	c.sendFrame(frameRank, []byte{0})
	c.requireEnd("frame 1 has type 4")

	c = mock.dialNode(r.relay)
	c.sendFrame(frameHello, slices.Concat([]byte{0, 0}, encodeRepeated([]byte{0, 0, 0, 1}, 1025), []byte{0, 0}))
	c.requireEnd("decode summary")

	c = mock.beginContact(r.station)
	c.sendRequest(piece.NewIndexSet(0, 1).Subtract(c.receiveOffers(1)[0].indexes).TakeLowest(1))
	c.requireEnd("was not offered")

	for expectedReason, violate := range map[string]func(*mockContact){
		"block of 3 bytes":      func(c *mockContact) { c.sendFrame(frameBlock, make([]byte, 3)) },
		"signature at stripe 0": func(c *mockContact) { c.sendFrame(frameSignature, make([]byte, manifest.SignatureBytes)) },
		"with 4096 open offers": func(c *mockContact) {
			for range 4096 {
				c.sendFrame(frameOffer, encodeOffer(file, file.indexes))
			}
		},
	} {
		c := mock.beginContact(r.base)
		c.offerPieces(file, file.indexes)
		violate(c)
		c.requireEnd(expectedReason)
	}
	r.requireDelivery(1)
}

// startRouteWithShortTimeout returns a mock relay that has a file of 16 blocks. The base's timeout is
// 20 times the mock's heartbeat interval.
func startRouteWithShortTimeout(t *testing.T) (*route, *mockRelay, *carriedFile) {
	r := newRoute(t, kibibyte)
	r.base.Configure(func(c *config.Config) { c.ContactTimeout.Duration = 2 * time.Second })
	r.startNodes().sendFiles(16 * kibibyte)
	mock := r.enrollMockRelay("mock")
	return r, mock, mock.fetchFiles(r.station, 1)[0]
}

func TestSilenceEndsTheContact(t *testing.T) {
	r, mock, _ := startRouteWithShortTimeout(t)
	c := mock.dialNode(r.base)
	c.sendHello(clock.Reading{})
	c.requireEnd("i/o timeout")
}

func TestWithheldPayloadEndsTheContact(t *testing.T) {
	r, mock, file := startRouteWithShortTimeout(t)
	c := mock.beginContact(r.base)
	c.offerPieces(file, file.indexes)
	c.requireEnd("no payload for")
	r.requireDelivery(1)
}

// The mock reserves one file behind others, whose blocks it sends just often enough to stay connected.
func TestTricklingRelayCannotKeepAFileReserved(t *testing.T) {
	const decoyCount = 6
	r, mock, _ := startRouteWithShortTimeout(t)
	r.relay.Visit(r.station)
	reservedID := r.relay.ListFiles()[0].ID
	r.sendFiles(slices.Repeat([]int64{16 * kibibyte}, decoyCount)...)
	files := mock.fetchFiles(r.station, 1+decoyCount)
	index := slices.IndexFunc(files, func(file *carriedFile) bool { return file.ID.String() == reservedID })
	files[index], files[decoyCount] = files[decoyCount], files[index]

	c := mock.beginContact(r.base)
	for _, file := range files {
		if ranges := c.offerPieces(file, file.indexes); len(ranges) != 16 {
			t.Fatalf("the base requested %d pieces, expected 16", len(ranges))
		}
	}
	r.relay.Stop()
	r.relay.Start("--peer", r.base.Address)
	for _, decoy := range files[:decoyCount] {
		for range decoy.K {
			status, err := r.base.Client.GetStatus(t.Context())
			if requireSuccess(t, err); status.DeliveredFiles == 1 {
				return
			}
			c.sendFrame(frameBlock, make([]byte, decoy.SealedBlockSize(0)))
			c.sendFrame(frameSignature, make([]byte, manifest.SignatureBytes))
			time.Sleep(500 * time.Millisecond)
		}
	}
	t.Error("the base did not pull the reserved file from the honest relay")
}

func TestOnePeerCannotReserveTheWholeQuota(t *testing.T) {
	const fileBytes = 100 * mebibyte
	r := newRoute(t, mebibyte).startNodes()
	if r.relay.GetStatus().QuotaBytes < 20*fileBytes {
		t.Skip("needs 2 GB of free disk space, which it does not use")
	}
	station, err := identity.Load(r.station.Directory)
	requireSuccess(t, err)
	c := r.enrollMockRelay("mock").beginContact(r.relay)
	reserveFile := func(sequence uint32) bool {
		id := manifest.FileID{Station: stationID, Sequence: sequence}
		header := manifest.Header{ID: id, SizeBytes: fileBytes, BlockBytes: manifest.DefaultBlockBytes, K: 1}
		signed, err := manifest.Seal(header, manifest.Secret{Path: "large"}, station.BasePublicKey, station)
		requireSuccess(t, err)
		return len(c.offerPieces(&carriedFile{Manifest: signed}, piece.NewIndexSet(0))) > 0
	}
	for sequence := range uint32(13) {
		if isReserved := reserveFile(sequence); isReserved != (sequence*fileBytes <= 1024*mebibyte) {
			t.Errorf("file %d of 100 MiB: reserved = %t, expected reservations up to 1 GiB", sequence, isReserved)
		}
	}
	if c.sendFrame(frameAbort, nil); !reserveFile(13) {
		t.Error("an abort made no room for another offer")
	}
}
