package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const uplinkDirectory = "/uplink"

// addUplink returns a file system on which, before every mutation, an uplink moves each file out of
// the output tree under a new name and removes the directory that it emptied.
func addUplink(fileSystem vfs.FS) vfs.FS {
	var mutex sync.Mutex
	return vfs.Inject(fileSystem, func(op vfs.Op, _ string) error {
		if !op.IsMutation() {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		files, _ := readTree(fileSystem, memoryLayout.OutputDirectory) // fails only after a power loss
		for path := range files {
			taken, _ := fileSystem.ReadDir(uplinkDirectory)
			if fileSystem.Rename(path, fmt.Sprint(uplinkDirectory, "/", len(taken))) == nil && fileSystem.SyncDirectory(uplinkDirectory) == nil {
				_ = fileSystem.Remove("/delivered/north/d") // fails unless it is empty
			}
		}
		return nil
	})
}

// A faultWorkload covers resume, decoding, a wrong piece, versions, a duplicate, a conflict, an
// expiry and journal compaction.
type faultWorkload struct {
	first, newest, late, duplicate, conflict, expired *sourceFile
	hasUplink                                         bool
	partFileCount                                     int
}

func newFaultWorkload(hasUplink bool) *faultWorkload {
	setK1 := func(f *sourceFile) { f.K = 1 }
	newest := newSource(3, "d/a", 700, setK1)
	return &faultWorkload{
		first: newSource(1, "d/a", 2000), late: newSource(2, "d/a", 30, setK1), newest: newest,
		duplicate: newSource(4, "d/a", 0, setK1, copyContentOf(newest)),
		conflict:  newSource(5, "../b", 10, setK1), expired: newSource(6, "c", 100), hasUplink: hasUplink,
	}
}

func (w *faultWorkload) listFiles() []*sourceFile {
	return []*sourceFile{w.first, w.late, w.newest, w.duplicate, w.conflict}
}

func (w *faultWorkload) useStore(fileSystem vfs.FS, use func(*Store, *recorder) error) error {
	if w.hasUplink {
		fileSystem = addUplink(fileSystem)
	}
	store, observed, err := openStore(fileSystem, memoryLayout, func(options *Options) { options.partFileCount = w.partFileCount })
	if err != nil {
		return err
	}
	return errors.Join(commitAll(store), use(store, observed), store.Close())
}

// runSteps continues after errors.
func (w *faultWorkload) runSteps(store *Store) error {
	return errors.Join(
		writeBlocks(store, w.first, piece.Range{Index: 9}, w.first.sealPiece(9)[:1]),
		writePieces(store, w.first, 1), writePieces(store, w.expired, 0), commitAll(store),
		writeBlocks(store, w.first, piece.Range{Index: 9, FirstStripe: 1}, w.first.sealPiece(9)[1:]),
		writePieces(store, w.first, 2), writePieces(store, w.conflict.withFlippedBits(), 0), commitAll(store),
		store.RemoveSettled(func(id manifest.FileID) bool { return id == w.expired.ID }),
		writePieces(store, w.newest, 0), writePieces(store, w.conflict, 5), commitAll(store),
		store.compactJournal(),
		writePieces(store, w.late, 0), writePieces(store, w.duplicate, 0), writePieces(store, w.newest, 1), commitAll(store),
	)
}

// checkAppearances requires that every acked file has appeared once, any other at most once, and nothing else.
func (w *faultWorkload) checkAppearances(fileSystem vfs.FS, acks map[manifest.FileID]bool) error {
	files, err := readTree(fileSystem, memoryLayout.OutputDirectory, memoryLayout.GetVersionsDirectory(), uplinkDirectory)
	if err != nil {
		return err
	}
	counts := map[string]int{}
	for path, content := range files {
		if !slices.ContainsFunc(w.listFiles(), func(f *sourceFile) bool { return bytes.Equal(f.content, content) }) {
			return fmt.Errorf("%s is partial or corrupt", path)
		}
		if counts[string(content)]++; counts[string(content)] > 1 {
			return fmt.Errorf("%s was delivered twice", path)
		}
	}
	for _, f := range w.listFiles() {
		if acks[f.ID] && counts[string(f.content)] == 0 {
			return fmt.Errorf("file %s was acked but is lost", f.ID)
		}
	}
	return nil
}

// checkRecovery verifies that what was reported has survived, by sending only the other pieces.
func (w *faultWorkload) checkRecovery(fileSystem vfs.FS, before *recorder) error {
	return w.useStore(fileSystem, func(store *Store, after *recorder) error {
		if err := w.checkAppearances(fileSystem, after.delivered); err != nil {
			return err
		}
		for _, f := range w.listFiles() {
			if lost := before.pieces[f.ID].Subtract(after.pieces[f.ID]); !after.delivered[f.ID] && (before.delivered[f.ID] || !lost.IsEmpty()) {
				return fmt.Errorf("file %s lost its ack (%t) or its reported pieces %s", f.ID, before.delivered[f.ID], lost)
			}
			missingCount := int(f.K) + after.extraCounts[f.ID] - after.pieces[f.ID].Len()
			if after.delivered[f.ID] {
				missingCount = int(f.K) // from a relay that lacks the ack
			}
			if err := errors.Join(writePieces(store, f, []uint8{20, 21, 22}[:missingCount]...), commitAll(store)); err != nil {
				return err
			}
			if !after.delivered[f.ID] {
				return fmt.Errorf("file %s is not delivered from pieces %s", f.ID, after.pieces[f.ID])
			}
		}
		if content, err := vfs.ReadFile(fileSystem, "/"+w.newest.outputName()); !w.hasUplink && !bytes.Equal(content, w.newest.content) {
			return errors.Join(errors.New("the newest version does not have its path"), err)
		}
		// A second power loss exposes bytes that a failed fsync left only in the page cache.
		return w.checkAppearances(fileSystem.(*vfs.Memory).Crash(nil), after.delivered)
	})
}

func (w *faultWorkload) newTrial() vfstest.Trial {
	reported := &recorder{}
	return vfstest.Trial{
		Prepare: func(fileSystem vfs.FS) error {
			return errors.Join(Initialize(fileSystem, memoryLayout, true), fileSystem.Mkdir(uplinkDirectory, 0o755))
		},
		Run: func(fileSystem vfs.FS) error {
			return w.useStore(fileSystem, func(store *Store, observed *recorder) error {
				reported = observed
				return w.runSteps(store)
			})
		},
		Recover: func(fileSystem vfs.FS) error {
			return w.useStore(fileSystem, func(*Store, *recorder) error { return nil })
		},
		Check: func(fileSystem vfs.FS) error { return w.checkRecovery(fileSystem, reported) },
	}
}

func TestFaultAtEveryOperationDeliversExactlyOnce(t *testing.T) {
	for name, hasUplink := range map[string]bool{"with an uplink": true, "without an uplink": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			vfstest.Run(t, newFaultWorkload(hasUplink).newTrial)
		})
	}
}
