package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"courier/internal/fleet"
)

func TestSendRefusesAFileAndADirectoryWithOnePath(t *testing.T) {
	root := t.TempDir()
	directory, file := filepath.Join(root, "camera/log"), filepath.Join(root, "log")
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(directory+"/monday", nil, 0o600), os.WriteFile(file, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{{directory, file}, {file, directory}} {
		list, err := listSources(t.Context(), arguments, "", filepath.Join(root, "node"))
		if err != nil || len(list.sources) != 1 || len(list.excluded) != 1 || list.excluded[0].State != fleet.FileFailed {
			t.Errorf("listSources(%q) = %+v, %v, expected one source and one failure", arguments, list, err)
		}
	}
}
