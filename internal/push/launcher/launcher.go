// Package launcher starts a node's pushed binaries in the place of the installed one.
//
// A supervisor always starts the installed binary. That one executes the accepted binary, if there is one,
// before it reads any file whose format a later release may have changed. Whichever of the two then runs
// decides about a binary on trial. The environment variables, the directory and [DryRunFlag] are therefore
// a contract between releases.
package launcher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"courier/internal/push"
)

const (
	// DirectoryName is the subdirectory of a node directory for pushed binaries.
	DirectoryName = "bin"
	// DryRunFlag makes `courier run` open the store without changing it, and exit. With SelfTestFlag, it
	// also delivers a test file.
	DryRunFlag   = "dry-run"
	SelfTestFlag = "self-test"
	// DryRunOutput is the output of a dry run that succeeds. Any program can exit with 0.
	DryRunOutput = "courier dry run passed\n"

	// The accepted binary is skipped once after maxUnstableStarts runs that were shorter than stableUptime. The
	// installed one then serves for fallbackTime, in which the node can receive a correction.
	maxUnstableStarts = 10
	stableUptime      = 30 * time.Second
	fallbackTime      = time.Hour

	installedPathVariable = "COURIER_INSTALLED_BINARY"
	pushedPathVariable    = "COURIER_PUSHED_BINARY"
)

// Launcher implements [push.Launcher] with the arguments of this process.
type Launcher struct {
	directory     string
	version       string
	installedPath string
	pushedPath    string
	log           io.Writer
	isFallback    bool
}

// Start returns the launcher of this process, or replaces the installed binary with the accepted one. Each
// installed version has its own directory of pushed binaries, so installing another version overrides them.
func Start(nodeDirectory, version string, log io.Writer) (*Launcher, error) {
	l := &Launcher{installedPath: os.Getenv(installedPathVariable), pushedPath: os.Getenv(pushedPathVariable), log: log, version: version}
	if l.pushedPath != "" {
		l.directory = filepath.Dir(l.pushedPath)
		time.AfterFunc(stableUptime, func() { _ = os.Remove(l.getStartsPath()) })
		return l, errors.Join(os.Unsetenv(installedPathVariable), os.Unsetenv(pushedPathVariable))
	}
	var err error
	if l.directory, err = filepath.Abs(filepath.Join(nodeDirectory, DirectoryName, version)); err != nil {
		return nil, err
	}
	if l.installedPath, err = os.Executable(); err != nil {
		l.installedPath = os.Args[0] // There is no /proc.
	}
	acceptedPath := filepath.Join(l.directory, push.AcceptedBinaryName)
	if _, err := os.Lstat(acceptedPath); err == nil {
		l.isFallback = true
		if l.logError("skip", acceptedPath, l.countStart()) == nil {
			_ = l.Execute(acceptedPath) // It fails on another processor.
		}
	}
	return l, nil
}

func (l *Launcher) getStartsPath() string { return filepath.Join(l.directory, "starts") }

// countStart counts a start of the accepted binary, with one byte of a file. It returns an error, and starts
// again at 0, if that binary has not become stable in maxUnstableStarts.
func (l *Launcher) countStart() error {
	starts, _ := os.ReadFile(l.getStartsPath())
	if len(starts) >= maxUnstableStarts && os.Remove(l.getStartsPath()) == nil {
		return fmt.Errorf("it has stopped early %d times in succession", len(starts))
	}
	_ = os.WriteFile(l.getStartsPath(), append(starts, '.'), 0o600) // A full disk must not select another binary.
	return nil
}

// Serve calls serve. If this binary only stands in for an accepted one that has failed, Serve ends that
// call after fallbackTime and tries the accepted binary again.
func (l *Launcher) Serve(ctx context.Context, serve func(context.Context) error) error {
	if !l.isFallback {
		return serve(ctx)
	}
	fallbackContext, cancel := context.WithTimeout(ctx, fallbackTime)
	defer cancel()
	if err := serve(fallbackContext); err != nil || ctx.Err() != nil {
		return err
	}
	return l.Execute("")
}

// GetDirectory implements [push.Launcher].
func (l *Launcher) GetDirectory() string { return l.directory }

// GetPushedPath implements [push.Launcher].
func (l *Launcher) GetPushedPath() string { return l.pushedPath }

// Execute implements [push.Launcher]. The process keeps its ID, so a supervisor notices nothing.
func (l *Launcher) Execute(path string) error {
	environment := os.Environ()
	if path == "" {
		path = l.installedPath
	} else {
		environment = append(environment, installedPathVariable+"="+l.installedPath, pushedPathVariable+"="+path)
	}
	return l.logError("execute", path, syscall.Exec(path, append([]string{path}, os.Args[1:]...), environment))
}

// DryRun implements [push.Launcher].
func (l *Launcher) DryRun(ctx context.Context, path string) (err error) {
	arguments := append(slices.Clone(os.Args[1:]), "--"+DryRunFlag)
	if path != "" {
		arguments = append(arguments, "--"+SelfTestFlag)
	} else if path, err = os.Executable(); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env = append(os.Environ(), "NOTIFY_SOCKET=")
	command.Stderr, command.WaitDelay = l.log, time.Second
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.Output()
	if err == nil && string(output) != DryRunOutput {
		err = fmt.Errorf("it printed %.100q, expected %q", output, DryRunOutput)
	}
	return l.logError("dry run of", path, err)
}

// IsOlderRelease implements [push.Launcher]. The dry run judges a binary that prints no version.
func (l *Launcher) IsOlderRelease(ctx context.Context, path string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, path, "--version")
	command.WaitDelay = time.Second
	output, err := command.Output()
	var pushed, running [3]int
	_, pushedErr := fmt.Sscanf(string(output), "courier version %d.%d.%d", &pushed[0], &pushed[1], &pushed[2])
	_, runningErr := fmt.Sscanf(l.version, "%d.%d.%d", &running[0], &running[1], &running[2])
	return errors.Join(err, pushedErr, runningErr) == nil && slices.Compare(pushed[:], running[:]) < 0
}

func (l *Launcher) logError(operation, path string, err error) error {
	if err != nil {
		err = fmt.Errorf("%s %q: %w", operation, path, err)
		fmt.Fprintln(l.log, "courier:", err)
	}
	return err
}
