package emulator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"courier/internal/evaluation/emulator/audit"
)

// logTailBytes is how much of a daemon's log an error quotes.
const logTailBytes = 2000

// process is one run of a daemon. It does not outlive the emulator, even if that is killed.
type process struct {
	command *exec.Cmd
	logPath string
	// lifetime ends when the process has exited, with the exit status as its cause.
	lifetime context.Context
}

// startProcess starts command with its output appended to logPath.
func startProcess(command *exec.Cmd, logPath string) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	// An emulated daemon exits when this pipe closes. Command.Wait closes our end.
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Setpgid = true // Ctrl-C reaches the emulator alone.
	setParentDeathSignal(command.SysProcAttr)

	lifetime, endLifetime := context.WithCancelCause(context.Background())
	started := make(chan error)
	go func() {
		// The parent death signal is sent when the thread that started the process exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState describes the exit.
		}
		endLifetime(fmt.Errorf("the daemon exited (%s)", command.ProcessState))
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return &process{command: command, logPath: logPath, lifetime: lifetime}, nil
}

// kill sends SIGKILL, waits for the exit and returns what the process used.
func (p *process) kill() audit.Resources {
	var resources audit.Resources
	_, resources.PeakRSSBytes = p.readUsage()
	_ = p.command.Process.Kill() // It fails only if the process has already exited.
	<-p.lifetime.Done()
	resources.CPUSeconds = (p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()).Seconds()
	resources.WrittenBytes = countWrittenBytes(p.command.ProcessState)
	return resources
}

// explainError replaces the error of a request with the daemon's exit status and last log lines, if
// the daemon has exited or does so within timeout.
func (p *process) explainError(err error, timeout time.Duration) error {
	select {
	case <-p.lifetime.Done():
	case <-time.After(timeout):
	}
	if p.lifetime.Err() == nil {
		return err
	}
	log, readErr := os.ReadFile(p.logPath)
	tail := bytes.TrimSpace(log[max(0, len(log)-logTailBytes):])
	return errors.Join(fmt.Errorf("%w; %s ends with:\n%s", context.Cause(p.lifetime), p.logPath, tail), readErr)
}

// runCommand runs a short command and includes its output in any error.
func runCommand(ctx context.Context, executable string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, executable, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("run courier %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}
