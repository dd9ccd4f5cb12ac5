package store

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha512"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

const (
	testDirectory  = "/store/relay"
	testBlockBytes = 300
	testPackBytes  = 4000
	testQuotaBytes = 1 << 30
)

// hashSigner stands in for Ed25519, which would dominate the run time of the fault tests.
type hashSigner struct{}

func (hashSigner) Sign(message []byte) []byte {
	digest := sha512.Sum512(message)
	return digest[:]
}

func (s hashSigner) VerifyFile(_ manifest.FileID, message, signature []byte) error {
	if !bytes.Equal(signature, s.Sign(message)) {
		return errors.New("invalid signature")
	}
	return nil
}

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, operation string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s = %v, expected %v", operation, err, expected)
	}
}

func sealManifest(t testing.TB, header manifest.Header) *manifest.Manifest {
	t.Helper()
	key, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	requireSuccess(t, err)
	m, err := manifest.Seal(header, manifest.Secret{Path: "camera2/2027-01-08/frame-0412.jpg"}, key.PublicKey(), hashSigner{})
	requireSuccess(t, err)
	return m
}

// A testPiece is a piece as a peer sends it. As a [piece.Writer] it records what it is given.
type testPiece struct {
	piece.ID
	manifest  *manifest.Manifest
	blocks    [][]byte
	signature []byte
}

func (p *testPiece) WriteBlock(sealed []byte) error {
	p.blocks = append(p.blocks, bytes.Clone(sealed))
	return nil
}

func (p *testPiece) Finish(signature []byte) error {
	p.signature = signature
	return nil
}

func (p *testPiece) Abort() {}

// generatePieces returns two pieces for each of the files with the given stripe counts.
func generatePieces(t testing.TB, stripeCounts ...int) (pieces []*testPiece) {
	t.Helper()
	random := rand.NewChaCha8([32]byte{})
	for sequence, stripeCount := range stripeCounts {
		id := manifest.FileID{Station: 1, Epoch: 2, Sequence: uint32(sequence)}
		m := sealManifest(t, manifest.Header{ID: id, SizeBytes: max(0, int64(2*testBlockBytes*stripeCount-99)), BlockBytes: testBlockBytes, K: 2})
		for _, index := range []uint8{0, 255} {
			p := &testPiece{ID: piece.ID{File: id, Index: index}, manifest: m}
			var digest piece.Digest
			for stripe := range m.StripeCount() {
				block := make([]byte, m.SealedBlockSize(stripe))
				_, _ = random.Read(block)
				digest.AddBlock(block)
				p.blocks = append(p.blocks, block)
			}
			p.signature = digest.Sign(p.ID, hashSigner{})
			pieces = append(pieces, p)
		}
	}
	return pieces
}

// A testStore is a store with the custody that it has reported.
type testStore struct {
	*Store
	piece.Observer // nil: a relay calls only AddPieces and RemovePieces

	heldMutex sync.Mutex
	held      map[piece.ID]bool
}

func openStore(fileSystem vfs.FS, quotaBytes int64) (*testStore, error) {
	return openStoreWithStep(fileSystem, quotaBytes, 0)
}

func openStoreWithStep(fileSystem vfs.FS, quotaBytes, rebuildStepBytes int64) (s *testStore, err error) {
	s = &testStore{held: map[piece.ID]bool{}}
	s.Store, err = Open(Options{
		FS: fileSystem, Directory: testDirectory, QuotaBytes: quotaBytes, Verifier: hashSigner{}, Observer: s,
		packBytes: testPackBytes, generatePackID: rand.New(rand.NewPCG(1, 1)).Uint32, rebuildStepBytes: rebuildStepBytes,
	})
	return s, err
}

// createStore returns a new store that has committed pieces.
func createStore(t testing.TB, fileSystem vfs.FS, quotaBytes int64, pieces ...*testPiece) *testStore {
	t.Helper()
	requireSuccess(t, Initialize(fileSystem, testDirectory))
	s, err := openStore(fileSystem, quotaBytes)
	requireSuccess(t, err)
	requireSuccess(t, s.commitPieces(pieces...))
	return s
}

// restartStore opens what a power loss leaves of memory.
func restartStore(t testing.TB, memory *vfs.Memory) *testStore {
	t.Helper()
	s, err := openStore(memory.Crash(nil), testQuotaBytes)
	requireSuccess(t, err)
	return s
}

func (s *testStore) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	s.heldMutex.Lock()
	defer s.heldMutex.Unlock()
	for index := range indexes.All() {
		s.held[piece.ID{File: header.ID, Index: index}] = true
	}
}

func (s *testStore) RemovePieces(file manifest.FileID, indexes piece.IndexSet) {
	s.forgetHeld(func(id piece.ID) bool { return id.File == file && indexes.Contains(id.Index) })
}

func (s *testStore) forgetHeld(isForgotten func(piece.ID) bool) {
	s.heldMutex.Lock()
	defer s.heldMutex.Unlock()
	maps.DeleteFunc(s.held, func(id piece.ID, _ bool) bool { return isForgotten(id) })
}

func (s *testStore) settleFiles(sequences ...uint32) error {
	isSettled := func(id manifest.FileID) bool { return slices.Contains(sequences, id.Sequence) }
	defer s.forgetHeld(func(id piece.ID) bool { return isSettled(id.File) })
	return s.RemoveSettled(isSettled)
}

// writeBlocks opens p and writes its blocks from firstStripe up to, and excluding, endStripe.
func (s *testStore) writeBlocks(p *testPiece, firstStripe, endStripe int) (piece.Writer, error) {
	writer, err := s.PrepareFile(p.manifest)(piece.Range{Index: p.Index, FirstStripe: firstStripe})
	if err != nil {
		return nil, err
	}
	for _, block := range p.blocks[firstStripe:endStripe] {
		if err := writer.WriteBlock(bytes.Clone(block)); err != nil {
			writer.Abort()
			return nil, err
		}
	}
	return writer, nil
}

func (s *testStore) getResumeStripe(p *testPiece) int {
	for _, r := range s.ListResumable(p.File) {
		if r.Index == p.Index {
			return r.FirstStripe
		}
	}
	return 0
}

// cutPiece extends the prefix of p to endStripe.
func (s *testStore) cutPiece(p *testPiece, endStripe int) error {
	writer, err := s.writeBlocks(p, s.getResumeStripe(p), endStripe)
	if err == nil {
		writer.Abort()
	}
	return err
}

// receivePiece completes p, after its prefix if there is one.
func (s *testStore) receivePiece(p *testPiece) error {
	writer, err := s.writeBlocks(p, s.getResumeStripe(p), len(p.blocks))
	if err != nil {
		return err
	}
	return writer.Finish(p.signature)
}

func (s *testStore) commitPieces(pieces ...*testPiece) (err error) {
	for _, p := range pieces {
		err = errors.Join(err, s.receivePiece(p))
	}
	return errors.Join(err, s.Commit())
}

// comparePiece reads p from firstStripe on. Wrong bytes take precedence over the store's error.
func (s *testStore) comparePiece(p *testPiece, firstStripe int) error {
	var actual testPiece
	err := s.ReadPieces(p.File, []piece.Range{{Index: p.Index, FirstStripe: firstStripe}}, func(piece.Range) piece.Writer { return &actual })
	expected := testPiece{blocks: p.blocks[firstStripe:], signature: p.signature}
	if err != nil {
		expected = testPiece{blocks: expected.blocks[:len(actual.blocks)]}
	}
	if !slices.EqualFunc(actual.blocks, expected.blocks, bytes.Equal) || !bytes.Equal(actual.signature, expected.signature) {
		return fmt.Errorf("the store sent wrong bytes of piece %s", p.ID)
	}
	return err
}

// requirePieces checks that the store reports exactly the expected pieces, and can send them.
func (s *testStore) requirePieces(t testing.TB, expected ...*testPiece) {
	t.Helper()
	for _, p := range expected {
		m, err := s.GetManifest(p.File)
		requireSuccess(t, err, s.comparePiece(p, 0), s.comparePiece(p, len(p.blocks)-1))
		if !s.held[p.ID] || !bytes.Equal(m.Encoded, p.manifest.Encoded) {
			t.Fatalf("piece %s is not in custody %v, or its manifest differs", p.ID, s.held)
		}
	}
	if len(s.held) != len(expected) {
		t.Fatalf("custody = %v, expected %d pieces", s.held, len(expected))
	}
}

// listPacks returns the size of each pack by its path.
func listPacks(t testing.TB, fileSystem vfs.FS) map[string]int {
	t.Helper()
	directory := filepath.Join(testDirectory, packDirectoryName)
	entries, err := fileSystem.ReadDir(directory)
	requireSuccess(t, err)
	sizes := map[string]int{}
	for _, entry := range entries {
		info, err := entry.Info()
		requireSuccess(t, err)
		sizes[filepath.Join(directory, entry.Name())] = int(info.Size())
	}
	return sizes
}

func editFile(t testing.TB, fileSystem vfs.FS, path string, edit func([]byte) []byte) {
	t.Helper()
	data, err := vfs.ReadFile(fileSystem, path)
	requireSuccess(t, err, vfs.WriteFileAtomic(fileSystem, path, edit(data), 0o600))
}

func flipByte(offset int) func([]byte) []byte {
	return func(data []byte) []byte {
		data[offset] ^= 0x10
		return data
	}
}
