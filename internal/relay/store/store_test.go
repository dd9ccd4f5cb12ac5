package store

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func TestCustodyStartsAtCommitAndSurvivesPowerLoss(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 0, 1, 3, 40)
	store := createStore(t, memory, testQuotaBytes)
	for _, p := range pieces {
		requireSuccess(t, store.receivePiece(p))
	}
	store.requirePieces(t)
	requireSuccess(t, store.Commit())
	store.requirePieces(t, pieces...)
	restartStore(t, memory).requirePieces(t, pieces...)
}

func TestCutPieceResumesAfterPowerLoss(t *testing.T) {
	const stripeCount = 30
	p := generatePieces(t, stripeCount)[0]
	for cutStripe := range stripeCount + 1 {
		memory := vfs.NewMemory()
		store := createStore(t, memory, testQuotaBytes)
		requireSuccess(t, store.cutPiece(p, cutStripe/2), store.Commit(), store.cutPiece(p, cutStripe), store.Commit())
		store = restartStore(t, memory)
		store.requirePieces(t)
		if actual, expected := store.getResumeStripe(p), min(cutStripe, stripeCount-1); actual != expected {
			t.Fatalf("piece cut at stripe %d resumes at %d, expected %d", cutStripe, actual, expected)
		}
		requireSuccess(t, store.commitPieces(p))
		store.requirePieces(t, p)
		if prefixes := store.ListPrefixes(); len(prefixes) > 0 {
			t.Fatalf("ListPrefixes = %v after completion, expected none", prefixes)
		}
	}
}

func TestOpenPieceResumesFromTheLastCommitAfterPowerLoss(t *testing.T) {
	const stripeCount = 30
	p := generatePieces(t, stripeCount)[0]
	for endStripe := range stripeCount + 1 {
		memory := vfs.NewMemory()
		store := createStore(t, memory, testQuotaBytes)
		requireSuccess(t, store.cutPiece(p, endStripe/3), store.Commit())
		_, err := store.writeBlocks(p, endStripe/3, endStripe)
		requireSuccess(t, err, store.Commit())
		store = restartStore(t, memory)
		if actual, expected := store.getResumeStripe(p), min(endStripe, stripeCount-1); actual != expected {
			t.Fatalf("piece committed at stripe %d resumes at %d, expected %d", endStripe, actual, expected)
		}
		requireSuccess(t, store.commitPieces(p))
		store.requirePieces(t, p)
	}
}

func sumExtentBytes(store *Store) (totalBytes int64) {
	for entry := range store.index.iterateFiles() {
		for _, extent := range entry.extents {
			totalBytes += int64(extent.Length)
		}
	}
	return totalBytes
}

func TestPrefixHasOneWriterAtItsOwnStripe(t *testing.T) {
	p := generatePieces(t, 4)[0]
	store := createStore(t, vfs.NewMemory(), testQuotaBytes)
	requireSuccess(t, store.cutPiece(p, 2), store.Commit())
	for _, stripe := range []int{-1, 1, 3, 99} {
		_, err := store.PrepareFile(p.manifest)(piece.Range{FirstStripe: stripe})
		requireError(t, "createPiece at another stripe", err, piece.ErrNotFound)
	}
	writer, err := store.writeBlocks(p, 2, 3)
	requireSuccess(t, err)
	_, err = store.writeBlocks(p, 2, 3)
	requireError(t, "createPiece on an open prefix", err, piece.ErrNotFound)

	requireSuccess(t, store.commitPieces(p, p))
	writer.Abort()
	requireSuccess(t, store.commitPieces(p))
	store.requirePieces(t, p)
	actual, expected := sumExtentBytes(store.Store), sumExtentBytes(createStore(t, vfs.NewMemory(), testQuotaBytes, p).Store)
	if prefixes := store.index.prefixes; actual != expected || len(prefixes) > 0 {
		t.Errorf("duplicates left %d bytes of pieces and %d prefixes, expected the %d bytes of one copy", actual, len(prefixes), expected)
	}
	requireSuccess(t, store.settleFiles(0))
	if usage := store.GetUsage(); usage.UsedBytes != 0 {
		t.Errorf("usage after duplicates and the ack = %+v, expected 0 used bytes", usage)
	}
}

func TestOldestPrefixesAreDropped(t *testing.T) {
	pieces := generatePieces(t, slices.Repeat([]int{2}, maxPrefixCount/2+1)...)
	store := createStore(t, vfs.NewMemory(), testQuotaBytes)
	for _, p := range pieces {
		requireSuccess(t, store.cutPiece(p, 1), store.Commit())
	}
	if prefixes := store.ListPrefixes(); len(prefixes) != maxPrefixCount || prefixes[0].ID != pieces[2].ID {
		t.Errorf("ListPrefixes = %v, expected the newest %d", prefixes, maxPrefixCount)
	}
}

func TestForgedBlockDropsThePieceAndItsPrefix(t *testing.T) {
	p := generatePieces(t, 3)[0]
	forged := *p
	forged.blocks = [][]byte{p.blocks[1], p.blocks[1], p.blocks[2]}
	store := createStore(t, vfs.NewMemory(), testQuotaBytes)
	requireError(t, "receipt of a forged piece", store.commitPieces(&forged), piece.ErrCorrupt)
	requireSuccess(t, store.cutPiece(&forged, 1), store.Commit())
	requireError(t, "receipt after a forged prefix", store.commitPieces(p), piece.ErrCorrupt)
	store.requirePieces(t)
	if usage := store.GetUsage(); usage.UsedBytes != 0 {
		t.Errorf("usage = %+v, expected 0 used bytes", usage)
	}
	requireSuccess(t, store.commitPieces(p))
	store.requirePieces(t, p)
}

func TestFullStoreRefusesPiecesUntilAnAckFreesSpace(t *testing.T) {
	pieces := generatePieces(t, 2, 2, 2, 2)
	fullBytes := createStore(t, vfs.NewMemory(), testQuotaBytes, pieces[:6]...).GetUsage().UsedBytes
	for name, test := range map[string]struct{ quotaBytes, capacityBytes int64 }{
		"quota": {fullBytes + 200, testQuotaBytes},
		"disk":  {testQuotaBytes, fullBytes + 900},
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory()
			memory.SetCapacity(test.capacityBytes)
			// The file to be acked lies between other pieces, so no pack can shrink.
			store := createStore(t, memory, test.quotaBytes, pieces[0], pieces[2], pieces[3], pieces[1], pieces[4], pieces[5])
			requireError(t, "receipt in a full store", store.commitPieces(pieces[6]), piece.ErrQuotaExceeded)
			store.requirePieces(t, pieces[:6]...)
			requireSuccess(t, store.settleFiles(1), store.commitPieces(pieces[6:]...))
			restartStore(t, memory).requirePieces(t, slices.Concat(pieces[:2], pieces[4:])...)
		})
	}
}

func TestAckFreesSpaceWhileEveryWriteFails(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 20, 20)
	store := createStore(t, memory, testQuotaBytes, pieces[:3]...)
	requireSuccess(t, store.cutPiece(pieces[3], 5), store.Close())
	memory.SetCapacity(0)
	store, err := openStore(memory, testQuotaBytes)
	requireSuccess(t, err)
	requireSuccess(t, store.settleFiles(0, 1))
	if packs := listPacks(t, memory); len(packs) > 0 || store.GetUsage().UsedBytes != 0 {
		t.Errorf("packs = %v with usage %+v, expected none", packs, store.GetUsage())
	}
}

func TestPieceOfAFileAckedDuringReceiptIsDropped(t *testing.T) {
	p := generatePieces(t, 3)[0]
	store := createStore(t, vfs.NewMemory(), testQuotaBytes)
	requireSuccess(t, store.cutPiece(p, 1), store.Commit(), store.receivePiece(p), store.settleFiles(0), store.Commit())
	store.requirePieces(t)
	if usage := store.GetUsage(); usage.UsedBytes != 0 {
		t.Errorf("usage = %+v, expected 0 used bytes", usage)
	}
}

func TestReadOfReusedSpaceSendsNoForeignBlock(t *testing.T) {
	pieces := generatePieces(t, 1, 1, 1)
	fullBytes := createStore(t, vfs.NewMemory(), testQuotaBytes, pieces[0], pieces[2]).GetUsage().UsedBytes
	store := createStore(t, vfs.NewMemory(), fullBytes, pieces[0], pieces[2])
	var received testPiece
	err := store.ReadPieces(pieces[0].File, []piece.Range{{}}, func(piece.Range) piece.Writer {
		requireSuccess(t, store.settleFiles(0), store.commitPieces(pieces[4]))
		return &received
	})
	if !errors.Is(err, piece.ErrNotFound) || len(received.blocks) > 0 {
		t.Errorf("ReadPieces = %v after %d blocks, expected ErrNotFound and no block", err, len(received.blocks))
	}
	store.requirePieces(t, pieces[2], pieces[4])
}

type rejectingWriter struct{ piece.DiscardWriter }

func (rejectingWriter) Finish([]byte) error { return piece.ErrCorrupt }

func TestReceiverErrorDoesNotWithdrawAPiece(t *testing.T) {
	p := generatePieces(t, 2)[0]
	store := createStore(t, vfs.NewMemory(), testQuotaBytes, p)
	err := store.ReadPieces(p.File, []piece.Range{{}}, func(piece.Range) piece.Writer { return rejectingWriter{} })
	requireError(t, "ReadPieces", err, piece.ErrCorrupt)
	store.requirePieces(t, p)
}

func TestOpenNeverCreatesOrSharesAStore(t *testing.T) {
	memory, p := vfs.NewMemory(), generatePieces(t, 1)[0]
	requireSuccess(t, vfs.MkdirAllSynced(memory, testDirectory, 0o700))
	_, err := openStore(memory, testQuotaBytes)
	requireError(t, "Open of an empty mount point", err, ErrNotInitialized)

	store := createStore(t, memory, testQuotaBytes, p)
	_, err = openStore(memory, testQuotaBytes)
	requireError(t, "second Open", err, vfs.ErrLocked)

	requireSuccess(t, memory.Rename(testDirectory, "/unmounted"))
	if err := store.comparePiece(p, 0); err == nil || errors.Is(err, piece.ErrNotFound) {
		t.Errorf("read from an unmounted store = %v, expected an error that withdraws nothing", err)
	}
	requireSuccess(t, memory.Rename("/unmounted", testDirectory), Initialize(memory, testDirectory))
	store.requirePieces(t, p)
	restartStore(t, memory).requirePieces(t, p)
}

func TestConcurrentContactsAcksAndScrubbing(t *testing.T) {
	const contactCount, settledCount = 6, 20
	memory, pieces := vfs.NewMemory(), generatePieces(t, slices.Repeat([]int{2, 9, 3, 17}, 10)...)
	store := createStore(t, memory, testQuotaBytes)
	var group sync.WaitGroup
	reportError := func(errs ...error) {
		for _, err := range errs {
			// Another contact may take a prefix first, and an ack may remove a piece.
			if err != nil && !errors.Is(err, piece.ErrNotFound) {
				t.Error(err)
			}
		}
	}
	for contact := range contactCount {
		group.Go(func() {
			for _, p := range slices.Concat(pieces[contact:], pieces[:contact]) {
				reportError(store.cutPiece(p, 1), store.Commit(), store.commitPieces(p), store.comparePiece(p, 0))
			}
		})
	}
	var settled []uint32
	for sequence := range uint32(settledCount) {
		settled = append(settled, sequence)
		reportError(store.settleFiles(settled...), store.Maintain(t.Context(), true))
	}
	group.Wait()
	requireSuccess(t, store.commitPieces(pieces...))
	restarted := restartStore(t, memory)
	restarted.requirePieces(t, pieces[2*settledCount:]...)
	if actual, expected := store.heap.GetUsedBytes(), restarted.heap.GetUsedBytes(); actual != expected {
		t.Errorf("%d bytes are allocated, expected %d as after a restart", actual, expected)
	}
	// The usage also depends on the length of the packs, which includes an unwritten tail until that is trimmed.
	requireSuccess(t, store.heap.Trim(), restarted.heap.Trim())
	if actual, expected := store.GetUsage(), restarted.GetUsage(); actual != expected {
		t.Errorf("usage = %+v, expected %+v as after a restart", actual, expected)
	}
}

func TestOpenReadsNoPack(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 1, 40)
	createStore(t, memory, testQuotaBytes, pieces...)
	store, err := openStore(vfs.Inject(memory.Crash(nil), func(op vfs.Op, path string) error {
		if op == vfs.OpRead && filepath.Ext(path) == ".pack" {
			t.Errorf("Open read %s after a power loss, expected it to read only the index", path)
		}
		return nil
	}), testQuotaBytes)
	requireSuccess(t, err)
	if len(store.held) != len(pieces) {
		t.Errorf("Open reported %d pieces, expected %d", len(store.held), len(pieces))
	}
}
