package piece

import (
	"context"
	"errors"

	"courier/internal/format/manifest"
)

var (
	// ErrNotFound is wrapped by errors that report a file or a piece that a store does not hold.
	ErrNotFound = errors.New("not in the store")
	// ErrQuotaExceeded is wrapped by errors that report data that does not fit in a store.
	ErrQuotaExceeded = errors.New("quota exceeded")
)

// Store is the durable state of a station, a relay or the base. All methods of a store are safe for
// concurrent use, and an error leaves it usable.
type Store interface {
	// GetUsage is called after every commit, so it must be fast.
	GetUsage() Usage
	// RemoveSettled frees the space of the files for which isSettled reports an ack or an expiry.
	// Apart from an [Evictor], nothing else removes intact data. It works on a full disk. isSettled is
	// an immutable snapshot that the store may keep.
	RemoveSettled(isSettled func(manifest.FileID) bool) error
	// Maintain does a bounded amount of background work, such as scrubbing, and returns early
	// when ctx is cancelled. The daemon calls it about once a second. isIdle is false while a
	// contact is transferring.
	Maintain(ctx context.Context, isIdle bool) error
	Close() error
}

// Writer consumes one [Range]: its sealed blocks in order, then exactly one call of Finish or Abort.
type Writer interface {
	// WriteBlock must neither change nor retain sealed. The caller has checked its length.
	WriteBlock(sealed []byte) error
	// Finish ends a complete piece with the station's signature of its [Digest].
	Finish(signature []byte) error
	// Abort ends an incomplete piece. A sink keeps the blocks that it has as a [Prefix].
	Abort()
}

// A Prefetcher is a [Source] that keeps a manifest beside its pieces. Reading both at the time of the offer saves two seeks.
type Prefetcher interface {
	// PrefetchPieces is a hint that precedes GetManifest. It does not wait for the disk.
	PrefetchPieces(id manifest.FileID, indexes IndexSet)
}

// A Compressor is a [Source] that replaces payloads with shorter ones until they are offered.
type Compressor interface {
	// IsAboutToShrink reports whether a method that outruns a link is working towards the payload id.
	IsAboutToShrink(id manifest.FileID) bool
}

// HashingWriter is a [Writer] that needs [HashBlock] of each block, which its caller may compute on other cores.
type HashingWriter interface {
	// WriteHashedBlock replaces WriteBlock.
	WriteHashedBlock(sealed []byte, hash [32]byte) error
}

// CancelableWriter belongs to a link that may be cut while a source still works on its next block.
type CancelableWriter interface {
	Writer
	// Context ends when no further block is needed.
	Context() context.Context
}

// DiscardWriter is a [Writer] that accepts every block and keeps none.
type DiscardWriter struct{}

// WriteBlock implements [Writer].
func (DiscardWriter) WriteBlock([]byte) error { return nil }

// Finish implements [Writer].
func (DiscardWriter) Finish([]byte) error { return nil }

// Abort implements [Writer].
func (DiscardWriter) Abort() {}

// Source is a store that sends pieces: a station or a relay.
type Source interface {
	Store
	GetManifest(id manifest.FileID) (*manifest.Manifest, error)
	// ReadPieces copies each range, in order, to the writer that open returns for it. It aborts
	// the current writer and stops at the first error.
	ReadPieces(id manifest.FileID, ranges []Range, open func(Range) Writer) error
}

// CreateFunc opens a range of one file. A FirstStripe of 0 replaces any prefix; another value must
// be the one that [Sink.ListResumable] returned.
type CreateFunc func(Range) (Writer, error)

// Sink is a store that receives pieces: a relay or the base.
type Sink interface {
	Store
	// ListPrefixes returns the cut pieces that no writer has open.
	ListPrefixes() []Prefix
	// ListResumable returns the missing range of each cut piece of one file.
	ListResumable(id manifest.FileID) []Range
	// PrepareFile does the public-key work that all pieces of a file share. The caller has verified
	// m. Only a call of the result changes the store.
	PrepareFile(m *manifest.Manifest) CreateFunc
	// Commit returns once every writer that ended before the call is durable and reported to the
	// [Observer]. Writers and other commits proceed meanwhile. Pieces that fail to become durable are
	// dropped and never reported.
	//
	// The base delivers a complete file in the background, and Commit skips the pieces of such a file. For up
	// to 30 s it also skips a file that is still arriving quickly, unless that is among awaitedFiles.
	// It waits only for the deliveries of awaitedFiles, and returns their errors.
	Commit(awaitedFiles ...manifest.FileID) error
}

// A RangeOrderer is a [Sink] that can use some pieces before the others have arrived.
type RangeOrderer interface {
	// OrderRanges permutes the ranges of a request for m, which has been verified.
	OrderRanges(m *manifest.Manifest, ranges []Range)
}

// Eviction names the files whose pieces the base gives up to make room for ForFile.
type Eviction struct {
	Files   []manifest.FileID
	ForFile manifest.FileID
}

// Evictor is the base's [Sink]. A relay never evicts.
type Evictor interface {
	// EvictFiles removes eviction.Files, and every file other than ForFile that has no complete piece.
	// It skips a file that is being received or delivered.
	EvictFiles(eviction Eviction) error
}

// Observer learns what a store durably holds: all of it while the store opens, then every change.
// An observer never calls back into the store, so a store may call it with its own locks held.
type Observer interface {
	// AddSource reports a file of which the station can produce any piece.
	AddSource(header manifest.Header)
	// RemoveSource reports a source that is damaged beyond repair.
	RemoveSource(id manifest.FileID)
	// AddPieces reports complete pieces.
	AddPieces(header manifest.Header, indexes IndexSet)
	// RemovePieces reports damaged pieces. What RemoveSettled removes is not reported.
	RemovePieces(id manifest.FileID, indexes IndexSet)
	// RequireExtraPieces reports that the base needs k+count pieces of a file, because those that
	// it has do not decode to the file's hash.
	RequireExtraPieces(id manifest.FileID, count int)
}
