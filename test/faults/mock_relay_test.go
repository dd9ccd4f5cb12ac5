package faults

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/cli/clitest"
	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/identity"
	"courier/internal/transport"
)

// The frame types of docs/formats/protocol.md. The mock shares no code with package contact.
const (
	frameHeartbeat byte = iota
	frameHello
	frameRecords
	frameCapacity
	frameRank
	frameOffer
	frameRequest
	frameBlock
	frameSignature
	frameAbort
	frameConfirm
	frameIdle
	frameRawBlock
)

// mockRelay has the key of an enrolled relay, and sends whatever a test tells it to.
type mockRelay struct {
	*identity.Identity
	t *testing.T
	// certificates are the records of the mock's own and the station's.
	certificates []*custody.Record
}

func (r *route) enrollMockRelay(name string) *mockRelay {
	r.t.Helper()
	return r.loadMock(r.fleet.AddNode(name, "relay"))
}

// loadMock returns a mock that has the key of node.
func (r *route) loadMock(node *clitest.Node) *mockRelay {
	r.t.Helper()
	self, err := identity.Load(node.Directory)
	requireSuccess(r.t, err)
	station, err := identity.Load(r.station.Directory)
	requireSuccess(r.t, err)
	return &mockRelay{self, r.t, []*custody.Record{archive.NewCertificateRecord(&self.Certificate), archive.NewCertificateRecord(&station.Certificate)}}
}

// signHints returns hints as records of author, with ascending counters and the mock's signature.
func (m *mockRelay) signHints(author fleet.NodeID, hints ...custody.Hint) (records []*custody.Record) {
	ledger := custody.NewLedger(author, fleet.MaxEpoch, m)
	ledger.Watch(func(_, added *custody.Record) { records = append(records, added) })
	for _, hint := range hints {
		ledger.Publish(hint)
	}
	return records
}

// mockContact is one connection of a [mockRelay].
type mockContact struct {
	*mockRelay
	peer *clitest.Node
	conn *transport.Conn
	// logOffset is the size of the peer's log before the contact.
	logOffset int
	sentCount uint64
}

// dialNode returns after the TLS handshake.
func (m *mockRelay) dialNode(peer *clitest.Node) *mockContact {
	m.t.Helper()
	conns, logOffset := make(chan *transport.Conn, 1), len(peer.ReadLog())
	dialer, err := transport.Listen(transport.Options{
		Address: "127.0.0.1:0", Identity: m.Identity, Keyring: identity.NewKeyring(m.Identity),
		Handle: func(ctx context.Context, conn *transport.Conn) {
			_, _ = conn.Write(nil) // Connect waits for the first write.
			conns <- conn
			<-ctx.Done()
		},
	})
	requireSuccess(m.t, err)
	m.t.Cleanup(dialer.Close)
	_, err = dialer.Connect(m.t.Context(), peer.Address)
	requireSuccess(m.t, err)
	c := &mockContact{mockRelay: m, peer: peer, conn: <-conns, logOffset: logOffset}
	requireSuccess(m.t, c.conn.SetDeadline(time.Now().Add(clitest.Timeout)))
	return c
}

// beginContact also sends the hello, the certificates and heartbeats.
func (m *mockRelay) beginContact(peer *clitest.Node) *mockContact {
	m.t.Helper()
	c := m.dialNode(peer)
	c.sendHello(clock.Reading{})
	c.sendRecords(m.certificates...)
	go func() {
		for c.writeFrame(frameHeartbeat, nil) == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return c
}

// endContact returns once the peer has committed what it received.
func (c *mockContact) endContact() {
	c.t.Helper()
	requireSuccess(c.t, c.peer.Client.Disconnect(c.t.Context(), c.Name))
}

// requireEnd waits until the peer ends the contact, and checks the reason in its log.
func (c *mockContact) requireEnd(expectedReason string) {
	c.t.Helper()
	var line string
	clitest.WaitUntil(c.t, "the contact ends with "+expectedReason, func() (hasEnded bool) {
		_, rest, _ := strings.Cut(c.peer.ReadLog()[c.logOffset:], `"contact ended" peer=`+c.Name)
		line, _, hasEnded = strings.Cut(rest, "\n")
		return hasEnded
	})
	if !strings.Contains(line, expectedReason) {
		c.t.Errorf("the contact ended with%s, expected the reason %q", line, expectedReason)
	}
}

func (c *mockContact) writeFrame(frameType byte, body []byte) error {
	_, err := c.conn.Write(slices.Concat(wire.AppendUint32(nil, uint32(1+len(body))), []byte{frameType}, body))
	return err
}

func (c *mockContact) sendFrame(frameType byte, body []byte) {
	c.t.Helper()
	switch frameType {
	case frameHello, frameCapacity, frameRank, frameOffer, frameRequest, frameConfirm:
		c.sentCount++
	}
	requireSuccess(c.t, c.writeFrame(frameType, body))
}

func (c *mockContact) sendHello(reading clock.Reading) {
	c.t.Helper()
	c.sendFrame(frameHello, custody.AppendSummary(wire.AppendVarint([]byte{byte(reading.Quality)}, reading.Time), custody.NewSummary(c.ID)))
}

func encodeRecordsBody(record *custody.Record) []byte {
	return wire.AppendBytes([]byte{1}, record.Encode())
}

func (c *mockContact) sendRecords(records ...*custody.Record) {
	c.t.Helper()
	for _, record := range records {
		c.sendFrame(frameRecords, encodeRecordsBody(record))
		c.sentCount++
	}
}

// spreadRecords gives records to peer in a contact of their own.
func (m *mockRelay) spreadRecords(peer *clitest.Node, records ...*custody.Record) {
	m.t.Helper()
	c := m.beginContact(peer)
	// The peer ends a contact whose frames stay unread, and a pause for reading would slow a flood.
	c.sentCount += uint64(len(records))
	go func() {
		for _, record := range records {
			_ = c.writeFrame(frameRecords, encodeRecordsBody(record)) // waitUntilIdle reports a broken connection
		}
	}()
	c.waitUntilIdle()
	c.endContact()
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func (c *mockContact) readBytes(reader io.Reader, count int) []byte {
	c.t.Helper()
	buffer := make([]byte, count)
	_, err := io.ReadFull(reader, buffer)
	requireSuccess(c.t, err)
	return buffer
}

// readFrame returns a raw block as a block frame.
func (c *mockContact) readFrame() (frameType byte, body *wire.Decoder) {
	c.t.Helper()
	body = wire.NewDecoder(c.readBytes(c.conn, int(binary.BigEndian.Uint32(c.readBytes(c.conn, 4)))))
	if frameType = body.ReadUint8(); frameType == frameRawBlock {
		return frameBlock, wire.NewDecoder(c.readBytes(readerFunc(c.conn.ReadRaw), body.ReadInt()))
	}
	return frameType, body
}

// skipToFrame returns the body of the next frame of expectedType.
func (c *mockContact) skipToFrame(expectedType byte) *wire.Decoder {
	c.t.Helper()
	for {
		if frameType, body := c.readFrame(); frameType == expectedType {
			return body
		}
	}
}

func (c *mockContact) decodeRecords(body *wire.Decoder) []*custody.Record {
	return wire.ReadList(body, func(d *wire.Decoder) *custody.Record {
		record, err := custody.DecodeRecord(d.ReadBytes())
		requireSuccess(c.t, err)
		return record
	})
}

// waitUntilIdle returns the records that arrive before the peer has processed all that was sent.
func (c *mockContact) waitUntilIdle() (records []*custody.Record) {
	c.t.Helper()
	for {
		switch frameType, body := c.readFrame(); frameType {
		case frameRecords:
			records = append(records, c.decodeRecords(body)...)
		case frameIdle:
			if _, receivedCount := body.ReadUvarint(), body.ReadUvarint(); receivedCount == c.sentCount {
				return records
			}
		}
	}
}

// fetchRecords returns the records that peer gossips first: all, unless they exceed 1 MiB.
func (m *mockRelay) fetchRecords(peer *clitest.Node) []*custody.Record {
	m.t.Helper()
	c := m.beginContact(peer)
	defer c.endContact()
	return c.waitUntilIdle()
}

// carriedFile is pieces of one file as they cross a link.
type carriedFile struct {
	*manifest.Manifest
	indexes piece.IndexSet
	pieces  map[uint8]carriedPiece
}

// carriedPiece is a prefix if it has no signature.
type carriedPiece struct {
	blocks    [][]byte
	signature []byte
}

// receiveOffers invites offers, and returns the first offerCount without answering them.
func (c *mockContact) receiveOffers(offerCount int) []*carriedFile {
	c.t.Helper()
	c.sendFrame(frameCapacity, append(piece.AppendUsage(nil, piece.Usage{QuotaBytes: 1 << 40}), 0))
	files := make([]*carriedFile, offerCount)
	for i := range files {
		offer := c.skipToFrame(frameOffer)
		indexes, _ := piece.ReadIndexSet(offer), offer.ReadInt()
		fileManifest, err := manifest.Decode(offer.ReadRest())
		requireSuccess(c.t, err)
		files[i] = &carriedFile{fileManifest, indexes, map[uint8]carriedPiece{}}
	}
	return files
}

func (c *mockContact) sendRequest(indexes piece.IndexSet) {
	c.t.Helper()
	c.sendFrame(frameRequest, wire.AppendList(nil, slices.Collect(indexes.All()), func(b []byte, index uint8) []byte { return append(b, index, 0) }))
}

// fetchFiles takes k pieces of each of fileCount files, which must fit in the peer's offer window.
func (m *mockRelay) fetchFiles(peer *clitest.Node, fileCount int) []*carriedFile {
	m.t.Helper()
	c := m.beginContact(peer)
	defer c.endContact()
	files := c.receiveOffers(fileCount)
	for _, file := range files {
		c.sendRequest(file.indexes)
		for index := range file.indexes.All() {
			var blocks [][]byte
			for range file.StripeCount() {
				blocks = append(blocks, c.skipToFrame(frameBlock).ReadRest())
			}
			file.pieces[index] = carriedPiece{blocks, c.skipToFrame(frameSignature).ReadRest()}
		}
	}
	return files
}

func encodeOffer(file *carriedFile, indexes piece.IndexSet) []byte {
	return append(wire.AppendUvarint(piece.AppendIndexSet(nil, indexes), indexes.Len()), file.Encoded...)
}

// offerPieces returns the ranges that the peer requests.
func (c *mockContact) offerPieces(file *carriedFile, indexes piece.IndexSet) []piece.Range {
	c.t.Helper()
	c.sendFrame(frameOffer, encodeOffer(file, indexes))
	return wire.ReadList(c.skipToFrame(frameRequest), func(d *wire.Decoder) piece.Range {
		return piece.Range{Index: d.ReadUint8(), FirstStripe: d.ReadInt()}
	})
}

// transferPieces offers indexes, sends what the peer requests, and returns the number of requested
// ranges after their commit. Only the last range may be a prefix.
func (c *mockContact) transferPieces(file *carriedFile, indexes piece.IndexSet) int {
	c.t.Helper()
	ranges := c.offerPieces(file, indexes)
	for _, r := range ranges {
		carried := file.pieces[r.Index]
		for _, block := range carried.blocks[r.FirstStripe:] {
			c.sendFrame(frameBlock, block)
		}
		if carried.signature == nil {
			c.sendFrame(frameAbort, nil)
		} else {
			c.sendFrame(frameSignature, carried.signature)
		}
	}
	c.skipToFrame(frameConfirm)
	return len(ranges)
}
