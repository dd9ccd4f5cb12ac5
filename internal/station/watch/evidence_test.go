package watch

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func (f *fixture) requirePresence(path string, expectedPresence bool) {
	f.t.Helper()
	if _, err := os.Stat(path); (err == nil) != expectedPresence {
		f.t.Fatalf("Stat(%q) = %v, expected presence=%t", path, err, expectedPresence)
	}
}

func TestChangedFilesOfAMovedWatchNeedNoLookup(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("a", "1")
	f.advanceMinutes(2)
	f.latest["a"].Origin = "/previous/"
	f.writeFile("a", "22")
	f.advanceMinutes(2)
	f.requireAccepted(1, 2)
	if count := f.lookupCount.Load(); count != 0 {
		t.Errorf("lookupCount = %d, expected 0 for a file with a new fingerprint", count)
	}
}

type fatFS struct{ vfs.FS }

func (fatFS) GetSpace(string) (vfs.Space, error) { return vfs.Space{IsFAT: true}, nil }

func TestUnchangedFileOnFATDoesNotRevertSentVersion(t *testing.T) {
	f := newFixture(t, "")
	f.options.FS = fatFS{vfs.OS}
	f.restartWatcher(0)
	f.writeFile("a", "1")
	f.advanceMinutes(3)
	sent := *f.latest["a"]
	sent.Origin, sent.SizeBytes, sent.SHA256[0] = "/corrected/", 2, sent.SHA256[0]+1
	f.latest["a"] = &sent
	f.restartWatcher(0)
	f.advanceMinutes(3)
	f.uptime += volatileLifetime
	f.advanceMinutes(3)
	f.requireAccepted(1)
}

func TestDataBesideALinkedStoreIsWatched(t *testing.T) {
	for directory, isOwn := range map[string]bool{
		"instrument": false, "instrument/station": false, "station/camera": false,
		".": true, "gossip": true, "station": true, "station/spool": true, "station/tips/a": true, "push/packs": true, "replaced-2027/station": true,
	} {
		f := newFixture(t, "")
		disk, node := f.options.Directory, t.TempDir()
		requireNoError(t, errors.Join(os.Symlink(disk, filepath.Join(node, "store")), os.MkdirAll(filepath.Join(disk, "station/spool"), 0o700)))
		own, err := config.FindOwnDirectories(vfs.OS, node)
		requireNoError(t, err)
		f.writeFile(filepath.Join(directory, "file"), "x")
		f.options.Directory, f.options.ExcludedDirectories = filepath.Join(disk, directory), own
		f.advanceMinutes(2)
		settings := config.Config{Watches: []config.Watch{{Directory: f.options.Directory}}}
		checkErr := settings.CheckPaths(vfs.OS, node, fleet.RoleStation)
		if (checkErr != nil) != isOwn || (f.attemptCount == 0) != isOwn {
			t.Errorf("directory=%q: CheckPaths = %v, %d acceptances, expected refusal=%t", directory, checkErr, f.attemptCount, isOwn)
		}
	}
}

func TestPatternsMatchEitherUnicodeForm(t *testing.T) {
	f := newFixture(t, `ignore = ["priv\u00e9", "e\u0301te\u0301/*"]`)
	f.writeFile("prive\u0301/a", "x")
	f.writeFile("\u00e9t\u00e9/a", "x")
	f.advanceMinutes(2)
	f.requireAccepted()
}

func TestIdleTimeSurvivesRestarts(t *testing.T) {
	f := newFixture(t, "max_idle_time = '30m'")
	f.advanceMinutes(20)
	f.restartWatcher(0)
	f.advanceMinutes(20)
	if !f.GetSummary().IsIdle {
		t.Error("IsIdle = false after 40 minutes and a power cut, expected true")
	}

	f = newFixture(t, "max_idle_time = '30m'")
	f.advanceMinutes(20)
	f.closeState()
	f.restartWatcher(-20 * time.Minute)
	f.advanceMinutes(20)
	if !f.GetSummary().IsIdle {
		t.Error("IsIdle = false after two runs of 20 minutes without a real-time clock, expected true")
	}
}

func TestRemovalNeedsNoSecondSettleTime(t *testing.T) {
	requireLeases(t)
	f := newFixture(t, "settle_time = '5m'\nremove_when = 'delivered'")
	path := f.writeFile("a", "x")
	f.advanceMinutes(7)
	f.latest["a"].State = fleet.FileDelivered
	for range 3 {
		f.restartWatcher(0)
		f.advanceMinutes(3)
	}
	f.requirePresence(path, false)
}

func TestSettingTheClockDoesNotEndTheGracePeriod(t *testing.T) {
	requireLeases(t)
	const year = 366 * 24 * time.Hour
	for name, test := range map[string]struct {
		initialOffset, step time.Duration
		isSetWhileOff       bool
	}{
		"from 1970":           {0, 57 * year, false},
		"from 1970 while off": {0, 57 * year, true},
		"by a day":            {57 * year, 24 * time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "remove_after = '30m'\nremove_when = 'accepted'")
			f.restartWatcher(test.initialOffset)
			path := f.writeFile("a", "x")
			f.advanceMinutes(3)
			f.wallOffset += test.step
			if test.isSetWhileOff {
				f.restartWatcher(0)
			}
			f.advanceMinutes(10)
			f.restartWatcher(0)
			f.advanceMinutes(10)
			f.requirePresence(path, true)
			f.advanceMinutes(15)
			f.requirePresence(path, false)
		})
	}
}

func TestNestedWatchLeavesARemovalAlone(t *testing.T) {
	requireLeases(t)
	outer, inner := newFixture(t, ""), newFixture(t, "remove_when = 'accepted'")
	inner.options.Directory = filepath.Join(outer.options.Directory, "camera")
	inner.options.Removals = outer.options.Removals
	path := inner.writeFile("a", "x")
	inner.source.FS = vfs.Inject(vfs.OS, func(op vfs.Op, path string) error {
		if op == vfs.OpRead && strings.Contains(path, asidePrefix) {
			outer.scanTree(context.Background())
		}
		return nil
	})
	inner.advanceMinutes(5)
	inner.requirePresence(path, false)
}

func TestRotatedOpenLogStaysUnfinished(t *testing.T) {
	requireLeases(t)
	f := newFixture(t, "settle_time = '10m'")
	path := f.writeFile("log", "")
	logger, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(t, err)
	defer logger.Close()
	for rotation := range 3 {
		for range 3 {
			_, err := logger.WriteString(strings.Repeat("line", 5000))
			requireNoError(t, err)
			f.advanceMinutes(1)
		}
		requireNoError(t, os.WriteFile(path, nil, 0))
		f.advanceMinutes(2)
		if latest := f.latest["log"]; latest != nil && !latest.IsUnfinished {
			t.Fatalf("rotation %d: an open log was accepted as finished", rotation)
		}
	}
}

func TestRewrittenFileIsExposedWhole(t *testing.T) {
	for content, expectedBytes := range map[string]int64{"12345678": 2, "abcdefgh": 8} {
		f := newFixture(t, "settle_time = '5m'")
		f.writeFile("a", "123456")
		f.advanceMinutes(7)
		f.acceptErr = piece.ErrQuotaExceeded
		f.writeFile("a", content)
		for _, minuteCount := range []int{1, 10} { // changing, then refused
			f.advanceMinutes(minuteCount)
			if summary := f.GetSummary(); summary.UnacceptedBytes != expectedBytes {
				t.Errorf("content=%q: UnacceptedBytes = %d with %v, expected %d", content, summary.UnacceptedBytes, summary.FileCounts, expectedBytes)
			}
		}
	}
}

func TestReusedInodeDoesNotHideAMissedFrame(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		f := newFixture(t, "settle_time = '5m'")
		path := f.writeFile("latest", strings.Repeat("1", 10_000))
		f.advanceMinutes(1)
		requireNoError(t, os.Rename(path, path+".other"))
		if isReused {
			f.writeFile("latest.other", strings.Repeat("3", 20_000))
		}
		f.writeFile("latest", strings.Repeat("2", 10_000))
		f.advanceMinutes(1)
		if count := f.GetSummary().MissedCount; (count == 1) != isReused {
			t.Errorf("isReused=%t: MissedCount = %d", isReused, count)
		}
	}
}

// parentOverrideFS makes a directory look like a mount point, by reporting /proc as its parent.
type parentOverrideFS struct{ vfs.FS }

func (p parentOverrideFS) Stat(path string) (fs.FileInfo, error) {
	if strings.HasSuffix(path, "/..") {
		path = "/proc"
	}
	return p.FS.Stat(path)
}

func TestUnmountedDirectoryIsReportedUntilItHasNewData(t *testing.T) {
	if _, err := os.Stat("/proc"); err != nil {
		t.Skip(err)
	}
	f := newFixture(t, "")
	f.source.FS = parentOverrideFS{vfs.OS}
	path := f.writeFile("trace", "x")
	f.advanceMinutes(2)
	requireNoError(t, os.Remove(path))
	f.writeFile(".keep", "")
	f.writeFile("NOT_MOUNTED", "")
	for range 2 {
		f.restartWatcher(0)
		f.advanceMinutes(3)
		if f.GetSummary().Err == nil {
			t.Fatal("Err = nil for a directory that is no longer a mount point")
		}
	}
	f.writeFile("trace", "y")
	f.advanceMinutes(1)
	requireNoError(t, f.GetSummary().Err)
}

func TestCopyOfANodeDirectoryIsNotWatched(t *testing.T) {
	f := newFixture(t, "")
	for _, name := range []string{"identity.pem", "courier.toml", "store/station/spool/1.spool"} {
		f.writeFile("node.damaged/"+name, "secret")
	}
	f.writeFile("instrument/identity.pem", "x")
	f.advanceMinutes(2)
	f.requireAccepted(1)
}

func TestClockThatWasBrieflyAheadDoesNotKeepASource(t *testing.T) {
	requireLeases(t)
	const year = 366 * 24 * time.Hour
	f := newFixture(t, "remove_after = '30m'\nremove_when = 'accepted'")
	f.restartWatcher(57 * year)
	path := f.writeFile("a", "x")
	for _, step := range []time.Duration{0, 19 * year, -19 * year} {
		f.wallOffset += step
		f.advanceMinutes(3)
	}
	f.requirePresence(path, true)
	f.advanceMinutes(30)
	f.requirePresence(path, false)
}

// submountFS reports /proc for the directory "card", which makes that a mount point.
type submountFS struct{ vfs.FS }

func (s submountFS) Lstat(path string) (fs.FileInfo, error) {
	if filepath.Base(path) == "card" {
		path = "/proc"
	}
	return s.FS.Lstat(path)
}

func TestRemountedFileDoesNotRevertSentVersion(t *testing.T) {
	if _, err := os.Stat("/proc"); err != nil {
		t.Skip(err)
	}
	f := newFixture(t, "")
	f.options.FS = submountFS{vfs.OS}
	f.restartWatcher(0)
	mountPoint, unplugged := filepath.Dir(f.writeFile("card/a", "1")), filepath.Join(t.TempDir(), "unplugged")
	f.advanceMinutes(3)
	sent := *f.latest["card/a"]
	sent.Origin, sent.SizeBytes, sent.SHA256[0] = "/corrected/", 2, sent.SHA256[0]+1
	f.latest["card/a"] = &sent
	requireNoError(t, os.Rename(mountPoint, unplugged))
	f.restartWatcher(0)
	f.advanceMinutes(3)
	requireNoError(t, os.Rename(unplugged, mountPoint))
	f.advanceMinutes(3)
	f.requireAccepted(1)
}
