package watch

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/vfs"
)

func TestIgnoredFilesAreListed(t *testing.T) {
	f := newFixture(t, `ignore = ["scratch/**"]`)
	for _, path := range []string{"a\xff:b", ".hidden", "x/upload.filepart", "scratch/a", "node/key"} {
		f.writeFile(path, "1")
	}
	getPath := func(name string) string { return filepath.Join(f.options.Directory, name) }
	nodeInfo, err := config.FindOwnDirectories(vfs.OS, getPath("node"))
	requireNoError(t, errors.Join(err, os.Symlink("node", getPath("link")), syscall.Mkfifo(getPath("fifo"), 0o600)))
	f.options.ExcludedDirectories = nodeInfo
	f.advanceMinutes(2)
	f.requireAccepted(1)
	f.requireStates(map[string]fleet.FileState{".hidden": fleet.FileIgnored, "x/upload.filepart": fleet.FileIgnored,
		"scratch": fleet.FileIgnored, "node": fleet.FileIgnored, "link": fleet.FileIgnored, "fifo": fleet.FileIgnored})

	f = newFixture(t, `no_default_ignore = true`)
	f.writeFile(".hidden", "1")
	f.advanceMinutes(1)
	f.requireAccepted(1)
}

func TestFirstMatchingRuleSetsEachOption(t *testing.T) {
	f := newFixture(t, `priority = "bulk"
rule = [{pattern = "events", priority = "urgent"}, {pattern = "*.mseed", priority = "normal", loss_tolerance = 0}]`)
	for path, expected := range map[string]stationstore.Request{
		"events/a.mseed": {Priority: manifest.PriorityUrgent},
		"day/a.mseed":    {Priority: manifest.PriorityNormal},
		"a.jpg":          {Priority: manifest.PriorityBulk, LossTolerance: 2},
	} {
		f.writeFile(path, "1")
		f.advanceMinutes(1)
		if actual := f.requests[path]; actual.Path != path || actual.Priority != expected.Priority || actual.LossTolerance != expected.LossTolerance {
			t.Errorf("request for %s = %+v, expected %s with tolerance %d", path, actual, expected.Priority, expected.LossTolerance)
		}
	}
}

func TestRefusedAndFailedFilesAreRetried(t *testing.T) {
	for state, err := range map[fleet.FileState]error{fleet.FileRefused: piece.ErrQuotaExceeded, fleet.FileFailed: syscall.EIO, fleet.FileChanging: stationstore.ErrChanged} {
		f := newFixture(t, `remove_when = "accepted"`)
		f.writeFile("a", "123")
		f.acceptErr = err
		f.advanceMinutes(3)
		f.requireStates(map[string]fleet.FileState{"a": state})
		f.acceptErr = nil
		f.advanceMinutes(1)
		f.requireAccepted(3)
		f.requireStates(nil)
	}
}

func TestOnlyAnUnchangedFileIsRemoved(t *testing.T) {
	for _, test := range []struct {
		removeWhen        string
		state             fleet.FileState
		isRewritten       bool // with the same size and modification time
		isRemovalExpected bool
	}{
		{"", fleet.FileDelivered, false, false},
		{"accepted", fleet.FileAccepted, false, true},
		{"accepted", fleet.FileExpired, false, false},
		{"delivered", fleet.FileAccepted, false, false},
		{"delivered", fleet.FileDelivered, false, true},
		{"delivered", fleet.FileDelivered, true, false},
	} {
		requireLeases(t)
		f := newFixture(t, "remove_when = '"+test.removeWhen+"'")
		path := f.writeFile("a", "old")
		f.advanceMinutes(1)
		file := f.latest["a"]
		file.State = test.state
		if test.isRewritten {
			requireNoError(t, errors.Join(os.WriteFile(path, []byte("new"), 0), os.Chtimes(path, file.ModTime, file.ModTime)))
		}
		f.advanceMinutes(3)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != test.isRemovalExpected || (f.latest["a"] != file) != test.isRewritten {
			t.Errorf("%+v: Stat error %v, accepted sizes %v", test, err, f.acceptedSizes)
		}
	}
}
