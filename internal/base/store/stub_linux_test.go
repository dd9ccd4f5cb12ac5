package store

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"courier/internal/storage/vfs"
)

func TestFileIsArchivedOnlyIfTheHookHasReadItsContent(t *testing.T) {
	const upload, replace = `cat "$1" >/dev/null; `, `echo other >"$1.new"; mv "$1.new" "$1"; `
	const link, uploadLink = `ln "$1" "$1.link"; `, `cat "$1.link" >/dev/null; rm "$1.link"; `
	for name, test := range map[string]struct {
		script     string
		isArchived bool
	}{
		"link after the upload":         {upload + `ln -sf /remote/a "$1"`, true},
		"stub after the upload":         {upload + replace, true},
		"truncation after the upload":   {upload + `: >"$1"`, true},
		"replacement before the upload": {replace + upload, false},
		"edit before the upload":        {`echo other >>"$1"; ` + upload, false},
		"replacement before a move":     {replace + upload + `rm "$1"`, false},

		"stub before the upload of a hard link": {link + replace + uploadLink, true},
		"edit before the upload of a hard link": {link + `echo other >>"$1"; ` + uploadLink, false},
		"edit through a hard link, then a stub": {link + `echo other >>"$1.link"; ` + uploadLink + replace, false},
		"upload of a replacement's hard link":   {replace + `sleep 2; ` + link + uploadLink, false},
	} {
		t.Run(name, func(t *testing.T) {
			x, f := newFixture(t, vfs.OS, t.TempDir()), newSource(1, "a", 100)
			x.restartStore(setHook(func(n Notification) error {
				if n.IsMissing {
					return nil
				}
				return exec.Command("sh", "-c", test.script, "sh", n.Destination).Run()
			}))
			x.sendFiles(f)
			for deadline := time.Now().Add(time.Minute); !x.store.ListNotified().Contains(f.ID); time.Sleep(10 * time.Millisecond) {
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
