// Package production turns a station's stored payloads into pieces: it reads data blocks, computes and caches parity,
// and encrypts and signs both. It knows nothing of how payloads are stored.
package production

import (
	"context"
	"log/slog"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// prefillBytesPerCall is the payload that one call of [Producer.PrefillCache] reads.
const prefillBytesPerCall = 64 << 20

// Options configures [New]. Every field is required.
type Options struct {
	FS vfs.FS
	// StateDirectory has the digest chains of cut pieces. CacheDirectory has the files that end in [CacheSuffix], which
	// the caller removes before New.
	StateDirectory, CacheDirectory string
	Logger                         *slog.Logger
	Signer                         manifest.Signer
	// OpenPayload opens a payload that was passed to [Producer.AddPayload].
	OpenPayload func(manifest.FileID) (Payload, error)
	// MeasureCacheRoom returns by how many bytes the parity cache may grow, or must shrink if negative.
	MeasureCacheRoom func() int64
}

// Producer produces the pieces of all payloads of one station. It is safe for concurrent use, except that calls of
// Maintain, PrefillCache and Close must not overlap.
type Producer struct {
	options       Options
	cache         parityCache
	encoders      encoderCache
	encodingSlots concurrency.Semaphore
	chains        chainCache

	prefillGroup  *parityGroup
	prefillStripe int
}

// New returns a producer with an empty parity cache.
func New(options Options) *Producer {
	p := &Producer{
		options:       options,
		encodingSlots: concurrency.NewSemaphore(maxEncodingStripes),
		cache: parityCache{
			fileSystem: options.FS,
			directory:  options.CacheDirectory,
			logger:     options.Logger,
			files:      map[manifest.FileID]*cachedFile{},
		},
	}
	p.loadChains()
	return p
}

// AddPayload allows the parity of a pending payload to be cached. It calls no function of [Options].
func (p *Producer) AddPayload(header manifest.Header) { p.cache.addFile(header) }

// RemovePayloads reverses AddPayload and frees the cached parity.
func (p *Producer) RemovePayloads(ids []manifest.FileID) { p.cache.removeFiles(ids) }

// GetCacheBytes returns the disk space of the parity cache.
func (p *Producer) GetCacheBytes() int64 { return p.cache.sizeBytes.Load() }

// EvictCache shrinks the parity cache by at least sizeBytes, or empties it.
func (p *Producer) EvictCache(sizeBytes int64) { p.cache.evictBytes(sizeBytes) }

// Maintain saves the digest chains and shrinks the cache to its room.
func (p *Producer) Maintain() {
	p.saveChains()
	p.cache.evictBytes(-p.options.MeasureCacheRoom())
	if p.prefillGroup != nil && p.cache.isGroupEvicted(p.prefillGroup) {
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
	for budgetBytes := int64(prefillBytesPerCall); budgetBytes > 0 && ctx.Err() == nil; {
		if p.prefillGroup == nil {
			cacheBytes := p.GetCacheBytes()
			roomBytes := (p.options.MeasureCacheRoom()+cacheBytes)/4 - cacheBytes
			if p.prefillGroup = p.cache.acquirePrefillGroup(roomBytes); p.prefillGroup == nil {
				return
			}
		}
		header := p.prefillGroup.header
		isFilled := false
		if payload, err := p.options.OpenPayload(header.ID); err == nil {
			isFilled = p.prefillGroup.fillStripe(&sourceReader{header, payload, p}, p.prefillStripe)
			p.cache.logError(payload.Close())
		}
		if p.prefillStripe++; !isFilled || p.prefillStripe == header.StripeCount() {
			p.stopPrefill()
		}
		budgetBytes -= header.StripeBytes()
	}
}

func (p *Producer) stopPrefill() {
	if p.prefillGroup != nil {
		p.cache.releaseGroups([]*parityGroup{p.prefillGroup})
	}
	p.prefillGroup, p.prefillStripe = nil, 0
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
	readParity, release, err := reader.newParityReader(ranges)
	if err != nil {
		return err
	}
	defer release()

	var writer piece.Writer
	for b, err := range sealRanges(reader.Header, computedRanges, reader.newSpanReader(readParity), cipher) {
		pieceID := piece.ID{File: id, Index: ranges[0].Index}
		if writer == nil {
			writer = open(ranges[0])
		}
		if err == nil && b.stripe >= ranges[0].FirstStripe {
			err = writer.WriteBlock(b.sealed)
		}
		if err != nil {
			writer.Abort()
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
