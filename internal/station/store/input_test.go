package store

import (
	"crypto/sha256"
	"errors"
	"os"
	"testing"

	"courier/internal/storage/vfs"
)

func TestGrowingFileGivesAVerifiedPrefix(t *testing.T) {
	for _, sizeBytes := range []int{100, maxSmallFileBytes + 1} {
		for _, isOverwritten := range []bool{false, true} {
			f := newFixture(t)
			request, content := newRequest("a"), generateContent("a", sizeBytes)
			request.IsGrowing = true
			requireNoError(t, writeSource(f.memory, "a", content))
			file, err := f.memory.OpenFile(request.SourcePath, os.O_RDWR, 0)
			requireNoError(t, err)
			writeCount := 0
			f.hook = func(op vfs.Op, path string) (err error) {
				if op != vfs.OpRead || path != request.SourcePath {
					return nil
				}
				offset := int64(sizeBytes + writeCount)
				if isOverwritten {
					offset = 0
				}
				writeCount++
				_, err = file.WriteAt([]byte{byte(writeCount)}, offset)
				return err
			}
			result, err := f.Accept(t.Context(), request)
			if isOverwritten && !errors.Is(err, ErrChanged) || !isOverwritten && result.SHA256 != sha256.Sum256(content) {
				t.Errorf("%d bytes, overwritten = %t: accepted %d bytes, error %v", sizeBytes, isOverwritten, result.SizeBytes, err)
			}
		}
	}
}
