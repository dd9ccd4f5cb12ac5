package store

import (
	"strings"
	"testing"

	"courier/internal/storage/vfs"
)

type fatFS struct{ vfs.FS }

func (f fatFS) GetSpace(path string) (vfs.Space, error) {
	space, err := f.FS.GetSpace(path)
	space.IsFAT = true
	return space, err
}

func TestOutputOnFATIsRefused(t *testing.T) {
	memory, layout := vfs.NewMemory(), newLayout("/")
	requireSuccess(t, Initialize(memory, layout, true))
	_, _, openErr := openStore(fatFS{memory}, layout)
	for operation, err := range map[string]error{"Open": openErr, "Initialize": Initialize(fatFS{memory}, layout, true)} {
		if err == nil || !strings.Contains(err.Error(), "exFAT") {
			t.Errorf("%s = %v, expected an error that names exFAT", operation, err)
		}
	}
}
