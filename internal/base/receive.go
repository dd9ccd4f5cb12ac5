package base

import (
	"fmt"
	"sync"
	"sync/atomic"

	"courier/internal/buffer"
	"courier/internal/manifest"
	"courier/internal/piece"
)

const (
	// maxQueuedBlocks bounds the memory of blocks that wait for the disk. The limit per file keeps
	// one file that is being assembled from blocking the others.
	maxQueuedBlocks        = 128
	maxQueuedBlocksPerFile = 16
	// maxTaskCount bounds the pieces whose writes or assembly are still running.
	maxTaskCount = 128
	// maxUncommittedFiles bounds the open descriptors.
	maxUncommittedFiles = 1024
)

// PrepareFile implements [piece.Sink]. The pieces of a delivered or settled file are discarded.
func (s *Store) PrepareFile(m *manifest.Manifest) piece.CreateFunc {
	var cipher *piece.Cipher
	secret, err := m.Open(s.options.Key)
	if err == nil {
		cipher, err = piece.NewCipher(m.Cipher, secret.Key)
	}
	return func(r piece.Range) (piece.Writer, error) {
		if err != nil {
			return nil, err
		}
		return s.createWriter(m, secret, cipher, r)
	}
}

func (s *Store) createWriter(m *manifest.Manifest, secret manifest.Secret, cipher *piece.Cipher, r piece.Range) (piece.Writer, error) {
	if err := r.Validate(m.Header); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	uncommittedCount := len(s.changed)
	s.mutex.Unlock()
	if uncommittedCount >= maxUncommittedFiles {
		if err := s.commitChanges(); err != nil {
			return nil, err
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unlogged[m.ID] != nil || s.history.Contains(m.ID) || s.isSettled(m.ID) {
		return piece.DiscardWriter{}, nil
	}
	file := s.files[m.ID]
	if file == nil {
		file = s.newStagedFile(m.Header, secret)
		s.files[m.ID] = file
	}
	if file.Header != m.Header {
		return nil, fmt.Errorf("receive file %s: header %+v differs from the staged header %+v", m.ID, m.Header, file.Header)
	}
	p := file.getOrAddPiece(r.Index)
	p.writerCount++
	return &pieceWriter{store: s, file: file, piece: p, cipher: cipher, nextStripe: r.FirstStripe}, nil
}

// A pieceWriter authenticates blocks on the caller's goroutine and writes them on others.
type pieceWriter struct {
	store      *Store
	file       *stagedFile
	piece      *stagedPiece
	cipher     *piece.Cipher
	nextStripe int
	writes     sync.WaitGroup
	writeErr   atomic.Pointer[error]
}

func (w *pieceWriter) WriteBlock(sealed []byte) error {
	if err := w.writeErr.Load(); err != nil {
		return *err
	}
	stripe := w.nextStripe
	if stripe >= w.file.StripeCount() || len(sealed) != w.file.SealedBlockSize(stripe) {
		return fmt.Errorf("receive file %s: %w: unexpected block of %d bytes at stripe %d", w.file.ID, piece.ErrCorrupt, len(sealed), stripe)
	}
	content := buffer.Acquire(w.file.BlockSize(stripe))
	if _, err := w.cipher.Open(content[:0], w.piece.index, stripe, sealed); err != nil {
		buffer.Release(content)
		return fmt.Errorf("receive file %s: %w", w.file.ID, err)
	}
	w.nextStripe++
	w.file.queueSlots.Acquire()
	w.store.queueSlots.Acquire()
	w.writes.Go(func() {
		if err := w.store.storeBlock(w.file, w.piece, stripe, content); err != nil {
			w.writeErr.Store(&err)
			w.store.backgroundErr.CompareAndSwap(nil, &err)
		}
		buffer.Release(content)
		w.store.queueSlots.Release()
		w.file.queueSlots.Release()
	})
	return nil
}

// Finish ignores the signature, because every block was authenticated with the file key.
func (w *pieceWriter) Finish([]byte) error {
	w.store.tasks.startTask(func() {
		w.closePiece()
		w.assembleFile()
	})
	return nil
}

// Abort returns when the prefix can be resumed. The prefix may have replaced a damaged block and so
// completed the file.
func (w *pieceWriter) Abort() {
	w.closePiece()
	w.store.tasks.startTask(w.assembleFile)
}

func (w *pieceWriter) assembleFile() {
	if err := w.store.assembleIfReady(w.file); err != nil {
		w.store.backgroundErr.CompareAndSwap(nil, &err)
	}
}

func (w *pieceWriter) closePiece() {
	w.writes.Wait()
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	w.piece.writerCount--
	w.store.markChanged(w.file)
}

// storeBlock writes an authenticated block, unless the file no longer needs it.
func (s *Store) storeBlock(file *stagedFile, p *stagedPiece, stripe int, content []byte) error {
	file.ioMutex.RLock()
	defer file.ioMutex.RUnlock()
	s.mutex.Lock()
	isVerified, syncFailureCount := file.isVerified, file.syncFailureCount
	s.mutex.Unlock()
	if isVerified {
		return nil
	}
	checksum, err := file.writeBlock(p, stripe, content)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case file.isDetached:
		return nil
	case err != nil:
		err = fmt.Errorf("stage piece %s: %w", piece.ID{File: file.ID, Index: p.index}, err)
	case file.syncFailureCount == syncFailureCount:
		s.setBlock(file, p, stripe, block{checksum, blockWritten})
		file.needsAssembly = true
	}
	s.markChanged(file)
	return err
}

// markChanged requires mutex.
func (s *Store) markChanged(file *stagedFile) {
	if !file.isDetached {
		s.changed[file.ID] = file
	}
}

// ListPrefixes implements [piece.Sink].
func (s *Store) ListPrefixes() []piece.Prefix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var prefixes []piece.Prefix
	for id, file := range s.files {
		for _, r := range file.listResumable() {
			prefixes = append(prefixes, piece.Prefix{ID: piece.ID{File: id, Index: r.Index}, StripeCount: r.FirstStripe})
		}
	}
	return prefixes
}

// ListResumable implements [piece.Sink].
func (s *Store) ListResumable(id manifest.FileID) []piece.Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := s.files[id]; file != nil {
		return file.listResumable()
	}
	return nil
}

func (f *stagedFile) listResumable() []piece.Range {
	var ranges []piece.Range
	for _, p := range f.pieces {
		if p.writerCount > 0 || f.reported.Contains(p.index) {
			continue
		}
		if blockCount := p.countPrefixBlocks(blockWritten); blockCount > 0 && blockCount < len(p.blocks) {
			ranges = append(ranges, piece.Range{Index: p.index, FirstStripe: blockCount})
		}
	}
	return ranges
}
