package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAReplacedDirectoryStopsTheDaemon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, result := filepath.Join(t.TempDir(), "disk"), make(chan error, 1)
		expectAfter := func(change string, err error, isStopExpected bool) {
			t.Helper()
			time.Sleep(time.Minute)
			if isStopped := len(result) > 0 && <-result != nil; err != nil || isStopped != isStopExpected {
				t.Fatalf("after %s (error %v): stopped is %t, expected %t", change, err, isStopped, isStopExpected)
			}
		}
		err := os.Mkdir(path, 0o700)
		go func() { result <- detectRemount(t.Context(), path) }()
		expectAfter("the start", err, false)
		expectAfter("an unmount", os.Rename(path, path+".old"), false)
		expectAfter("a new mount", os.Mkdir(path, 0o700), true)
	})
}
