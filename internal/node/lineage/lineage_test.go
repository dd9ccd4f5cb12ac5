package lineage

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"courier/internal/storage/vfs"
)

func openLineage(t *testing.T, fileSystem vfs.FS, directories ...string) *Lineage {
	t.Helper()
	l, err := Open(fileSystem, directories, time.Unix(1e9, 0))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestStoreIsRestoredOnlyIfEveryReplicaIsACopy(t *testing.T) {
	first, second, copied := t.TempDir(), t.TempDir(), t.TempDir()
	if _, err := openLineage(t, vfs.OS, first, second).BeginRun(); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(copied, os.DirFS(first)); err != nil {
		t.Fatal(err)
	}
	unmounted := openLineage(t, vfs.OS, copied, filepath.Join(second, "missing"))
	if _, err := unmounted.BeginRun(); err == nil || !unmounted.GetState().IsCatchingUp {
		t.Errorf("a copy alone: error %v, state %+v, expected it to be restored and not saved", err, unmounted.GetState())
	}
	if state := openLineage(t, vfs.OS, copied, second).GetState(); state.IsCatchingUp || !state.RestoredAt.IsZero() || len(state.Epochs) != 1 {
		t.Errorf("a copy and an original: state %+v, expected the original's", state)
	}
}

func TestRunOnAFullDiskIsRecognizedLater(t *testing.T) {
	directory := t.TempDir()
	recorded, err := openLineage(t, vfs.OS, directory).BeginRun()
	if err != nil {
		t.Fatal(err)
	}
	full := openLineage(t, vfs.Inject(vfs.OS, func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	}), directory)
	if _, err := full.BeginRun(); !vfs.IsNoSpace(err) {
		t.Fatalf("BeginRun() = %v, expected ENOSPC", err)
	}
	borrowed, state := full.BorrowEpoch(), openLineage(t, vfs.OS, directory).GetState()
	if borrowed == recorded || !state.HasRun(borrowed) || state.HasRun(recorded^1<<suffixBits) {
		t.Errorf("epochs %v and borrowed epoch %s, expected a new one that alone is recognized", state.Epochs, borrowed)
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(encodeState(State{Token: 7, IsCatchingUp: true}, 3))
	f.Fuzz(func(t *testing.T, body []byte) {
		if state, revision, err := decodeState(body); err == nil && string(encodeState(state, revision)) != string(body) {
			t.Errorf("%x encodes back to %x", body, encodeState(state, revision))
		}
	})
}
