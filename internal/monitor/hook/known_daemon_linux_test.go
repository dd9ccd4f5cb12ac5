package hook

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"courier/internal/knownbug"
)

// detachingScript starts an uploader outside the hook's process group and tree. The uploader copies a line from the
// FIFO "input" to the FIFO "output". The hook opens the FIFO "detached" after the uploader's parent has exited.
const detachingScript = `(setsid sh -c 'exec <input >output; read line; echo "$line"' >/dev/null 2>&1 &); : >detached; sleep 60`

func TestDetachedUploaderEndsWithACanceledRun(t *testing.T) {
	knownbug.Expect(t, "B2", "after the end of its hook")
	t.Chdir(t.TempDir())
	for _, name := range []string{"input", "output", "detached"} {
		if err := syscall.Mkfifo(name, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	command := Command{Arguments: []string{"sh", "-c", detachingScript}, Directory: ".", Timeout: time.Minute, EndsWithParent: true}
	runErrors := make(chan error)
	go func() { runErrors <- command.Run(ctx, nil) }()
	input, inputErr := os.OpenFile("input", os.O_RDWR, 0)
	output, outputErr := os.Open("output")
	_, detachErr := os.ReadFile("detached")
	cancel()
	if runErr, err := <-runErrors, errors.Join(inputErr, outputErr, detachErr); runErr == nil || err != nil {
		t.Fatalf("Run = %v, expected a cancellation; FIFO error: %v", runErr, err)
	}
	_, writeErr := input.WriteString("data\n")
	uploaded, readErr := io.ReadAll(output)
	if err := errors.Join(writeErr, readErr, input.Close(), output.Close()); err != nil {
		t.Fatal(err)
	}
	if len(uploaded) > 0 {
		t.Errorf("the uploader wrote %q after the end of its hook", uploaded)
	}
}
