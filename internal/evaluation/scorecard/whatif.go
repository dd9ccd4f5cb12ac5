package scorecard

import (
	"fmt"
	"math"
	"slices"

	"courier/internal/evaluation/scenario"
)

// BuildWhatIfTable compares the first policy on several fleets. rows has the same seeds, in the same order,
// for each of fleetNames in turn. The change of a fleet is against the first fleet on the same seed, in
// which the vehicles that both have make the same trips.
func BuildWhatIfTable(fleetNames []string, rows []*Row, deadline scenario.Latency) [][]string {
	table := [][]string{{"fleet", "byte_p50", "byte_p99", "change of byte_p99", "within " + deadline.String()}}
	seedCount := len(rows) / len(fleetNames)
	for index, name := range fleetNames {
		var medians, tails, changes []scenario.Latency
		timelyCount := 0
		for seed, row := range rows[index*seedCount:][:seedCount] {
			score, first := row.Policies[0], rows[seed].Policies[0]
			medians, tails = append(medians, score.ByteP50), append(tails, score.ByteP99)
			if change := score.ByteP99 - first.ByteP99; index > 0 && !math.IsNaN(float64(change)) {
				changes = append(changes, change)
			}
			if score.ByteP99 <= deadline {
				timelyCount++
			}
		}
		table = append(table, []string{
			name, formatRange(medians, scenario.Latency.String), formatRange(tails, scenario.Latency.String),
			formatRange(changes, formatChange), fmt.Sprintf("%d of %d seeds", timelyCount, seedCount),
		})
	}
	for index, line := range table {
		if deadline == 0 {
			table[index] = line[:len(line)-1]
		}
	}
	return table
}

// formatRange returns the median, the lowest and the highest of latencies, which it sorts.
func formatRange(latencies []scenario.Latency, formatLatency func(scenario.Latency) string) string {
	if len(latencies) == 0 {
		return "-"
	}
	slices.Sort(latencies)
	return fmt.Sprintf("%s (%s to %s)", formatLatency(latencies[len(latencies)/2]), formatLatency(latencies[0]), formatLatency(latencies[len(latencies)-1]))
}

func formatChange(change scenario.Latency) string {
	if change < 0 {
		return "-" + (-change).String()
	}
	return "+" + change.String()
}
