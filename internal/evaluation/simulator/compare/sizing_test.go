package compare_test

import (
	"fmt"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator/compare"
)

// newTwoStageFleet offers 10 MB every 1000 s, and has one contact of the given seconds on each leg in that time.
func newTwoStageFleet(stationSeconds, relaySeconds, baseSeconds float64) *scenariotest.Builder {
	b := scenariotest.NewBuilder()
	for start := 0.0; start < 30_000; start += 1000 {
		if start < 6000 {
			b.AddFile(start, 10)
		}
		b.AddContact(start+100, stationSeconds, "station", "feeder").AddContact(start+300, relaySeconds, "feeder", "carrier").
			AddContact(start+500, baseSeconds, "carrier", "base")
	}
	return b
}

func sizeFleet(t *testing.T, b *scenariotest.Builder) *compare.Sizing {
	t.Helper()
	comparison, err := compare.Runner{}.ComparePolicies(t.Context(), b.Build(), []string{"epidemic:order=oldest"}, 2, func(*compare.Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	return comparison.Sizing
}

func TestSizingNamesTheBottleneck(t *testing.T) {
	for expected, fleet := range map[string]*scenariotest.Builder{
		"is the link rate at the stations":           newTwoStageFleet(6, 30, 30),
		"is the link rate between relays":            newTwoStageFleet(30, 6, 30),
		"at the base: doubling it takes byte_p99":    newTwoStageFleet(30, 30, 6),
		"base: doubling it takes the delivered byte": newTwoStageFleet(30, 30, 1),
		"is the disk of the relays":                  newTwoStageFleet(30, 30, 30).SetQuota("feeder", 13),
		"is the disk of the stations":                newTwoStageFleet(30, 30, 30).SetQuota("station", 13),
		"No single link or disk":                     newTwoStageFleet(6, 6, 6),
		"how often and how fast":                     newTwoStageFleet(30, 30, 30),
	} {
		if text := sizeFleet(t, fleet).DescribeBottleneck(); !strings.Contains(text, expected) {
			t.Errorf("DescribeBottleneck = %q, expected %q", text, expected)
		}
	}
}

func TestSizingGivesTheDiskThatAnAckLagNeeds(t *testing.T) {
	// An ack reaches the feeder one trip after the delivery, and the station two.
	const expected = "[[disk of quota needed] [station 13 MB 30 MB] [relay 1.0 TB 20 MB] [base 1.0 TB 10 MB, and 60 MB for the delivered files]]"
	if table := fmt.Sprint(sizeFleet(t, newTwoStageFleet(30, 30, 30).SetQuota("station", 13)).BuildDiskTable()); table != expected {
		t.Errorf("BuildDiskTable = %s, expected %s", table, expected)
	}
}

func TestGrowingFileTravelsOnceAndCompressed(t *testing.T) {
	s := newTwoStageFleet(30, 30, 30).Build()
	s.Files = s.Files[:1]
	s.Files[0].TimeSeconds, s.Files[0].GrowthSeconds, s.Files[0].CompressionRatio = 10_000, 10_000, 2
	// A byte waits up to 1000 s for the feeder, and then travels for 400 s.
	outcome := runPolicy(t, compare.Runner{}, s, "epidemic")
	isNear := func(latency, expected scenario.Latency) bool { return latency >= expected && latency < expected+5 }
	if !isNear(outcome.ReadableP99, 1390) || !isNear(outcome.ByteP99, 500) {
		t.Errorf("readable_p99 is %.0f s and byte_p99 %.0f s, expected 1390 s and 500 s", outcome.ReadableP99, outcome.ByteP99)
	}
	if outcome.DeliveredFiles != 1 || outcome.DeliveredBytes != 10e6 || outcome.Payload.Delivery/1e5 != 50 {
		t.Errorf("%d files of %d bytes arrived as %d bytes, expected 1 of 10 MB as 5 MB", outcome.DeliveredFiles, outcome.DeliveredBytes, outcome.Payload.Delivery)
	}
	s.Contacts = s.Contacts[:15]
	if latency := runPolicy(t, compare.Runner{}, s, "epidemic").ReadableP99; !latency.IsInfinite() {
		t.Errorf("with contacts for half of the file readable_p99 is %s, expected infinite", latency)
	}
}
