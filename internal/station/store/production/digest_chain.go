package production

import (
	"path/filepath"
	"slices"
	"sync"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/storage/statefile"
)

const (
	chainFileName                  = "chains"
	chainFormat   statefile.Format = "courier chains 1"

	maxChainCount = 128
	// maxFinishedChainCount covers the pieces that may still be in socket buffers when a link is cut.
	maxFinishedChainCount = 8
	// maxChainLength exceeds the blocks by which a receiver's prefix can lag the sender.
	maxChainLength = 256
	// chainSaveInterval is the number of blocks after which the chain of an unfinished piece is saved.
	chainSaveInterval = 8
	// chainSavePeriod separates the writes of the file, of which each takes a hard disk 0.2 s from a contact.
	chainSavePeriod = 30 * time.Second
)

// digestChain has the digests of consecutive prefixes of a piece. The first covers firstBlockCount blocks.
type digestChain struct {
	id              piece.ID
	firstBlockCount int
	digests         []piece.Digest
	// isCut marks the chain of a transfer that has ended early. Its relay needs it however far another one gets.
	isCut bool
}

func (c *digestChain) countBlocks() int       { return c.firstBlockCount + len(c.digests) - 1 }
func (c *digestChain) getLast() *piece.Digest { return &c.digests[len(c.digests)-1] }

func (c *digestChain) addBlockHash(hash [32]byte) {
	c.digests = append(c.digests, *c.getLast())
	c.getLast().AddBlockHash(hash)
	if len(c.digests) > maxChainLength {
		c.digests = c.digests[1:]
		c.firstBlockCount++
	}
}

// chainCache remembers the chains of the last pieces that were sent. Without its chain, resuming a parity
// piece reads k times its prefix while the link is idle. It is safe for concurrent use.
type chainCache struct {
	mutex     sync.Mutex
	chains    []digestChain // oldest first
	finished  []piece.ID    // oldest first
	isChanged bool
}

func (c *chainCache) addChain(chain digestChain) {
	if chain.countBlocks() == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.chains = slices.DeleteFunc(c.chains, func(other digestChain) bool {
		return other.id == chain.id && !other.isCut && other.countBlocks() <= chain.countBlocks()
	})
	c.chains = append(c.chains[max(len(c.chains)+1-maxChainCount, 0):], chain)
	c.isChanged = true
}

// markFinished lets the chain of a completely written piece leave before those of cut pieces.
func (c *chainCache) markFinished(id piece.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finished = append(c.finished, id)
	if len(c.finished) > maxFinishedChainCount {
		c.chains = slices.DeleteFunc(c.chains, func(chain digestChain) bool { return chain.id == c.finished[0] && !chain.isCut })
		c.finished = c.finished[1:]
	}
}

// getChain returns a copy of the longest known chain of id that covers at most maxBlockCount blocks.
func (c *chainCache) getChain(id piece.ID, maxBlockCount int) digestChain {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	best := digestChain{id: id, digests: make([]piece.Digest, 1)}
	for _, chain := range c.chains {
		if chain.id == id && chain.firstBlockCount <= maxBlockCount && chain.countBlocks() > best.countBlocks() {
			best.firstBlockCount, best.digests = chain.firstBlockCount, chain.digests[:min(len(chain.digests), maxBlockCount-chain.firstBlockCount+1)]
		}
	}
	best.digests = slices.Clone(best.digests)
	return best
}

// saveChains writes the cache if it has changed. A failure costs only time, and is not retried.
func (p *Producer) saveChains() {
	c := &p.chains
	c.mutex.Lock()
	chains, isChanged := slices.Clone(c.chains), c.isChanged
	c.isChanged = false
	c.mutex.Unlock()
	if !isChanged {
		return
	}
	p.chainsSavedAt = time.Now()
	body := wire.AppendList(nil, chains, func(b []byte, chain digestChain) []byte {
		b = wire.AppendUvarint(append(manifest.AppendFileID(b, chain.id.File), chain.id.Index), chain.firstBlockCount)
		return wire.AppendList(b, chain.digests, func(b []byte, digest piece.Digest) []byte { return append(b, digest[:]...) })
	})
	if err := chainFormat.Write(p.options.FS, filepath.Join(p.options.StateDirectory, chainFileName), body); err != nil {
		p.options.Logger.Debug("digest chains are not saved", "error", err)
	}
}

// loadChains leaves the cache empty if its file is missing or damaged.
func (p *Producer) loadChains() {
	body, _ := chainFormat.Read(p.options.FS, filepath.Join(p.options.StateDirectory, chainFileName))
	d := wire.NewDecoder(body)
	chains := wire.ReadBoundedList(d, maxChainCount, func(d *wire.Decoder) digestChain {
		chain := digestChain{id: piece.ID{File: manifest.ReadFileID(d), Index: d.ReadUint8()}, firstBlockCount: d.ReadInt(), isCut: true}
		chain.digests = wire.ReadBoundedList(d, maxChainLength, func(d *wire.Decoder) piece.Digest {
			return piece.Digest(d.ReadFixed(len(piece.Digest{})))
		})
		if len(chain.digests) == 0 {
			d.Failf("chain of piece %s is empty", chain.id)
		}
		return chain
	})
	if d.Finish() == nil {
		p.chains.chains = chains
	}
}
