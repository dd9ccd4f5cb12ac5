package clitest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/evaluation/netlab"
)

// Fleet is a fleet directory and the nodes enrolled in it, under a temporary directory.
type Fleet struct {
	Directory string
	// Base is enrolled with the name "base", and not started.
	Base *Node

	t testing.TB
}

// NewFleet creates a fleet and enrolls its base.
func NewFleet(t testing.TB) *Fleet {
	t.Helper()
	fleet := &Fleet{Directory: filepath.Join(t.TempDir(), "fleet"), t: t}
	MustRun(t, "init", "fleet", fleet.Directory)
	fleet.Base = fleet.AddNode("base", "base")
	return fleet
}

// AddNode enrolls a node without starting it. initFlags are passed to "init node".
func (f *Fleet) AddNode(name, role string, initFlags ...string) *Node {
	f.t.Helper()
	directory := filepath.Join(f.t.TempDir(), name)
	MustRun(f.t, append([]string{"init", "node", directory, "--fleet", f.Directory, "--name", name, "--role", role}, initFlags...)...)
	return OpenNode(f.t, name, directory)
}

// Node is a node directory and its daemon process, if one is running. Its
// methods fail the test on an error.
type Node struct {
	Name      string
	Directory string
	// Address is the contact address of the latest start.
	Address string
	Client  *api.Client

	t       testing.TB
	logPath string
	command *exec.Cmd
	// lifetime ends when command exits.
	lifetime context.Context
}

// OpenNode wraps an existing node directory. If the test fails, the node's log is printed.
func OpenNode(t testing.TB, name, directory string) *Node {
	node := &Node{Name: name, Directory: directory, Client: api.NewClient(directory), t: t, logPath: filepath.Join(t.TempDir(), "log")}
	t.Cleanup(func() {
		node.Kill()
		if log := node.ReadLog(); t.Failed() && log != "" {
			t.Logf("log of %s:\n%s", name, log[max(len(log)-4000, 0):])
		}
	})
	return node
}

// Configure edits courier.toml, which takes effect at the next start.
func (n *Node) Configure(edit func(*config.Config)) *Node {
	n.t.Helper()
	settings, err := config.Load(n.Directory)
	n.requireSuccess("load configuration", err)
	edit(&settings)
	n.requireSuccess("write configuration", config.Write(n.Directory, settings))
	return n
}

// Start runs the daemon on a free loopback port and returns once it is ready.
func (n *Node) Start(runFlags ...string) *Node {
	n.t.Helper()
	return n.StartBinary(GetBinary(n.t), runFlags...)
}

// StartBinary is [Node.Start] with another binary, such as an earlier release.
func (n *Node) StartBinary(binary string, runFlags ...string) *Node {
	n.t.Helper()
	return n.startCommand(exec.Command(binary, append([]string{"run", "-d", n.Directory, "--listen", NewListenAddress(), "--no-discovery"}, runFlags...)...))
}

// StartInNamespace runs the daemon in a network namespace, with its configured listen address and
// discovery. Only n.Client can reach it there.
func (n *Node) StartInNamespace(namespace *netlab.Namespace) *Node {
	n.t.Helper()
	command := exec.Command(GetBinary(n.t), "run", "-d", n.Directory)
	n.requireSuccess("enter namespace", namespace.WrapCommand(command))
	n.Client = n.Client.WithDialer(namespace.DialContext)
	return n.startCommand(command)
}

func (n *Node) startCommand(command *exec.Cmd) *Node {
	n.t.Helper()
	n.launchCommand(command)
	return n.waitUntilReady()
}

func (n *Node) launchCommand(command *exec.Cmd) {
	n.t.Helper()
	log, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	n.requireSuccess("open log", err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	n.requireSuccess("start", command.Start())
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	go func() { endLifetime(errors.Join(errors.New("the daemon exited"), command.Wait())) }()
	n.command, n.lifetime = command, lifetime
}

func (n *Node) waitUntilReady() *Node {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.lifetime, Timeout)
	defer cancel()
	n.requireSuccess("wait until ready", n.Client.Wait(ctx, api.ConditionReady))
	status, err := n.Client.GetStatus(ctx)
	n.requireSuccess("get status", err)
	n.Address = status.ListenAddress
	return n
}

// Process returns the running daemon's process.
func (n *Node) Process() *os.Process { return n.command.Process }

// IsRunning reports whether the daemon was started and has not exited.
func (n *Node) IsRunning() bool { return n.command != nil && n.lifetime.Err() == nil }

// ReadPeakResidentBytes returns the peak RSS of the daemon's current binary. It requires Linux.
func (n *Node) ReadPeakResidentBytes() (int64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.Process().Pid))
	if err != nil {
		return 0, err
	}
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, err = fmt.Sscan(field, &kibibytes)
	return kibibytes << 10, err
}

// Stop sends SIGTERM and requires exit code 0.
func (n *Node) Stop() {
	n.t.Helper()
	n.requireSuccess("send SIGTERM", n.command.Process.Signal(syscall.SIGTERM))
	select {
	case <-n.lifetime.Done():
	case <-time.After(Timeout):
		n.t.Fatalf("%s is still running %s after SIGTERM", n.Name, Timeout)
	}
	if state := n.command.ProcessState; !state.Success() {
		n.t.Fatalf("%s ended with %s after SIGTERM, expected exit code 0", n.Name, state)
	}
}

// Kill sends SIGKILL, if the daemon is running, and waits for its exit.
func (n *Node) Kill() {
	if n.command != nil {
		_ = n.command.Process.Kill() // Fails only if the process has exited.
		<-n.lifetime.Done()
	}
}

// Destroy kills the daemon and deletes the node directory.
func (n *Node) Destroy() {
	n.t.Helper()
	n.Kill()
	n.requireSuccess("delete directory", os.RemoveAll(n.Directory))
}

// Run calls [Run] with the node's -d flag appended.
func (n *Node) Run(arguments ...string) Result {
	n.t.Helper()
	return Run(n.t, slices.Concat(arguments, []string{"-d", n.Directory})...)
}

// MustRun calls [MustRun] with the node's -d flag appended.
func (n *Node) MustRun(arguments ...string) string {
	n.t.Helper()
	return MustRun(n.t, slices.Concat(arguments, []string{"-d", n.Directory})...)
}

// Send runs "send --json" with arguments and returns its results.
func (n *Node) Send(arguments ...string) []api.File {
	n.t.Helper()
	return DecodeLines[api.File](n.t, n.MustRun(append([]string{"send", "--json"}, arguments...)...))
}

// ListFiles runs "files --json" with arguments and returns its results.
func (n *Node) ListFiles(arguments ...string) []api.File {
	n.t.Helper()
	return DecodeLines[api.File](n.t, n.MustRun(append([]string{"files", "--json"}, arguments...)...))
}

// GetStatus runs "status --json".
func (n *Node) GetStatus() api.Status {
	n.t.Helper()
	return DecodeLines[api.Status](n.t, n.MustRun("status", "--json"))[0]
}

// Wait runs "wait --until condition".
func (n *Node) Wait(condition api.Condition) {
	n.t.Helper()
	n.MustRun("wait", "--until", string(condition))
}

// Connect starts a contact with peer.
func (n *Node) Connect(peer *Node) {
	n.t.Helper()
	n.MustRun("connect", peer.Address)
}

// Disconnect returns once the contact with peer has ended on both sides.
func (n *Node) Disconnect(peer *Node) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	n.requireSuccess("disconnect", errors.Join(n.Client.Disconnect(ctx, peer.Name), peer.Client.Disconnect(ctx, n.Name)))
}

// Visit runs one complete contact with peer: it connects, waits for contact-done and disconnects.
func (n *Node) Visit(peer *Node) {
	n.t.Helper()
	n.Connect(peer)
	n.Wait(api.ConditionContactDone)
	n.Disconnect(peer)
}

// GetDeliveredPath returns where this base, with the default output directory, delivers a station's path.
func (n *Node) GetDeliveredPath(stationName, path string) string {
	return filepath.Join(n.Directory, config.Default().OutputDirectory, stationName, path)
}

// ReadLog returns the output of all runs of the daemon so far.
func (n *Node) ReadLog() string {
	log, _ := os.ReadFile(n.logPath) // A node that never started has no log.
	return string(log)
}

func (n *Node) requireSuccess(operation string, err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatalf("%s: %s: %v", n.Name, operation, err)
	}
}
