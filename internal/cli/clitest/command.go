// Package clitest runs the real courier binary for process-level tests. Nodes
// listen on loopback only, with discovery disabled, and end with their test.
package clitest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// Timeout bounds each command and each wait. It detects a hang; it is not a performance limit.
const Timeout = 3 * time.Minute

var binaryDirectory string

var buildBinary = sync.OnceValues(func() (string, error) {
	if binaryDirectory == "" {
		return "", errors.New("the package's TestMain must call clitest.Main")
	}
	path := filepath.Join(binaryDirectory, "courier")
	if prebuilt := os.Getenv("COURIER_TEST_BINARY"); prebuilt != "" {
		return path, os.Symlink(prebuilt, path)
	}
	if output, err := exec.Command("go", "build", "-o", path, "courier/cmd/courier").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build courier: %w\n%s", err, output)
	}
	return path, nil
})

// Main runs the tests of a package from its TestMain, and then deletes the binary.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "courier-binary-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// GetBinary returns the path of the binary, which it builds on first use. The
// environment variable COURIER_TEST_BINARY selects a prebuilt one by its absolute path.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Result is the outcome of one command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// Run runs courier with arguments until it exits.
func Run(t testing.TB, arguments ...string) Result {
	t.Helper()
	binary := GetBinary(t)
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		t.Fatalf("courier %q: %v\n%s", arguments, errors.Join(err, ctx.Err()), &stderr)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// MustRun returns the standard output of a command, and fails the test unless it exits with 0.
func MustRun(t testing.TB, arguments ...string) string {
	t.Helper()
	result := Run(t, arguments...)
	if result.ExitCode != 0 {
		t.Fatalf("courier %q: exit code %d\n%s", arguments, result.ExitCode, result.Stderr)
	}
	return result.Stdout
}

// DecodeLines parses output that has one JSON value per line.
func DecodeLines[T any](t testing.TB, output string) []T {
	t.Helper()
	var values []T
	for line := range strings.Lines(output) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil {
			t.Fatalf("decode output line %q: %v", line, err)
		}
		values = append(values, value)
	}
	return values
}

// WaitUntil polls isMet, and fails the test with description after [Timeout].
func WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isMet(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", Timeout, description)
		}
	}
}
