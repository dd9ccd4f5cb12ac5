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

func TestRenamedGrowingFileIsNeverListedWithItsEarlierLink(t *testing.T) {
	var x *fixture
	var listed []GrowingFile
	x = newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if path == growingFileName && op == vfs.OpRemove {
			listed = append(listed, x.store.ListGrowing(history.Filter{})...)
		}
		return nil
	}), "/")
	chain := newSourceChain(0)
	x.sendFiles(chain.addIncrement(100))
	x.sendFiles(chain.addIncrement(100).withEdit(func(f *sourceFile) { f.Path = "renamed" }))
	listed = append(listed, x.store.ListGrowing(history.Filter{})...)
	for _, file := range listed {
		if expected := "/growing/north/" + file.Path; file.Location != expected {
			t.Errorf("%s has the location %s, expected %s", file.Path, file.Location, expected)
		}
	}
	if len(listed) == 0 || listed[len(listed)-1].Path != "renamed" {
		t.Errorf("ListGrowing() = %+v, expected the renamed file", listed)
	}
}
