package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"courier/internal/cli/clitest"
)

func TestStagedFileObeysALaterRevocation(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	_, validID := sendRandomFile(t, station, "valid")
	station.Visit(base)
	source, laterID := sendRandomFile(t, station, "later")
	outputDirectory, movedDirectory := base.GetDeliveredPath("", ""), filepath.Join(base.Directory, "moved")
	requireSuccess(t, os.Rename(outputDirectory, movedDirectory))
	station.Connect(base)
	clitest.WaitUntil(t, "the delivery fails", func() bool { return strings.Contains(base.ReadLog(), "delivery failed") })
	station.Stop()
	base.MustRun("revoke", "station", "--fleet", testFleet.Directory, "--last-valid-file", validID)
	testFleet.AddNode("station", "station", "--replace").Start().Connect(base)
	clitest.WaitUntil(t, "the base knows the new key", func() bool { return len(base.GetStatus().Contacts) > 0 })
	base.Stop()
	requireSuccess(t, os.Rename(movedDirectory, outputDirectory))
	base.Start()
	isDelivered := func() bool {
		_, err := os.Stat(base.GetDeliveredPath("station", "later"))
		return err == nil
	}
	if time.Sleep(3 * time.Second); isDelivered() {
		t.Fatal("the base has delivered a file beyond the cut-off")
	}
	base.MustRun("revoke", "station", "--fleet", testFleet.Directory, "--generation", "1", "--last-valid-file", laterID)
	clitest.WaitUntil(t, "the later cut-off releases the staged file", isDelivered)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "later"), source)
}

func TestRevocationUndoesTheExpiryOfAStolenStation(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	relay := startRelays(testFleet, 1)[0]
	source, id := sendRandomFile(t, station, "event")
	relay.Visit(station)
	station.MustRun("expire", "--yes", id)
	station.Visit(base)
	base.MustRun("revoke", "station", "--fleet", testFleet.Directory, "--last-valid-file", id)
	relay.Visit(base)
	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event"), source)
	clitest.WaitUntil(t, "the relay is empty", func() bool { return relay.GetStatus().UsedBytes == 0 })
}
