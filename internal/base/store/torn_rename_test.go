package store

import (
	"crypto/rand"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// An unjournaledFS has just lost its power.
type unjournaledFS struct{ vfs.FS }

func (unjournaledFS) FindUnjournaledMount(string) *vfs.UnjournaledMount {
	return &vfs.UnjournaledMount{ID: rand.Text(), LostDirectory: "/lost+found", BootTime: time.Now().AddDate(100, 0, 0)}
}

// crashBeforeHistory sends f, and returns the first image in which delivered has its destination.
func crashBeforeHistory(t *testing.T, f, delivered *sourceFile) (image *vfs.Memory) {
	memory := vfs.NewMemory()
	var mutex sync.Mutex
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, _ string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if image == nil && op.IsMutation() {
			crashed := memory.Crash(nil)
			if _, err := crashed.Lstat("/" + delivered.outputName()); err == nil {
				image = crashed
			}
		}
		return nil
	}), "/")
	x.sendFiles(f)
	x.closeStore()
	return image
}

func TestTornRenameLosesAndOverwritesNothing(t *testing.T) {
	plain, member := newSource(1, "plain", 5000), newSource(2, "member", 600)
	bundle := newBundle(0, []*sourceFile{member}, func(f *sourceFile) { f.K, f.BlockBytes = 1, manifest.DefaultBlockBytes })
	for _, test := range []struct {
		sent, delivered *sourceFile
		stagedPath      string
	}{
		{plain, plain, getStagedPath(plain.ID, staging.DataSuffix)},
		{bundle, member, staging.NewDirectory(nil, memoryLayout.GetStagingDirectory()).NewMemberPayload(member.ID).Path},
	} {
		for _, names := range []string{"neither", "destination", "both"} {
			t.Run(test.delivered.Path+"/"+names, func(t *testing.T) {
				image, destinationPath := crashBeforeHistory(t, test.sent, test.delivered), "/"+test.delivered.outputName()
				requireSuccess(t, vfs.MkdirAllSynced(image, filepath.Dir(test.stagedPath), 0o700), vfs.RemoveIfExists(image, test.stagedPath))
				switch names {
				case "neither":
					requireSuccess(t, image.Remove(destinationPath))
				case "both":
					requireSuccess(t, image.Link(destinationPath, test.stagedPath))
				}
				x := &fixture{t: t, root: "/", fs: vfs.Inject(unjournaledFS{image}, func(op vfs.Op, path string) error {
					if names != "neither" && path == test.stagedPath && op.IsMutation() && op != vfs.OpRemove {
						t.Errorf("%s %s, which is delivered", op, path)
					}
					return nil
				})}
				defer x.closeStore()
				x.restartStore()
				for attemptCount := 0; !x.observed.listDelivered()[test.delivered.ID]; attemptCount++ {
					if attemptCount == 2 {
						t.Fatal("the file has no ack")
					}
					x.sendFiles(test.sent)
				}
				x.expectTree(mapByOutputName(test.delivered))
			})
		}
	}
}

func TestFilesInLostAndFoundReturnOnce(t *testing.T) {
	memory := vfs.NewMemory()
	x := newFixture(t, unjournaledFS{memory}, "/")
	defer x.closeStore()
	unnamed, nested, taken := newSource(1, "unnamed", 5000), newSource(2, "day/hour/nested", 600), newSource(3, "taken", 700)
	x.sendFiles(unnamed, nested, taken)
	x.closeStore()
	requireSuccess(t, memory.Mkdir("/lost+found", 0o700), memory.Rename("/"+unnamed.outputName(), "/lost+found/#12"),
		memory.Rename(filepath.Dir("/"+nested.outputName()), "/lost+found/#13"), memory.Remove("/"+taken.outputName()),
		vfs.WriteFileAtomic(memory, "/lost+found/#14", make([]byte, 700), 0o600))
	x.restartStore()
	x.expectTree(mapByOutputName(unnamed, nested))

	requireSuccess(t, memory.Remove("/"+unnamed.outputName()))
	x.restartStore()
	x.expectTree(mapByOutputName(nested))
}
