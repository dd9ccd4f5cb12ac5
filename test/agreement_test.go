package test

import (
	"math"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/scenario/scenariotest"
)

// Contacts cut and resume pieces on two legs, and the last file waits for the ack that frees the station's
// quota. There is only one path, so the timing of real processes cannot change what is sent.
func TestSimulatorAgreesWithRealProcesses(t *testing.T) {
	t.Parallel()
	// The quota has room for the first file and the urgent reserve, but not for a parity piece too.
	b := scenariotest.NewBuilder().SetQuota("station", 21).AddFile(0, 20).AddFile(350, 2)
	for start := 0.0; start < 12_000; start += 1000 {
		b.AddContact(start+100, 12, "station", "feeder").AddContact(start+300, 30, "feeder", "carrier").AddContact(start+500, 8, "carrier", "base")
	}
	s := b.Build()
	emulated := emulateScenario(t, s, len(s.Files))
	simulated := clitest.DecodeLines[struct {
		scenario.Result
		RefusedFiles int `json:"refused_files"`
	}](t, clitest.MustRun(t, "simulate", saveEmulatedScenario(t, s), "--json"))[0]

	const sliceSeconds, toleratedBytes = 2.5, 600e3 // the emulator's resolution; a block at each of two cuts
	for name, test := range map[string]struct{ simulated, emulated, tolerance float64 }{
		"refused files":      {float64(simulated.RefusedFiles), float64(emulated.RefusedOffers), 0},
		"byte_p50_s":         {float64(simulated.ByteP50), float64(emulated.ByteP50), sliceSeconds},
		"byte_p99_s":         {float64(simulated.ByteP99), float64(emulated.ByteP99), sliceSeconds},
		"station_link_bytes": {float64(simulated.StationLinkBytes), float64(emulated.StationLinkBytes), toleratedBytes},
		"relay_link_bytes":   {float64(simulated.RelayLinkBytes), float64(emulated.RelayLinkBytes), toleratedBytes},
		"base_link_bytes":    {float64(simulated.BaseLinkBytes), float64(emulated.BaseLinkBytes), toleratedBytes},
	} {
		t.Logf("%s: simulated %.0f, emulated %.0f", name, test.simulated, test.emulated)
		if test.emulated == 0 || math.Abs(test.simulated-test.emulated) > test.tolerance {
			t.Errorf("%s is %.0f in the simulator and %.0f on real processes, expected within %.0f", name, test.simulated, test.emulated, test.tolerance)
		}
	}
}

func TestGrowingFileIsReadableAsSoonAsSimulated(t *testing.T) {
	t.Parallel()
	b := scenariotest.NewBuilder().AddFile(6000, 3)
	for start := 1000.0; start < 12_000; start += 1000 {
		b.AddContact(start, 100, "station", "relay").AddContact(start+400, 100, "relay", "base")
	}
	s := b.Build()
	s.Files[0].GrowthSeconds = 6000
	emulated := emulateScenario(t, s, 1)
	simulated := clitest.DecodeLines[scenario.Result](t, clitest.MustRun(t, "simulate", saveEmulatedScenario(t, s), "--json"))[0]
	if math.Abs(float64(emulated.ReadableP99-simulated.ReadableP99)) > scenario.IncrementSeconds || simulated.ReadableP99 < 1000 {
		t.Errorf("readable_p99_s is %.0f on real processes and %.0f in the simulator, expected both near 1340", emulated.ReadableP99, simulated.ReadableP99)
	}
	if emulated.BaseLinkBytes > 3.3e6 {
		t.Errorf("base_link_bytes = %d, expected the file's 3 MB once", emulated.BaseLinkBytes)
	}
}
