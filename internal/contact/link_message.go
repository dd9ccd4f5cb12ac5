package contact

import (
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// The frames with which protocol version 3 adapts to its link.
const (
	framePing frameType = 32 + iota
	framePong
	frameTimeout
	frameFragment
	frameRawFragment
	framePartialBlocks
	frameWithholding
)

const maxSealedBlockBytes = manifest.MaxBlockBytes + manifest.SealOverheadBytes

// version3Message is a message that version 2 lacks.
type version3Message interface {
	message
	requiresVersion3()
}

type (
	// pingMessage asks for a pongMessage as soon as the peer has read it.
	pingMessage struct{}
	pongMessage struct{}
	// timeoutMessage has the timeout that its sender needs, and the one by which it spaces its heartbeats from now on.
	timeoutMessage struct{ needed, applied time.Duration }
	// fragmentMessage is a part of the next block.
	fragmentMessage struct {
		offset int
		data   []byte
	}
	// rawFragmentMessage announces a fragment that follows outside TLS.
	rawFragmentMessage struct{ offset, length int }
	// partialBlocksMessage lists the blocks of which its sender has a beginning. It replaces the previous list.
	partialBlocksMessage []blockPrefix
	// withholdingMessage says that its sender leaves out records on this contact, to save its link's budget.
	withholdingMessage struct{}
)

func (pingMessage) requiresVersion3()          {}
func (pongMessage) requiresVersion3()          {}
func (timeoutMessage) requiresVersion3()       {}
func (fragmentMessage) requiresVersion3()      {}
func (partialBlocksMessage) requiresVersion3() {}
func (withholdingMessage) requiresVersion3()   {}

func (withholdingMessage) appendTo(b []byte) []byte { return append(b, byte(frameWithholding)) }

func (pingMessage) appendTo(b []byte) []byte { return append(b, byte(framePing)) }

func (pongMessage) appendTo(b []byte) []byte { return append(b, byte(framePong)) }

func (m timeoutMessage) appendTo(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(b, byte(frameTimeout)), m.needed.Milliseconds()), m.applied.Milliseconds())
}

func (m fragmentMessage) appendTo(b []byte) []byte {
	return append(wire.AppendUvarint(append(b, byte(frameFragment)), m.offset), m.data...)
}

func (m rawFragmentMessage) appendTo(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(append(b, byte(frameRawFragment)), m.offset), m.length)
}

func (m partialBlocksMessage) appendTo(b []byte) []byte {
	return wire.AppendList(append(b, byte(framePartialBlocks)), m, func(b []byte, prefix blockPrefix) []byte {
		b = wire.AppendUvarint(append(manifest.AppendFileID(b, prefix.File), prefix.Index), prefix.StripeCount)
		return wire.AppendUint32(wire.AppendUvarint(b, prefix.length), prefix.checksum)
	})
}

// readLinkMessage is readMessage for the types of this file.
func readLinkMessage(d *wire.Decoder, kind frameType) message {
	readLength := func() int { return int(d.ReadBounded(maxSealedBlockBytes)) }
	readTimeout := func() time.Duration {
		return time.Duration(d.ReadBounded(uint64(maxAgreedTimeout.Milliseconds()))) * time.Millisecond
	}
	switch kind {
	case frameUnloaded:
		return readUnloaded(d)
	case frameYield:
		return yieldMessage(d.ReadBool())
	case framePing:
		return pingMessage{}
	case framePong:
		return pongMessage{}
	case frameWithholding:
		return withholdingMessage{}
	case frameTimeout:
		return timeoutMessage{readTimeout(), readTimeout()}
	case frameFragment:
		return fragmentMessage{readLength(), d.ReadRest()}
	case frameRawFragment:
		return rawFragmentMessage{readLength(), readLength()}
	case framePartialBlocks:
		return partialBlocksMessage(wire.ReadBoundedList(d, maxPartialBlocks, func(d *wire.Decoder) blockPrefix {
			return blockPrefix{blockID(readPrefix(d)), readLength(), d.ReadUint32()}
		}))
	}
	d.Failf("unknown type")
	return nil
}

// blockID names the block that follows StripeCount stripes of a piece.
type blockID piece.Prefix

// blockPrefix describes the first length bytes of a block.
type blockPrefix struct {
	blockID
	length   int
	checksum uint32
}

// isLinkMessage reports whether m is no progress: it only keeps the link alive, measures it, or reports a wait.
func isLinkMessage(m message) bool {
	switch m.(type) {
	case heartbeatMessage, pingMessage, pongMessage, timeoutMessage, unloadedMessage, yieldMessage:
		return true
	}
	return false
}
