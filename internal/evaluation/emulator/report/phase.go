package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

// A machine counts as slower, or as having more work, if it differs from the median of its phase by these factors.
const (
	slowerFactor   = 1.25
	moreWorkFactor = 1.5
)

func (b *builder) measurePhases() {
	setups, carried, acked := map[int]float64{}, map[int]float64{}, map[int]float64{}
	for index, own := range b.Parts {
		if own != nil {
			setups[index] = own.Launches[0].SetupSeconds
		}
	}
	for index, seconds := range b.lastPayloadSeconds {
		carried[index] = seconds / b.Plan.Speed
	}
	for index, node := range b.Scenario.Nodes {
		if machineIndex := b.Slots[index].MachineIndex; node.Role == scenario.RoleStation {
			acked[machineIndex] = max(acked[machineIndex], b.lastAcked[index]/b.Plan.Speed)
		}
	}
	b.addMachinePhase("set up (before the start)", setups)
	b.addMachinePhase("accept", b.findLastFileTimes(b.accepted))
	b.addMachinePhase("carry", carried)
	b.addMachinePhase("deliver", b.findLastFileTimes(b.delivered))
	b.addMachinePhase("ack", acked)
	b.addBytePhase("accept, by bytes", b.accepted)
	b.addBytePhase("deliver, by bytes", b.delivered)
}

// findLastFileTimes returns, by machine, the latest real time among the files of its stations.
func (b *builder) findLastFileTimes(times []float64) map[int]float64 {
	lastTimes := map[int]float64{}
	for index, seconds := range times {
		machineIndex := b.Slots[b.Scenario.Files[index].Station].MachineIndex
		lastTimes[machineIndex] = max(lastTimes[machineIndex], seconds/b.Plan.Speed)
	}
	return lastTimes
}

func (b *builder) addBytePhase(name string, times []float64) {
	distribution := b.distributeTimes(times, nil)
	b.table.Phases = append(b.table.Phases, Phase{
		Name: name, Half: distribution.ByteQuantile(0.5), Ninety: distribution.ByteQuantile(0.9), Last: distribution.Quantile(1),
	})
}

func (b *builder) addMachinePhase(name string, finishTimes map[int]float64) {
	if len(finishTimes) == 0 {
		return
	}
	times, indexes := slices.Sorted(maps.Values(finishTimes)), slices.Sorted(maps.Keys(finishTimes))
	// Among machines that did not finish, the one with the most traffic per core counts as the last.
	lastIndex := slices.MaxFunc(indexes, func(x, y int) int {
		return cmp.Or(cmp.Compare(finishTimes[x], finishTimes[y]), cmp.Compare(b.table.Machines[x].getWork(), b.table.Machines[y].getWork()))
	})
	b.table.Phases = append(b.table.Phases, Phase{
		Name: name, MachineCount: len(times), Cause: b.explainLast(b.table.Machines[lastIndex], indexes),
		Half: scenario.Latency(getQuantile(times, 0.5)), Ninety: scenario.Latency(getQuantile(times, 0.9)), Last: scenario.Latency(getQuantile(times, 1)),
	})
}

func (m Machine) getWork() float64 { return float64(m.LinkBytes) / float64(max(m.CoreCount, 1)) }

// explainLast compares last with the median of the machines at indexes.
func (b *builder) explainLast(last Machine, indexes []int) string {
	getMedian := func(getValue func(Machine) float64) float64 {
		var values []float64
		for _, index := range indexes {
			values = append(values, getValue(b.table.Machines[index]))
		}
		slices.Sort(values)
		return getQuantile(values, 0.5)
	}
	var causes []string
	if median := getMedian(func(m Machine) float64 { return m.HashBytesPerSecond }); median > slowerFactor*last.HashBytesPerSecond {
		causes = append(causes, fmt.Sprintf("slower (a core has %.0f%% of the median speed)", 100*last.HashBytesPerSecond/median))
	}
	if median := getMedian(Machine.getWork); median > 0 && last.getWork() > moreWorkFactor*median {
		causes = append(causes, fmt.Sprintf("more work (%.1f times the median link bytes per core)", last.getWork()/median))
	}
	if last.FaultCount+last.RestartCount > 0 {
		causes = append(causes, display.FormatCount(last.FaultCount, "fault")+" and "+display.FormatCount(last.RestartCount, "restart"))
	}
	if last.BehindSeconds > 0 {
		causes = append(causes, fmt.Sprintf("behind its schedule for %.0f s", last.BehindSeconds))
	}
	largest := slices.Index(last.Shares[:], slices.Max(last.Shares[:]))
	causes = append(causes, fmt.Sprintf("%s %.0f%% of the time", ShareNames[largest], 100*last.Shares[largest]))
	return fmt.Sprintf("machine %d: %s", last.Index, strings.Join(causes, "; "))
}
