package hook

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestStatusZeroAfterACancellationIsNoSuccess(t *testing.T) {
	// The watchdog's first listing lets the program exit, and waits until it is gone.
	const grep = `#!/bin/sh
cd "${0%/*}" && [ ! -e listed ] && : >listed && : >resume && read -r program <pid || exit
while kill -0 "$program" 2>/dev/null; do sleep 0.01; done
`
	directory := t.TempDir()
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "grep"), []byte(grep), 0o700),
		syscall.Mkfifo(filepath.Join(directory, "started"), 0o600), syscall.Mkfifo(filepath.Join(directory, "resume"), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_, _ = os.ReadFile(filepath.Join(directory, "started"))
	}()
	command := Command{Arguments: []string{"sh", "-c", "echo $$ >pid; : >started; : <resume"}, Directory: directory, Timeout: 100 * killTimeout, EndsWithParent: true}
	if err := command.Run(ctx, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("Run = %v, expected context.Canceled", err)
	}
}
