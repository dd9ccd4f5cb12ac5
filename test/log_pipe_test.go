package test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"courier/internal/cli/clitest"
)

func TestNodeSurvivesAClosedLogPipe(t *testing.T) {
	t.Parallel()
	base := clitest.NewFleet(t).Base
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer writer.Close()
	requireSuccess(t, reader.Close())
	command := exec.CommandContext(t.Context(), clitest.GetBinary(t), "run", "-d", base.Directory, "--listen", "127.0.0.1:0", "--no-discovery", "--status-listen", "")
	command.Stdout, command.Stderr = writer, writer
	requireSuccess(t, command.Start())
	base.MustRun("wait", "--until", "ready", "--timeout", "60s")
	requireSuccess(t, command.Process.Signal(syscall.SIGTERM))
	requireSuccess(t, command.Wait())
}
