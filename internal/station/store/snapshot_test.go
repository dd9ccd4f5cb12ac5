package store

import (
	"crypto/sha256"
	"errors"
	"os"
	"testing"

	"courier/internal/storage/vfs"
)

func TestSnapshotAllowsANewHeaderButNoOverwriteDuringTheCopy(t *testing.T) {
	for name, test := range map[string]struct {
		sizeBytes, writtenBytes int
		expectedErr             error
	}{
		"new header":                {4 * maxHeadBytes, 44, nil},
		"overwrite of a large file": {4 * maxHeadBytes, 4 * maxHeadBytes, ErrChanged},
		"overwrite within the head": {minDeltaBytes, minDeltaBytes, ErrChanged},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			request, content := newRequest("a"), generateContent("old", test.sizeBytes)
			request.IsGrowing, request.IsUnfinished = true, true
			requireNoError(t, writeSource(f.memory, "a", content))
			file, err := f.memory.OpenFile(request.SourcePath, os.O_RDWR, 0)
			requireNoError(t, err)
			var isHeadRead, isWritten bool
			f.hook = func(op vfs.Op, path string) (err error) {
				if isHeadRead && !isWritten {
					isWritten = true
					_, err = file.WriteAt(generateContent("new", test.writtenBytes), 0)
				}
				if op == vfs.OpRead && path == request.SourcePath {
					isHeadRead = true
				}
				return err
			}
			result, err := f.Accept(t.Context(), request)
			if hasOldContent := result.SHA256 == sha256.Sum256(content); !errors.Is(err, test.expectedErr) || err == nil && !hasOldContent {
				t.Errorf("Accept() = %v with hasOldContent = %t, expected %v and no mixture of two contents", err, hasOldContent, test.expectedErr)
			}
		})
	}
}
