package clitest

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// WriteRandomFile creates path and its parents, with pseudorandom content seeded
// by the file's base name, and returns path.
func WriteRandomFile(t testing.TB, path string, sizeBytes int64) string {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	_, err = io.CopyN(file, rand.NewChaCha8(sha256.Sum256([]byte(filepath.Base(path)))), sizeBytes)
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
	return path
}

// FileSummary is what delivery preserves of a file.
type FileSummary struct {
	SizeBytes int64
	SHA256    string
	ModTime   time.Time
}

// SummarizeTree returns the regular files at or below root, by relative path.
func SummarizeTree(t testing.TB, root string) map[string]FileSummary {
	t.Helper()
	summaries := map[string]FileSummary{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		relativePath, err := filepath.Rel(root, path)
		if err == nil {
			summaries[relativePath], err = summarizeFile(path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return summaries
}

func summarizeFile(path string) (FileSummary, error) {
	file, err := os.Open(path)
	if err != nil {
		return FileSummary{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return FileSummary{}, err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return FileSummary{info.Size(), hex.EncodeToString(hash.Sum(nil)), info.ModTime().UTC()}, err
}

// CompareTrees reports every difference in paths, bytes and modification times
// between two files or directories.
func CompareTrees(t testing.TB, actualRoot, expectedRoot string) {
	t.Helper()
	actualFiles := SummarizeTree(t, actualRoot)
	for path, expected := range SummarizeTree(t, expectedRoot) {
		if actual := actualFiles[path]; actual != expected {
			t.Errorf("%q in %s is %+v, expected %+v", path, actualRoot, actual, expected)
		}
		delete(actualFiles, path)
	}
	for path := range actualFiles {
		t.Errorf("unexpected file %q in %s", path, actualRoot)
	}
}
