package emulator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPrefixReaderComparesWhatAFileGains(t *testing.T) {
	path, reader := filepath.Join(t.TempDir(), "file"), prefixReader{expected: strings.NewReader("abcdef")}
	for _, step := range []struct {
		content          string
		expectedIsIntact bool
	}{{"ab", true}, {"ab", true}, {"abcX", false}, {"abcXef", true}, {"abcXefg", false}} {
		if err := os.WriteFile(path, []byte(step.content), 0o600); err != nil {
			t.Fatal(err)
		}
		if isIntact, err := reader.compareNewBytes(path); err != nil || isIntact != step.expectedIsIntact {
			t.Errorf("compareNewBytes of %q = %t, %v; expected %t", step.content, isIntact, err, step.expectedIsIntact)
		}
	}
}
