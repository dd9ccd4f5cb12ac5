package contact

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"

	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// maxPartialBlocks is how many cut blocks of one peer are kept. An urgent file can interrupt a block, and be cut itself.
const maxPartialBlocks = 4

// partialBlock is the beginning of a block whose transfer was interrupted.
type partialBlock struct {
	id   blockID
	data []byte
}

// partialBlockList has the cut blocks of one peer, oldest first.
type partialBlockList []partialBlock

func (l *partialBlockList) add(id blockID, data []byte) {
	l.take(id)
	*l = append((*l)[max(len(*l)+1-maxPartialBlocks, 0):], partialBlock{id, bytes.Clone(data)})
}

// take removes and returns the beginning of a block, or nil.
func (l *partialBlockList) take(id blockID) []byte {
	index := slices.IndexFunc(*l, func(block partialBlock) bool { return block.id == id })
	if index < 0 {
		return nil
	}
	data := (*l)[index].data
	*l = slices.Delete(*l, index, index+1)
	return data
}

func (l partialBlockList) describe() (prefixes partialBlocksMessage) {
	for _, block := range l {
		prefixes = append(prefixes, blockPrefix{block.id, len(block.data), crc32.ChecksumIEEE(block.data)})
	}
	return prefixes
}

func (l partialBlockList) countBytes() (totalBytes int) {
	for _, block := range l {
		totalBytes += len(block.data)
	}
	return totalBytes
}

// findOffset returns the offset at which the transfer of a block continues. The peer's bytes may have
// arrived outside TLS, so they count only if their checksum matches.
func (m partialBlocksMessage) findOffset(id blockID, sealed []byte) int {
	for _, prefix := range m {
		if prefix.blockID == id && prefix.length < len(sealed) && crc32.ChecksumIEEE(sealed[:prefix.length]) == prefix.checksum {
			return prefix.length
		}
	}
	return 0
}

// appendPieces adds the pieces of which the peer has only a part of the first block.
func (m partialBlocksMessage) appendPieces(prefixes []piece.Prefix) []piece.Prefix {
	for _, prefix := range m {
		if prefix.StripeCount == 0 {
			prefixes = append(prefixes, piece.Prefix(prefix.blockID))
		}
	}
	return prefixes
}

// PartialBlocks keeps, in memory, the blocks that the end of a contact has cut, for the next contact with
// the same peer. A block takes 15 minutes at 2.4 kbit/s. It is safe for concurrent use, and nil keeps nothing.
type PartialBlocks struct {
	maxBytes int

	mutex      sync.Mutex
	peers      []peerBlocks // oldest first
	totalBytes int
}

type peerBlocks struct {
	peer   fleet.NodeID
	blocks partialBlockList
}

// NewPartialBlocks returns a cache that drops the oldest blocks beyond maxBytes.
func NewPartialBlocks(maxBytes int) *PartialBlocks { return &PartialBlocks{maxBytes: maxBytes} }

// take removes and returns the blocks of peer.
func (p *PartialBlocks) take(peer fleet.NodeID) partialBlockList {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.peers, func(entry peerBlocks) bool { return entry.peer == peer })
	if index < 0 {
		return nil
	}
	return p.removeEntry(index)
}

func (p *PartialBlocks) put(peer fleet.NodeID, blocks partialBlockList) {
	if p == nil || len(blocks) == 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peers = append(p.peers, peerBlocks{peer, blocks})
	for p.totalBytes += blocks.countBytes(); p.totalBytes > p.maxBytes; {
		p.removeEntry(0)
	}
}

// removeEntry requires mutex.
func (p *PartialBlocks) removeEntry(index int) partialBlockList {
	blocks := p.peers[index].blocks
	p.peers = slices.Delete(p.peers, index, index+1)
	p.totalBytes -= blocks.countBytes()
	return blocks
}
