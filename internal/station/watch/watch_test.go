package watch

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"courier/internal/config"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// fixture is a watcher of a temporary directory, and that watcher's station and clock.
type fixture struct {
	*Watcher
	t      *testing.T
	uptime time.Duration

	stationMutex  sync.Mutex
	acceptErr     error
	latest        map[string]*stationstore.File
	requests      map[string]stationstore.Request
	acceptedSizes []int
}

// newFixture takes the keys of a [[watch]] table. Delivered paths have no prefix.
func newFixture(t *testing.T, keys string) *fixture {
	settings, err := config.Parse("test.toml", []byte("[[watch]]\nprefix = '.'\ndirectory = '"+t.TempDir()+"'\n"+keys))
	requireNoError(t, err)
	f := &fixture{t: t, uptime: time.Hour, latest: map[string]*stationstore.File{}, requests: map[string]stationstore.Request{}}
	f.Watcher, err = New(Options{Watch: settings.Watches[0], DefaultLossTolerance: 2,
		Station: f, FS: vfs.OS, Clock: f, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	return f
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) Now() time.Time        { return time.Unix(0, 0).Add(f.uptime) }
func (f *fixture) Uptime() time.Duration { return f.uptime }

func (f *fixture) GetLatest(path string) (*stationstore.File, error) {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	return f.latest[path], nil
}

func (f *fixture) Accept(_ context.Context, request stationstore.Request) (stationstore.Result, error) {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	content, err := os.ReadFile(request.SourcePath)
	if err := errors.Join(err, f.acceptErr); err != nil {
		return stationstore.Result{}, err
	}
	file := stationstore.File{Entry: history.Entry{SizeBytes: int64(len(content)), ModTime: request.Expected.ModTime(), SHA256: sha256.Sum256(content)}}
	f.latest[request.Path], f.requests[request.Path] = &file, request
	f.acceptedSizes = append(f.acceptedSizes, len(content))
	return stationstore.Result{File: file}, nil
}

func (f *fixture) writeFile(relativePath, content string) string {
	path := filepath.Join(f.options.Directory, relativePath)
	requireNoError(f.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
		os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, f.Now(), f.Now())))
	return path
}

// advanceMinutes scans now and after each minute.
func (f *fixture) advanceMinutes(minuteCount int) {
	for minute := range minuteCount + 1 {
		f.uptime += time.Duration(min(minute, 1)) * time.Minute
		f.scanTree(context.Background())
		f.workers.Wait()
	}
}

func (f *fixture) requireAccepted(expectedSizes ...int) {
	f.t.Helper()
	if !slices.Equal(f.acceptedSizes, expectedSizes) {
		f.t.Fatalf("accepted sizes = %v, expected %v", f.acceptedSizes, expectedSizes)
	}
}

func (f *fixture) requireStates(expected map[string]State) {
	f.t.Helper()
	states := map[string]State{}
	for _, file := range f.ListFiles() {
		states[file.Path] = file.State
	}
	if !maps.Equal(states, expected) {
		f.t.Fatalf("states = %v, expected %v", states, expected)
	}
}

func TestFileIsAcceptedOnceAfterItsSettleTime(t *testing.T) {
	f := newFixture(t, `settle_time = "3m"`)
	for _, content := range []string{"1", "12"} {
		f.writeFile("a", content)
		f.advanceMinutes(2)
		f.requireAccepted()
		f.requireStates(map[string]State{"a": StateChanging})
	}
	f.advanceMinutes(1)
	f.requireAccepted(2)

	f.latest["a"].State = stationstore.StateSourceLost
	f.advanceMinutes(10)
	f.requireAccepted(2, 2)
	f.latest["a"].State = stationstore.StateExpired
	f.advanceMinutes(10)
	f.requireAccepted(2, 2)
	f.requireStates(nil)
}

func TestReusedNameGivesAVersionEachTime(t *testing.T) {
	f := newFixture(t, "")
	for _, content := range []string{"a", "bb", "ccc", "ddd", "e"} {
		f.writeFile("snapshot.jpg", content)
		f.advanceMinutes(1)
		f.latest["snapshot.jpg"].State = stationstore.StateDelivered
		f.advanceMinutes(0)
	}
	f.requireAccepted(1, 2, 3, 3, 1)
}

func TestDayFileIsNotSentAfterEveryFlush(t *testing.T) {
	f := newFixture(t, "")
	for flush := range 288 {
		f.writeFile("MN.VLC..LHN.D.2008.304", strings.Repeat("x", flush+1))
		f.advanceMinutes(5)
	}
	f.advanceMinutes(3)
	f.requireAccepted(1, 2, 3, 4, 288)
}

func TestFileThatNeverSettlesIsAcceptedAfterMaxDelay(t *testing.T) {
	f := newFixture(t, "settle_time = '2m'\nmax_delay = '10m'")
	for minute := range 25 {
		f.writeFile("log", strings.Repeat("x", minute+1))
		f.advanceMinutes(1)
	}
	f.requireAccepted(10, 20)
}

func TestIgnoredFilesAreListed(t *testing.T) {
	f := newFixture(t, `ignore = ["scratch/**"]`)
	for _, path := range []string{"a\xff:b", ".hidden", "x/upload.filepart", "scratch/a", "node/key"} {
		f.writeFile(path, "1")
	}
	getPath := func(name string) string { return filepath.Join(f.options.Directory, name) }
	nodeInfo, err := os.Stat(getPath("node"))
	requireNoError(t, errors.Join(err, os.Symlink("node", getPath("link")), syscall.Mkfifo(getPath("fifo"), 0o600)))
	f.options.ExcludedDirectories = []fs.FileInfo{nodeInfo}
	f.advanceMinutes(2)
	f.requireAccepted(1)
	f.requireStates(map[string]State{".hidden": StateIgnored, "x/upload.filepart": StateIgnored,
		"scratch": StateIgnored, "node": StateIgnored, "link": StateIgnored, "fifo": StateIgnored})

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
	for state, err := range map[State]error{StateRefused: piece.ErrQuotaExceeded, StateFailed: syscall.EIO, StateChanging: stationstore.ErrChanged} {
		f := newFixture(t, `remove_when = "accepted"`)
		f.writeFile("a", "123")
		f.acceptErr = err
		f.advanceMinutes(3)
		f.requireStates(map[string]State{"a": state})
		f.acceptErr = nil
		f.advanceMinutes(1)
		f.requireAccepted(3)
		f.requireStates(nil)
	}
}

func TestOnlyAnUnchangedFileIsRemoved(t *testing.T) {
	for _, test := range []struct {
		removeWhen        string
		state             stationstore.State
		isRewritten       bool // with the same size and modification time
		isRemovalExpected bool
	}{
		{"", stationstore.StateDelivered, false, false},
		{"accepted", stationstore.StatePending, false, true},
		{"accepted", stationstore.StateExpired, false, false},
		{"delivered", stationstore.StatePending, false, false},
		{"delivered", stationstore.StateDelivered, false, true},
		{"delivered", stationstore.StateDelivered, true, false},
	} {
		f := newFixture(t, "remove_when = '"+test.removeWhen+"'")
		path := f.writeFile("a", "old")
		f.advanceMinutes(1)
		file := f.latest["a"]
		file.State = test.state
		if test.isRewritten {
			requireNoError(t, errors.Join(os.WriteFile(path, []byte("new"), 0), os.Chtimes(path, file.ModTime, file.ModTime)))
		}
		f.advanceMinutes(2)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != test.isRemovalExpected || (f.latest["a"] != file) != test.isRewritten {
			t.Errorf("%+v: Stat error %v, accepted sizes %v", test, err, f.acceptedSizes)
		}
	}
}

func TestMissingDirectoryIsReportedAndNotCreated(t *testing.T) {
	f := newFixture(t, "")
	requireNoError(t, os.Remove(f.options.Directory))
	f.advanceMinutes(1)
	if err := f.GetSummary().Err; !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("summary error = %v, expected %v", err, fs.ErrNotExist)
	}
	f.writeFile("a", "1")
	f.advanceMinutes(1)
	requireNoError(t, f.GetSummary().Err)
	f.requireAccepted(1)
}
