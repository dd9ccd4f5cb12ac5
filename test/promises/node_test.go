package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/emulator/control"
	"courier/test/promises/rules"
)

// commandResult is the outcome of a command. exitCode is -1 if it was killed or did not start.
type commandResult struct {
	stdout   []byte
	exitCode int
	err      error // nil exactly if exitCode is 0
}

// runCommand runs binary until it exits, ctx ends, or it exceeds the timeout that detects a hang.
func (t *trial) runCommand(ctx context.Context, binary string, arguments ...string) commandResult {
	hangTimer := time.AfterFunc(clitest.Timeout, func() { t.abort(fmt.Errorf("courier %q did not exit within %s", arguments, clitest.Timeout)) })
	defer hangTimer.Stop()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if command.ProcessState.ExitCode() == 0 {
		return commandResult{stdout: stdout}
	}
	return commandResult{stdout, command.ProcessState.ExitCode(), fmt.Errorf("courier %q: %w: %s", arguments, err, &stderr)}
}

func decodeLines[T any](output []byte) (lines []T, err error) {
	for text := range bytes.Lines(output) {
		var line T
		if err := json.Unmarshal(text, &line); err != nil {
			return nil, fmt.Errorf("decode output line %q: %w", text, err)
		}
		lines = append(lines, line)
	}
	return lines, nil
}

// node is a position in the fleet, and the machine that currently fills it. Any goroutine may use
// runCommand and the fields of the first group. The others belong to the goroutine that injects its faults.
type node struct {
	trial           *trial
	label           string // names the position
	role            string
	directory       string
	quotaBytes      int64
	page            *control.Page
	address         atomic.Pointer[string] // nil while the daemon is down
	faultCount      int                    // in the whole trial
	endedFaultCount atomic.Int64
	runsRelease     atomic.Bool

	name             string // as enrolled; a relay's replacement has a new one
	replacementCount int
	destroyedNames   []string
	clockOffset      time.Duration
	daemon           *daemon
	startDuration    time.Duration // of the latest start
	listedDelivered  map[string]bool
	resentIDs        map[string]bool
	damagedPaths     map[string]bool
}

// daemon is one "courier run" process.
type daemon struct {
	process  *os.Process
	lifetime context.Context // ends when the process has exited
	exitErr  error           // set before lifetime ends
	mayExit  atomic.Bool
}

func (n *node) runCommand(ctx context.Context, arguments ...string) commandResult {
	return n.trial.runCommand(ctx, n.getBinary(), slices.Concat(arguments, []string{"-d", n.directory})...)
}

func (n *node) getStoreDirectory() string { return filepath.Join(n.directory, "store") }

// enrollMachine creates and configures the node directory.
func (n *node) enrollMachine(ctx context.Context, flags ...string) error {
	settings := fmt.Sprintf("listen = '127.0.0.1:0'\ndiscovery = false\nstatus_listen = ''\ncontact_timeout = '3s'\nquota = %d\n", n.quotaBytes)
	switch n.role {
	case rules.RoleBase:
		flags = append(flags, "--role", n.role, "--output-directory", n.trial.uplink.outputDirectory)
		settings += fmt.Sprintf("output_directory = %q\n", n.trial.uplink.outputDirectory) + n.trial.uplink.formatHookSetting()
	case rules.RoleStation:
		flags = append(flags, "--role", n.role)
		settings += "min_piece_bytes = 4096\n" + n.formatWatchSettings()
	default:
		flags = append(flags, "--role", rules.RoleRelay, "--kind", n.role)
	}
	arguments := append([]string{"init", "node", n.directory, "--fleet", n.trial.getPath("fleet"), "--name", n.name}, flags...)
	defer n.trial.lockRoster()()
	if err := n.trial.runCommand(ctx, n.getBinary(), arguments...).err; err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(n.directory, "courier.toml"), []byte(settings), 0o600)
}

// spawnDaemon starts the process. Its exit status goes to the node's log. A panic aborts the trial,
// and so does any exit that the trial did not cause, unless mayExit is set.
func (n *node) spawnDaemon(mayExit bool) error {
	log, err := os.OpenFile(n.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := exec.Command(n.getBinary(), "run", "-d", n.directory, "--"+control.FlagName, n.directory+".control")
	command.Stdout, command.Stderr = log, log
	// If the test is killed, a running daemon exits because its standard input closes, and a paused
	// one because the kernel continues an orphaned process group.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	_, pipeErr := command.StdinPipe()
	if err := errors.Join(pipeErr, command.Start()); err != nil {
		return errors.Join(err, log.Close())
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	started := &daemon{process: command.Process, lifetime: lifetime}
	started.mayExit.Store(mayExit)
	n.daemon = started
	go func() {
		defer endLifetime()
		defer log.Close()
		started.exitErr = command.Wait()
		fmt.Fprintf(log, "%s process %d ended: %s\n", time.Now().Format(time.RFC3339Nano), command.Process.Pid, command.ProcessState)
		if !started.mayExit.Load() || command.ProcessState.ExitCode() > rules.ExitFailure {
			n.trial.abort(fmt.Errorf("the daemon of %s ended by itself with %s; see %s", n.label, command.ProcessState, log.Name()))
		}
	}()
	return nil
}

func (n *node) getStatus(ctx context.Context) (status rules.Status, err error) {
	result := n.runCommand(ctx, "status", "--json")
	if result.err != nil {
		return status, result.err
	}
	return status, json.Unmarshal(result.stdout, &status)
}

// startDaemon returns once the node serves requests.
func (n *node) startDaemon(ctx context.Context) error {
	startTime := time.Now()
	if err := n.spawnDaemon(false); err != nil {
		return err
	}
	if err := n.runCommand(ctx, "wait", "--until", "ready").err; err != nil {
		return err
	}
	n.startDuration = time.Since(startTime)
	status, err := n.getStatus(ctx)
	if err == nil {
		n.address.Store(&status.ListenAddress)
	}
	return err
}

// stopDaemon sends signal to the daemon, if there is one, and waits for its exit.
func (n *node) stopDaemon(signal syscall.Signal) {
	if n.daemon == nil {
		return
	}
	n.address.Store(nil)
	n.daemon.mayExit.Store(true)
	_ = n.daemon.process.Signal(signal) // Fails only if the process has exited.
	select {
	case <-n.daemon.lifetime.Done():
		n.daemon = nil
	case <-time.After(clitest.Timeout):
		n.trial.abort(fmt.Errorf("the daemon of %s still runs %s after signal %d", n.label, clitest.Timeout, signal))
	}
}

// runWhilePaused calls action while every thread of the daemon is stopped.
func (n *node) runWhilePaused(action func() error) error {
	if err := n.daemon.process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	_, err := syscall.Wait4(n.daemon.process.Pid, nil, syscall.WUNTRACED, nil)
	return errors.Join(err, action(), n.daemon.process.Signal(syscall.SIGCONT))
}

// recordListing records the files and pieces that the node has.
func (n *node) recordListing(ctx context.Context) error {
	listing := rules.ListingEvent{StartIndex: n.trial.history.GetLastIndex(), Node: n.name, Role: n.role, QuotaBytes: n.quotaBytes, RunsRelease: n.runsRelease.Load()}
	status, statusErr := n.getStatus(ctx)
	result := n.runCommand(ctx, "files", "--json")
	lines, decodeErr := decodeLines[rules.FileLine](result.stdout)
	partsResult := n.runCommand(ctx, "files", "--json", "--state", rules.StatePartial)
	parts, partsErr := decodeLines[rules.FileLine](partsResult.stdout)
	listing.Parts, decodeErr = parts, errors.Join(decodeErr, partsResult.err, partsErr)
	if err := errors.Join(statusErr, result.err, decodeErr, n.emptyInbox(), n.trial.uplink.collectFiles()); err != nil {
		return err
	}
	listing.SetAnswers(status, lines, n.listedDelivered)
	n.trial.history.RecordEvent(listing)
	return nil
}
