package watch

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/vfs"
)

func TestReusedNameGivesAVersionEachTime(t *testing.T) {
	f := newFixture(t, "")
	for _, content := range []string{"a", "bb", "ccc", "ddd", "e"} {
		f.writeFile("snapshot.jpg", content)
		f.advanceMinutes(1)
		f.latest["snapshot.jpg"].State = fleet.FileDelivered
		f.advanceMinutes(0)
	}
	f.requireAccepted(1, 2, 3, 3, 1)
}

func TestNewContentWithTheSameSizeAndTimeIsSent(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		for _, isRestarted := range []bool{false, true} {
			f := newFixture(t, "")
			path := f.writeFile("a", "old")
			f.advanceMinutes(1)
			f.latest["a"].State = fleet.FileDelivered
			f.advanceMinutes(1)
			f.forgeFile(path, "new", isRenamed)
			if isRestarted {
				f.restartWatcher(0)
			}
			f.advanceMinutes(2)
			f.requireAccepted(3, 3)
		}
	}
}

func TestUnchangedFileIsReadAgainOnlyWithoutTheStateFile(t *testing.T) {
	requireDiskBackedDirectory(t)
	f := newFixture(t, "")
	path := f.writeFile("a", "old")
	f.advanceMinutes(2)
	f.latest["a"].State = fleet.FileExpired
	var isRead atomic.Bool
	f.options.FS = vfs.Inject(vfs.OS, func(op vfs.Op, accessedPath string) error {
		isRead.CompareAndSwap(false, op == vfs.OpRead && accessedPath == path)
		return nil
	})
	for _, isStateLost := range []bool{false, true} {
		if isStateLost {
			requireNoError(t, os.WriteFile(f.getStatePath(), []byte("damaged"), 0))
		}
		f.restartWatcher(0)
		f.advanceMinutes(2)
		f.requireAccepted(3)
		f.requireStates(nil)
		if isRead.Load() != isStateLost {
			t.Errorf("file read = %t with state lost = %t", isRead.Load(), isStateLost)
		}
	}
}

func generateContent(seed byte, sizeBytes int) string {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return string(content)
}

func TestOverwrittenFramesArriveOrAreCounted(t *testing.T) {
	const frameCount = 8
	for _, sizeStep := range []int{0, 100, -100} {
		f := newFixture(t, "settle_time = '2m'")
		for frame := range frameCount {
			f.writeFile("snapshot.jpg", generateContent(byte(frame), 20_000+frame*sizeStep))
			f.advanceMinutes(1)
		}
		f.restartWatcher(0)
		if summary := f.GetSummary(); len(f.acceptedSizes) != frameCount-1 || summary.MissedCount != 1 || summary.MissedPath != "snapshot.jpg" {
			t.Errorf("size step %d: %d of %d frames accepted, summary %+v; expected only the first to be missed",
				sizeStep, len(f.acceptedSizes), frameCount, summary)
		}
	}
}

func TestFileInProgressIsNotTakenForAFrame(t *testing.T) {
	content := generateContent(0, 40_000)
	for name, getContent := range map[string]func(step int) string{
		"appended":         func(step int) string { return content[:step*10_000] },
		"header rewritten": func(step int) string { return fmt.Sprint(step) + content[:step*1000] },
		"preallocated":     func(step int) string { return content[:step*10_000] + strings.Repeat("\x00", 40_000-step*10_000) },
	} {
		f := newFixture(t, "settle_time = '2m'")
		for step := range 5 {
			f.writeFile("a", getContent(step))
			f.advanceMinutes(1)
		}
		if missedCount := f.GetSummary().MissedCount; missedCount > 0 || len(f.acceptedSizes) > 0 {
			t.Errorf("%s: %d missed, accepted sizes %v; expected none", name, missedCount, f.acceptedSizes)
		}
	}
}

func TestPurgedFileIsMissedAndRotatedFileIsNot(t *testing.T) {
	f := newFixture(t, "")
	f.acceptErr = piece.ErrQuotaExceeded
	purgedPath, rotatedPath := f.writeFile("purged", "1"), f.writeFile("log", "first day")
	f.advanceMinutes(1)
	requireNoError(t, os.Rename(rotatedPath, rotatedPath+".1"))
	f.writeFile("log", "next")
	requireNoError(t, os.Remove(purgedPath))
	f.advanceMinutes(1)
	if summary := f.GetSummary(); summary.MissedCount != 1 || summary.MissedPath != "purged" {
		t.Errorf("summary = %+v, expected only the purged file to be missed", summary)
	}
}

func TestArchiveOfAReplacedStoreWaitsBehindNewData(t *testing.T) {
	f := newFixture(t, "priority = 'urgent'")
	f.wallOffset = time.Since(f.Now())
	f.writeFile("old", "1")
	f.uptime += time.Minute
	f.restoredAt = f.Now()
	f.writeFile("new", "1")
	f.advanceMinutes(1)
	if old, recent := f.requests["old"].Priority, f.requests["new"].Priority; old != manifest.PriorityBulk || recent != manifest.PriorityUrgent {
		t.Errorf("priorities = %s for the old file and %s for the new, expected bulk and urgent", old, recent)
	}
}

func TestRestoredStationSendsARewrittenFileThoughItKnowsTheContent(t *testing.T) {
	f := newFixture(t, "")
	f.writeFile("untouched", "123")
	path := f.writeFile("reverted", "old")
	f.advanceMinutes(2)
	f.restoredAt = f.Now()
	f.forgeFile(path, "old", true)
	f.restartWatcher(0)
	f.advanceMinutes(3)
	f.requireAccepted(3, 3, 3)
}
