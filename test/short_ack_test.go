package test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

func TestShortAckFitsTheModem(t *testing.T) {
	x := newRestoreTest(t)
	for run := range 12 { // each run adds a range of IDs
		x.sendText(fmt.Sprint("event-", run), "1")
		x.station.Stop()
		x.station.Start()
	}
	x.station.Visit(x.base)
	export := func(flags ...string) clitest.Result {
		return x.base.Run(append([]string{"ack", "export", "station"}, flags...)...)
	}
	if defaultBytes, iridiumBytes := len(export().Stdout), len(export("--max-bytes", "270").Stdout); defaultBytes == 0 || defaultBytes > 233 || iridiumBytes <= 233 || iridiumBytes > 270 {
		t.Errorf("the message has %d bytes by default and %d with --max-bytes 270, expected 1 to 233 and 234 to 270", defaultBytes, iridiumBytes)
	}
	if result := export("--max-bytes", "100"); result.ExitCode != 1 || result.Stdout != "" || !strings.Contains(result.Stderr, "no room") {
		t.Errorf("--max-bytes 100 gave %+v, expected an error and no message", result)
	}
}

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
	other := x.fleet.AddNode("other", "station").Start()
	x.truck.Visit(other)
	if _, err := api.ImportAckEndpoint.Call(t.Context(), other.Client, []byte(message)); err == nil || !strings.Contains(err.Error(), "is for the station") {
		t.Errorf("the import at another station returned %v, expected a refusal", err)
	}
	x.sendText("later", "2")
	x.runRoundTrip() // returns the short ack to the base, which must not take it for another base's
	x.expectOutput(x.base, map[string]string{"event": "1", "later": "2"})
}
