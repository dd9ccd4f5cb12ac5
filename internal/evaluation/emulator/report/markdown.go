package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

// maxListedMachines limits the rows about machines that were behind.
const maxListedMachines = 10

type markdown struct{ strings.Builder }

func (m *markdown) startTable(titles ...string) {
	fmt.Fprintf(m, "\n| %s |\n|%s\n", strings.Join(titles, " | "), strings.Repeat(" --- |", len(titles)))
}

func (m *markdown) addRow(cells ...any) {
	for _, cell := range cells {
		fmt.Fprintf(m, "| %v ", cell)
	}
	m.WriteString("|\n")
}

func (m *markdown) addComparison(name string, emulated, simulated scenario.Latency) {
	difference := ""
	if !emulated.IsInfinite() && !simulated.IsInfinite() && simulated > 0 {
		difference = fmt.Sprintf("%+.0f%%", 100*float64(emulated/simulated-1))
	}
	m.addRow(name, emulated, simulated, difference)
}

func formatSeconds[Seconds ~float64](seconds Seconds) string {
	if !isFinite(float64(seconds)) {
		return "never"
	}
	return fmt.Sprintf("%.1f", seconds)
}

// FormatMarkdown returns the table as Markdown. emulated has the measures of the same run.
func (t *Table) FormatMarkdown(emulated scenario.Result) string {
	m := new(markdown)
	t.addLimits(m)
	m.startTable("phase", "machines", "half in s", "90%", "last", "why the last one was last")
	for _, phase := range t.Phases {
		count := ""
		if phase.MachineCount > 0 {
			count = fmt.Sprint(phase.MachineCount)
		}
		m.addRow(phase.Name, count, formatSeconds(phase.Half), formatSeconds(phase.Ninety), formatSeconds(phase.Last), phase.Cause)
	}
	m.startTable("latency", "files", "typical", "slowest 1%", "both in real s")
	for _, latency := range t.Latencies {
		m.addRow(latency.Name, latency.Count, latency.P50, latency.P99, fmt.Sprintf("%.2f, %.2f", float64(latency.P50)/t.Speed, float64(latency.P99)/t.Speed))
	}
	if simulated := t.Simulated; simulated != nil {
		m.startTable("measure", "emulated", "simulated", "difference")
		m.addComparison("`byte_p50`", emulated.ByteP50, simulated.ByteP50)
		m.addComparison("`byte_p99`", emulated.ByteP99, simulated.ByteP99)
		m.addRow("delivered", display.FormatBytes(emulated.DeliveredBytes), display.FormatBytes(simulated.DeliveredBytes), "")
	}
	t.addShares(m)
	t.addLag(m)
	return m.String()
}

func (t *Table) addLimits(m *markdown) {
	if len(t.Limits) == 0 {
		m.WriteString("\nThere is no limit, because nothing was delivered.\n")
		return
	}
	fmt.Fprintf(m, "\nAt speed %g, delivering %s (%s, compressed %.2f times) took %.1f s, which is %.2f times the limit.\n",
		t.Speed, display.FormatCount(t.DeliveredFiles, "file"), display.FormatBytes(t.DeliveredBytes), t.CompressionRatio, t.Seconds, t.Seconds/t.Limits[0].Seconds)
	m.startTable("limit", "s", "how it is counted")
	for _, limit := range t.Limits {
		m.addRow(limit.Resource, formatSeconds(limit.Seconds), limit.Method)
	}
}

// addShares adds a row for the machines of each role that have a part, and one for the busiest of them.
func (t *Table) addShares(m *markdown) {
	fmt.Fprintf(m, "\nThe shares are of the first %.1f s, in which 90%% of the delivered bytes arrived.\n", t.ShareSeconds)
	m.startTable(slices.Concat([]string{"machines", "nodes", "cores"}, ShareNames[:], []string{"disk bytes, operations", "contacts, unfinished"})...)
	addGroup := func(title string, machines []Machine) {
		var sum Machine
		for _, machine := range machines {
			sum.NodeCount, sum.CoreCount, sum.Usage = sum.NodeCount+machine.NodeCount, sum.CoreCount+machine.CoreCount, sum.Usage.Add(1, machine.Usage)
			sum.ContactCount, sum.UnfinishedContacts = sum.ContactCount+machine.ContactCount, sum.UnfinishedContacts+machine.UnfinishedContacts
			for kind, share := range machine.Shares {
				sum.Shares[kind] += share / float64(len(machines))
			}
		}
		cells := []any{title, sum.NodeCount, sum.CoreCount}
		for _, share := range sum.Shares {
			cells = append(cells, fmt.Sprintf("%.0f%%", 100*share))
		}
		m.addRow(append(cells, fmt.Sprintf("%s, %d", display.FormatBytes(sum.Usage.DiskBytes), sum.Usage.DiskOperations),
			fmt.Sprintf("%d, %d", sum.ContactCount, sum.UnfinishedContacts))...)
	}
	for _, role := range []scenario.Role{scenario.RoleBase, scenario.RoleStation, scenario.RoleRelay} {
		machines := slices.DeleteFunc(slices.Clone(t.Machines), func(machine Machine) bool { return machine.Role != role || machine.CoreCount == 0 })
		if len(machines) > 0 {
			addGroup(fmt.Sprintf("%d with a %s", len(machines), role), machines)
		}
		if len(machines) > 1 {
			busiest := slices.MaxFunc(machines, func(a, b Machine) int { return cmp.Compare(a.Shares[0], b.Shares[0]) })
			addGroup(fmt.Sprint("the busiest: machine ", busiest.Index), []Machine{busiest})
		}
	}
}

func (t *Table) addLag(m *markdown) {
	late := slices.DeleteFunc(slices.Clone(t.Machines), func(machine Machine) bool {
		return machine.BehindSeconds == 0 && machine.LateStartSeconds <= MaxLagSeconds && machine.RestartCount == 0
	})
	worstLinkSeconds := slices.MaxFunc(t.Machines, func(a, b Machine) int { return cmp.Compare(a.Lag.LinkSeconds, b.Lag.LinkSeconds) }).Lag.LinkSeconds
	fmt.Fprintf(m, "\n%d of %s restarted or fell over %g s behind the schedule. No link opened or closed more than %.0f ms late.\n",
		len(late), display.FormatCount(len(t.Machines), "machine"), MaxLagSeconds, 1000*worstLinkSeconds)
	if len(late) == 0 {
		return
	}
	slices.SortStableFunc(late, func(a, b Machine) int { return cmp.Compare(b.BehindSeconds, a.BehindSeconds) })
	m.startTable("machine", "restarts", "started late by s", "first behind at", "behind for", "worst delay of a link", "of an offer", "of a fault")
	for _, machine := range late[:min(len(late), maxListedMachines)] {
		m.addRow(machine.Index, machine.RestartCount, formatSeconds(machine.LateStartSeconds), formatSeconds(machine.FirstBehindSeconds), formatSeconds(machine.BehindSeconds),
			formatSeconds(machine.Lag.LinkSeconds), formatSeconds(machine.Lag.OfferSeconds), formatSeconds(machine.Lag.FaultSeconds))
	}
}
