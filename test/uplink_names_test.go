package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"courier/internal/cli/clitest"
)

func TestRcloneHookUploadsNamesThatRcloneEncodes(t *testing.T) {
	t.Parallel()
	script, remote, sourceDirectory := findRcloneHook(t), t.TempDir(), t.TempDir()
	names := []string{"a\u201bb", "a\u201b\u201bb", "a\tb", "a\u2409b"}
	for _, name := range names {
		source := filepath.Join(sourceDirectory, name)
		requireSuccess(t, os.WriteFile(source, []byte(name), 0o644))
		command := exec.Command(script, "copy", remote)
		command.Dir = t.TempDir()
		command.Env = append(os.Environ(), "RCLONE_CONFIG="+os.DevNull, "COURIER_DESTINATION="+source, "COURIER_IS_CURRENT=true",
			"COURIER_STATION=north", "COURIER_PATH="+name, "COURIER_FILE_ID=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the hook gave %v for %q:\n%s", err, name, output)
		}
	}
	hashes := map[string]bool{}
	for _, file := range clitest.SummarizeTree(t, remote+"/files") {
		hashes[file.SHA256] = true
	}
	if len(hashes) != len(names) {
		t.Errorf("files/ has %d distinct contents, expected %d", len(hashes), len(names))
	}
}
