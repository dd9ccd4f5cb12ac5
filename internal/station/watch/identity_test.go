package watch

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// The fixture's station keeps one version of each path, so it finds no other.
func (f *fixture) FindVersion(_ context.Context, request stationstore.Request) (*stationstore.File, error) {
	f.lookupCount.Add(1)
	content, err := vfs.ReadFile(request.FS, request.SourcePath)
	entry := history.Entry{SizeBytes: int64(len(content)), ModTime: request.Expected.ModTime(), SHA256: sha256.Sum256(content)}
	return &stationstore.File{State: fleet.FileExpired, Entry: entry}, err
}

func (f *fixture) GetFile(manifest.FileID) (*stationstore.File, error) {
	return nil, stationstore.ErrUnknownFile
}

func TestOwnDirectoriesAreNeverWatched(t *testing.T) {
	for directory, isOwn := range map[string]bool{".": true, "store": true, "store/station/tips": true, "link": true, "data": false} {
		f := newFixture(t, "remove_when = 'accepted'")
		node := f.options.Directory
		for _, name := range []string{"identity.pem", "store/station/tips/a", "data/a"} {
			f.writeFile(name, "x")
		}
		requireNoError(t, os.Symlink("store/station/tips", filepath.Join(node, "link")))
		own, err := config.FindOwnDirectories(vfs.OS, node)
		requireNoError(t, err)
		f.options.Directory, f.options.ExcludedDirectories = filepath.Join(node, directory), own
		f.advanceMinutes(2)
		settings := config.Config{Watches: []config.Watch{{Directory: directory}}}
		checkErr := settings.CheckPaths(vfs.OS, node, fleet.RoleStation)
		if (checkErr != nil) != isOwn || (f.GetSummary().Err != nil) != isOwn || (f.attemptCount == 0) != isOwn {
			t.Errorf("directory=%q: CheckPaths = %v, scan error = %v, %d acceptances, expected refusal=%t", directory, checkErr, f.GetSummary().Err, f.attemptCount, isOwn)
		}
	}
}

func (f *fixture) useTmpfs() {
	directory, err := os.MkdirTemp("/dev/shm", "courier-test")
	if err != nil {
		f.t.Skip("no tmpfs:", err)
	}
	f.t.Cleanup(func() { _ = os.RemoveAll(directory) })
	f.options.Directory = directory
}

// writeThroughMapping changes the content "1" to "2", and no time of the file.
func (f *fixture) writeThroughMapping(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	requireNoError(f.t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	requireNoError(f.t, err)
	if string(mapping) == "1" { // The read maps the page, so the write causes no fault.
		mapping[0] = '2'
	}
	requireNoError(f.t, syscall.Munmap(mapping))
	requireNoError(f.t, file.Close())
}

func TestMappedWriteOnTmpfsIsAccepted(t *testing.T) {
	f := newFixture(t, "")
	f.useTmpfs()
	path := f.writeFile("a", "1")
	f.advanceMinutes(3)
	f.writeThroughMapping(path)
	f.advanceMinutes(3)
	f.requireAccepted(1, 1)
	if f.latest["a"].SHA256 != sha256.Sum256([]byte("2")) {
		t.Error("the newest version lacks the mapped write")
	}
}

func (f *fixture) EndTruncatedChain(context.Context, stationstore.Request, vfs.Stamp, bool) error {
	return nil
}
func (f *fixture) HasLaterIncrement(*stationstore.File) bool    { return false }
func (f *fixture) IsDisplaced(*stationstore.File) (bool, error) { return false, nil }
