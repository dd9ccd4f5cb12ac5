package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
)

func TestSendWorksWithFewDescriptors(t *testing.T) {
	t.Parallel()
	const fileCount = 600
	station, source := clitest.NewFleet(t).AddNode("station", "station"), t.TempDir()
	daemon := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 64 && exec "$@"`, "sh",
		clitest.GetBinary(t), "run", "-d", station.Directory, "--listen", clitest.NewListenAddress(), "--no-discovery")
	requireSuccess(t, daemon.Start())
	t.Cleanup(func() { _ = daemon.Wait() }) // The end of the test kills it.
	station.Wait(api.ConditionReady)
	for index := range fileCount {
		clitest.WriteRandomFile(t, filepath.Join(source, fmt.Sprint(index)), 100)
	}
	if files := station.Send(source); len(files) != fileCount {
		t.Errorf("%d files were accepted, expected %d", len(files), fileCount)
	}
}
