package store

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/blockdiff"
	"courier/internal/storage/vfs"
)

const (
	storeDirectory  = "/store"
	sourceDirectory = "/input"
	pageBytes       = blockdiff.PageBytes
)

var (
	testKey        = stationKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testBaseKey, _ = hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(make([]byte, 32))
	testTime       = time.Date(2026, 7, 1, 0, 0, 0, 0, time.UTC)
)

type stationKey ed25519.PrivateKey

func (k stationKey) Sign(message []byte) []byte { return ed25519.Sign(ed25519.PrivateKey(k), message) }

func (k stationKey) VerifyFile(_ manifest.FileID, message, signature []byte) error {
	if !ed25519.Verify(ed25519.PublicKey(k[ed25519.SeedSize:]), message, signature) {
		return errors.New("invalid signature")
	}
	return nil
}

// testNode stands in for the node: it observes a station and knows the acks.
type testNode struct {
	piece.Observer          // A station calls only the methods below.
	sources, acks, expiries sync.Map
	isSpreading             bool
}

func (n *testNode) AddSource(header manifest.Header) { n.sources.Store(header.ID, true) }
func (n *testNode) RemoveSource(id manifest.FileID)  { n.sources.Delete(id) }

func (n *testNode) hasSource(id manifest.FileID) bool {
	_, exists := n.sources.Load(id)
	return exists
}

func (n *testNode) hasAck(id manifest.FileID) bool {
	_, exists := n.acks.Load(id)
	return exists
}

func (n *testNode) isSettled(id manifest.FileID) bool {
	_, isExpired := n.expiries.Load(id)
	return isExpired || n.hasAck(id)
}

func (n *testNode) getSettlement() backlog.Settlement {
	collectIDs := func(ids *sync.Map) custody.IDSet {
		var builder custody.IDSetBuilder
		for id := range ids.Range {
			builder.AddRange(id.(manifest.FileID), 1)
		}
		return builder.Build()
	}
	delivered := collectIDs(&n.acks)
	return backlog.Settlement{Settled: delivered.Union(collectIDs(&n.expiries)), Delivered: delivered}
}

func (n *testNode) newOptions(fileSystem vfs.FS) Options {
	return Options{
		GetBasisReport: func() custody.BasisReport { return custody.BasisReport{} },

		FS: fileSystem, Directory: storeDirectory, Logger: slog.New(slog.DiscardHandler),
		Now:  func() time.Time { return testTime },
		Self: 7, Signer: testKey, BaseKey: testBaseKey.PublicKey(), Observer: n, IsDelivered: n.hasAck,
		HasExpiry: n.isSettled, GetSettlement: n.getSettlement,
		QuotaBytes: 1e12, ReserveBytes: 1, MaxFileBytes: 64e9, MinPieceBytes: manifest.DefaultMinPieceBytes,
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateContent(seed string, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(content)
	return content
}

func newRequest(path string) Request {
	return Request{SourcePath: filepath.Join(sourceDirectory, path), Path: path}
}

func prepareDirectories(fileSystem vfs.FS) error {
	return errors.Join(Initialize(fileSystem, storeDirectory), vfs.MkdirAllSynced(fileSystem, sourceDirectory, 0o700))
}

func writeSource(fileSystem vfs.FS, path string, content []byte) error {
	path = filepath.Join(sourceDirectory, path)
	return vfs.FillFileAtomic(fileSystem, path, 0o600, func(file vfs.File) error {
		_, err := file.WriteAt(content, 0)
		return errors.Join(err, fileSystem.Chtimes(path+vfs.TemporarySuffix, testTime))
	})
}

// receivedPiece is a [piece.Writer] that collects a range, and fails after maxBlockCount blocks if
// that is positive.
type receivedPiece struct {
	blocks        [][]byte
	signature     []byte
	isAborted     bool
	maxBlockCount int
}

var errLinkCut = errors.New("link cut")

func (p *receivedPiece) WriteBlock(sealed []byte) error {
	if p.maxBlockCount > 0 && len(p.blocks) == p.maxBlockCount {
		return errLinkCut
	}
	p.blocks = append(p.blocks, bytes.Clone(sealed))
	return nil
}

func (p *receivedPiece) Finish(signature []byte) error { p.signature = signature; return nil }
func (p *receivedPiece) Abort()                        { p.isAborted = true }

// rebuildPayload does the base's work on the k pieces from firstIndex.
func rebuildPayload(s *Station, id manifest.FileID, firstIndex uint8) (payload []byte, secret manifest.Secret, _ error) {
	m, err := s.GetManifest(id)
	if err != nil {
		return nil, secret, err
	}
	var ranges []piece.Range
	indexes := slices.Collect(piece.NewIndexRange(firstIndex, int(m.K)).All())
	for _, index := range indexes {
		ranges = append(ranges, piece.Range{Index: index})
	}
	var pieces []*receivedPiece
	readErr := s.ReadPieces(id, ranges, func(piece.Range) piece.Writer {
		pieces = append(pieces, &receivedPiece{})
		return pieces[len(pieces)-1]
	})
	secret, openErr := m.Open(testBaseKey)
	cipher, cipherErr := piece.NewCipher(m.Cipher, secret.Key)
	decoder, decoderErr := erasure.NewTransform(indexes, slices.Collect(piece.NewIndexRange(0, int(m.K)).All()))
	if err := errors.Join(readErr, m.Verify(testKey), openErr, cipherErr, decoderErr); err != nil {
		return nil, secret, err
	}
	content := make([]byte, m.BlockOffset(m.K, 0))
	digests := make([]piece.Digest, m.K)
	for stripe := range m.StripeCount() {
		blocks, dataBlocks := make([][]byte, m.K), make([][]byte, m.K)
		for i, index := range indexes {
			dataBlocks[i] = content[m.BlockOffset(uint8(i), stripe):][:m.BlockSize(stripe)]
			digests[i].AddBlock(pieces[i].blocks[stripe])
			if blocks[i], err = cipher.Open(nil, index, stripe, pieces[i].blocks[stripe]); err != nil {
				return nil, secret, err
			}
		}
		if err := decoder.Apply(blocks, dataBlocks); err != nil {
			return nil, secret, err
		}
	}
	for i, index := range indexes {
		if err := digests[i].Verify(piece.ID{File: id, Index: index}, pieces[i].signature, testKey); err != nil {
			return nil, secret, err
		}
	}
	return content[:m.SizeBytes], secret, nil
}

// checkRebuild compares the file that the k pieces from firstIndex rebuild with expected.
func checkRebuild(s *Station, id manifest.FileID, firstIndex uint8, expected []byte) error {
	payload, secret, err := rebuildPayload(s, id, firstIndex)
	if err != nil {
		return err
	}
	return checkPayload(payload, secret, expected)
}

func checkPayload(payload []byte, secret manifest.Secret, expected []byte) error {
	content, err := decodePayload(payload, secret.Encoding)
	if err == nil && (!bytes.Equal(content, expected) || secret.SHA256 != sha256.Sum256(expected)) {
		err = fmt.Errorf("the pieces of %q rebuild different content", secret.Path)
	}
	return err
}

// fixture is an open station on an in-memory file system. Its methods fail the test on an error.
type fixture struct {
	*Station
	t      *testing.T
	node   testNode
	memory *vfs.Memory
	// hook, if not nil, is called before each file system operation of the station.
	hook func(op vfs.Op, path string) error
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, memory: vfs.NewMemory()}
	requireNoError(t, prepareDirectories(f.memory))
	f.openStation()
	t.Cleanup(func() { requireNoError(t, f.Close()) })
	return f
}

func (f *fixture) openStation() {
	f.t.Helper()
	f.node.sources.Clear()
	s, err := Open(f.node.newOptions(vfs.Inject(f.memory, func(op vfs.Op, path string) error {
		if f.hook == nil {
			return nil
		}
		return f.hook(op, path)
	})))
	requireNoError(f.t, err)
	f.Station = s
}

func (f *fixture) restartStation() {
	f.t.Helper()
	requireNoError(f.t, f.Close())
	f.openStation()
}

func (f *fixture) acceptRequest(request Request) Result {
	f.t.Helper()
	result, err := f.Accept(context.Background(), request)
	requireNoError(f.t, err)
	return result
}

func (f *fixture) acceptContent(path string, content []byte) Result {
	f.t.Helper()
	requireNoError(f.t, writeSource(f.memory, path, content))
	return f.acceptRequest(newRequest(path))
}

// acceptBatch accepts files of sizeBytes, seeded by their paths, in one group commit.
func (f *fixture) acceptBatch(sizeBytes int, paths ...string) []Result {
	for _, path := range paths {
		requireNoError(f.t, writeSource(f.memory, path, generateContent(path, sizeBytes)))
	}
	results, errs := acceptTogether(f.Station, paths)
	requireNoError(f.t, errors.Join(errs...))
	return results
}

// acceptTogether occupies the commit slots until each file, in order, has failed or joined the batch.
func acceptTogether(s *Station, paths []string) ([]Result, []error) {
	for range maxConcurrentBatches {
		s.batchSlots.Acquire()
	}
	results, errs := make([]Result, len(paths)), make([]error, len(paths))
	var group sync.WaitGroup
	for i, path := range paths {
		ctx, cancel := context.WithCancel(context.Background())
		queuedCount := s.commits.CountQueued()
		group.Go(func() {
			defer cancel()
			results[i], errs[i] = s.Accept(ctx, newRequest(path))
		})
		for s.commits.CountQueued() == queuedCount && ctx.Err() == nil {
			time.Sleep(10 * time.Microsecond)
		}
	}
	for range maxConcurrentBatches {
		s.batchSlots.Release()
	}
	group.Wait()
	return results, errs
}

func (f *fixture) acknowledgeFiles(results ...Result) {
	f.t.Helper()
	for _, result := range results {
		f.node.acks.Store(result.ID, true)
	}
	requireNoError(f.t, f.RemoveSettled(f.node.hasAck))
}

func (f *fixture) runIdleMaintenance(callCount int) {
	f.t.Helper()
	for range callCount {
		requireNoError(f.t, f.Maintain(context.Background(), true))
	}
}

// listPayloadFiles returns the paths and the total size of the store's files that end in suffix.
func (f *fixture) listPayloadFiles(suffix string) (paths []string, sizeBytes int64) {
	entries, err := f.memory.ReadDir(f.spoolDirectory.GetPath(""))
	requireNoError(f.t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), suffix) {
			paths, sizeBytes = append(paths, f.spoolDirectory.GetPath(entry.Name())), sizeBytes+info.Size()
		}
	}
	return paths, sizeBytes
}

func (f *fixture) flipBytes(path string, offsets ...int64) {
	file, err := f.memory.OpenFile(path, os.O_RDWR, 0)
	requireNoError(f.t, err)
	defer file.Close()
	for _, offset := range offsets {
		value := make([]byte, 1)
		_, readErr := file.ReadAt(value, offset)
		_, writeErr := file.WriteAt([]byte{^value[0]}, offset)
		requireNoError(f.t, errors.Join(readErr, writeErr))
	}
}

func (f *fixture) requireState(id manifest.FileID, expected fleet.FileState) {
	f.t.Helper()
	if file, err := f.GetFile(id); file == nil || file.State != expected {
		f.t.Fatalf("GetFile(%s) = %+v, %v, expected state %s", id, file, err, expected)
	}
	if f.node.hasSource(id) && expected == fleet.FileSourceLost || !f.node.hasSource(id) && expected == fleet.FileAccepted {
		f.t.Fatalf("the observer has source %s: %t, which contradicts state %s", id, f.node.hasSource(id), expected)
	}
}

func (f *fixture) requireEmptyStore() {
	f.t.Helper()
	if paths, _ := f.listPayloadFiles(""); len(paths) > 0 || f.GetUsage().UsedBytes != 0 || f.reservedBytes != 0 {
		f.t.Fatalf("files %v, usage %+v, reserved_bytes=%d, expected an empty store", paths, f.GetUsage(), f.reservedBytes)
	}
}
