package hook

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func TestStalledWatchdogLeavesNoStoppedProcess(t *testing.T) {
	program := exec.Command("sleep", "600")
	program.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = program.Process.Kill() })
	// The second listing opens the FIFO and then hangs.
	directory := t.TempDir()
	grep := fmt.Sprintf("#!/bin/sh\ncd '%s'\nif [ -e listed ]; then : >fifo; exec sleep 600; fi\n: >listed; echo '%d (sleep) S 1 1 '\n", directory, program.Process.Pid)
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "grep"), []byte(grep), 0o700), syscall.Mkfifo(filepath.Join(directory, "fifo"), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	guard, err := startWatchdog()
	if err != nil {
		t.Fatal(err)
	}
	guard.addProcessGroup(program.Process.Pid)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_, _ = os.ReadFile(filepath.Join(directory, "fifo"))
	}()
	guard.killProgram(ctx)
	_ = syscall.Kill(-guard.command.Process.Pid, syscall.SIGKILL)
	_, _ = program.Process.Signal(syscall.SIGTERM), program.Process.Signal(syscall.SIGCONT)
	if err := program.Wait(); program.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		t.Errorf("the program ended with %v, expected the watchdog's SIGKILL", err)
	}
}
