package watch

import (
	"os"
	"syscall"
	"testing"
	"time"

	"courier/internal/format/piece"
)

func TestFileThatWasNotAcceptedIsReportedWhenItIsGoneAfterARestart(t *testing.T) {
	for name, test := range map[string]struct {
		acceptErr     error
		change        func(path string) error
		expectedCount int
	}{
		"refused and deleted":     {piece.ErrQuotaExceeded, os.Remove, 1},
		"failed and deleted":      {syscall.EACCES, os.Remove, 1},
		"refused and overwritten": {piece.ErrQuotaExceeded, func(path string) error { return os.WriteFile(path, []byte("87654321"), 0o600) }, 1},
		"refused and renamed":     {piece.ErrQuotaExceeded, func(path string) error { return os.Rename(path, path+".1") }, 0},
		"accepted and deleted":    {nil, os.Remove, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			var missed []File
			f.options.ReportMissed = func(file File) { missed = append(missed, file) }
			path, modTime := f.writeFile("a", "12345678"), f.Now()
			for _, f.acceptErr = range []error{piece.ErrQuotaExceeded, test.acceptErr} {
				f.advanceMinutes(2)
			}
			requireNoError(t, test.change(path))
			for range 2 {
				f.restartWatcher(time.Hour)
				f.advanceMinutes(1)
			}
			if len(missed) != test.expectedCount || len(missed) > 0 && !missed[0].ModTime.Equal(modTime) {
				t.Errorf("missed = %+v, expected %d with the time %s", missed, test.expectedCount, modTime)
			}
		})
	}
}
