package store

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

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

func TestOnlyARepeatedReadErrorWithdrawsAPiece(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG} {
		t.Run(errno.Error(), func(t *testing.T) {
			failureCount := 0
			fileSystem := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
				if op != vfs.OpRead || failureCount == 0 {
					return nil
				}
				failureCount--
				return errno
			})
			pieces := generatePieces(t, 2)
			store := createStore(t, fileSystem, testQuotaBytes, pieces...)
			failureCount = 1
			store.requirePieces(t, pieces...)
			failureCount = 2
			store.requirePieces(t, pieces[1])
		})
	}
}

func TestScrubIsRateLimitedAndNeverWrites(t *testing.T) {
	const pieceCount = 3 * scrubBytesPerCall / scrubSeekBytes
	operationCounts := map[vfs.Op]int{}
	fileSystem := vfs.Inject(vfs.NewMemory(), func(op vfs.Op, _ string) error {
		operationCounts[op]++
		return nil
	})
	store := createStore(t, fileSystem, testQuotaBytes, generatePieces(t, make([]int, pieceCount/2)...)...)
	requireSuccess(t, store.Maintain(t.Context(), false))
	for call, test := range []struct{ isIdle, expectsReads bool }{{false, false}, {true, true}, {true, true}, {false, false}, {true, true}} {
		clear(operationCounts)
		requireSuccess(t, store.Maintain(t.Context(), test.isIdle))
		hasMutation := slices.ContainsFunc(slices.Collect(maps.Keys(operationCounts)), vfs.Op.IsMutation)
		if hasMutation || (len(operationCounts) > 0) != test.expectsReads {
			t.Errorf("call %d with %+v made operations %v", call, test, operationCounts)
		}
	}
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
