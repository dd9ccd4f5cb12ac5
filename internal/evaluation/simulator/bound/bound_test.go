package bound

import (
	"math"
	"slices"
	"testing"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
)

// TestMaxFlowEqualsMinimumCut compares with an enumeration of all cuts.

func TestComputeEarliestArrivals(t *testing.T) {
	s := scenariotest.NewBuilder().
		AddContact(50, 100, "b", "base").AddContact(60, 100, "a", "b").AddContact(100, 100, "station", "a").
		AddContact(180, 10, "station", "lost").AddContact(300, 10, "lost", "base").AddFault(250, "lost", scenario.FaultDestroy, 0, 0).
		AddContact(500, 10, "a", "base").
		AddFile(0, 1).AddFile(120, 1).AddFile(170, 1).AddFile(201, 1).Build()
	if arrivals, expected := ComputeEarliestArrivals(s), []float64{100, 120, 500, math.Inf(1)}; !slices.Equal(arrivals, expected) {
		t.Errorf("ComputeEarliestArrivals = %v, expected %v", arrivals, expected)
	}
}

func TestBoundFollowsCapacity(t *testing.T) {
	// 60 MB can arrive from 1,000 s on, and 140 MB more from 5,000 s on.
	b := New(scenariotest.NewBuilder().AddFile(0, 100).
		AddContact(0, 60, "station", "fast").AddContact(1000, 500, "fast", "base").
		AddContact(0, 500, "station", "slow").AddContact(5000, 140, "slow", "base").Build())
	for name, test := range map[string]struct{ actual, expected float64 }{
		"byte_p50":                 {float64(b.FindByteQuantile(0.5)), 1050},
		"byte_p99":                 {float64(b.FindByteQuantile(0.99)), 5039},
		"sustained load at 2000 s": {b.FindSustainedLoad(2000), 0.6 / 0.99},
		"sustained load at 9000 s": {b.FindSustainedLoad(9000), 2 / 0.99},
	} {
		if test.actual > test.expected*1.0001 || test.actual < test.expected*(1-2*tolerance) {
			t.Errorf("%s = %g, expected %g or slightly less", name, test.actual, test.expected)
		}
	}
	if latency := New(b.scenario.MultiplyLoad(3)).FindByteQuantile(0.99); !latency.IsInfinite() {
		t.Errorf("byte_p99 above the capacity = %s, expected infinite", latency)
	}
}

func TestProtocolBound(t *testing.T) {
	for name, test := range map[string]struct {
		fileMegabytes, quotaMegabytes int64
		rttMilliseconds               float64
		expectedByteP99, expectedP99  scenario.Latency
	}{
		"the first trip carries the file":   {50, 100, 0, 1049.5, 1000},
		"the file exceeds the first window": {70, 100, 0, 5009.3, 5000},
		"the handshake shortens the window": {50, 100, 5000, 5029.5, 5020},
		"the file exceeds the quota":        {50, 30, 0, 5019.5, 1000},
	} {
		s := scenariotest.NewBuilder().AddFile(0, test.fileMegabytes).SetQuota("relay", test.quotaMegabytes).
			AddContact(0, 60, "station", "relay").AddContact(1000, 100, "relay", "base").
			AddContact(4000, 60, "station", "relay").AddContact(5000, 100, "relay", "base").Build()
		for i := range s.Contacts {
			s.Contacts[i].RTTMilliseconds = test.rttMilliseconds
		}
		result := NewForProtocol(s, 4).Measure()
		if result.ByteP99 > test.expectedByteP99 || result.ByteP99 < test.expectedByteP99*(1-2*tolerance) || result.P99 != test.expectedP99 {
			t.Errorf("%s: byte_p99 is %g s and p99 %g s, expected %g s or slightly less, and %g s", name, result.ByteP99, result.P99, test.expectedByteP99, test.expectedP99)
		}
	}
}

func TestMergingDistantNodesOnlyLoosensTheBound(t *testing.T) {
	s := scenariotest.NewBuilder().AddFile(0, 60).AddContact(0, 50, "station", "feeder").AddContact(1000, 40, "feeder", "depot").
		AddContact(2000, 10, "depot", "carrier").AddContact(3000, 100, "carrier", "base").Build()
	merged := *s
	merged.Contacts = mergeDistantNodes(s, s.Contacts, s.Files[0].Station)
	// The whole fleet is limited by the depot's link, and the merged one by the feeder's.
	if whole, local := New(s).CountBytesWithin(4000, 1), New(&merged).CountBytesWithin(4000, 1); whole/1e6 != 10 || local/1e6 != 40 {
		t.Errorf("%d bytes arrive in the whole fleet and %d in the merged one, expected 10 MB and 40 MB", whole, local)
	}
}
