package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/format/piece"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var testIndexPath = filepath.Join(testDirectory, indexFileName)

func TestFlippedPackByteIsNeverSentAndThePieceIsReplaced(t *testing.T) {
	const extentHeaderBytes = 33 // read only by a rebuild
	memory, pieces := vfs.NewMemory(), generatePieces(t, 1)
	pieceBytes := int(createStore(t, memory, testQuotaBytes, pieces...).GetUsage().UsedBytes) / len(pieces)
	path := slices.Collect(maps.Keys(listPacks(t, memory)))[0]
	for offset := extentHeaderBytes; offset < pieceBytes; offset++ {
		image := memory.Crash(nil)
		editFile(t, image, path, flipByte(offset))
		store := restartStore(t, image)
		if offset%2 == 0 {
			requireError(t, "read of a damaged piece", store.comparePiece(pieces[0], 0), piece.ErrNotFound)
		} else {
			requireSuccess(t, store.Maintain(t.Context(), true))
		}
		store.requirePieces(t, pieces[1])
		requireSuccess(t, store.commitPieces(pieces[0]))
		store.requirePieces(t, pieces...)
	}
}

func TestOnlyALastingReadErrorWithdrawsAPiece(t *testing.T) {
	for name, test := range map[string]struct {
		errno       syscall.Errno
		isWholeDisk bool
		duration    time.Duration
		// The first pack has the first four of the eight pieces.
		expectedLostCount int
	}{
		"bus reset":         {syscall.EIO, true, 2 * time.Second, 0},
		"loose cable":       {syscall.EIO, true, 5 * time.Minute, 0},
		"dead disk":         {syscall.EIO, true, time.Hour, 0},
		"passing error":     {syscall.EIO, false, 15 * time.Second, 0},
		"bad sector":        {syscall.EIO, false, 5 * time.Minute, 4},
		"checksum mismatch": {syscall.EBADMSG, false, 5 * time.Minute, 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				failingSuffix, memory := "none", vfs.NewMemory()
				fileSystem := vfs.Inject(memory, func(op vfs.Op, path string) error {
					if op == vfs.OpRead && strings.HasSuffix(path, failingSuffix) {
						return test.errno
					}
					return nil
				})
				pieces := generatePieces(t, 2, 2, 2, 2)
				store := createStore(t, fileSystem, testQuotaBytes, pieces...)
				failingSuffix = fmt.Sprintf("%08x.pack", store.index.getExtents(pieces[0].ID)[0].PackID)
				if test.isWholeDisk {
					failingSuffix = ".pack"
				}
				for _, p := range pieces {
					_ = store.comparePiece(p, 0) // as a contact would
				}
				for start := time.Now(); time.Since(start) < test.duration+time.Minute; time.Sleep(time.Second) {
					if time.Since(start) == maxOutageDuration+time.Minute {
						store.requirePieces(t) // the station may replace them
					}
					if time.Since(start) >= test.duration {
						failingSuffix = "none"
					}
					_ = store.Maintain(t.Context(), false)
				}
				store.requirePieces(t, pieces[test.expectedLostCount:]...)
			})
		})
	}
}

func TestScrubMakesOnePassAWeekAndNeverWrites(t *testing.T) {
	const pieceCount = 3 * minScrubBatchBytes / scrubSeekBytes
	operationCounts := map[vfs.Op]int{}
	fileSystem := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
		operationCounts[op]++
		return nil
	})
	pieces := generatePieces(t, slices.Repeat([]int{2}, pieceCount/2)...)
	store := createStore(t, fileSystem, testQuotaBytes, pieces...)
	requireSuccess(t, store.Maintain(t.Context(), false))
	clear(operationCounts)
	if requireSuccess(t, store.Maintain(t.Context(), false)); len(operationCounts) > 0 {
		t.Errorf("a busy store made the operations %v, expected none", operationCounts)
	}
	for _, p := range pieces {
		requireSuccess(t, store.comparePiece(p, 0))
	}
	readsPerPass := operationCounts[vfs.OpRead]
	clear(operationCounts)
	for range scrubPassCalls {
		if err := store.scrubPieces(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	hasMutation := slices.ContainsFunc(slices.Collect(maps.Keys(operationCounts)), vfs.Op.IsMutation)
	if readCount := operationCounts[vfs.OpRead]; hasMutation || readCount < readsPerPass || readCount > readsPerPass*3/2 {
		t.Errorf("an idle week made the operations %v, expected about %d reads and no write", operationCounts, readsPerPass)
	}
}

func TestOneDamagedRecordLeavesTheOtherPiecesInService(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 5, 5, 5, 5)
	store := createStore(t, memory, testQuotaBytes, pieces[:2]...)
	damagedOffset := int(store.index.log.Size()) + 30
	requireSuccess(t, store.commitPieces(pieces[4:6]...), store.commitPieces(pieces[2:4]...), store.Close())
	editFile(t, memory, testIndexPath, flipByte(damagedOffset))

	store, err := openStoreWithStep(memory, testQuotaBytes, 1)
	requireSuccess(t, err)
	store.requirePieces(t, pieces[:4]...)
	requireSuccess(t, store.commitPieces(pieces[6:]...), store.Maintain(t.Context(), true))
	store.requirePieces(t, pieces...)
}

func TestRebuildResumesAfterEachPowerLoss(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 5, 30, 5, 5, 1)
	usage := createStore(t, memory, testQuotaBytes, pieces...).GetUsage()
	editFile(t, memory, testIndexPath, flipByte(0))
	for range 100 {
		memory = memory.Crash(nil)
		store, err := openStoreWithStep(memory, testQuotaBytes, 1000)
		requireSuccess(t, err, store.Maintain(t.Context(), false))
		if !store.IsRebuilding() {
			if store.requirePieces(t, pieces...); store.GetUsage() != usage {
				t.Errorf("usage = %+v, expected %+v", store.GetUsage(), usage)
			}
			return
		}
	}
	t.Error("the rebuild is unfinished after 100 starts of one step each")
}

func TestIndexIsRebuiltFromPacks(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 1, 5, 2, 30, 0, 9)
	store := createStore(t, memory, testQuotaBytes, pieces[:2]...)
	oldIndex, err := vfs.ReadFile(memory, testIndexPath)
	requireSuccess(t, err, store.commitPieces(pieces[2:6]...), store.cutPiece(pieces[6], 13), store.commitPieces(pieces[7]))
	requireSuccess(t, store.settleFiles(1), store.commitPieces(pieces[6]), store.commitPieces(pieces[8:]...))
	requireSuccess(t, store.Close(), memory.SyncFileSystem("/"))
	expected := slices.Concat(pieces[:2], pieces[4:])

	for name, edit := range map[string]func([]byte) []byte{
		"missing":        nil,
		"empty":          func([]byte) []byte { return nil },
		"zeroed":         func(data []byte) []byte { return make([]byte, len(data)) },
		"damaged header": flipByte(3),
		"damaged record": flipByte(len(oldIndex) + 20),
		"truncated":      func(data []byte) []byte { return data[:40] },
		"outdated":       func([]byte) []byte { return oldIndex },
	} {
		t.Run(name, func(t *testing.T) {
			image := memory.Crash(nil)
			if edit == nil {
				requireSuccess(t, image.Remove(testIndexPath), image.SyncDirectory(testDirectory))
			} else {
				editFile(t, image, testIndexPath, edit)
			}
			rebuilt := restartStore(t, image)
			requireSuccess(t, rebuilt.settleFiles(1))
			rebuilt.requirePieces(t, expected...)
			if actual := rebuilt.GetUsage(); actual != store.GetUsage() {
				t.Errorf("usage = %+v, expected %+v", actual, store.GetUsage())
			}
		})
	}
}

func TestRebuildFindsPiecesBehindAStaleHeader(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 9, 1)
	store := createStore(t, memory, testQuotaBytes)
	// The header of the cut piece still spans the space that the next two pieces take.
	requireSuccess(t, store.cutPiece(pieces[0], 1), store.commitPieces(pieces[2:]...))
	editFile(t, memory, testIndexPath, flipByte(0))
	restartStore(t, memory).requirePieces(t, pieces[2:]...)
}

func TestLostPackCostsOnlyItsPieces(t *testing.T) {
	memory, pieces := vfs.NewMemory(), generatePieces(t, 3, 3, 3, 3)
	store := createStore(t, memory, testQuotaBytes, pieces...)
	requireSuccess(t, memory.Remove(slices.Min(slices.Collect(maps.Keys(listPacks(t, memory))))), memory.SyncFileSystem("/"))
	restarted := restartStore(t, memory)
	intact := slices.DeleteFunc(slices.Clone(pieces), func(p *testPiece) bool { return errors.Is(store.comparePiece(p, 0), piece.ErrNotFound) })
	if len(intact) == 0 || len(intact) == len(pieces) {
		t.Fatalf("%d of %d pieces are intact, expected some", len(intact), len(pieces))
	}
	store.requirePieces(t, intact...)
	restarted.requirePieces(t, intact...)
}

func TestIndexOfANewerReleaseIsLeftUnchanged(t *testing.T) {
	memory := vfs.NewMemory()
	requireSuccess(t, Initialize(memory, testDirectory), recordlog.Create(memory, testIndexPath, recordlog.Format{Name: indexFormat.Name, Version: 1}))
	if _, err := openStore(memory, testQuotaBytes); !errors.Is(err, recordlog.ErrFormat) || !strings.Contains(err.Error(), "version 1") {
		t.Errorf("Open = %v, expected ErrFormat that names version 1", err)
	}
}

// requireNoWrongBytes checks that each of pieces is either sent intact or reported missing.
func requireNoWrongBytes(t *testing.T, store *testStore, pieces []*testPiece) {
	t.Helper()
	for _, p := range pieces {
		if err := store.comparePiece(p, 0); !errors.Is(err, piece.ErrNotFound) {
			requireSuccess(t, err)
		}
	}
	requireSuccess(t, store.Maintain(t.Context(), true), store.settleFiles(0, 1), store.Close())
}

func FuzzIndexRecord(f *testing.F) {
	memory, pieces := vfs.NewMemory(), generatePieces(f, 1, 3)
	store := createStore(f, memory, testQuotaBytes, pieces[:3]...)
	requireSuccess(f, store.cutPiece(pieces[3], 1), store.Commit(), store.index.log.Scan(func(_ int64, record []byte) error {
		f.Add(slices.Clone(record))
		return nil
	}))
	f.Fuzz(func(t *testing.T, record []byte) {
		image := memory.Crash(nil)
		log, _, err := recordlog.Open(image, testIndexPath, indexFormat, nil)
		requireSuccess(t, err)
		_, err = log.Append(record)
		requireSuccess(t, err, log.Sync())
		requireNoWrongBytes(t, restartStore(t, image), pieces)
	})
}

func FuzzPackContents(f *testing.F) {
	memory, pieces := vfs.NewMemory(), generatePieces(f, 1, 3)
	createStore(f, memory, testQuotaBytes, pieces...)
	f.Add(uint16(34), []byte{0xff, 0xff}, false)
	f.Add(uint16(700), make([]byte, 100), true)
	f.Fuzz(func(t *testing.T, offset uint16, overwritten []byte, damagesIndex bool) {
		image := memory.Crash(nil)
		for path := range listPacks(t, image) {
			editFile(t, image, path, func(data []byte) []byte {
				copy(data[int(offset)%len(data):], overwritten)
				return data
			})
		}
		if damagesIndex {
			editFile(t, image, testIndexPath, flipByte(0))
		}
		requireNoWrongBytes(t, restartStore(t, image), pieces)
	})
}
