package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSourcesAreResolvedLikeTheKernelDoes(t *testing.T) {
	root := t.TempDir()
	for _, name := range []string{"index", "2027/index", "2027/005/a", "node/identity.pem", "node/store/gossip/y"} {
		path := filepath.Join(root, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink("2027/005", filepath.Join(root, "today")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(filepath.Join(root, "today"))
	for _, test := range []struct{ argument, root, expected string }{
		{"../index", "", "index=2027/index"},
		{root + "/today/../index", "", "index=2027/index"},
		{"../index", "../..", "2027/index=2027/index"},
		{"..", "", "2027/005/a=2027/005/a 2027/index=2027/index"},
		{".", "", "today/a=2027/005/a"},
		{"a", "..", "today/a=2027/005/a"},
		{"missing/../a", "", ""},
		{root + "/node/identity.pem", "", ""},
		{root + "/node/store/gossip", "", ""},
	} {
		list, err := listSources(t.Context(), []string{test.argument}, test.root, filepath.Join(root, "node"))
		if err != nil {
			t.Fatal(err)
		}
		var actual []string
		for _, source := range list.sources {
			content, _ := os.ReadFile(string(source.SourcePath))
			actual = append(actual, string(source.Path)+"="+string(content))
		}
		if strings.Join(actual, " ") != test.expected {
			t.Errorf("listSources(%q, root=%q) = %q, expected %q", test.argument, test.root, actual, test.expected)
		}
	}
}
