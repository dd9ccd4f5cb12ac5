package store

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs"
)

func TestFileIsArchivedOnlyIfTheHookHasReadItsContent(t *testing.T) {
	const read, replace = `cat "$1" >/dev/null; `, `echo other >"$1.new"; mv "$1.new" "$1"; `
	const link, uploadLink = `ln "$1" "$1.link"; `, `cat "$1.link" >/dev/null; rm "$1.link"; `
	for name, test := range map[string]struct {
		script     string
		isArchived bool
	}{
		"link after the upload":         {read + `ln -sf /remote/a "$1"`, true},
		"stub after the upload":         {read + replace, true},
		"truncation after the upload":   {read + `: >"$1"`, true},
		"replacement before the upload": {replace + read, false},
		"edit before the upload":        {`echo other >>"$1"; ` + read, false},
		"replacement before a move":     {replace + read + `rm "$1"`, false},

		"stub before the upload of a hard link": {link + replace + uploadLink, true},
		"edit before the upload of a hard link": {link + `echo other >>"$1"; ` + uploadLink, false},
		"edit through a hard link, then a stub": {link + `echo other >>"$1.link"; ` + uploadLink + replace, false},
		"upload of a replacement's hard link":   {replace + `sleep 2; ` + link + uploadLink, false},
	} {
		t.Run(name, func(t *testing.T) {
			x, f := newFixture(t, vfs.OS, t.TempDir()), newSource(1, "a", 100)
			x.restartStore(setHook(func(n upload.Notification) error {
				if n.IsMissing {
					return nil
				}
				return exec.Command("sh", "-c", test.script, "sh", n.Destination).Run()
			}))
			x.sendFiles(f)
			for deadline := time.Now().Add(time.Minute); !x.store.deliveries.ListNotified().Contains(f.ID); time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal(errors.Join(errors.New("the hook stays pending"), x.store.GetSummary().NotifyErr))
				}
			}
			if isArchived := x.isDurablyArchived(f); isArchived != test.isArchived {
				t.Errorf("isArchived = %t, expected %t", isArchived, test.isArchived)
			}
		})
	}
}
