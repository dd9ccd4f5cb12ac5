package identity

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A copy of the directory fails if an entry that it has listed vanishes.
func TestRosterUpdateChangesNoDirectoryEntry(t *testing.T) {
	directory, past := t.TempDir(), time.Unix(1e9, 0)
	err := errors.Join(writeRoster(directory, []byte("first")), os.Chtimes(directory, past, past), writeRoster(directory, []byte("next")))
	info, statErr := os.Stat(directory)
	content, readErr := os.ReadFile(filepath.Join(directory, RosterFileName))
	if err := errors.Join(err, statErr, readErr); err != nil {
		t.Fatal(err)
	}
	if !info.ModTime().Equal(past) || string(content) != "next" {
		t.Errorf("the directory changed at %s and the roster is %q, expected %s and \"next\"", info.ModTime(), content, past)
	}
}

func TestRosterUpdateWritesThroughNoLink(t *testing.T) {
	for _, createLink := range []func(string, string) error{os.Link, os.Symlink} {
		directory := t.TempDir()
		target := filepath.Join(directory, "target")
		err := errors.Join(os.WriteFile(target, nil, 0o600), createLink(target, filepath.Join(directory, RosterFileName)), writeRoster(directory, []byte("roster")))
		if content, _ := os.ReadFile(target); err != nil || len(content) > 0 {
			t.Errorf("the link's target has %q (error %v), expected no change", content, err)
		}
	}
}
