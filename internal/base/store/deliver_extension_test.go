package store

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

func TestRunningBatchTakesOnlyFilesOfUnrelatedPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The first bundle has more parts than the pipeline holds, so its extension follows the arrival of the second.
		first := append(newSources(10, 8, "file-"), newSource(20, "directory/file", 10))
		unrelated, older, newer := newSource(30, "unrelated", 10), newSource(1, "file-0", 10), newSource(31, "file-1", 10)
		below, above := newSource(32, "file-2/below", 10), newSource(2, "directory", 10)
		second := []*sourceFile{older, above, unrelated, newer, below}

		var mutex sync.Mutex
		var earlyPaths []string // renamed before the history has any file
		var isArmed bool
		mayRename, mayLog := make(chan struct{}), make(chan struct{})
		x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
			mutex.Lock()
			isBlocking := isArmed
			mutex.Unlock()
			if isBlocking && op == vfs.OpRename {
				<-mayRename
				mutex.Lock()
				defer mutex.Unlock()
				earlyPaths = append(earlyPaths, path)
			} else if isBlocking && op == vfs.OpSync && strings.HasSuffix(path, "deliveries.log") {
				<-mayLog
			}
			return nil
		}), "/")
		x.restartStore(func(options *Options) { options.partFileCount = 1 })
		setArmed := func(value bool) {
			mutex.Lock()
			defer mutex.Unlock()
			isArmed = value
		}
		setArmed(true)
		for index, members := range [][]*sourceFile{first, second} {
			requireSuccess(t, writePieces(x.store, newBundle(uint32(index), members, func(f *sourceFile) { f.K, f.BlockBytes = 1, manifest.DefaultBlockBytes }), 0))
			synctest.Wait()
		}
		close(mayRename)
		synctest.Wait()
		setArmed(false)
		if len(earlyPaths) != len(first)+1 || !strings.Contains(earlyPaths[len(first)], unrelated.Path) {
			t.Errorf("the first batch renamed %q, expected the first bundle and %q", earlyPaths, unrelated.Path)
		}
		close(mayLog)
		requireSuccess(t, commitAll(x.store))

		expected := mapByOutputName(append([]*sourceFile{first[0], unrelated, newer, below}, first[3:]...)...)
		for _, f := range []*sourceFile{older, above, first[1], first[2]} {
			expected[f.versionName(f.Path)] = f
		}
		x.expectTree(expected)
	})
}
