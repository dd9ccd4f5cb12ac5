package api

import (
	"errors"
	"os"
	"testing"
)

func TestCopyOfANodeDirectoryReachesNoDaemon(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	if err := errors.Join(writeAccessFile(original, access{ServerKey: "key"}), os.CopyFS(copied, os.DirFS(original)), os.Symlink(original, copied+"/link")); err != nil {
		t.Fatal(err)
	}
	for directory, expected := range map[string]error{original: nil, copied + "/link": nil, copied: ErrNotRunning} {
		if _, err := readAccessFile(directory); !errors.Is(err, expected) {
			t.Errorf("readAccessFile(%q) = %v, expected %v", directory, err, expected)
		}
	}
}
