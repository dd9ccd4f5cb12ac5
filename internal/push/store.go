package push

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/push/bundle"
	relaystore "courier/internal/relay/store"
	"courier/internal/role"
)

// storeQuotaBytes limits the pieces of all pending and retained pushes.
const storeQuotaBytes = 4*bundle.MaxPayloadBytes + maxRetainedBytes

// pieceStore keeps the pieces of pushes in a relay store of their own, which is created with the first
// of them. It is safe for concurrent use.
type pieceStore struct {
	core      *role.Core
	directory string
	observer  piece.Observer
	// held has the indexes of the stored pieces. The node's mutex guards it.
	held map[manifest.FileID]piece.IndexSet

	openMutex sync.Mutex // serializes the opening
	store     atomic.Pointer[relaystore.Store]
}

// newPieceStore returns the store with directoryName, which is not opened yet.
func (s *Service) newPieceStore(directoryName string) *pieceStore {
	held := map[manifest.FileID]piece.IndexSet{}
	return &pieceStore{core: s.core, directory: s.getPath(role.StoreDirectoryName, directoryName), observer: heldObserver{service: s, held: held}, held: held}
}

func (p *pieceStore) openIfPresent() error {
	store, err := relaystore.Open(relaystore.Options{
		FS: p.core.FS, Directory: p.directory, QuotaBytes: storeQuotaBytes,
		Verifier: p.core.Node.Keyring, Observer: p.observer, Logger: p.core.Logger,
	})
	if errors.Is(err, relaystore.ErrNotInitialized) {
		return nil
	}
	p.store.Store(store)
	return err
}

func (p *pieceStore) ensureStore() (*relaystore.Store, error) {
	p.openMutex.Lock()
	defer p.openMutex.Unlock()
	if p.store.Load() == nil {
		if err := relaystore.Initialize(p.core.FS, p.directory); err != nil {
			return nil, err
		}
		if err := p.openIfPresent(); err != nil {
			return nil, err
		}
	}
	if store := p.store.Load(); store != nil {
		return store, nil
	}
	return nil, relaystore.ErrNotInitialized
}

// GetManifest implements [contact.Pushes].
func (p *pieceStore) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	store, err := p.ensureStore()
	if err != nil {
		return nil, err
	}
	return store.GetManifest(id)
}

// ReadPieces implements [contact.Pushes].
func (p *pieceStore) ReadPieces(id manifest.FileID, ranges []piece.Range, open func(piece.Range) piece.Writer) error {
	store, err := p.ensureStore()
	if err != nil {
		return err
	}
	return store.ReadPieces(id, ranges, open)
}

// PrepareFile implements [contact.Pushes].
func (p *pieceStore) PrepareFile(m *manifest.Manifest) piece.CreateFunc {
	return func(r piece.Range) (piece.Writer, error) {
		store, err := p.ensureStore()
		if err != nil {
			return nil, err
		}
		return store.PrepareFile(m)(r)
	}
}

// ListResumable implements [contact.Pushes].
func (p *pieceStore) ListResumable(id manifest.FileID) []piece.Range {
	if store := p.store.Load(); store != nil {
		return store.ListResumable(id)
	}
	return nil
}

// withStore calls use if the store exists.
func (p *pieceStore) withStore(use func(*relaystore.Store) error) error {
	if store := p.store.Load(); store != nil {
		return use(store)
	}
	return nil
}

func (p *pieceStore) commitPieces() error {
	return p.withStore(func(store *relaystore.Store) error { return store.Commit() })
}

// removePushes deletes the pieces and the prefixes of pushes.
func (p *pieceStore) removePushes(pushes custody.IDSet) error {
	return p.withStore(func(store *relaystore.Store) error {
		err := store.RemoveSettled(pushes.Contains)
		p.core.Node.WithState(func(*node.State) {
			maps.DeleteFunc(p.held, func(id manifest.FileID, _ piece.IndexSet) bool { return pushes.Contains(id) })
		})
		// The store refuses those pushes until this second call, after which the base may replay them.
		return errors.Join(err, store.RemoveSettled(custody.IDSet{}.Contains))
	})
}

// hasPrefix reports whether the store has a cut piece of one of pushes.
func (p *pieceStore) hasPrefix(pushes custody.IDSet) bool {
	store := p.store.Load()
	return store != nil && slices.ContainsFunc(store.ListPrefixes(), func(prefix piece.Prefix) bool { return pushes.Contains(prefix.File) })
}

// maintainPieces deletes the unneeded pushes, or verifies pieces if the store has none of them.
func (p *pieceStore) maintainPieces(ctx context.Context, unneeded custody.IDSet) error {
	var held []manifest.FileID
	p.core.Node.WithState(func(*node.State) { held = slices.Collect(maps.Keys(p.held)) })
	if slices.ContainsFunc(held, unneeded.Contains) || p.hasPrefix(unneeded) {
		return p.removePushes(unneeded)
	}
	return p.withStore(func(store *relaystore.Store) error { return store.Maintain(ctx, true) })
}

func (p *pieceStore) closeStore() error { return p.withStore((*relaystore.Store).Close) }
