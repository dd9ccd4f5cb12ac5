package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAllocatedFilesHaveDistinctDeviceOffsets(t *testing.T) {
	directory := t.TempDir()
	var stat unix.Statfs_t
	if err := unix.Statfs(directory, &stat); err != nil || stat.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("the temporary directory is not on ext4")
	}
	isSeen := map[uint64]bool{0: true}
	for _, name := range []string{"first", "second"} {
		file, err := Inject(OS, func(Op, string) error { return nil }).OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := file.WriteAt(make([]byte, 8192), 0); err != nil || file.Sync() != nil {
			t.Fatalf("cannot write %s: %v", name, err)
		}
		offset := FindDeviceOffset(file)
		if isSeen[offset] {
			t.Errorf("FindDeviceOffset(%s) = %d, expected a new offset", name, offset)
		}
		isSeen[offset] = true
	}
}
