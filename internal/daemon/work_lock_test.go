package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/storage/vfs"
)

func TestCopyOfABaseRefusesTheWorkDirectoryInUse(t *testing.T) {
	original := createNode(t, identitytest.NewFleet(t), fleet.RoleBase)
	original.Config.OutputDirectory = filepath.Join(original.Directory, "delivered")
	copied := original
	copied.Directory = t.TempDir()
	if err := os.CopyFS(copied.Directory, os.DirFS(original.Directory)); err != nil {
		t.Fatal(err)
	}
	original.Control = func(context.Context, api.Node) error { return Run(t.Context(), copied) }
	if err := Run(t.Context(), original); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("beside the original, the copy returned %v, expected ErrLocked", err)
	}
	if err := Run(t.Context(), copied); !errors.Is(err, context.Canceled) {
		t.Errorf("alone, the copy returned %v, expected it to start", err)
	}
}
