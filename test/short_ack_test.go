package test

import (
	"os/exec"
	"strings"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

func TestShortAckReachesAStationWithoutARelay(t *testing.T) {
	x := newRestoreTest(t)
	_, id := x.sendText("event", "1")
	earlier := x.base.MustRun("ack", "export", "station")
	x.truck.Visit(x.station)
	x.truck.Visit(x.base)
	message := x.base.MustRun("ack", "export", "station")
	damaged := []byte(message)
	damaged[len(damaged)-1] ^= 1
	for _, step := range []struct {
		message, expectedText string
		expectedState         fleet.FileState
	}{
		{message[:100], "malformed", fleet.FileAccepted},
		{string(damaged), "damaged", fleet.FileAccepted},
		{message, "1 file", fleet.FileDelivered},
		{message, "0 files", fleet.FileDelivered},
		{earlier, "0 files", fleet.FileDelivered},
	} {
		command := exec.Command(clitest.GetBinary(t), "ack", "import", "-d", x.station.Directory)
		command.Stdin = strings.NewReader(step.message)
		output, err := command.CombinedOutput()
		if !strings.Contains(string(output), step.expectedText) || (err == nil) != (step.expectedState == fleet.FileDelivered) {
			t.Errorf("import printed %q, %v, expected %q", output, err, step.expectedText)
		}
		expectFileState(t, x.station, id, step.expectedState)
	}
	x.sendText("later", "2")
	x.runRoundTrip() // returns the short ack to the base, which must not take it for another base's
	x.expectOutput(x.base, map[string]string{"event": "1", "later": "2"})
}
