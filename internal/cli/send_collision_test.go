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

func TestSendRemembersOnlyTheFilesThatCanCollide(t *testing.T) {
	root := t.TempDir()
	for _, path := range []string{"a/day/1", "b/day/1", "b/day/2", "c/other/1", "c/other/2"} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700), os.WriteFile(filepath.Join(root, path), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]struct {
		arguments                                          []string
		root                                               string
		expectedSources, expectedFailures, expectedEntries int
	}{
		"equal names":      {[]string{"a/day", "c/other", "b/day"}, "", 4, 1, 2},
		"nested arguments": {[]string{"b/day/2", "c", "b"}, root, 4, 0, 2},
		"the root itself":  {[]string{"a", "."}, root, 5, 0, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(root)
			list, err := listSources(t.Context(), test.arguments, test.root, filepath.Join(root, "node"))
			if err != nil || len(list.sources) != test.expectedSources || len(list.excluded) != test.expectedFailures || len(list.sourceByPath) != test.expectedEntries {
				t.Errorf("listSources = %+v, %v, expected %+v", list, err, test)
			}
		})
	}
}
