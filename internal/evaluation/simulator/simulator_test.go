package simulator_test

import (
	"math"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
	"courier/internal/evaluation/simulator"
	"courier/internal/scheduler/policy"
)

func runFirstPolicy(t *testing.T, b *scenariotest.Builder) *simulator.Result {
	t.Helper()
	factory, err := policy.Find("first")
	if err != nil {
		t.Fatal(err)
	}
	result, err := simulator.Run(t.Context(), b.Build(), simulator.Options{NewPolicy: factory})
	if err != nil {
		t.Fatal(err)
	}
	if len(result.Violations) > 0 {
		t.Fatalf("violations: %q", result.Violations)
	}
	return result
}

// checkLatency allows one second for control bytes.
func checkLatency(t *testing.T, latency scenario.Latency, expectedSeconds float64) {
	t.Helper()
	if seconds := float64(latency); seconds < expectedSeconds || seconds > expectedSeconds+1 {
		t.Errorf("latency = %g s, expected %g s", seconds, expectedSeconds)
	}
}

// newShuttle returns a relay that meets the station at 0 s, the base at 1,000 s, and so on.
func newShuttle(stationSeconds float64) *scenariotest.Builder {
	b := scenariotest.NewBuilder()
	for start := 0.0; start < 20_000; start += 2000 {
		b.AddContact(start, stationSeconds, "station", "relay").AddContact(start+1000, 100, "relay", "base")
	}
	return b
}

func TestLinksChargeTimeAndBytes(t *testing.T) {
	result := runFirstPolicy(t, newShuttle(100).AddFile(30, 16))
	checkLatency(t, result.P99, 1016-30)
	if result.StationLinkBytes/1e5 != 160 || result.BaseLinkBytes/1e5 != 160 || result.RelayLinkBytes != 0 {
		t.Errorf("traffic = %+v, expected 16.0 MB at the station and at the base", result.Traffic)
	}
	if p := result.Payload; p.FirstCopy+p.Delivery+result.ControlBytes != result.LinkBytes() || result.ControlBytes == 0 {
		t.Errorf("payload %+v and control do not sum to the traffic %+v", p, result.Traffic)
	}
}

func TestRoundTripBytesAreThoseThatMissedTheFirstTrip(t *testing.T) {
	if result := runFirstPolicy(t, newShuttle(10).AddFile(500, 8).AddFile(501, 5)); result.RoundTripBytes != 5e6 {
		t.Errorf("%d bytes waited for a round trip, expected the 5 MB that did not fit the window", result.RoundTripBytes)
	}
}

func TestCutPiecesAreResumed(t *testing.T) {
	// Pieces have 5 MB and a window moves 9 MB, so without resuming, the file needs 16 windows instead of 10.
	if result := runFirstPolicy(t, newShuttle(9).AddFile(0, 80)); result.DeliveredFiles != 1 || result.StationLinkBytes > 83e6 {
		t.Errorf("delivered %d files with %d station link bytes, expected 1 with at most 83 MB", result.DeliveredFiles, result.StationLinkBytes)
	}
}

func TestOverlappingContactsForward(t *testing.T) {
	b := scenariotest.NewBuilder().AddContact(0, 900, "station", "relay").AddContact(0, 900, "relay", "base").AddFile(500, 16)
	if latency := runFirstPolicy(t, b).P99; latency < 16 || latency > 52 {
		t.Errorf("latency = %s, expected at most two transfers of 16 s and two wake-ups of 10 s", latency)
	}
}

func TestRefusedFileIsOfferedAgain(t *testing.T) {
	// The first file's ack frees the quota at 2,000 s; the second is accepted at 2,400 s and leaves at 4,000 s.
	result := runFirstPolicy(t, newShuttle(100).SetQuota("station", 20).AddFile(0, 16).AddFile(0, 16))
	checkLatency(t, result.P99, 5016)
	if result.RefusedFiles != 1 {
		t.Errorf("RefusedFiles = %d, expected 1", result.RefusedFiles)
	}
}

func TestFaults(t *testing.T) {
	for name, test := range map[string]struct {
		seconds                                 float64
		node                                    string
		kind                                    scenario.FaultKind
		durationSeconds, value, expectedSeconds float64
	}{
		"destroyed relay":                  {500, "relay", scenario.FaultDestroy, 0, 0, math.Inf(1)},
		"crash keeps the pieces":           {500, "relay", scenario.FaultCrash, 10, 0, 1016},
		"pause interrupts the transfer":    {1008, "base", scenario.FaultPause, 50, 0, 1066},
		"wipe needs another trip":          {500, "relay", scenario.FaultWipe, 10, 0, 3016},
		"wiped station loses the source":   {5, "station", scenario.FaultWipe, 10, 0, math.Inf(1)},
		"wiped base keeps staged pieces":   {1008, "base", scenario.FaultWipe, 10, 0, 1026},
		"rollback to after the transfer":   {500, "relay", scenario.FaultRollback, 10, 100, 1016},
		"rollback to before the transfer":  {500, "relay", scenario.FaultRollback, 10, 500, 3016},
		"corruption costs one piece":       {500, "relay", scenario.FaultCorrupt, 0, 1, 3001},
		"clock skew costs nothing":         {0, "station", scenario.FaultClockSkew, 0, -1e9, 1016},
		"full disk postpones the delivery": {900, "base", scenario.FaultDiskFull, 1000, 0, 3016},
	} {
		t.Run(name, func(t *testing.T) {
			b := newShuttle(100).AddFile(0, 16).AddFault(test.seconds, test.node, test.kind, test.durationSeconds, test.value)
			checkLatency(t, runFirstPolicy(t, b).P99, test.expectedSeconds)
		})
	}
}

func TestAckStaysSmallAfterStationRestarts(t *testing.T) {
	b := scenariotest.NewBuilder().AddContact(2000, 2000, "station", "base")
	for seconds := 0.0; seconds < 1000; seconds++ {
		b.AddFile(seconds, 1).AddFault(seconds+0.5, "station", scenario.FaultCrash, 0, 0)
	}
	result := runFirstPolicy(t, b)
	t.Logf("the ack has %d bytes", result.MaxAckBytes)
	if result.DeliveredFiles != 1000 || result.MaxAckBytes < 4000 || result.MaxAckBytes >= 8000 {
		t.Errorf("delivered %d files with an ack of %d bytes, expected 1000 files and 4 to 8 kB", result.DeliveredFiles, result.MaxAckBytes)
	}
}
