package watch

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	stationstore "courier/internal/station/store"
	"courier/internal/station/store/snapshot"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// fixture is a watcher of a temporary directory, and that watcher's station and clock.
type fixture struct {
	*Watcher
	t          testing.TB
	uptime     time.Duration
	wallOffset time.Duration
	restoredAt time.Time
	// lookupCount counts the lookups of versions other than the newest.
	lookupCount    atomic.Int32
	latestCount    atomic.Int32 // of the calls of GetLatest
	burstFileCount atomic.Int32

	stationMutex   sync.Mutex
	attemptCount   int
	acceptErr      error
	isFailing      func(path string) bool
	latest         map[string]*stationstore.File
	requests       map[string]stationstore.Request
	incrementPaths []string
	acceptedSizes  []int
	memberCounts   map[string]int64 // by the path of a marker
}

// newFixture takes the keys of a [[watch]] table. Delivered paths have no prefix.
func newFixture(t testing.TB, keys string) *fixture {
	settings, err := config.Parse("test.toml", []byte("[[watch]]\nprefix = '.'\ndirectory = '"+t.TempDir()+"'\n"+keys))
	requireNoError(t, err)
	f := &fixture{t: t, uptime: time.Hour, latest: map[string]*stationstore.File{}, requests: map[string]stationstore.Request{}}
	f.Watcher, err = New(Options{Watch: settings.Watches[0], DefaultLossTolerance: 2,
		StateDirectory: t.TempDir(), GetRestoredAt: func() time.Time { return f.restoredAt },
		PrecedesRestore: func(manifest.FileID) bool { return !f.restoredAt.IsZero() },
		IsConnected:     func() bool { return true }, Removals: &Removals{}, Station: f, FS: vfs.OS, Clock: f, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	t.Cleanup(func() { f.closeLog(); f.closeIndex() })
	return f
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) Now() time.Time        { return time.Unix(0, 0).Add(f.wallOffset + f.uptime) }
func (f *fixture) Uptime() time.Duration { return f.uptime }

func (f *fixture) GetLatest(path string) (*stationstore.File, error) {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	f.latestCount.Add(1)
	return f.latest[path], nil
}

func (f *fixture) ListQuietIDs() (members, settled custody.IDSet) {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	for _, file := range f.latest {
		if file.State == fleet.FileAccepted {
			members = members.Union(custody.NewIDSet(file.ID))
		} else if file.IsSettled() {
			settled = settled.Union(custody.NewIDSet(file.ID))
		}
	}
	return members, settled
}

func (f *fixture) Accept(_ context.Context, request stationstore.Request) (stationstore.Result, error) {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	f.attemptCount++
	content, err := vfs.ReadFile(request.FS, request.SourcePath)
	if f.isFailing != nil && f.isFailing(request.Path) {
		err = os.ErrPermission
	}
	if err := errors.Join(err, f.acceptErr); err != nil {
		return stationstore.Result{}, err
	}
	file := stationstore.File{State: fleet.FileAccepted, Entry: history.Entry{SizeBytes: int64(len(content)), ModTime: request.Expected.ModTime(), SHA256: sha256.Sum256(content)}}
	file.AcceptedAt, file.IsUnfinished = fleet.ConvertTime(f.Now()), request.IsUnfinished
	file.ID.Sequence = uint32(f.attemptCount)
	f.latest[request.Path], f.requests[request.Path] = &file, request
	f.acceptedSizes = append(f.acceptedSizes, len(content))
	return stationstore.Result{File: file, IsDatabase: snapshot.HasMagic(content)}, nil
}

func (f *fixture) SelectNewPaths(paths []string) (isNew []bool, _ error) {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	for _, path := range paths {
		isNew = append(isNew, f.latest[path] == nil)
	}
	return isNew, nil
}

func (f *fixture) AcceptBurst(ctx context.Context, request stationstore.Request, files []stationstore.BurstFile) (isSlow bool) {
	for index, file := range files {
		isNew, _ := f.SelectNewPaths([]string{file.Path})
		request.SourcePath, request.Path = file.SourcePath, file.Path
		if request.Expected, _ = os.Stat(file.SourcePath); !isNew[0] || request.Expected == nil || !file.IsExpected(vfs.GetStamp(request.Expected)) {
			continue
		}
		if result, err := f.Accept(ctx, request); err == nil {
			files[index].Accepted = &result.File
			f.burstFileCount.Add(1)
		}
	}
	return false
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

func (f *fixture) requireStates(expected map[string]fleet.FileState) {
	f.t.Helper()
	states := map[string]fleet.FileState{}
	for _, file := range f.ListFiles() {
		states[file.Path] = file.State
	}
	if !maps.Equal(states, expected) {
		f.t.Fatalf("states = %v, expected %v", states, expected)
	}
}

// restartWatcher replaces the watcher without a last sync, as a power cut does.
func (f *fixture) restartWatcher(wallClockStep time.Duration) {
	f.closeLog()
	f.closeIndex()
	f.wallOffset += f.uptime + wallClockStep
	f.uptime = 0
	var err error
	f.Watcher, err = New(f.options)
	requireNoError(f.t, err)
}

// forgeFile gives path other content under the same modification time, by a rename or in place.
func (f *fixture) forgeFile(path, content string, isRenamed bool) {
	info, err := os.Stat(path)
	requireNoError(f.t, err)
	time.Sleep(20 * time.Millisecond) // older kernels advance the change time once per tick
	writtenPath := path
	if isRenamed {
		writtenPath += ".tmp"
	}
	requireNoError(f.t, errors.Join(os.WriteFile(writtenPath, []byte(content), 0o600),
		os.Chtimes(writtenPath, info.ModTime(), info.ModTime()), os.Rename(writtenPath, path)))
}

// hangOperation blocks op in the watched directory until resume is called.
func (f *fixture) hangOperation(hungOp vfs.Op) (resume func()) {
	resumed, directory := make(chan struct{}), f.options.Directory
	f.source.FS = vfs.Inject(vfs.OS, func(op vfs.Op, path string) error {
		if op == hungOp && strings.HasPrefix(path, directory) {
			<-resumed
		}
		return nil
	})
	return func() { close(resumed) }
}

func requireLeases(t *testing.T) {
	f := newFixture(t, "")
	if f.probeWriter(f.writeFile("a", "")) != nil {
		t.Skip("the temporary directory has no leases")
	}
}

func (f *fixture) AcceptIncrement(_ context.Context, request stationstore.Request) error {
	f.stationMutex.Lock()
	defer f.stationMutex.Unlock()
	f.incrementPaths = append(f.incrementPaths, request.Path)
	return nil
}

// requireDiskBackedDirectory skips t on tmpfs, whose files the watcher keeps tracking and comparing.
func requireDiskBackedDirectory(t *testing.T) {
	space, err := vfs.OS.GetSpace(t.TempDir())
	requireNoError(t, err)
	if space.IsMemoryBacked {
		t.Skip("the temporary directory is memory-backed")
	}
}
