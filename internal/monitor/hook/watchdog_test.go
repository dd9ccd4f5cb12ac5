package hook

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestProgramEndsWithItsKilledParent(t *testing.T) {
	const variable = "COURIER_TEST_HOOK_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		script := `touch started; (sleep 1; touch survived) & kill -s KILL $PPID; wait`
		t.Fatal(Command{Arguments: []string{"sh", "-c", script}, Directory: directory, Timeout: time.Minute, EndsWithParent: true}.Run(t.Context(), nil))
	}
	directory := t.TempDir()
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), variable+"="+directory)
	output, err := parent.CombinedOutput()
	time.Sleep(2 * time.Second)
	if paths, _ := filepath.Glob(directory + "/*"); len(paths) != 1 {
		t.Errorf("the hook created %q, expected only \"started\"; its parent gave %v: %s", paths, err, output)
	}
}
