package base_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/fstest"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestBackupFailsIfALinkedDiskIsNotMounted(t *testing.T) {
	for _, name := range []string{"store", "store/base", "identity.pem", "courier.toml"} {
		directory, destination := t.TempDir(), filepath.Join(t.TempDir(), "backup")
		link := filepath.Join(directory, name)
		files := fstest.MapFS{"store/base/index.log": {}, "identity.pem": {}, "courier.toml": {}}
		if err := errors.Join(os.CopyFS(directory, files), history.Create(vfs.OS, filepath.Join(directory, "store/base/index.log")),
			os.RemoveAll(link), os.Symlink("unmounted/target", link)); err != nil {
			t.Fatal(err)
		}
		_, err := base.WriteBackup(vfs.OS, directory, config.Config{OutputDirectory: "delivered"}, destination)
		if _, statErr := os.Stat(destination); err == nil || statErr == nil {
			t.Errorf("without %s, WriteBackup returned %v and Stat %v, expected an error and no backup", name, err, statErr)
		}
	}
}

func TestBackupReplacesOnlyThePartialCopyOfAFailedBackup(t *testing.T) {
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{"node/a/removed": {}, "node/api.json": {}, "node/store/base/index.log": {}, "node/z": {}, "other.partial/notes": {}}); err != nil {
		t.Fatal(err)
	}
	if err := history.Create(vfs.OS, filepath.Join(root, "node/store/base/index.log")); err != nil {
		t.Fatal(err)
	}
	writeBackup := func(fileSystem vfs.FS, name string) error {
		_, err := base.WriteBackup(fileSystem, filepath.Join(root, "node"), config.Config{OutputDirectory: "delivered"}, filepath.Join(root, name))
		return err
	}
	var diskErr, concurrentErr error
	failingFS := vfs.Inject(vfs.OS, func(_ vfs.Op, path string) error {
		if path == filepath.Join(root, "node/z") {
			diskErr, concurrentErr = syscall.EIO, writeBackup(vfs.OS, "backup")
		}
		return diskErr // also fails the cleanup, as a crash would
	})
	if err := writeBackup(failingFS, "backup"); !errors.Is(err, syscall.EIO) || !errors.Is(concurrentErr, vfs.ErrLocked) {
		t.Fatalf("the backup returned %v and a concurrent one %v, expected EIO and ErrLocked", err, concurrentErr)
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(root, "node/a")), writeBackup(vfs.OS, "backup")); err != nil {
		t.Fatalf("the retry failed: %v", err)
	}
	if children, err := os.ReadDir(filepath.Join(root, "backup")); len(children) != 2 || children[0].Name() != "store" || children[1].Name() != "z" {
		t.Errorf("the backup has %v (error %v), expected only store and z", children, err)
	}
	err := writeBackup(vfs.OS, "other")
	if _, statErr := os.Stat(filepath.Join(root, "other.partial/notes")); err == nil || statErr != nil {
		t.Errorf("the backup returned %v and Stat %v, expected an error and an unchanged other.partial", err, statErr)
	}
}
