// Package report measures where the time of an emulation with a speed went. It does no I/O. Its times are real seconds
// after the start, except for latencies, which are in scenario time.
package report

import (
	"math"
	"slices"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/emulator/placement"
	"courier/internal/evaluation/scenario"
)

// Run is the merged record of an emulation.
type Run struct {
	Scenario    *scenario.Scenario
	Plan        part.Plan
	Parts       []*part.Part // by machine; nil for a missing one
	Slots       []placement.Slot
	Events      []audit.Event
	FileIndexes map[string]int // by STATION/PATH
	// DiskBytesPerSecond is 0 if it is not known.
	DiskBytesPerSecond float64
}

// Table says where the time went.
type Table struct {
	Speed float64 `json:"speed"`
	Scale float64 `json:"scale"`
	// Seconds is the time of the last delivery.
	Seconds        float64 `json:"seconds"`
	DeliveredFiles int     `json:"delivered_files"`
	DeliveredBytes int64   `json:"delivered_bytes"`
	// CompressionRatio is DeliveredBytes divided by their payload.
	CompressionRatio float64 `json:"compression_ratio"`
	// Limits are lower bounds of Seconds, the largest first.
	Limits    []Limit   `json:"limits"`
	Phases    []Phase   `json:"phases"`
	Latencies []Latency `json:"latencies"`
	// ShareSeconds is when 90% of the delivered bytes had arrived. The time shares cover the time until then.
	ShareSeconds float64   `json:"share_seconds"`
	Machines     []Machine `json:"machines"`
	// Simulated is for the caller to set.
	Simulated *scenario.Result `json:"simulated,omitempty"`
}

// Phase has the times at which half, 90% and all of its machines, or of its bytes, had finished.
type Phase struct {
	Name string `json:"name"`
	// MachineCount is 0 for a phase that counts bytes.
	MachineCount int              `json:"machine_count,omitempty"`
	Half         scenario.Latency `json:"half_s"`
	Ninety       scenario.Latency `json:"p90_s"`
	Last         scenario.Latency `json:"last_s"`
	// Cause says why the last machine was last.
	Cause string `json:"cause,omitempty"`
}

// Latency describes one kind of request, over the files for which it ended.
type Latency struct {
	Name  string           `json:"name"`
	Count int              `json:"count"`
	P50   scenario.Latency `json:"p50_s"`
	P99   scenario.Latency `json:"p99_s"`
}

// builder holds the times of each file, in scenario time, with +Inf for what did not happen.
type builder struct {
	Run
	table                                          *Table
	nodeIndexes                                    map[string]int
	offered, accepted, delivered, acked, lastAcked []float64
	// lastPayloadSeconds is, by machine, the end of the last contact that carried payload.
	lastPayloadSeconds map[int]float64
	savedBytes         int64
}

// BuildTable measures run.
func BuildTable(run Run) *Table {
	b := &builder{Run: run, table: &Table{Speed: run.Plan.Speed, Scale: run.Plan.Scale}, nodeIndexes: map[string]int{}, lastPayloadSeconds: map[int]float64{}}
	for index, node := range run.Scenario.Nodes {
		b.nodeIndexes[node.Name] = index
	}
	b.readFileTimes()
	b.measureDeliveries()
	b.measureMachines()
	b.computeLimits()
	b.measurePhases()
	b.measureLatencies()
	return b.table
}

func (b *builder) getMachineIndex(nodeName string) int {
	return b.Slots[b.nodeIndexes[nodeName]].MachineIndex
}

func (b *builder) readFileTimes() {
	for _, times := range []*[]float64{&b.offered, &b.accepted, &b.delivered, &b.acked} {
		*times = scenario.NewDeliveryTimes(len(b.Scenario.Files))
	}
	setTime := func(times []float64, path string, seconds float64) {
		if index, isKnown := b.FileIndexes[path]; isKnown {
			times[index] = min(times[index], seconds)
		}
	}
	pathsByID, deliveredCounts := map[string]string{}, make([]int, len(b.Scenario.Nodes))
	b.lastAcked = make([]float64, len(b.Scenario.Nodes))
	for _, event := range b.Events {
		switch nodeIndex := b.nodeIndexes[event.Node]; {
		case event.Offered != nil:
			setTime(b.offered, event.Offered.Path, event.TimeSeconds)
		case event.Accepted != nil:
			setTime(b.accepted, event.Accepted.Path, event.TimeSeconds)
			pathsByID[event.Accepted.ID], b.lastAcked[nodeIndex] = event.Accepted.Path, math.Inf(1)
		case event.Delivered != nil:
			setTime(b.delivered, event.Delivered.Path, event.TimeSeconds)
		case event.Acked != nil:
			setTime(b.acked, pathsByID[event.Acked.ID], event.TimeSeconds)
		case event.Contact != nil && event.Contact.PayloadBytes > 0:
			for _, name := range []string{event.Node, event.Contact.Peer} {
				b.lastPayloadSeconds[b.getMachineIndex(name)] = event.TimeSeconds
			}
		case event.Status != nil && b.Scenario.Nodes[nodeIndex].Role == scenario.RoleBase:
			b.savedBytes = event.Status.SavedBytes
		case event.Status != nil && event.Status.PendingFiles == 0 && event.Status.DeliveredFiles > deliveredCounts[nodeIndex]:
			b.lastAcked[nodeIndex], deliveredCounts[nodeIndex] = event.TimeSeconds, event.Status.DeliveredFiles
		}
	}
}

func isFinite(seconds float64) bool { return !math.IsInf(seconds, 0) }

// distributeTimes returns the distribution of the real times of the files that include accepts.
func (b *builder) distributeTimes(times []float64, include func(index int) bool) scenario.Distribution {
	shifted := slices.Clone(times)
	for index := range shifted {
		shifted[index] = shifted[index]/b.Plan.Speed + b.Scenario.Files[index].TimeSeconds // which a Distribution subtracts
	}
	return scenario.NewDistribution(b.Scenario.Files, shifted, include)
}

func (b *builder) measureDeliveries() {
	t := b.table
	for index, seconds := range b.delivered {
		if isFinite(seconds) {
			t.DeliveredFiles++
			t.DeliveredBytes += b.Scenario.Files[index].SizeBytes
			t.Seconds = max(t.Seconds, seconds/b.Plan.Speed)
		}
	}
	t.CompressionRatio, t.ShareSeconds = 1, b.Plan.EndSeconds/b.Plan.Speed
	if payloadBytes := t.DeliveredBytes - b.savedBytes; payloadBytes > 0 {
		t.CompressionRatio = float64(t.DeliveredBytes) / float64(payloadBytes)
	}
	if t.DeliveredFiles > 0 {
		t.ShareSeconds = float64(b.distributeTimes(b.delivered, func(index int) bool { return isFinite(b.delivered[index]) }).ByteQuantile(0.9))
	}
}

func (b *builder) measureLatencies() {
	scheduled := make([]float64, len(b.Scenario.Files))
	for index := range scheduled {
		scheduled[index] = b.Scenario.Files[index].TimeSeconds
	}
	for _, request := range []struct {
		name         string
		starts, ends []float64
	}{
		{"schedule to send", scheduled, b.offered},
		{"send to acceptance", b.offered, b.accepted},
		{"schedule to delivery", scheduled, b.delivered},
		{"delivery to ack", b.delivered, b.acked},
		{"schedule to ack", scheduled, b.acked},
	} {
		var latencies []float64
		for index, end := range request.ends {
			if isFinite(end) && isFinite(request.starts[index]) {
				latencies = append(latencies, max(0, end-request.starts[index]))
			}
		}
		if slices.Sort(latencies); len(latencies) > 0 {
			b.table.Latencies = append(b.table.Latencies, Latency{
				request.name, len(latencies), scenario.Latency(getQuantile(latencies, 0.5)), scenario.Latency(getQuantile(latencies, 0.99)),
			})
		}
	}
}

// getQuantile returns the lowest of the ascending values that at least fraction of them do not exceed.
func getQuantile(values []float64, fraction float64) float64 {
	return values[max(0, int(math.Ceil(fraction*float64(len(values))-1e-9))-1)]
}
