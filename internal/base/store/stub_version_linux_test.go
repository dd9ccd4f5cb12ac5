package store

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"testing"

	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestNewVersionReplacesTheStubOfItsHook(t *testing.T) {
	for name, leaveStub := range map[string]func(path string) error{
		"empty file": func(path string) error { return os.Truncate(path, 0) },
		"link":       func(path string) error { return errors.Join(os.Remove(path), os.Symlink("/archive/a", path)) },
	} {
		t.Run(name, func(t *testing.T) {
			x, older, newer := newFixture(t, vfs.OS, t.TempDir()), newSource(1, "a", 10), newSource(2, "a", 20)
			isArchived := make(chan struct{}, 100)
			x.restartStore(setHook(func(n upload.Notification) error { return leaveStub(n.Destination) }), func(options *Options) {
				options.ReportArchival = func(statement custody.Archival) {
					if statement.Archived.Contains(older.ID) {
						isArchived <- struct{}{}
					}
				}
			})
			x.sendFiles(older)
			<-isArchived
			x.restartStore()
			if err := x.store.deliveries.VerifyDelivered(t.Context(), history.Filter{}, func(_ *history.Entry, err error) error { return err }); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("the verification returned %v, expected the result for a moved file", err)
			}
			x.sendFiles(newer)
			x.expectOutcome(newer, history.Delivered)
		})
	}
}

func TestUsersFileIsNoStub(t *testing.T) {
	for script, isReplaced := range map[string]bool{`ln -sf /archive/a "$0"`: true, `echo note >>"$0"`: false} {
		x, older, newer := newFixture(t, vfs.OS, t.TempDir()), newSource(1, "a", 10), newSource(2, "a", 20)
		isArchived := make(chan struct{}, 100)
		x.restartStore(setHook(func(n upload.Notification) error { return exec.Command("sh", "-c", script, n.Destination).Run() }), func(options *Options) {
			options.ReportArchival = func(statement custody.Archival) {
				if statement.Archived.Contains(older.ID) {
					isArchived <- struct{}{}
				}
			}
		})
		x.sendFiles(older)
		<-isArchived
		if x.restartStore(); isReplaced {
			x.writeFile(older.outputName(), []byte("a file of a user"))
		}
		x.sendFiles(newer)
		x.expectOutcome(newer, history.Conflict)
	}
}
