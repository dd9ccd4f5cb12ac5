package baseline_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/evaluation/simulator/baseline"
	"courier/internal/format/manifest"
)

func runBaseline(t *testing.T, text string, b *scenariotest.Builder) *simulator.Result {
	t.Helper()
	variant, err := baseline.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	result, err := simulator.Run(t.Context(), b.Build(), simulator.Options{NewPolicy: variant.NewFactory()})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// TestCopyCounts has 8 relays meet the station an hour apart. Each then meets one further relay.
// Only the 8 have ever met the base.
func TestCopyCounts(t *testing.T) {
	const fileMegabytes = 16
	pieceBytes := manifest.Header{SizeBytes: fileMegabytes * 1e6, K: manifest.DefaultK, BlockBytes: manifest.DefaultBlockBytes}.PieceBytes()
	b := scenariotest.NewBuilder().AddFile(0, fileMegabytes)
	for hour := 1.0; hour <= 8; hour++ {
		relay := fmt.Sprint("relay-", hour)
		b.AddContact(hour*scenario.Hour-200, 100, relay, "base").AddContact(hour*scenario.Hour, 100, "station", relay).
			AddContact(hour*scenario.Hour+200, 100, relay, "second-"+relay)
	}
	for text, expectedCopies := range map[string][2]float64{ // from the station, and between relays
		"custody":                           {1, 0},
		"custody:resend_hours=2.5":          {3, 0},
		"fixed-code:expansion=1.5,shares=4": {1.5, 0},
		"fixed-code:expansion=2,shares=32":  {0.5, 0},
		"spray:copies=8":                    {3, 2},
		"spray:copies=2,resend_hours=2.5":   {3, 0},
		"epidemic":                          {8, 8},
		"maxprop":                           {8, 8},
		"prophet":                           {8, 0},
	} {
		result := runBaseline(t, text, b)
		countCopies := func(linkBytes int64) float64 {
			return math.Round(float64(linkBytes)/float64(pieceBytes)) / manifest.DefaultK
		}
		if copies := [2]float64{countCopies(result.StationLinkBytes), countCopies(result.RelayLinkBytes)}; copies != expectedCopies {
			t.Errorf("%s made %v copies, expected %v", text, copies, expectedCopies)
		}
	}
}

// TestEpidemicOrder has two relays that can each carry one of two files.
func TestEpidemicOrder(t *testing.T) {
	b := scenariotest.NewBuilder().AddFile(0, 16).AddFile(1, 16).
		AddContact(100, 17, "station", "a").AddContact(200, 17, "station", "b").AddContact(300, 50, "a", "base").AddContact(400, 50, "b", "base")
	for order, expectedCount := range map[string]int{"oldest": 1, "least-sent": 2} {
		if count := runBaseline(t, "epidemic:order="+order, b).DeliveredFiles; count != expectedCount {
			t.Errorf("order %s delivered %d files, expected %d", order, count, expectedCount)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for text, expectedError := range map[string]string{
		"flood":              `unknown baseline "flood"`,
		"spray:tokens=2":     `no parameter "tokens"`,
		"spray:copies=NaN":   `copies is "NaN", expected a number from 1`,
		"epidemic:order=new": "expected one of least-sent",
	} {
		if _, err := baseline.Parse(text); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("Parse(%q) returned %v, expected %q", text, err, expectedError)
		}
	}
}
