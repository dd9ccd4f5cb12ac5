package push

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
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

	openMutex sync.Mutex // serializes the opening
	store     atomic.Pointer[relaystore.Store]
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

// removePushes deletes the pieces and the prefixes of pushes. It calls forget while the store refuses them.
func (p *pieceStore) removePushes(pushes custody.IDSet, forget func(custody.IDSet)) error {
	return p.withStore(func(store *relaystore.Store) error {
		err := store.RemoveSettled(pushes.Contains)
		forget(pushes)
		// The second call ends that refusal, because the base may replay them.
		return errors.Join(err, store.RemoveSettled(custody.IDSet{}.Contains))
	})
}

// hasPrefix reports whether the store has a cut piece of one of pushes.
func (p *pieceStore) hasPrefix(pushes custody.IDSet) bool {
	store := p.store.Load()
	return store != nil && slices.ContainsFunc(store.ListPrefixes(), func(prefix piece.Prefix) bool { return pushes.Contains(prefix.File) })
}

func (p *pieceStore) verifyPieces(ctx context.Context) error {
	return p.withStore(func(store *relaystore.Store) error { return store.Maintain(ctx, true) })
}

func (p *pieceStore) closeStore() error { return p.withStore((*relaystore.Store).Close) }
