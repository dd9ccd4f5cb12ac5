// Package hook runs a program that the operator configured for an event.
package hook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

const (
	maxStderrBytes = 512
	// stderrCloseTimeout limits the wait for a background child that inherited standard error.
	stderrCloseTimeout = 200 * time.Millisecond
)

// ErrTimeout is wrapped by the error of a program that was killed at its timeout. It wraps [context.DeadlineExceeded].
var ErrTimeout error = timeoutError{}

type timeoutError struct{}

func (timeoutError) Error() string { return "timeout" }
func (timeoutError) Unwrap() error { return context.DeadlineExceeded }

// A Substitute is called in place of a program, by a node that runs inside a simulation.
type Substitute func(ctx context.Context, arguments []string, variables map[string]string) error

// Command is a program to run without a shell.
type Command struct {
	// Arguments starts with the program and must not be empty.
	Arguments []string
	// Directory is the working directory, against which a relative program path is resolved.
	Directory string
	Timeout   time.Duration
	// EndsWithParent kills a running program and its descendants if this process dies, even by SIGKILL.
	EndsWithParent bool
	// Substitute, unless nil, replaces the program.
	Substitute Substitute
	// Logger, unless nil, receives the name and the standard error of a program that fails.
	Logger *slog.Logger
}

// Run runs the program with variables added to its environment, and returns an error unless it
// exits with status 0. At the timeout, or when ctx ends, it kills the program's process group, and
// with c.EndsWithParent also the descendants in other groups.
//
// The error has no text from the program or from c.Arguments, either of which may hold a password. It
// is therefore safe in a warning, which the status page shows without authentication.
func (c Command) Run(ctx context.Context, variables map[string]string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("%w after %s", ErrTimeout, c.Timeout))
	defer cancel()
	if c.Substitute != nil {
		return c.Substitute(ctx, c.Arguments, variables)
	}
	command := exec.CommandContext(ctx, c.Arguments[0], c.Arguments[1:]...)
	command.Dir = c.Directory
	command.Env = command.Environ()
	for name, value := range variables {
		command.Env = append(command.Env, name+"="+value)
	}
	var stderr tailBuffer
	command.Stderr = &stderr
	command.WaitDelay = stderrCloseTimeout
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var guard *watchdog
	if c.EndsWithParent {
		var err error
		if guard, err = startWatchdog(); err != nil {
			return fmt.Errorf("cannot start the program's watchdog: %w", err)
		}
		defer guard.stopProcess()
		command.SysProcAttr.Pgid = guard.command.Process.Pid
	}
	isRegistered := make(chan struct{})
	command.Cancel = func() error {
		if guard == nil {
			return syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		}
		<-isRegistered
		killContext, cancelKill := context.WithTimeout(context.Background(), killTimeout)
		defer cancelKill()
		guard.killProgram(killContext)
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The program may have killed the watchdog.
		_ = syscall.Kill(-command.SysProcAttr.Pgid, syscall.SIGKILL)
		return nil
	}

	err := command.Start()
	if err == nil {
		if guard != nil {
			guard.addProcessGroup(command.Process.Pid)
		}
		close(isRegistered)
		err = command.Wait()
	}
	// Once ctx has ended, Wait returns an error even for status 0, which may come from a handler of SIGTERM.
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	if c.Logger != nil {
		c.Logger.Warn("hook program failed", "program", c.Arguments[0], "error", err, "stderr", strings.TrimSpace(string(stderr)))
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if command.Process == nil {
		// Both exec.Error and fs.PathError add the program's name to their cause.
		return fmt.Errorf("cannot start the program: %w", cmp.Or(errors.Unwrap(err), err))
	}
	return fmt.Errorf("%w; the log has the program's output", err)
}

// A tailBuffer keeps the last maxStderrBytes that were written to it.
type tailBuffer []byte

func (b *tailBuffer) Write(data []byte) (int, error) {
	*b = append(*b, data...)
	*b = (*b)[max(0, len(*b)-maxStderrBytes):]
	return len(data), nil
}
