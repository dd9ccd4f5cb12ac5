package scorecard

import (
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

// tieRatio is the ratio to a reference above which a policy has lost on a scenario.
const tieRatio = 1.05

// BuildScenarioTable returns a header and a line for each of rows, with every byte_p99 in hours.
func BuildScenarioTable(rows []*Row, options Options) [][]string {
	header := []string{"scenario", "bound"}
	for _, reference := range options.References {
		header = append(header, string(reference))
	}
	for _, policyName := range options.PolicyNames {
		header = append(header, policyName, "/ bound", "link bytes", "backlog")
	}
	table := [][]string{header}
	for _, row := range rows {
		cells := []string{row.Scenario, row.Bound.ByteP99.String()}
		if len(row.Policies) == 0 {
			table = append(table, append(append(cells, "excluded"), make([]string, len(header)-3)...))
			continue
		}
		for _, reference := range options.References {
			score := row.References[reference]
			cell := score.ByteP99.String()
			if reference != ReferenceCGR {
				cell += " " + score.Name()
			}
			cells = append(cells, cell)
		}
		for _, score := range row.Policies {
			backlog := "steady"
			if score.BacklogGrowth > maxSteadyGrowth {
				backlog = fmt.Sprintf("grows %.0f%%", 100*score.BacklogGrowth)
			}
			cells = append(cells, score.ByteP99.String(), fmt.Sprintf("%.2f", divideLatencies(score.ByteP99, row.Bound.ByteP99)),
				fmt.Sprintf("%.1f", score.getLinkBytesPerByte()), backlog)
		}
		table = append(table, cells)
	}
	return table
}

// divideLatencies returns 1 for equal latencies, including infinite ones.
func divideLatencies(latency, reference scenario.Latency) float64 {
	if latency == reference {
		return 1
	}
	return float64(latency / reference)
}

// measure is a line of the summary.
type measure struct {
	label string
	// getValue returns NaN for a scenario to which the measure does not apply.
	getValue     func(*Row, *Score) float64
	formatValues func(ascending []float64) string
}

// newRatioGetter divides byte_p99 by the lowest of references.
func newRatioGetter(references ...Reference) func(*Row, *Score) float64 {
	return func(row *Row, score *Score) float64 {
		best := scenario.Latency(math.Inf(1))
		for _, reference := range references {
			if row.References[reference] == nil {
				return math.NaN()
			}
			best = min(best, row.References[reference].ByteP99)
		}
		return divideLatencies(score.ByteP99, best)
	}
}

func newPriorityMeasure(priority scenario.Priority) measure {
	return measure{"byte_p99 of " + string(priority) + " files, hours", func(_ *Row, s *Score) float64 {
		if latency, exists := s.ByteP99ByPriority[priority]; exists {
			return latency.Hours()
		}
		return math.NaN()
	}, formatSpread}
}

var measures = []measure{
	{"byte_p99, hours", func(_ *Row, s *Score) float64 { return s.ByteP99.Hours() }, formatSpread},
	{"byte_p99 / bound", func(r *Row, s *Score) float64 { return divideLatencies(s.ByteP99, r.Bound.ByteP99) }, formatSpread},
	{"byte_p99 / cgr", newRatioGetter(ReferenceCGR), formatSpread},
	{"byte_p99 / best classic baseline", newRatioGetter(ReferenceClassic), formatSpread},
	{fmt.Sprint("  over ", tieRatio), newRatioGetter(ReferenceClassic), newCountFormatter(tieRatio)},
	{"byte_p99 / best of all baselines", newRatioGetter(ReferenceClassic, ReferenceLearned), formatSpread},
	{fmt.Sprint("  over ", tieRatio), newRatioGetter(ReferenceClassic, ReferenceLearned), newCountFormatter(tieRatio)},
	{"link bytes per delivered byte", func(_ *Row, s *Score) float64 { return s.getLinkBytesPerByte() }, formatSpread},
	{"growing backlog", func(_ *Row, s *Score) float64 { return s.BacklogGrowth }, newCountFormatter(maxSteadyGrowth)},
	{"files left undelivered", func(_ *Row, s *Score) float64 { return float64(s.OfferedFiles - s.DeliveredFiles) }, newCountFormatter(0)},
	{"byte_p99.9, hours", func(_ *Row, s *Score) float64 { return s.ByteP999.Hours() }, formatSpread},
	newPriorityMeasure(scenario.PriorityUrgent),
	newPriorityMeasure(scenario.PriorityNormal),
	newPriorityMeasure(scenario.PriorityBulk),
	{"bytes protected before delivery", func(_ *Row, s *Score) float64 { return float64(s.ProtectedBytes) / float64(s.OfferedBytes) }, formatMeanShare},
	{"  of those that took over a day", func(_ *Row, s *Score) float64 { return float64(s.SlowProtectedBytes) / float64(s.SlowBytes) }, formatMeanShare},
}

// BuildSummaryTable returns a header and a line for each measure, with a column for each policy.
func BuildSummaryTable(rows []*Row, options Options) [][]string {
	included := slices.DeleteFunc(slices.Clone(rows), func(row *Row) bool { return len(row.Policies) == 0 })
	title := fmt.Sprintf("%d of %d scenarios: geometric mean (p90, worst)", len(included), len(rows))
	table := [][]string{append([]string{title}, options.PolicyNames...)}
	for _, m := range measures {
		cells, hasValues := []string{m.label}, false
		for index := range options.PolicyNames {
			var values []float64
			for _, row := range included {
				if value := m.getValue(row, row.Policies[index]); !math.IsNaN(value) {
					values = append(values, value)
				}
			}
			cell := "-"
			if len(values) > 0 {
				slices.Sort(values)
				cell, hasValues = m.formatValues(values), true
			}
			cells = append(cells, cell)
		}
		if hasValues {
			table = append(table, cells)
		}
	}
	return table
}

// formatSpread gives the geometric mean, the 90th percentile and the maximum. Zero and infinite values
// have no logarithm, so it counts them beside the mean of the others.
func formatSpread(ascending []float64) string {
	logSum, finiteCount := 0.0, 0
	for _, value := range ascending {
		if logarithm := math.Log(value); !math.IsInf(logarithm, 0) {
			logSum += logarithm
			finiteCount++
		}
	}
	mean, count := "-", len(ascending)
	if finiteCount > 0 {
		mean = fmt.Sprintf("%.3f", math.Exp(logSum/float64(finiteCount)))
	}
	text := fmt.Sprintf("%s (%.2f, %.2f)", mean, ascending[(9*count+9)/10-1], ascending[count-1])
	if finiteCount < count {
		text += fmt.Sprintf(", mean without %d infinite or zero", count-finiteCount)
	}
	return text
}

// newCountFormatter counts the values above limit.
func newCountFormatter(limit float64) func([]float64) string {
	return func(values []float64) string {
		count := 0
		for _, value := range values {
			if value > limit {
				count++
			}
		}
		return fmt.Sprintf("on %d of %d", count, len(values))
	}
}

func formatMeanShare(ascending []float64) string {
	sum := 0.0
	for _, share := range ascending {
		sum += share
	}
	return fmt.Sprintf("%.1f%% on average, at least %.1f%%", 100*sum/float64(len(ascending)), 100*ascending[0])
}
