package watch

import (
	"crypto/sha256"
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"courier/internal/fleet"
	stationstore "courier/internal/station/store"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func newRemovalFixture(t *testing.T) *fixture {
	requireLeases(t)
	return newFixture(t, "remove_when = 'accepted'\nmax_delay = '10m'")
}

// requireOnlyAccepted checks that content is the newest version of some path, and that no file is left.
func (f *fixture) requireOnlyAccepted(content string) {
	f.t.Helper()
	if entries, err := os.ReadDir(f.options.Directory); err != nil || len(entries) > 0 {
		f.t.Errorf("directory has %v, %v; expected no entry", entries, err)
	}
	for _, file := range f.latest {
		if file.SHA256 == sha256.Sum256([]byte(content)) {
			return
		}
	}
	f.t.Errorf("content %q was never accepted", content)
}

// interceptAside calls hook before the first op on the temporary name of a removal.
func (f *fixture) interceptAside(interceptedOp vfs.Op, hook func() error) {
	var once sync.Once
	f.source.FS = vfs.Inject(vfs.OS, func(op vfs.Op, path string) (err error) {
		if op == interceptedOp && strings.Contains(path, asidePrefix) {
			once.Do(func() { err = hook() })
		}
		return err
	})
}

func TestStalledUploadIsKeptAndReported(t *testing.T) {
	f := newRemovalFixture(t)
	upload, err := os.OpenFile(f.writeFile("a", "start"), os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(t, err)
	f.advanceMinutes(12)
	f.requireStates(map[string]fleet.FileState{"a": fleet.FileFailed})
	_, err = upload.WriteString(" and end")
	requireNoError(t, errors.Join(err, upload.Close()))
	f.advanceMinutes(6)
	f.requireOnlyAccepted("start and end")
}

func TestWriteThroughAMappingIsSent(t *testing.T) {
	requireLeases(t)
	f := newFixture(t, "")
	file, err := os.OpenFile(f.writeFile("a", "---"), os.O_RDWR, 0)
	requireNoError(t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	requireNoError(t, errors.Join(err, file.Close()))
	copy(mapping, "old")
	f.advanceMinutes(3)
	copy(mapping, "new") // the page is dirty already, so the stamp stays
	requireNoError(t, syscall.Munmap(mapping))
	f.advanceMinutes(3)
	if f.latest["a"].SHA256 != sha256.Sum256([]byte("new")) {
		t.Error("the second write was not accepted")
	}
}

func TestFileThatTakesTheNameDuringARemovalIsSent(t *testing.T) {
	for _, op := range []vfs.Op{vfs.OpRename, vfs.OpStat, vfs.OpRemove} {
		f := newRemovalFixture(t)
		path := f.writeFile("a", "old")
		replacement := f.writeFile("a.tmp", "new")
		f.interceptAside(op, func() error { return os.Rename(replacement, path) })
		f.advanceMinutes(6)
		f.requireOnlyAccepted("new")
	}
}

func TestFileThatIsForgedJustBeforeItsRemovalIsSent(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		f := newRemovalFixture(t)
		path := f.writeFile("a", "old")
		f.advanceMinutes(1)
		f.interceptAside(vfs.OpRename, func() error { // after the last access under the file's own name
			f.forgeFile(path, "new", isRenamed)
			return nil
		})
		f.advanceMinutes(6)
		f.requireOnlyAccepted("new")
	}
}

func TestWriterThatOpensDuringARemovalCancelsIt(t *testing.T) {
	f := newRemovalFixture(t)
	path := f.writeFile("a", "old")
	f.interceptAside(vfs.OpStat, func() error {
		if _, err := os.OpenFile(f.getSourcePath(asidePrefix+"a"), os.O_WRONLY|syscall.O_NONBLOCK, 0); !errors.Is(err, syscall.EWOULDBLOCK) {
			t.Errorf("open error = %v, expected the lease to delay the writer", err)
		}
		return nil
	})
	f.advanceMinutes(2)
	_, err := os.Stat(path)
	requireNoError(t, err)
}

func TestInterruptedRemovalLosesNothing(t *testing.T) {
	for _, name := range []string{"a", strings.Repeat("é", 118)} {
		f := newRemovalFixture(t)
		f.writeFile(asidePrefix+name, "renamed before the crash")
		f.writeFile(name, "written afterwards")
		f.writeFile(asidePrefix+"b", "alone")
		f.advanceMinutes(8)
		for _, content := range []string{"renamed before the crash", "written afterwards", "alone"} {
			f.requireOnlyAccepted(content)
		}
	}
}

func TestUnfinishedRemovalKeepsALongName(t *testing.T) {
	// A failed stat cancels the removal, and a failed unlink leaves the same state as a crash.
	for _, op := range []vfs.Op{vfs.OpStat, vfs.OpRemove} {
		for _, name := range []string{strings.Repeat("a", 237), strings.Repeat("é", 119), strings.Repeat("a", 255)} {
			f := newRemovalFixture(t)
			f.writeFile(name, "content")
			var once sync.Once
			f.source.FS = vfs.Inject(vfs.OS, func(actualOp vfs.Op, path string) (err error) {
				if actualOp == op && strings.Contains(path, ".courier-removing") {
					once.Do(func() { err = syscall.EIO })
				}
				return err
			})
			info, err := os.Stat(f.getSourcePath(name))
			requireNoError(t, err)
			version := history.Entry{SizeBytes: info.Size(), ModTime: info.ModTime(), SHA256: sha256.Sum256([]byte("content"))}
			if f.removeSource(t.Context(), name, &stationstore.File{Entry: version}) == nil {
				t.Fatalf("removeSource succeeded, expected the error of %v", op)
			}
			f.restartWatcher(0)
			f.advanceMinutes(0)
			if entries, err := os.ReadDir(f.options.Directory); len(entries) != 1 || entries[0].Name() != name {
				t.Errorf("after a failed %v the directory has %v, %v; expected only the name of %d bytes", op, entries, err, len(name))
			}
			f.advanceMinutes(6)
			f.requireOnlyAccepted("content")
		}
	}
}

func TestAckAfterAnExpiryRemovesTheSource(t *testing.T) {
	f := newRemovalFixture(t)
	f.writeFile("a", "1")
	f.advanceMinutes(1)
	for _, state := range []fleet.FileState{fleet.FileExpired, fleet.FileDelivered} {
		f.latest["a"].State = state
		f.advanceMinutes(2)
	}
	f.requireOnlyAccepted("1")
}

// leaseRecorder calls onLease while each lease is held.
type leaseRecorder struct {
	vfs.FS
	onLease func(path string)
}

func (r leaseRecorder) AcquireLease(path string) (vfs.Lease, error) {
	lease, err := r.FS.AcquireLease(path)
	if err == nil {
		r.onLease(path)
	}
	return lease, err
}

func TestFileThatKeepsChangingIsNeverLeased(t *testing.T) {
	requireLeases(t)
	f := newFixture(t, "")
	f.source.FS = leaseRecorder{vfs.OS, func(path string) { t.Errorf("leased %s, which fails an open with O_NONBLOCK", path) }}
	for frame := range 5 {
		f.writeFile("status", generateContent(byte(frame), 100-frame))
		f.uptime += time.Second
		f.advanceMinutes(0)
	}
	f.requireAccepted(98, 97, 96)

	upload, err := os.OpenFile(f.getSourcePath("status"), os.O_WRONLY|os.O_TRUNC, 0)
	requireNoError(t, err)
	defer upload.Close()
	f.advanceMinutes(0)
	f.requireAccepted(98, 97, 96)
}

func TestRemovalDoesNotFailANonblockingWriter(t *testing.T) {
	f := newRemovalFixture(t)
	path := f.writeFile("a", "old")
	f.interceptAside(vfs.OpRename, func() error {
		file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			t.Errorf("open just before the removal: %v", err)
			return nil
		}
		defer file.Close()
		f.forgeFile(path, "new", false)
		return nil
	})
	f.advanceMinutes(8)
	f.requireOnlyAccepted("new")
}

func TestMappedFileOnOverlayIsKept(t *testing.T) {
	directory := os.Getenv("COURIER_TEST_OVERLAY")
	if directory == "" { // runs the test again in namespaces that need no privileges
		const script = `mkdir lower upper work merged && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged &&
			echo mounted && COURIER_TEST_OVERLAY=$PWD/merged "$0" -test.run "^$1\$"`
		executable, err := os.Executable()
		requireNoError(t, err)
		command := exec.Command("unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "sh", "-c", script, executable, t.Name())
		command.Dir = t.TempDir()
		output, err := command.CombinedOutput()
		if !strings.HasPrefix(string(output), "mounted") {
			t.Skipf("cannot mount overlayfs: %v: %s", err, output)
		} else if err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	f := newFixture(t, "remove_when = 'accepted'")
	f.options.Directory = directory
	file, err := os.OpenFile(f.writeFile("a", "---"), os.O_RDWR, 0)
	requireNoError(t, err)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	requireNoError(t, errors.Join(err, file.Close()))
	copy(mapping, "old")
	f.advanceMinutes(3)
	copy(mapping, "new")
	requireNoError(t, syscall.Munmap(mapping))
	f.advanceMinutes(4)
	if f.latest["a"].SHA256 != sha256.Sum256([]byte("new")) {
		t.Error("the second write was not accepted")
	}
}
