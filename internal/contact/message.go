package contact

import (
	"bytes"
	"fmt"

	"courier/internal/clock"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/scheduler"
)

// frameType is the first byte of a frame. docs/formats/protocol.md describes each.
type frameType uint8

const (
	frameHeartbeat frameType = iota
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
	frameComparison
)

// message is the decoded body of a frame.
type message interface {
	// appendTo appends the frame type and the body.
	appendTo(b []byte) []byte
}

type (
	// heartbeatMessage shows that a link without other traffic is up.
	heartbeatMessage struct{}
	// helloMessage is the first message in each direction.
	helloMessage struct {
		clock   clock.Reading
		summary []byte
	}
	// recordsMessage carries encoded gossip records.
	recordsMessage [][]byte
	// capacityMessage invites offers, including those that were declined before.
	capacityMessage scheduler.PeerState
	// rankMessage is the binary exponent of the rank of the sender's next offer.
	rankMessage int64
	// offerMessage proposes up to count of some pieces of a file.
	offerMessage struct {
		manifest *manifest.Manifest
		indexes  piece.IndexSet
		count    int
	}
	// requestMessage answers the oldest unanswered offer. It is empty if the offer is declined.
	requestMessage []piece.Range
	// blockMessage is the next sealed block of the oldest unfinished range.
	blockMessage []byte
	// rawBlockMessage is the size of a block that follows outside TLS, in place of a blockMessage.
	rawBlockMessage int
	// signatureMessage ends a range.
	signatureMessage []byte
	// abortMessage gives up the remaining ranges of the oldest unfinished request.
	abortMessage struct{}
	// confirmMessage is a number of offers whose outcome the sender's holdings now show.
	confirmMessage int
	// idleMessage says that the sender has nothing to do after this many messages and records.
	idleMessage struct{ sentCount, receivedCount uint64 }
)

// noRank is the rank of a node that has nothing to offer.
const noRank rankMessage = scheduler.NoRank

func (heartbeatMessage) appendTo(b []byte) []byte { return append(b, byte(frameHeartbeat)) }

func (m helloMessage) appendTo(b []byte) []byte {
	b = append(b, byte(frameHello), byte(m.clock.Quality))
	return append(wire.AppendVarint(b, m.clock.Time), m.summary...)
}

func (m recordsMessage) appendTo(b []byte) []byte {
	return wire.AppendList(append(b, byte(frameRecords)), m, wire.AppendBytes)
}

// clone returns a copy that does not alias the frame.
func (m recordsMessage) clone() recordsMessage {
	cloned := make(recordsMessage, len(m))
	for i, encoded := range m {
		cloned[i] = bytes.Clone(encoded)
	}
	return cloned
}

func (m capacityMessage) appendTo(b []byte) []byte {
	b = piece.AppendUsage(append(b, byte(frameCapacity)), m.Usage)
	return wire.AppendList(b, m.Prefixes, func(b []byte, prefix piece.Prefix) []byte {
		return wire.AppendUvarint(append(manifest.AppendFileID(b, prefix.File), prefix.Index), prefix.StripeCount)
	})
}

func (m rankMessage) appendTo(b []byte) []byte {
	return wire.AppendVarint(append(b, byte(frameRank)), m)
}

func (m offerMessage) appendTo(b []byte) []byte {
	b = piece.AppendIndexSet(append(b, byte(frameOffer)), m.indexes)
	return append(wire.AppendUvarint(b, m.count), m.manifest.Encoded...)
}

func (m requestMessage) appendTo(b []byte) []byte {
	return wire.AppendList(append(b, byte(frameRequest)), m, func(b []byte, r piece.Range) []byte {
		return wire.AppendUvarint(append(b, r.Index), r.FirstStripe)
	})
}

func (m blockMessage) appendTo(b []byte) []byte { return append(append(b, byte(frameBlock)), m...) }

func (m rawBlockMessage) appendTo(b []byte) []byte {
	return wire.AppendUvarint(append(b, byte(frameRawBlock)), m)
}

func (m signatureMessage) appendTo(b []byte) []byte {
	return append(append(b, byte(frameSignature)), m...)
}

func (abortMessage) appendTo(b []byte) []byte { return append(b, byte(frameAbort)) }

func (m confirmMessage) appendTo(b []byte) []byte {
	return wire.AppendUvarint(append(b, byte(frameConfirm)), m)
}

func (m idleMessage) appendTo(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(b, byte(frameIdle)), m.sentCount), m.receivedCount)
}

// decodeMessage reverses [message.appendTo]. Byte slices in the result alias frame.
func decodeMessage(frame []byte) (message, error) {
	d := wire.NewDecoder(frame)
	kind := frameType(d.ReadUint8())
	m := readMessage(d, kind)
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("%w: frame of type %d: %w", ErrProtocol, kind, err)
	}
	return m, nil
}

func readMessage(d *wire.Decoder, kind frameType) message {
	switch kind {
	case frameHeartbeat:
		return heartbeatMessage{}
	case frameHello:
		quality := clock.Quality(d.ReadBounded(uint64(clock.QualityReference)))
		return helloMessage{clock.Reading{Time: fleet.Time(d.ReadVarint()), Quality: quality}, d.ReadRest()}
	case frameRecords:
		return recordsMessage(wire.ReadList(d, readEncodedRecord))
	case frameComparison:
		return comparisonMessage(bytes.Clone(d.ReadRest()))
	case frameCapacity:
		return capacityMessage{Usage: piece.ReadUsage(d), Prefixes: wire.ReadBoundedList(d, maxAnnouncedPrefixes, readPrefix)}
	case frameRank:
		return rankMessage(d.ReadVarint())
	case frameOffer:
		return readOffer(d)
	case frameRequest:
		return requestMessage(wire.ReadBoundedList(d, erasure.IndexCount, func(d *wire.Decoder) piece.Range {
			return piece.Range{Index: d.ReadUint8(), FirstStripe: d.ReadInt()}
		}))
	case frameBlock:
		return blockMessage(d.ReadRest())
	case frameRawBlock:
		return rawBlockMessage(d.ReadBounded(maxSealedBlockBytes))
	case frameSignature:
		return signatureMessage(d.ReadFixed(manifest.SignatureBytes))
	case frameAbort:
		return abortMessage{}
	case frameConfirm:
		return confirmMessage(d.ReadInt())
	case frameIdle:
		return idleMessage{d.ReadUvarint(), d.ReadUvarint()}
	}
	return readLinkMessage(d, kind)
}

func readEncodedRecord(d *wire.Decoder) []byte {
	encoded := d.ReadBytes()
	if len(encoded) < manifest.SignatureBytes || len(encoded) > custody.MaxRecordBytes {
		d.Failf("record of %d bytes", len(encoded))
	}
	return encoded
}

func readPrefix(d *wire.Decoder) piece.Prefix {
	return piece.Prefix{ID: piece.ID{File: manifest.ReadFileID(d), Index: d.ReadUint8()}, StripeCount: d.ReadInt()}
}

func readOffer(d *wire.Decoder) offerMessage {
	offer := offerMessage{indexes: piece.ReadIndexSet(d), count: int(d.ReadBounded(erasure.IndexCount))}
	var err error
	if offer.manifest, err = manifest.Decode(d.ReadRest()); err != nil {
		d.Failf("%v", err)
	}
	return offer
}
