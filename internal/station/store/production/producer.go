// Package production turns a station's stored payloads into pieces: it reads data blocks, computes and caches parity,
// and encrypts and signs both. It knows nothing of how payloads are stored.
package production

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// prefillStripeCount is the pass of one call of [Producer.PrefillCache]. It makes writes of 8 MiB to each piece.
const prefillStripeCount = 32

// Options configures [New]. Every field is required.
type Options struct {
	FS vfs.FS
	// StateDirectory has the digest chains of cut pieces. CacheDirectory has the files that end in [CacheSuffix], which
	// the caller removes before New.
	StateDirectory, CacheDirectory string
	Logger                         *slog.Logger
	Signer                         manifest.Signer
	Memory                         Memory
	// OpenPayload opens a payload that was passed to [Producer.AddPayload].
	OpenPayload func(manifest.FileID) (Payload, error)
	// MeasureCacheRoom returns by how many bytes the parity cache may grow, or must shrink if negative.
	MeasureCacheRoom func() int64
}

// Producer produces the pieces of all payloads of one station. It is safe for concurrent use, except that calls of
// Maintain, PrefillCache and Close must not overlap.
type Producer struct {
	options Options
	disk    diskQueue
	spans   spanMemory
	passes  *passResources
	cache   parityCache
	chains  chainCache

	chainsSavedAt time.Time
	prefillSet    *paritySet
	prefillPieces []*parityPiece
	cancelPrefill atomic.Pointer[context.CancelFunc] // of the latest pass
}

// New returns a producer with an empty parity cache.
func New(options Options) *Producer {
	p := &Producer{
		options: options,
		disk:    diskQueue{turn: concurrency.NewSemaphore(1), nextWriter: concurrency.NewSemaphore(1)},
		spans:   spanMemory{account: options.Memory.spans},
		passes:  newPassResources(options.Memory),
		cache: parityCache{
			fileSystem: options.FS,
			directory:  options.CacheDirectory,
			memory:     options.Memory.pieces,
			logger:     options.Logger,
			sets:       map[manifest.FileID]*paritySet{},
		},
	}
	p.cache.changed.L = &p.cache.mutex
	p.loadChains()
	p.chainsSavedAt = time.Now()
	return p
}

// GetReadTime returns for how long the disk has been busy with reads for pieces since New.
func (p *Producer) GetReadTime() time.Duration { return time.Duration(p.disk.busyNanos.Load()) }

// AddPayload allows the parity of a pending payload to be cached. It calls no function of [Options].
func (p *Producer) AddPayload(header manifest.Header) { p.cache.addPayload(header) }

// RemovePayloads reverses AddPayload and frees the cached parity.
func (p *Producer) RemovePayloads(ids []manifest.FileID) { p.cache.removePayloads(ids) }

// GetCacheBytes returns the disk space of the parity cache.
func (p *Producer) GetCacheBytes() int64 { return p.cache.keptBytes.Load() }

// EvictCache shrinks the parity cache by at least sizeBytes, or empties it.
func (p *Producer) EvictCache(sizeBytes int64) { p.cache.evictBytes(sizeBytes) }

// Maintain saves the digest chains and shrinks the cache to its room.
func (p *Producer) Maintain() {
	if time.Since(p.chainsSavedAt) >= chainSavePeriod {
		p.saveChains()
	}
	p.cache.evictBytes(-p.options.MeasureCacheRoom())
	if len(p.prefillPieces) > 0 && !p.cache.isKept(p.prefillPieces[len(p.prefillPieces)-1]) {
		p.stopPrefill()
	}
}

// Close saves the digest chains. No other call may be in progress.
func (p *Producer) Close() {
	p.stopPrefill()
	p.saveChains()
}

// PrefillCache computes some of the parity pieces that the next contacts will probably ask for. It leaves
// three quarters of the cache's room to the passes of those contacts.
func (p *Producer) PrefillCache(ctx context.Context) {
	if len(p.prefillPieces) == 0 {
		cacheBytes := p.GetCacheBytes()
		p.prefillSet, p.prefillPieces = p.cache.acquirePrefillPieces((p.options.MeasureCacheRoom()+cacheBytes)/4 - cacheBytes)
	}
	if len(p.prefillPieces) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.cancelPrefill.Store(&cancel)
	header, isDone := p.prefillSet.header, false
	payload, err := p.options.OpenPayload(header.ID)
	if err == nil {
		reader := &sourceReader{header, payload, p}
		_, err = reader.fillStripes(ctx, p.prefillSet, p.prefillPieces, 0, prefillStripeCount)
		p.cache.logError(payload.Close())
		_, missingCount := p.cache.findMissingStripes(p.prefillPieces[0], 0)
		isDone = missingCount == 0
	}
	if isDone || err != nil && ctx.Err() == nil { // The payload reports its own errors, and a request fills the rest.
		p.stopPrefill()
	}
}

// interruptPrefill leaves the disk to a contact. The next call of PrefillCache continues.
func (p *Producer) interruptPrefill() {
	if cancel := p.cancelPrefill.Load(); cancel != nil {
		(*cancel)()
	}
}

func (p *Producer) stopPrefill() {
	if len(p.prefillPieces) > 0 {
		p.cache.releasePieces(p.prefillSet, p.prefillPieces...)
	}
	p.prefillSet, p.prefillPieces = nil, nil
}

// ReadPieces is [piece.Source.ReadPieces] for an open payload, whose blocks it encrypts with key. It produces any of
// the 256 indexes, and returns the errors of payload unchanged.
func (p *Producer) ReadPieces(header manifest.Header, key [manifest.KeyBytes]byte, payload Payload, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	id, reader := header.ID, &sourceReader{header, payload, p}
	cipher, err := piece.NewCipher(reader.Cipher, key)
	if err != nil {
		return err
	}
	// The signature covers the whole piece, so the blocks before a resumed range are hashed again,
	// except for those that a cut transfer has already hashed.
	computedRanges, chains := make([]piece.Range, len(ranges)), make([]digestChain, len(ranges))
	for i, pieceRange := range ranges {
		if err := pieceRange.Validate(reader.Header); err != nil {
			return err
		}
		chains[i] = p.chains.getChain(piece.ID{File: id, Index: pieceRange.Index}, pieceRange.FirstStripe)
		computedRanges[i] = piece.Range{Index: pieceRange.Index, FirstStripe: chains[i].countBlocks()}
	}

	if len(ranges) == 0 {
		return nil
	}
	p.interruptPrefill()
	// A pass, or the prefix of a resumed piece, can take longer than a contact lasts.
	ctx, writer := context.Background(), open(ranges[0])
	if cancelable, isCancelable := writer.(piece.CancelableWriter); isCancelable {
		ctx = cancelable.Context()
	}
	for b, err := range reader.sealRanges(ctx, computedRanges, cipher) {
		pieceID := piece.ID{File: id, Index: ranges[0].Index}
		if writer == nil {
			writer = open(ranges[0])
		}
		if err == nil && b.stripe >= ranges[0].FirstStripe {
			err = writer.WriteBlock(b.sealed)
		}
		if err != nil {
			writer.Abort()
			chains[0].isCut = true
			p.chains.addChain(chains[0])
			return err
		}
		chains[0].addBlockHash(b.hash)
		if chains[0].countBlocks()%chainSaveInterval == 0 {
			p.chains.addChain(chains[0])
		}
		if b.stripe == reader.StripeCount()-1 {
			if err := writer.Finish(chains[0].getLast().Sign(pieceID, p.options.Signer)); err != nil {
				return err
			}
			p.cache.markSent(pieceID)
			if reader.StripeCount() >= chainSaveInterval {
				p.chains.markFinished(pieceID)
			}
			writer, ranges, chains = nil, ranges[1:], chains[1:]
		}
	}
	return nil
}
