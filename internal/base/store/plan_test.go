package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

var ordersOfThree = [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}

// verifyDeliveries fails unless every delivered file is where the store locates it.
func verifyDeliveries(t testing.TB, store *Store) error {
	return store.deliveries.VerifyDelivered(t.Context(), history.Filter{}, func(_ *history.Entry, err error) error { return err })
}

func TestRestoredVersionTakesThePathInAnyOrder(t *testing.T) {
	for _, mistakePath := range []string{"a", "a/child"} {
		original := newSource(1, "a", 100)
		versions := []*sourceFile{original, newSource(2, mistakePath, 200), newSource(3, "a", 0, copyContentOf(original))}
		for _, order := range ordersOfThree {
			x := newMemoryFixture(t)
			for _, i := range order {
				x.sendFiles(versions[i])
				x.restartStore()
			}
			x.expectAcks(versions...)
			if content, err := vfs.ReadFile(x.fs, "/"+original.outputName()); !bytes.Equal(content, original.content) {
				t.Errorf("%s, order %v: the path has %d bytes (error %v), expected the restored version", mistakePath, order, len(content), err)
			}
			requireSuccess(t, verifyDeliveries(t, x.store))
		}
	}
}

func TestFileAndDirectoryReplaceEachOtherInAnyOrder(t *testing.T) {
	oldFile, newFile := newSource(1, "log", 10), newSource(4, "log", 40)
	first, second := newSource(2, "log/2027/x", 20), newSource(3, "log/y", 30)
	for file, expected := range map[*sourceFile]map[string]*sourceFile{
		oldFile: {oldFile.versionName("log"): oldFile, first.outputName(): first, second.outputName(): second},
		newFile: {newFile.outputName(): newFile, first.versionName("x"): first, second.versionName("y"): second},
	} {
		files := []*sourceFile{file, first, second}
		for _, order := range ordersOfThree {
			together, separately := newFixture(t, vfs.OS, t.TempDir()), newMemoryFixture(t)
			together.sendFiles(files[order[0]], files[order[1]], files[order[2]])
			for _, i := range order {
				separately.sendFiles(files[i])
			}
			for _, x := range []*fixture{together, separately} {
				x.restartStore()
				x.expectTree(expected)
				requireSuccess(t, verifyDeliveries(t, x.store))
			}
		}
	}
}

func TestDirectoryWithAForeignFileIsNotDisplaced(t *testing.T) {
	x, child, foreign, file := newMemoryFixture(t), newSource(1, "d/a", 10), newSource(2, "d/notes", 10), newSource(3, "d", 10)
	x.sendFiles(child)
	x.writeFile(foreign.outputName(), foreign.content)
	x.sendFiles(file)
	x.expectTree(map[string]*sourceFile{child.outputName(): child, foreign.outputName(): foreign, file.versionName("d"): file})
}

func TestFaultsDuringDisplacementLoseNothing(t *testing.T) {
	t.Parallel()
	setK1 := func(f *sourceFile) { f.K = 1 }
	child, file := newSource(1, "d/x", 10, setK1), newSource(2, "d", 20, setK1)
	deliverFile := func(fileSystem vfs.FS, f *sourceFile) error {
		store, _, err := openStore(fileSystem, memoryLayout)
		if err != nil {
			return err
		}
		return errors.Join(writePieces(store, f, 0), commitAll(store), verifyDeliveries(t, store), store.Close())
	}
	vfstest.Run(t, func() vfstest.Trial {
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error {
				return errors.Join(Initialize(fileSystem, memoryLayout, true), deliverFile(fileSystem, child))
			},
			Run: func(fileSystem vfs.FS) error { return deliverFile(fileSystem, file) },
			Check: func(fileSystem vfs.FS) error {
				deliveryErr := deliverFile(fileSystem, file)
				if content, err := vfs.ReadFile(fileSystem, "/"+file.outputName()); !slices.Equal(content, file.content) {
					return errors.Join(errors.New("the newer file does not have its path"), deliveryErr, err)
				}
				return deliveryErr
			},
		}
	})
}

func TestFileSentAgainReplacesItsDamagedDelivery(t *testing.T) {
	x, original, damaged := newMemoryFixture(t), newSource(1, "a", 100), newSource(9, "a", 10)
	x.sendFiles(original)
	x.writeFile(original.outputName(), damaged.content)
	again := newSource(2, "a", 0, copyContentOf(original), func(f *sourceFile) { f.Again = true })
	x.sendFiles(again)
	x.expectTree(map[string]*sourceFile{again.outputName(): again, again.versionName("a.replaced"): damaged})
}
