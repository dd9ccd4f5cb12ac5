// Package test checks the courier binary from outside: real processes, sockets and files.
package test

import (
	"strings"
	"testing"

	"courier/internal/base/uploader/uploadertest"
	"courier/internal/cli/clitest"
)

func TestMain(m *testing.M) {
	uploadertest.SetEnvironment()
	clitest.Main(m)
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireExit checks a command's exit code and a part of its standard error.
func requireExit(t *testing.T, result clitest.Result, expectedCode int, expectedStderr string) {
	t.Helper()
	if result.ExitCode != expectedCode || !strings.Contains(result.Stderr, expectedStderr) {
		t.Fatalf("exit code %d with stderr %q, expected %d with %q", result.ExitCode, result.Stderr, expectedCode, expectedStderr)
	}
}

// startChain starts a station, a relay and a base that are not connected.
func startChain(t *testing.T, stationInitFlags ...string) (station, relay, base *clitest.Node) {
	t.Helper()
	fleet := clitest.NewFleet(t)
	return fleet.AddNode("station", "station", stationInitFlags...).Start(), fleet.AddNode("relay", "relay").Start(), fleet.Base.Start()
}

// makeRoundTrip carries pieces from station to base, and the ack back.
func makeRoundTrip(relay, station, base *clitest.Node) {
	relay.Visit(station)
	relay.Visit(base)
	relay.Visit(station)
}
