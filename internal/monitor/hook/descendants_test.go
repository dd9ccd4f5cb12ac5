package hook

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// uploaderScript starts an uploader in another process group, runs $1 once that has started, and waits.
// The uploader creates "survived" as soon as "resume" exists.
const uploaderScript = `(timeout 60 sh -c 'touch started; until [ -e resume ]; do sleep 0.05; done; touch survived'; true) &
until [ -e started ]; do sleep 0.05; done; eval "$1"; wait`

func newUploaderCommand(t *testing.T, directory, action string) Command {
	if _, err := exec.LookPath("timeout"); err != nil {
		t.Skip("timeout is not installed")
	}
	return Command{Arguments: []string{"sh", "-c", uploaderScript, "sh", action}, Directory: directory, Timeout: time.Minute, EndsWithParent: true}
}

func expectNoSurvivor(t *testing.T, directory string) {
	t.Helper()
	if err := os.WriteFile(filepath.Join(directory, "resume"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	time.Sleep(2 * time.Second)
	if paths, _ := filepath.Glob(directory + "/s*"); len(paths) != 1 {
		t.Errorf("the hook created %q, expected only \"started\"", paths)
	}
}

func TestDescendantInAnotherGroupEndsWithTheKilledParent(t *testing.T) {
	const variable = "COURIER_TEST_HOOK_DIRECTORY"
	if directory := os.Getenv(variable); directory != "" {
		t.Fatal(newUploaderCommand(t, directory, "kill -s KILL $PPID").Run(t.Context(), nil))
	}
	directory := t.TempDir()
	newUploaderCommand(t, directory, "")
	// Every process of the hook inherits the pipe, so its end shows that all have ended.
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env, parent.ExtraFiles = append(os.Environ(), variable+"="+directory), []*os.File{writer}
	_ = parent.Run() // It reports the signal.
	writer.Close()
	timer := time.AfterFunc(20*time.Second, func() { _ = os.WriteFile(filepath.Join(directory, "resume"), nil, 0o600) })
	defer timer.Stop()
	_, _ = reader.Read(make([]byte, 1))
	expectNoSurvivor(t, directory)
}

func TestDescendantInAnotherGroupEndsWithACanceledRun(t *testing.T) {
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for _, err := os.Stat(directory + "/started"); err != nil && ctx.Err() == nil; _, err = os.Stat(directory + "/started") {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	if err := newUploaderCommand(t, directory, "").Run(ctx, nil); err == nil {
		t.Error("the canceled run succeeded")
	}
	expectNoSurvivor(t, directory)
}
