package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestInjectKeepsTheBarrierOfTheOperatingSystem(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "barrier") // A disk may have the unsynced gigabytes of other tests.
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(directory)
	fileSystem := Inject(OS, func(op Op, path string) error {
		if op == OpSync && filepath.Base(path) == "1" {
			return syscall.EIO
		}
		return nil
	})
	files := make([]File, 3)
	for index := range files {
		if files[index], err = fileSystem.OpenFile(filepath.Join(directory, fmt.Sprint(index)), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			t.Fatal(err)
		}
		defer files[index].Close()
	}
	barrier, err := StartBarrier(files)
	if injected, _ := barrier.(injectedBarrier); err != nil || injected.Barrier == nil {
		t.Fatalf("StartBarrier() = %T, %v, expected a call of syncfs", barrier, err)
	}
	if errs := barrier.Finish(); errs[0] != nil || !errors.Is(errs[1], syscall.EIO) || errs[2] != nil {
		t.Errorf("Finish() = %v, expected only EIO for the second file", errs)
	}
}

func TestUnknownFileSystemHasNoBarrier(t *testing.T) {
	file, err := OS.OpenFile("/proc/self/stat", os.O_RDONLY, 0)
	if err != nil {
		t.Skip(err)
	}
	defer file.Close()
	if _, err := StartBarrier([]File{file}); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("StartBarrier() = %v, expected ErrUnsupported", err)
	}
}
