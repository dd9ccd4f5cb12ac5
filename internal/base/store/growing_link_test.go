package store

import (
	"syscall"
	"testing"

	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestGrowingFileGetsNoLinkThatIsTooLongToRemove(t *testing.T) {
	memory := vfs.NewMemory()
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
		if path == growingFileName && op == vfs.OpStat {
			return syscall.ENAMETOOLONG
		}
		return nil
	}), "/")
	x.sendFiles(newSourceChain(0).addIncrement(100))
	if _, err := memory.Stat(growingFileName); err == nil {
		t.Errorf("%s exists", growingFileName)
	}
	if files := x.store.ListGrowing(history.Filter{}); len(files) != 1 || requireValue(memory.Stat(files[0].Location)).Size() != 100 {
		t.Errorf("ListGrowing() = %+v, expected a location with 100 bytes", files)
	}
}
