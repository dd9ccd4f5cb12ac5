package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"courier/internal/cli/clitest"
	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/scenario"
	"courier/internal/scheduler/bundling"
)

// The node indexes of a shuttle scenario.
const (
	shuttleBase = iota
	shuttleStation
	shuttleRelay // the first of three
)

// newShuttleScenario returns a fleet whose three relays meet the station at 1000, 2000 and 3000 s
// of every hour and the base 500 s later, for 100 s and at most 1 MB each time.
func newShuttleScenario(hourCount int, fileSizes ...int64) *scenario.Scenario {
	s := &scenario.Scenario{Nodes: []scenario.Node{
		{Name: "base", Role: scenario.RoleBase, DiskBytes: 1e9},
		{Name: "station", Role: scenario.RoleStation, DiskBytes: 1e9},
	}}
	for number := range 3 {
		s.Nodes = append(s.Nodes, scenario.Node{Name: fmt.Sprint("relay-", number), Role: scenario.RoleRelay, DiskBytes: 1e9})
		for hour := range hourCount {
			for leg, peer := range []int{shuttleStation, shuttleBase} {
				start := float64(hour*3600 + (number+1)*1000 + leg*500)
				s.Contacts = append(s.Contacts, scenario.Contact{
					StartSeconds: start, EndSeconds: start + 100, NodeA: peer, NodeB: shuttleRelay + number, MbitPerSecond: 0.08,
				})
			}
		}
	}
	for index, sizeBytes := range fileSizes {
		s.Files = append(s.Files, scenario.File{
			Station: shuttleStation, Path: fmt.Sprint("data/", index), SizeBytes: sizeBytes,
			Content: scenario.ContentTrace, Priority: scenario.PriorityNormal, LossTolerance: 1,
		})
	}
	return s
}

func saveEmulatedScenario(t *testing.T, s *scenario.Scenario) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "scenario")
	s.Sort()
	if err := s.Save(directory); err != nil {
		t.Fatal(err)
	}
	return directory
}

// emulateScenario fails the test on a violation, or unless expectedCount files are delivered.
func emulateScenario(t *testing.T, s *scenario.Scenario, expectedCount int, flags ...string) emulator.Result {
	t.Helper()
	arguments := []string{"emulate", saveEmulatedScenario(t, s), "--output-directory", t.TempDir(), "--keep-delivered=false", "--json"}
	result := clitest.DecodeLines[emulator.Result](t, clitest.MustRun(t, append(arguments, flags...)...))[0]
	if result.DeliveredFiles != expectedCount {
		t.Fatalf("%d files were delivered, expected %d: %+v", result.DeliveredFiles, expectedCount, result)
	}
	return result
}

func TestDemoCarriesADirectoryThroughLossAndRepair(t *testing.T) {
	source, output := t.TempDir(), t.TempDir()
	for path, sizeBytes := range map[string]int64{"empty": 0, "a b/é.txt": 100, "a b/large": 3e6} {
		clitest.WriteRandomFile(t, filepath.Join(source, path), sizeBytes)
	}
	stdout := clitest.MustRun(t, "demo", source, "--output-directory", output)
	for _, expected := range []string{"LOSS", "REPAIR", "SHA-256 verified (3/3)", "Delivered 3 of 3 files"} {
		if !strings.Contains(stdout, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, stdout)
		}
	}
	clitest.CompareTrees(t, filepath.Join(output, "nodes/kessock/delivered/govan"), source)
}

func TestEmulatedContactCarriesRateTimesDuration(t *testing.T) {
	s := newShuttleScenario(1, 20e6)
	// The second relay misses half of its contact, so the station's links carry 2.5 MB.
	s.Faults = []scenario.Fault{{TimeSeconds: 2025, Node: shuttleRelay + 1, Kind: scenario.FaultPause, DurationSeconds: 50}}
	if result := emulateScenario(t, s, 0); result.StationLinkBytes > 2.5e6 || result.StationLinkBytes < 2.45e6 {
		t.Errorf("station_link_bytes = %d, expected 2.45 to 2.5 MB", result.StationLinkBytes)
	}
}

func TestEmulatedRelayKeepsBundlesAfterACrashAndAnotherAck(t *testing.T) {
	s := newShuttleScenario(1, slices.Repeat([]int64{100}, 2*bundling.NewPolicy().MaxSingleCount)...)
	for index := 1; index < len(s.Files); index++ {
		s.Files[index].TimeSeconds = 1700 // The first relay has the ack of the first file, and the second takes the others.
	}
	s.Contacts = append(s.Contacts, scenario.Contact{StartSeconds: 2200, EndSeconds: 2300, NodeA: shuttleRelay, NodeB: shuttleRelay + 1, MbitPerSecond: 0.08})
	// Each fault makes the emulator list its node: the relay's pieces before and after that ack, and then the station's bundles.
	s.Faults = []scenario.Fault{
		{TimeSeconds: 2150, Node: shuttleRelay + 1, Kind: scenario.FaultCrash, DurationSeconds: 5},
		{TimeSeconds: 2350, Node: shuttleRelay + 1, Kind: scenario.FaultCrash, DurationSeconds: 5},
		{TimeSeconds: 2400, Node: shuttleStation, Kind: scenario.FaultCrash, DurationSeconds: 5},
	}
	emulateScenario(t, s, len(s.Files))
}

func TestEmulatorDeliversDespiteEveryFault(t *testing.T) {
	s := newShuttleScenario(240, 0, 1, 300e3, 900e3, 2e6)
	s.Faults = []scenario.Fault{
		{TimeSeconds: 0, Node: shuttleRelay + 2, Kind: scenario.FaultClockSkew, Value: -1e8},
		{TimeSeconds: 1050, Node: shuttleStation, Kind: scenario.FaultCrash, DurationSeconds: 5},
		{TimeSeconds: 1200, Node: shuttleRelay, Kind: scenario.FaultCorrupt, Value: 3},
		{TimeSeconds: 2200, Node: shuttleRelay + 1, Kind: scenario.FaultDestroy},
		{TimeSeconds: 3050, Node: shuttleRelay + 2, Kind: scenario.FaultPause, DurationSeconds: 20},
		{TimeSeconds: 3525, Node: shuttleBase, Kind: scenario.FaultDiskFull, DurationSeconds: 600},
		{TimeSeconds: 4800, Node: shuttleRelay, Kind: scenario.FaultWipe, DurationSeconds: 60},
		{TimeSeconds: 6800, Node: shuttleRelay + 2, Kind: scenario.FaultRollback, DurationSeconds: 60, Value: 3000},
		{TimeSeconds: 9000, Node: shuttleBase, Kind: scenario.FaultRollback, DurationSeconds: 60, Value: 5000},
	}
	result := emulateScenario(t, s, len(s.Files))
	if result.FaultCount != len(s.Faults) || result.EmptiedNodes < 3 {
		t.Errorf("fault_count = %d and emptied_nodes = %d, expected %d and at least 3", result.FaultCount, result.EmptiedNodes, len(s.Faults))
	}
}

func TestEmulatorOffersRefusedFilesAgain(t *testing.T) {
	s := newShuttleScenario(24, 100e3, 100e3, 100e3, 100e3, 100e3)
	s.Nodes[shuttleStation].DiskBytes = 450e3
	for index := range s.Files {
		s.Files[index].Content = scenario.ContentRandom // the quota counts compressed bytes
	}
	if result := emulateScenario(t, s, len(s.Files)); result.RefusedOffers == 0 {
		t.Error("refused_offers = 0, expected at least 1")
	}
}

func TestEmulatorFindsAFileWhosePathIsTaken(t *testing.T) {
	s := newShuttleScenario(2, 10, 20)
	s.Files[1].Path = s.Files[0].Path + "/below"
	emulateScenario(t, s, 2, "--keep-delivered")
}

func TestEmulatedContentHasTheStatedCompressionRatio(t *testing.T) {
	s := newShuttleScenario(2, 2e6)
	s.Files[0].Content, s.Files[0].CompressionRatio = scenario.ContentRandom, 2.5
	if result := emulateScenario(t, s, 1); result.BaseLinkBytes < 800e3 || result.BaseLinkBytes > 880e3 {
		t.Errorf("base_link_bytes = %d, expected 800 to 880 kB", result.BaseLinkBytes)
	}
}

func TestEmulatorOffersACorpusUnscaled(t *testing.T) {
	corpus := t.TempDir()
	for path, sizeBytes := range map[string]int64{"a": 10, "b/c": 2000, "b/d": 30_000} {
		clitest.WriteRandomFile(t, filepath.Join(corpus, path), sizeBytes)
	}
	if result := emulateScenario(t, newShuttleScenario(2, 5, 5), 3, "--corpus", corpus, "--scale", "0.5"); result.DeliveredBytes != 32_010 {
		t.Errorf("delivered_bytes = %d, expected 32010", result.DeliveredBytes)
	}
}

func TestEmulatorRunsInRealTime(t *testing.T) {
	s := newShuttleScenario(0, 1e6)
	s.Contacts = []scenario.Contact{{EndSeconds: 600, NodeA: shuttleStation, NodeB: shuttleBase, MbitPerSecond: 16, RTTMilliseconds: 10}}
	emulateScenario(t, s, 1, "--real-time")
}

func TestEmulatorKeepsAnExistingOutputDirectory(t *testing.T) {
	output := filepath.Dir(clitest.WriteRandomFile(t, filepath.Join(t.TempDir(), "results"), 1))
	result := clitest.Run(t, "emulate", saveEmulatedScenario(t, newShuttleScenario(1, 1)), "--output-directory", output)
	_, err := os.Stat(filepath.Join(output, "nodes"))
	if result.ExitCode != 1 || !strings.Contains(result.Stderr, "not empty") || !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("emulate returned %+v and nodes/ gives %v, expected a refusal that creates nothing", result, err)
	}
}

// listProcessStates returns the state letter of each process whose arguments contain text.
func listProcessStates(t *testing.T, text string) (states string) {
	t.Helper()
	listing, err := exec.CommandContext(t.Context(), "ps", "-Awwo", "stat=,args=").Output()
	if err != nil {
		t.Skipf("ps is unavailable: %v", err)
	}
	for line := range strings.Lines(string(listing)) {
		if strings.Contains(line, text) {
			states += line[:1]
		}
	}
	return states
}

func TestNoDaemonOutlivesTheEmulator(t *testing.T) {
	s := newShuttleScenario(1, 1)
	s.Faults = []scenario.Fault{{Node: shuttleRelay, Kind: scenario.FaultPause, DurationSeconds: 600}}
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			output := t.TempDir()
			command := exec.CommandContext(t.Context(), clitest.GetBinary(t),
				"emulate", saveEmulatedScenario(t, s), "--output-directory", output, "--real-time")
			if err := command.Start(); err != nil {
				t.Fatal(err)
			}
			nodes := filepath.Join(output, "nodes")
			clitest.WaitUntil(t, "a relay is paused", func() bool { return strings.Contains(listProcessStates(t, nodes), "T") })
			if err := command.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if command.Wait() == nil {
				t.Error("the emulator exited with 0, expected a failure")
			}
			clitest.WaitUntil(t, "all daemons have exited", func() bool { return listProcessStates(t, nodes) == "" })
		})
	}
}
