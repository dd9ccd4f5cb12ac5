package store

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"courier/internal/base/store/upload"
	"courier/internal/storage/vfs"
)

func mapFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func TestUploadOfBytesThatAMappingHasChangedArchivesNoFile(t *testing.T) {
	const read, remove, truncate = `cat "$1" >"$2"`, `rm "$1"`, `: >"$1"`
	for name, test := range map[string]struct {
		// steps are shell commands of the hook, or "map", "flip", "restore" and "unmap" of a program that knows only the delivered path.
		steps      []string
		isArchived bool
	}{
		"change before a move":                  {[]string{"map", "flip", "unmap", read, remove}, false},
		"mapping outlasts a move":               {[]string{"map", "flip", read, remove}, false},
		"mapping ends after a move":             {[]string{"map", "flip", read, remove, "unmap"}, false},
		"change before a link":                  {[]string{"map", "flip", "unmap", read, `ln -sf /remote/a "$1"`}, false},
		"change before a truncation":            {[]string{"map", "flip", "unmap", read, truncate}, true},
		"mapping ends after a truncation":       {[]string{"map", "flip", read, truncate, "unmap"}, true},
		"mapping outlasts a truncation":         {[]string{"map", "flip", read, truncate}, false},
		"change with a restored time":           {[]string{`touch -r "$1" "$1.time"`, "map", "flip", `touch -r "$1.time" "$1"`, "unmap", read, remove}, false},
		"change that is undone after the read":  {[]string{"map", "flip", read, "restore", "unmap", remove}, false},
		"unused mapping before a move":          {[]string{"map", read, "unmap", remove}, true},
		"unused mapping outlasts a move":        {[]string{"map", read, remove}, true},
		"touch before a truncation":             {[]string{read, `touch "$1"`, truncate}, true},
		"unused descriptor before a stub":       {[]string{`: <>"$1"`, read, `echo stub >"$1"`}, true},
		"touch before a move":                   {[]string{read, `touch "$1"`, remove}, true},
		"truncation that restores the old time": {[]string{read, truncate, `touch -d 2020-01-01 "$1"`}, true},
	} {
		t.Run(name, func(t *testing.T) {
			x, f := newFixture(t, vfs.OS, t.TempDir()), newSource(1, "a", 100)
			uploadPath, deliveredPath := filepath.Join(t.TempDir(), "upload"), ""
			x.restartStore(setHook(func(n upload.Notification) (err error) {
				var mapping []byte
				deliveredPath = cmp.Or(deliveredPath, n.Destination)
				for _, step := range test.steps {
					switch {
					case n.IsMissing || err != nil:
					case n.Destination != deliveredPath && !strings.Contains(step, " "):
					case step == "map":
						mapping, err = mapFile(n.Destination)
						t.Cleanup(func() { _ = unix.Munmap(mapping) })
					case step == "flip": // A read before the first write would keep tmpfs from updating the modification time.
						mapping[0] = ^f.content[0]
					case step == "restore":
						mapping[0] = f.content[0]
					case step == "unmap":
						err, mapping = unix.Munmap(mapping), nil
					default:
						err = exec.Command("sh", "-c", step, "sh", n.Destination, uploadPath).Run()
					}
				}
				return err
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
			if uploaded, err := os.ReadFile(uploadPath); test.isArchived && !bytes.Equal(uploaded, f.content) {
				t.Errorf("the last upload differs from the delivered bytes (error %v)", err)
			}
		})
	}
}
