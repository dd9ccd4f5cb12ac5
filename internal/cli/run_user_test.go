package cli

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

func TestOwnerOfALinkOrAnAncestorControlsANodeDirectory(t *testing.T) {
	directory := t.TempDir()
	link := filepath.Join(directory, "link")
	if err := os.Symlink("/usr", link); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]string{directory: directory, link: link, filepath.Join(directory, "absent"): directory} {
		if owned := findOwnedAncestor(path, strconv.Itoa(os.Geteuid())); owned != expected {
			t.Errorf("findOwnedAncestor(%q) = %q for the owner, expected %q", path, owned, expected)
		}
		if owned := findOwnedAncestor(path, strconv.Itoa(os.Geteuid()+54321)); owned != "" {
			t.Errorf("findOwnedAncestor(%q) = %q for another user, expected none", path, owned)
		}
	}
}
