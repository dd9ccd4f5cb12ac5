package store

import (
	"slices"
	"sync"

	"courier/internal/format/piece"
)

// chainCache remembers the digest chains of the last pieces whose transfer was cut, so that
// resuming one does not idle the link while its prefix is read and hashed again. Element i of a
// chain is the digest of the first i blocks. It is safe for concurrent use.
type chainCache struct {
	mutex     sync.Mutex
	entries   [128]cutChain
	nextEntry int
}

type cutChain struct {
	id    piece.ID
	chain []piece.Digest
}

func (c *chainCache) saveChain(id piece.ID, chain []piece.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[c.nextEntry] = cutChain{id, chain}
	c.nextEntry = (c.nextEntry + 1) % len(c.entries)
}

// getChain returns a copy of the longest known chain of id that covers at most maxBlockCount blocks.
func (c *chainCache) getChain(id piece.ID, maxBlockCount int) []piece.Digest {
	longest := make([]piece.Digest, 1)
	if maxBlockCount == 0 {
		return longest
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range &c.entries {
		if entry.id == id && len(entry.chain) > len(longest) {
			longest = entry.chain
		}
	}
	return slices.Clone(longest[:min(len(longest), maxBlockCount+1)])
}
