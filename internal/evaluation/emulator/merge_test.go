package emulator

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/emulator/report"
	"courier/internal/evaluation/scenario"
)

// recordedRun is a run at speed 10 whose nodes base, station and relay are on machines 0, 1 and 2.
type recordedRun struct {
	scenario *scenario.Scenario
	events   []audit.Event
	samples  [3][]part.Sample
	// launchCount is the number of launches in each part, all of whose events are in the last.
	launchCount int
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRecordedRun(fileCount int) *recordedRun {
	s := &scenario.Scenario{
		Nodes: []scenario.Node{
			{Name: "base", Role: scenario.RoleBase, DiskBytes: 100},
			{Name: "station", Role: scenario.RoleStation, DiskBytes: 100},
			{Name: "relay", Role: scenario.RoleRelay, DiskBytes: 100},
		},
		Contacts: []scenario.Contact{
			{StartSeconds: 10, EndSeconds: 20, NodeA: 2, NodeB: 1, MbitPerSecond: 8e-6},
			{StartSeconds: 30, EndSeconds: 100, NodeA: 2, NodeB: 0, MbitPerSecond: 8e-6},
		},
	}
	for index := range fileCount {
		s.Files = append(s.Files, scenario.File{Station: 1, Path: fmt.Sprint(index), SizeBytes: 10})
	}
	return &recordedRun{scenario: s, launchCount: 1}
}

// writeParts returns the paths of the parts.
func (r *recordedRun) writeParts(t *testing.T) (paths []string) {
	plan := part.Plan{
		ScenarioDigest: computeScenarioDigest(r.scenario), FileCount: len(r.scenario.Files), EndSeconds: 100, Scale: 1, Speed: 10,
		Machines: []placement.Machine{{Host: "a", CoreCount: 1}, {Host: "b", CoreCount: 1}, {Host: "c", CoreCount: 1}},
	}
	fileIndexes := indexFiles(r.scenario, func(int) bool { return true })
	for index, node := range r.scenario.Nodes {
		paths = append(paths, filepath.Join(t.TempDir(), "part"))
		for launch := range r.launchCount {
			writer, err := part.OpenWriter(paths[index], launch > 0,
				part.Launch{Plan: plan, MachineIndex: index, CoreCount: 2, HashBytesPerSecond: 100}, r.scenario, fileIndexes)
			requireSuccess(t, err)
			for _, event := range r.events {
				if event.Node == node.Name && launch == r.launchCount-1 {
					writer.AddEvent(event)
				}
			}
			for _, sample := range r.samples[index] {
				writer.AddSample(sample)
			}
			requireSuccess(t, writer.Close(part.Summary{}))
		}
	}
	return paths
}

func (r *recordedRun) merge(t *testing.T) Result {
	result, _, err := MergeParts(r.scenario, MergeOptions{PartPaths: r.writeParts(t), ClockTolerance: 100 * time.Millisecond, DiskBytesPerSecond: 10})
	requireSuccess(t, err)
	return result
}

var (
	testFile   = audit.File{Path: "station/0", ID: "id-0", SizeBytes: 10, SHA256: "aa", ModTimeNanos: 5}
	offerEvent = audit.Event{TimeSeconds: 1, Node: "station", Offered: &testFile}
)

func modifyFile(modify func(*audit.File)) *audit.File {
	modified := testFile
	modify(&modified)
	return &modified
}

func TestEveryCheckCanFailAcrossParts(t *testing.T) {
	type events = []audit.Event
	accept := func(file *audit.File) audit.Event {
		return audit.Event{TimeSeconds: 2, Node: "station", Accepted: file}
	}
	deliver := func(seconds float64, file *audit.File) audit.Event {
		return audit.Event{TimeSeconds: seconds, Node: "base", Delivered: file}
	}
	reportStatus := func(node string, status audit.Status) audit.Event {
		return audit.Event{TimeSeconds: 50, Node: node, Status: &status}
	}
	reportPieces := func(seconds float64, count int) audit.Event {
		return audit.Event{TimeSeconds: seconds, Node: "relay", Inventory: &audit.Inventory{PieceCounts: map[string]int{testFile.ID: count}}}
	}
	acceptance, delivery := accept(&testFile), deliver(40, &testFile)
	acked, ack := reportStatus("relay", audit.Status{DeliveredFiles: 1}), audit.Event{TimeSeconds: 50, Node: "station", Acked: &audit.Ack{ID: testFile.ID}}
	other := modifyFile(func(f *audit.File) { f.Path = "station/1" })
	version := modifyFile(func(f *audit.File) { f.Path = "/base/versions/station/id-0-0" })

	for name, test := range map[string]struct {
		events            events
		isResumed         bool
		expectedViolation string
	}{
		"delivery, ack and reclamation":        {events{acceptance, reportPieces(20, 4), delivery, acked, ack, reportPieces(60, 0)}, false, ""},
		"ack within the clock tolerance":       {events{acceptance, deliver(50.9, &testFile), acked, ack}, false, ""},
		"delivery to versions":                 {events{acceptance, deliver(40, version), acked}, false, ""},
		"same delivery seen after resuming":    {events{acceptance, delivery, delivery}, true, ""},
		"offer repeated after resuming":        {events{acceptance, delivery, {TimeSeconds: 45, Node: "station", Offered: &testFile}, acked}, true, ""},
		"ack before delivery":                  {events{acceptance, deliver(51.1, &testFile), acked}, false, "are acked"},
		"file dropped before delivery":         {events{acceptance, deliver(51.1, &testFile), ack}, false, "no longer pending"},
		"wrong accepted hash":                  {events{accept(modifyFile(func(f *audit.File) { f.SHA256 = "bb" }))}, false, "acceptance"},
		"wrong accepted size":                  {events{accept(modifyFile(func(f *audit.File) { f.SizeBytes = 9 }))}, false, "has 9 bytes"},
		"reused ID":                            {events{acceptance, {Node: "station", Offered: other}, accept(other)}, false, "has the ID"},
		"wrong content":                        {events{acceptance, deliver(40, modifyFile(func(f *audit.File) { f.SHA256 = "bb" }))}, false, "delivery"},
		"wrong size":                           {events{acceptance, deliver(40, modifyFile(func(f *audit.File) { f.SizeBytes = 9 }))}, false, "has 9 bytes"},
		"wrong mtime":                          {events{acceptance, deliver(40, modifyFile(func(f *audit.File) { f.ModTimeNanos = 6 }))}, false, "delivery"},
		"file that was not offered":            {events{deliver(40, other)}, false, "never offered"},
		"second delivery":                      {events{acceptance, delivery, delivery}, false, "delivered again"},
		"second delivery after resuming":       {events{acceptance, delivery, deliver(41, &testFile)}, true, "delivered again"},
		"second delivery to versions":          {events{acceptance, delivery, deliver(41, version)}, false, "delivered again"},
		"wrong prefix":                         {events{{Node: "base", Readable: &audit.Prefix{Path: testFile.Path, SizeBytes: 3}}}, false, "growing"},
		"source lost":                          {events{acceptance, reportStatus("station", audit.Status{})}, false, "retention"},
		"piece lost":                           {events{acceptance, reportPieces(20, 4), reportPieces(30, 3), delivery}, false, "3 pieces"},
		"quota exceeded":                       {events{reportStatus("relay", audit.Status{UsedBytes: 101})}, false, "quota of 100"},
		"payload after ack":                    {events{acceptance, delivery, acked, {TimeSeconds: 60, Node: "relay", Disk: &audit.Disk{PayloadBytes: 1}}}, false, "reclamation"},
		"daemon that exited without any fault": {events{{Node: "relay", Failure: &audit.Failure{Message: "exited"}}}, false, "availability"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRecordedRun(2)
			if r.events = append(events{offerEvent}, test.events...); test.isResumed {
				r.launchCount = 2
			}
			violations := r.merge(t).Violations
			if len(violations) != min(1, len(test.expectedViolation)) || !strings.Contains(strings.Join(violations, ""), test.expectedViolation) {
				t.Errorf("Violations = %q, expected only %q", violations, test.expectedViolation)
			}
		})
	}
}

func TestMergeRefusesOtherRunsAndReportsTornParts(t *testing.T) {
	r := newRecordedRun(1)
	paths, otherPaths := r.writeParts(t), newRecordedRun(2).writeParts(t)
	for expectedText, paths := range map[string][]string{
		"another scenario": otherPaths, "another run": {paths[0], otherPaths[1]}, "second part": {paths[0], paths[0]},
	} {
		if _, _, err := MergeParts(r.scenario, MergeOptions{PartPaths: paths}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("MergeParts() = %v, expected an error with %q", err, expectedText)
		}
	}
	info, err := os.Stat(paths[1])
	requireSuccess(t, err)
	requireSuccess(t, os.Truncate(paths[1], info.Size()-30))
	result, _, err := MergeParts(r.scenario, MergeOptions{PartPaths: paths})
	if expected := []string{"history: machine 1 was killed or is still running"}; err != nil || !slices.Equal(result.Violations, expected) {
		t.Errorf("MergeParts() = %q, %v, expected %q", result.Violations, err, expected)
	}
}

func TestPartsTakeUnder16BytesPerFile(t *testing.T) {
	const fileCount = 20_000
	r, random := newRecordedRun(fileCount), rand.New(rand.NewPCG(1, 2))
	for index := range fileCount {
		file := &audit.File{
			Path: audit.GetOutputPath(r.scenario, index), ID: fmt.Sprint("station-0123456789abcdef-", index), SizeBytes: 10,
			SHA256: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index))),
		}
		seconds := float64(index) + random.Float64()/10
		r.events = append(r.events, audit.Event{TimeSeconds: seconds, Node: "station", Offered: file},
			audit.Event{TimeSeconds: seconds, Node: "station", Accepted: file}, audit.Event{TimeSeconds: seconds + 1, Node: "base", Delivered: file})
	}
	paths, totalBytes := r.writeParts(t), int64(0)
	for _, path := range paths {
		info, err := os.Stat(path)
		requireSuccess(t, err)
		totalBytes += info.Size()
	}
	result, _, err := MergeParts(r.scenario, MergeOptions{PartPaths: paths})
	if err != nil || totalBytes > 16*fileCount || result.DeliveredFiles != fileCount || len(result.Violations) > 0 {
		t.Errorf("%d bytes gave %d deliveries, %q and %v, expected at most %d bytes and no violation",
			totalBytes, result.DeliveredFiles, result.Violations, err, 16*fileCount)
	}
}

func TestTableMeasuresARecordedRun(t *testing.T) {
	r := newRecordedRun(1)
	r.events = []audit.Event{
		offerEvent,
		{TimeSeconds: 2, Node: "station", Accepted: &testFile},
		{TimeSeconds: 20, Node: "relay", Contact: &audit.Contact{Peer: "station", StartSeconds: 10, PayloadBytes: 1, AirtimeSeconds: 2, IsUnfinished: true}},
		{TimeSeconds: 50, Node: "base", Delivered: &testFile},
		{TimeSeconds: 80, Node: "station", Acked: &audit.Ack{ID: testFile.ID}},
		{TimeSeconds: 80, Node: "station", Status: &audit.Status{DeliveredFiles: 1}},
	}
	r.samples[1] = []part.Sample{
		{EndSeconds: 5, Usage: part.Usage{DaemonCPUSeconds: 2, EmulatorCPUSeconds: 1, MachineCPUSeconds: 3.5, DiskBusySeconds: 0.5}},
		{StartSeconds: 5, EndSeconds: 10, Usage: part.Usage{DaemonCPUSeconds: 10}, Lag: part.Lag{OfferSeconds: 3}},
	}
	result := r.merge(t)
	text := result.Table.FormatMarkdown(result.Result)
	for _, expected := range []string{
		"took 5.0 s, which is 1.28 times", "| links | 3.9 | the contacts of base", "| disk | 2.0 |", "| CPU | 0.1 |",
		"| deliver | 1 | 5.0 | 5.0 | 5.0 | machine 1: behind its schedule for 3 s; waiting for work 35%", "| ack | 1 | 8.0 |",
		"| delivery to ack | 1 | 30.0 s |", "1 of 3 machines restarted or fell", "| 1 | 0 | 0.0 | 7.0 | 3.0 |",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, text)
		}
	}
	shares, expected := result.Table.Machines[1].Shares, report.Shares{0.2, 0.1, 0.05, 0.1, 0.04, 0.16, 0.35}
	if !slices.EqualFunc(shares[:], expected[:], func(a, b float64) bool { return math.Abs(a-b) < 1e-6 }) {
		t.Errorf("the station's shares are %v, expected %v", shares, expected)
	}
}
