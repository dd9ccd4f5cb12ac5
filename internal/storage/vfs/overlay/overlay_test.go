package overlay

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/storage/vfs"
)

// drawOperation returns a random change of a file system.
func drawOperation(random *rand.Rand) func(vfs.FS) error {
	directories := []string{"/a", "/b", "/c"}
	drawDirectory := func() string { return directories[random.IntN(len(directories))] }
	drawFile := func() string { return fmt.Sprintf("%s/%d", drawDirectory(), random.IntN(3)) }
	directory, otherDirectory, path, otherPath := drawDirectory(), drawDirectory(), drawFile(), drawFile()
	data, offset := make([]byte, 1+random.IntN(2*pageBytes)), random.Int64N(3*pageBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(offset)}).Read(data)
	editFile := func(flag int, edit func(vfs.File) error) func(vfs.FS) error {
		return func(fileSystem vfs.FS) error {
			file, err := fileSystem.OpenFile(path, os.O_RDWR|flag, 0o600)
			if err != nil {
				return err
			}
			return errors.Join(edit(file), file.Close())
		}
	}
	writeData := func(file vfs.File) error {
		_, err := file.WriteAt(data, offset)
		return err
	}
	operations := []func(vfs.FS) error{
		editFile(0, writeData), editFile(os.O_CREATE, writeData), editFile(os.O_CREATE|os.O_EXCL, writeData), editFile(os.O_TRUNC, writeData),
		editFile(0, func(file vfs.File) error { return file.Truncate(offset) }),
		func(f vfs.FS) error { return f.Mkdir(directory, 0o700) },
		func(f vfs.FS) error { return f.Remove(directory) },
		func(f vfs.FS) error { return f.Remove(path) },
		func(f vfs.FS) error { return f.Rename(path, otherPath) },
		func(f vfs.FS) error { return f.RenameNoReplace(directory, otherDirectory) },
	}
	return operations[random.IntN(len(operations))]
}

func describeTree(fileSystem vfs.FS, path string) string {
	entries, err := fileSystem.ReadDir(path)
	if err != nil {
		content, err := vfs.ReadFile(fileSystem, path)
		return fmt.Sprintf("%s: %d bytes, hash %.4x, error %v\n", path, len(content), sha256.Sum256(content), err)
	}
	description := path + "\n"
	for _, entry := range entries {
		description += describeTree(fileSystem, filepath.Join(path, entry.Name()))
	}
	return description
}

func TestOverlayBehavesLikeACopyAndNeverChangesTheOriginal(t *testing.T) {
	for seed := range uint64(20) {
		random, lower, reference := rand.New(rand.NewPCG(seed, 0)), vfs.NewMemory(), vfs.NewMemory()
		for range 100 {
			operation := drawOperation(random)
			_, _ = operation(lower), operation(reference)
		}
		original := describeTree(lower, "/")
		scratch, err := vfs.NewMemory().OpenFile("scratch", os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		overlay := New(lower, scratch)
		for step := range 50 {
			operation := drawOperation(random)
			if err, expected := operation(overlay), operation(reference); (err == nil) != (expected == nil) {
				t.Fatalf("seed %d, step %d: the error is %v, expected %v", seed, step, err, expected)
			}
			if tree, expected := describeTree(overlay, "/"), describeTree(reference, "/"); tree != expected {
				t.Fatalf("seed %d, step %d: the overlay has\n%sexpected\n%s", seed, step, tree, expected)
			}
		}
		if tree := describeTree(lower, "/"); tree != original {
			t.Fatalf("seed %d: the lower file system has\n%sexpected\n%s", seed, tree, original)
		}
	}
}
