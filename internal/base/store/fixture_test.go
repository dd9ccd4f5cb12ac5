package store

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/erasure"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

var baseKey = requireValue(hpke.DHKEM(ecdh.X25519()).GenerateKey())

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// zeroSigner suffices because the store's caller verifies manifests.
type zeroSigner struct{}

func (zeroSigner) Sign([]byte) []byte { return make([]byte, manifest.SignatureBytes) }

// A sourceFile produces pieces as a station does.
type sourceFile struct {
	manifest.Header
	manifest.Secret
	content  []byte
	payload  []byte
	manifest *manifest.Manifest
}

// newSource returns a file with k = 3 and stripes of 1,500 bytes, whose version is its sequence.
func newSource(sequence uint32, path string, sizeBytes int, edits ...func(*sourceFile)) *sourceFile {
	seed := sha256.Sum256(fmt.Append(nil, sequence))
	f := &sourceFile{
		Header:  manifest.Header{ID: manifest.FileID{Station: 7, Epoch: 9, Sequence: sequence}, K: 3, BlockBytes: 500},
		Secret:  manifest.Secret{Path: path, Version: uint64(sequence), ModTime: time.Unix(1_700_000_000+int64(sequence), 5), Key: seed},
		content: make([]byte, sizeBytes),
	}
	requireValue(rand.NewChaCha8(seed).Read(f.content))
	for _, edit := range edits {
		edit(f)
	}
	f.payload, f.Encoding = compressContent(f.content)
	f.SizeBytes = int64(len(f.payload))
	hasher := manifest.NewHasher(f.Header)
	requireValue(hasher.Write(f.content))
	if f.SHA256, f.Checkpoints = hasher.Sum(); !f.Encoding.IsZero() {
		f.Checkpoints = ""
	}
	f.manifest = requireValue(manifest.Seal(f.Header, f.Secret, baseKey.PublicKey(), zeroSigner{}))
	return f
}

func copyContentOf(original *sourceFile) func(*sourceFile) {
	return func(f *sourceFile) { f.content, f.ModTime = original.content, original.ModTime }
}

func (f *sourceFile) sealPiece(index uint8) (blocks [][]byte) {
	cipher := requireValue(piece.NewCipher(f.Cipher, f.Key))
	encoder := requireValue(erasure.NewEncoder(int(f.K), []uint8{index}))
	payload := f.payload
	for stripe := range f.StripeCount() {
		block := make([]byte, f.BlockSize(stripe), f.SealedBlockSize(stripe))
		var data [][]byte
		for dataIndex := range f.K {
			rest := payload[min(f.BlockOffset(dataIndex, stripe), f.SizeBytes):]
			if len(rest) < len(block) {
				rest = slices.Concat(rest, make([]byte, len(block)))
			}
			data = append(data, rest[:len(block)])
		}
		requireValue(0, encoder.Apply(data, [][]byte{block}))
		blocks = append(blocks, cipher.Seal(block[:0], index, stripe, block))
	}
	return blocks
}

// withFlippedBits returns a source whose pieces are authentic but wrong.
func (f *sourceFile) withFlippedBits() *sourceFile {
	wrong := *f
	wrong.payload = bytes.Clone(f.payload)
	for i := range wrong.payload {
		wrong.payload[i] ^= byte(i)
	}
	return &wrong
}

// A recorder is a [piece.Observer]. Tests read its fields only while the store is idle.
type recorder struct {
	piece.Observer
	mutex       sync.Mutex
	pieces      map[manifest.FileID]piece.IndexSet
	extraCounts map[manifest.FileID]int
	delivered   map[manifest.FileID]bool
	isHeld      map[manifest.FileID]bool
}

func (r *recorder) AddPieces(header manifest.Header, indexes piece.IndexSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pieces[header.ID] = r.pieces[header.ID].Union(indexes)
}

func (r *recorder) RemovePieces(id manifest.FileID, indexes piece.IndexSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pieces[id] = r.pieces[id].Subtract(indexes)
}

func (r *recorder) EvictFile(id manifest.FileID) { r.RemovePieces(id, piece.NewIndexRange(0, 256)) }

func (r *recorder) SetHeld(id manifest.FileID, isHeld bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isHeld[id] = isHeld
}

func (r *recorder) RequireExtraPieces(id manifest.FileID, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.extraCounts[id] = count
}

func (r *recorder) MarkDelivered(ids custody.IDSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id := range ids.All() {
		r.delivered[id] = true
	}
}

func newLayout(root string) tree.Layout {
	return tree.Layout{IndexDirectory: filepath.Join(root, "store"), OutputDirectory: filepath.Join(root, "delivered")}
}

var memoryLayout = newLayout("/")

func getStagedPath(id manifest.FileID, suffix string) string {
	return filepath.Join(memoryLayout.GetStagingDirectory(), id.String()+suffix)
}

func openStore(fileSystem vfs.FS, layout tree.Layout, edits ...func(*Options)) (*Store, *recorder, error) {
	observed := &recorder{
		pieces: map[manifest.FileID]piece.IndexSet{}, extraCounts: map[manifest.FileID]int{},
		delivered: map[manifest.FileID]bool{}, isHeld: map[manifest.FileID]bool{},
	}
	options := Options{
		FS: fileSystem, Layout: layout, QuotaBytes: 1 << 40, Key: baseKey, Observer: observed, Restore: markerRestoreState{fileSystem, layout.IndexDirectory + "/held"},
		GetStationName: func(fleet.NodeID) (string, bool) { return "north", true },
		CompareRuns:    func(fleet.NodeID, fleet.Epoch, fleet.Epoch) int { return 0 },
		Now:            func() fleet.Time { return 1_800_000_000 },
		Logger:         slog.New(slog.DiscardHandler),
	}
	for _, edit := range edits {
		edit(&options)
	}
	store, err := Open(options)
	return store, observed, err
}

// writeBlocks writes sealed blocks as a contact does: it finishes a complete piece and aborts any other.
func writeBlocks(store *Store, f *sourceFile, r piece.Range, blocks [][]byte) error {
	return writeRange(store.PrepareFile(f.manifest), f, r, blocks)
}

func writeRange(createPiece piece.CreateFunc, f *sourceFile, r piece.Range, blocks [][]byte) error {
	writer, err := createPiece(r)
	if err != nil {
		return err
	}
	for _, sealed := range blocks {
		if err = writer.WriteBlock(sealed); err != nil {
			break
		}
	}
	if err != nil || r.FirstStripe+len(blocks) < f.StripeCount() {
		writer.Abort()
		return err
	}
	return writer.Finish(nil)
}

// writePieces writes the pieces of one offer.
func writePieces(store *Store, f *sourceFile, indexes ...uint8) (err error) {
	createPiece := store.PrepareFile(f.manifest)
	for i, index := range indexes {
		if i > 0 { // a piece that arrives during an assembly is dropped, and no test offers it again
			store.runs.WaitForStarted()
			_, _ = store.waitForDeliveries([]manifest.FileID{f.ID})
		}
		err = errors.Join(err, writeRange(createPiece, f, piece.Range{Index: index}, f.sealPiece(index)))
	}
	return err
}

func listStagedIDs(store *Store) []manifest.FileID {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return slices.Collect(maps.Keys(store.files))
}

// commitAll commits as a contact that has brought every staged file.
func commitAll(store *Store) error { return store.Commit(listStagedIDs(store)...) }

// readTree returns the contents of the regular files below roots, by path.
func readTree(fileSystem vfs.FS, roots ...string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for i := 0; i < len(roots); i++ {
		entries, err := fileSystem.ReadDir(roots[i])
		for _, entry := range entries {
			path := filepath.Join(roots[i], entry.Name())
			if entry.IsDir() {
				roots = append(roots, path)
			} else if err == nil && entry.Type().IsRegular() {
				files[path], err = vfs.ReadFile(fileSystem, path)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// A fixture is an open store whose methods fail the test on an error.
type fixture struct {
	t        testing.TB
	fs       vfs.FS
	root     string
	store    *Store
	observed *recorder
}

func newFixture(t testing.TB, fileSystem vfs.FS, root string) *fixture {
	t.Helper()
	x := &fixture{t: t, fs: fileSystem, root: root}
	requireSuccess(t, Initialize(fileSystem, newLayout(root), true))
	x.restartStore()
	t.Cleanup(x.closeStore)
	return x
}

func newMemoryFixture(t testing.TB) *fixture { return newFixture(t, vfs.NewMemory(), "/") }

func (x *fixture) closeStore() {
	if x.store != nil {
		requireSuccess(x.t, x.store.Close())
		x.store = nil
	}
}

func (x *fixture) restartStore(edits ...func(*Options)) {
	x.t.Helper()
	x.closeStore()
	var err error
	x.store, x.observed, err = openStore(x.fs, newLayout(x.root), edits...)
	requireSuccess(x.t, err)
	x.waitForDeliveries()
	requireSuccess(x.t, x.store.Commit())
}

// waitForDeliveries accepts that a delivery which had failed fails again.
func (x *fixture) waitForDeliveries() { _, _ = x.store.waitForDeliveries(listStagedIDs(x.store)) }

func (x *fixture) sendPieces(f *sourceFile, indexes ...uint8) {
	x.t.Helper()
	requireSuccess(x.t, writePieces(x.store, f, indexes...), commitAll(x.store))
}

// sendFiles sends k pieces of each file and commits once.
func (x *fixture) sendFiles(files ...*sourceFile) {
	x.t.Helper()
	for _, f := range files {
		requireSuccess(x.t, writePieces(x.store, f, slices.Collect(piece.NewIndexRange(0, int(f.K)).All())...))
	}
	requireSuccess(x.t, commitAll(x.store))
}

func (x *fixture) runMaintenance() {
	x.t.Helper()
	requireSuccess(x.t, x.store.Maintain(x.t.Context(), true))
	x.waitForDeliveries()
}

func (x *fixture) writeFile(path string, content []byte) {
	x.t.Helper()
	path = filepath.Join(x.root, path)
	requireSuccess(x.t, vfs.MkdirAllSynced(x.fs, filepath.Dir(path), 0o755), vfs.WriteFileAtomic(x.fs, path, content, 0o644))
}

func (x *fixture) flipBit(path string, offset int64) {
	x.t.Helper()
	file := requireValue(x.fs.OpenFile(path, os.O_RDWR, 0))
	value := []byte{0}
	requireValue(file.ReadAt(value, offset))
	requireValue(file.WriteAt([]byte{value[0] ^ 1}, offset))
	requireSuccess(x.t, file.Close())
}

// expectTree compares the output and versions directories with expected, whose paths are relative to the root.
func (x *fixture) expectTree(expected map[string]*sourceFile) {
	x.t.Helper()
	actual := requireValue(readTree(x.fs, filepath.Join(x.root, "delivered"), filepath.Join(x.root, "versions")))
	for path, f := range expected {
		content, exists := actual[filepath.Join(x.root, path)]
		if !exists || !bytes.Equal(content, f.content) {
			x.t.Errorf("%q (exists: %t) does not have the content of file %s", path, exists, f.ID)
		}
	}
	if len(actual) != len(expected) {
		x.t.Errorf("files are %q, expected %q", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

func (x *fixture) expectAcks(files ...*sourceFile) {
	x.t.Helper()
	expected := map[manifest.FileID]bool{}
	for _, f := range files {
		expected[f.ID] = true
	}
	if !maps.Equal(x.observed.delivered, expected) {
		x.t.Errorf("acks are %v, expected %v", x.observed.delivered, expected)
	}
}

func (x *fixture) expectPieces(f *sourceFile, indexes ...uint8) {
	x.t.Helper()
	if actual := x.observed.pieces[f.ID]; actual != piece.NewIndexSet(indexes...) {
		x.t.Errorf("reported pieces of %s are %s, expected %v", f.ID, actual, indexes)
	}
}

func (x *fixture) expectEmptyStaging() {
	x.t.Helper()
	entries := requireValue(readTree(x.fs, x.store.layout.GetStagingDirectory()))
	if usage := x.store.GetUsage(); len(entries) != 1 || usage.UsedBytes != 0 {
		x.t.Errorf("staging has %v and uses %d bytes, expected only the journal", slices.Collect(maps.Keys(entries)), usage.UsedBytes)
	}
}

func (f *sourceFile) outputName() string { return "delivered/north/" + f.Path }

func (f *sourceFile) versionName(name string) string {
	return fmt.Sprintf("versions/north/%s-%s", f.ID, name)
}

// markerRestoreState holds every file while the file at path exists.
type markerRestoreState struct {
	fileSystem vfs.FS
	path       string
}

func (m markerRestoreState) IsHeld(manifest.FileID) bool {
	_, err := m.fileSystem.Stat(m.path)
	return err == nil
}

func (m markerRestoreState) ReportHistoryLoss() error {
	return vfs.WriteFileAtomic(m.fileSystem, m.path, nil, 0o600)
}
func (markerRestoreState) WasRestored() bool            { return false }
func (markerRestoreState) ListDelivered() custody.IDSet { return custody.IDSet{} }
