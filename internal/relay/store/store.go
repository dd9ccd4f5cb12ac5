// Package store is a relay's durable piece store.
//
// Pieces are objects in a [pack.Heap], each with its manifest, a checksum per block and the
// station's signature. An index, held in memory and logged to disk, maps piece IDs to extents, and
// is rebuilt from the packs if it is damaged. docs/formats/relay-store.md describes the files.
//
// Receipt has this order: write the blocks; verify the signature; fsync the packs and their
// directory; append to the index; fsync the index; report custody. Removal has the reverse order:
// the index forgets an extent durably before its space is reused. Nothing intact is removed until
// its file is acked or expired.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/relay/pack"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

const (
	indexFileName     = "index.log"
	lockFileName      = "lock"
	packDirectoryName = "packs"
)

// ErrNotInitialized reports a directory without a store, typically on a disk that is not mounted.
var ErrNotInitialized = errors.New("no relay store")

// Options configures a [Store]. All exported fields except Logger and OnPiecesFound are required.
type Options struct {
	FS        vfs.FS
	Directory string
	// QuotaBytes limits the total size of the pack files.
	QuotaBytes int64
	// Verifier checks the station's signature of each received piece.
	Verifier manifest.Verifier
	Observer piece.Observer
	Logger   *slog.Logger
	// OnPiecesFound is called after Observer has been told of pieces that no contact has brought.
	OnPiecesFound func()

	// Tests set these to get small packs with reproducible names, and small steps of a rebuild.
	packBytes        uint32
	generatePackID   func() uint32
	rebuildStepBytes int64
}

// Store implements [piece.Source] and [piece.Sink].
type Store struct {
	options   Options
	lock      io.Closer
	heap      *pack.Heap
	scrubber  scrubber
	rebuilder rebuilder

	commitMutex sync.Mutex // serializes syncs and rewrites of the index; taken before mutex

	mutex              sync.Mutex
	index              *index
	durableGeneration  uint64
	isSettled          func(manifest.FileID) bool
	endedWriters       []*pieceWriter              // wait for the sync of the packs
	checkpoints        map[*pieceWriter]checkpoint // of open writers; wait for the sync of the packs
	suspects           map[piece.ID]suspect
	hasUnreportedFinds bool                               // unreported includes pieces that a rebuild has found
	lastOutageAt       time.Time                          // of the latest failed probe of the device
	unreported         map[manifest.FileID]piece.IndexSet // wait for the sync of the index
}

var (
	_ piece.Source = (*Store)(nil)
	_ piece.Sink   = (*Store)(nil)
)

// Initialize durably creates an empty store in directory. It leaves an existing store unchanged.
func Initialize(fileSystem vfs.FS, directory string) error {
	// The pack directory is created last, and marks a store.
	packDirectory := filepath.Join(directory, packDirectoryName)
	_, err := fileSystem.Stat(packDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		if err = vfs.MkdirAllSynced(fileSystem, directory, 0o700); err == nil {
			err = recordlog.Create(fileSystem, filepath.Join(directory, indexFileName), indexFormat)
		}
	}
	if err == nil {
		err = vfs.MkdirAllSynced(fileSystem, packDirectory, 0o700)
	}
	if err != nil {
		return fmt.Errorf("initialize relay store %s: %w", directory, err)
	}
	return nil
}

// Open loads the store and reports its pieces to the observer. A missing, damaged or outdated
// index is rebuilt by [Store.Maintain], unless one step suffices. Pieces of settled files can reappear after a
// crash or a rebuild, so the caller follows Open with RemoveSettled. Open never creates a store: if
// there is none, the error wraps [ErrNotInitialized].
func Open(options Options) (*Store, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.OnPiecesFound == nil {
		options.OnPiecesFound = func() {}
	}
	options.rebuildStepBytes = cmp.Or(options.rebuildStepBytes, defaultRebuildStepBytes)
	s := &Store{
		options:     options,
		isSettled:   func(manifest.FileID) bool { return false },
		checkpoints: map[*pieceWriter]checkpoint{},
		suspects:    map[piece.ID]suspect{},
		unreported:  map[manifest.FileID]piece.IndexSet{},
	}
	_, err := options.FS.Stat(s.getPath(packDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s: %w", ErrNotInitialized, options.Directory, err)
	}
	if s.lock, err = options.FS.Lock(s.getPath(lockFileName)); err != nil {
		return nil, fmt.Errorf("open relay store: %w", err)
	}
	if err := s.recoverIndex(); err != nil {
		return nil, errors.Join(fmt.Errorf("open relay store %s: %w", options.Directory, err), s.lock.Close())
	}
	for entry := range s.index.iterateFiles() {
		options.Observer.AddPieces(entry.header, entry.getIndexes())
	}
	if position := s.index.rebuildPosition; position != nil && s.heap.BeginQuarantine(*position) <= options.rebuildStepBytes {
		_ = s.runRebuildStep() // Maintain repeats a step that fails, and reports its error.
	}
	return s, nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.options.Directory, name) }

// GetUsage counts complete pieces, prefixes and the whole of every piece that is being received.
// A piece takes about 400 bytes more than [manifest.Header.PieceBytes], and 4 bytes per block.
func (s *Store) GetUsage() piece.Usage { return s.heap.GetUsage() }

// Close commits the writers that have ended and closes the store. No writer may be open.
func (s *Store) Close() error {
	return errors.Join(s.Commit(), s.index.log.Close(), s.lock.Close())
}
