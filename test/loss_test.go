package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/cli/clitest"
	"courier/internal/fleet"
)

// startRelays starts relays that have each visited the base, so that the station counts them as holders.
func startRelays(testFleet *clitest.Fleet, count int) []*clitest.Node {
	relays := make([]*clitest.Node, count)
	for index := range relays {
		relays[index] = testFleet.AddNode(fmt.Sprintf("relay-%d", index), "relay").Start()
		relays[index].Visit(testFleet.Base)
	}
	return relays
}

// visitUntilProtected returns the relays that visited station before its only file became protected.
func visitUntilProtected(t *testing.T, station *clitest.Node, relays []*clitest.Node) []*clitest.Node {
	t.Helper()
	for index, relay := range relays {
		relay.Visit(station)
		if station.ListFiles()[0].State == fleet.FileProtected {
			return relays[:index+1]
		}
	}
	t.Fatalf("the file is not protected after %d visits: %+v", len(relays), station.ListFiles())
	return nil
}

// startCopy starts a copy of a stopped node.
func startCopy(t *testing.T, original *clitest.Node) *clitest.Node {
	t.Helper()
	directory := filepath.Join(t.TempDir(), original.Name)
	requireSuccess(t, os.CopyFS(directory, os.DirFS(original.Directory)))
	return clitest.OpenNode(t, original.Name, directory).Start()
}

func TestProtectedFileSurvivesLossOfStationAndAnyTwoHolders(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	testFleet.Base.Start()
	station := testFleet.AddNode("station", "station").Start()
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "event.mseed"), 4_500_000)
	station.Send("--loss-tolerance", "2", source)
	holders := visitUntilProtected(t, station, startRelays(testFleet, 6))
	station.Destroy()
	testFleet.Base.Kill()
	for _, holder := range holders {
		holder.Kill()
	}
	if len(holders) < 3 {
		t.Fatalf("protected with %d holders, expected at least 3", len(holders))
	}

	for second := range holders {
		for first := range second {
			t.Run(fmt.Sprintf("without relays %d and %d", first, second), func(t *testing.T) {
				base := startCopy(t, testFleet.Base)
				// A copy cannot tell what the original has delivered, and the station will never answer.
				base.MustRun("confirm", "--accept-versions")
				for index, holder := range holders {
					if index != first && index != second {
						startCopy(t, holder).Visit(base)
					}
				}
				clitest.CompareTrees(t, base.GetDeliveredPath("station", "event.mseed"), source)
			})
		}
	}
}

func TestStationRepairsLossOfEveryHolder(t *testing.T) {
	t.Parallel()
	testFleet := clitest.NewFleet(t)
	base, station := testFleet.Base.Start(), testFleet.AddNode("station", "station").Start()
	source := clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "event.mseed"), 4_500_000)
	station.Send(source)
	relays := startRelays(testFleet, 7)
	survivor := relays[0]
	for _, holder := range visitUntilProtected(t, station, relays[1:]) {
		holder.Destroy()
	}

	for range 20 {
		if makeRoundTrip(survivor, station, base); station.GetStatus().PendingFiles == 0 {
			break
		}
	}

	clitest.CompareTrees(t, base.GetDeliveredPath("station", "event.mseed"), source)
	if files := station.ListFiles("--state", "delivered"); !slices.ContainsFunc(files, func(file api.File) bool { return file.Path == "event.mseed" }) {
		t.Errorf("delivered files at the station = %+v, expected event.mseed", files)
	}
}
