package compare

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"courier/internal/evaluation/scenario"
	"courier/internal/evaluation/simulator"
	"courier/internal/format/display"
)

//go:embed report.html.tmpl
var reportSource string

// palette is that of Okabe and Ito, which stays distinct under colour blindness, with a darker yellow
// and two more colours.
var palette = []string{"#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00", "#56b4e9", "#a39a00", "#888888", "#332288", "#882255"}

// WriteReport writes one HTML page that refers to no other resource.
func (c *Comparison) WriteReport(output io.Writer, scenarioName string) error {
	page, err := template.New("report").Parse(reportSource)
	if err != nil {
		return err
	}
	s, table := c.scenario, BuildTable(c.Outcomes)
	barCharts := []barChart{c.buildLinkChart()}
	if c.deadlineSeconds > 0 {
		barCharts = append(barCharts, c.buildLoadChart())
	}
	return page.Execute(output, map[string]any{
		"Name": scenarioName,
		"Fleet": fmt.Sprintf("%s, %s including replacements, %s in %s; %s with %s.",
			display.FormatCount(s.CountNodes(scenario.RoleStation), "station"), display.FormatCount(s.CountNodes(scenario.RoleRelay), "relay"),
			display.FormatCount(len(s.Contacts), "contact"), scenario.Latency(s.EndSeconds()),
			display.FormatCount(len(s.Files), "file"), display.FormatBytes(s.OfferedBytes())),
		"Conclusion": c.Summarize(),
		"Policies":   table,
		"Sizing":     c.Sizing,
		"Glossary":   Glossary,
		"LineCharts": []lineChart{
			c.buildLatencyChart(),
			c.buildTimeChart("Backlog", "Bytes offered and not yet delivered.", func(s simulator.Sample) int64 { return s.BacklogBytes }),
			c.buildTimeChart("Relay disk use", "Bytes on all relays.", func(s simulator.Sample) int64 { return s.RelayBytes }),
			c.buildTimeChart("Waiting for an ack", "Bytes on relays whose files are already delivered.", func(s simulator.Sample) int64 { return s.StaleBytes }),
		},
		"BarCharts": barCharts,
	})
}

// Summarize says whether the fleet is enough for its workload under the first policy.
func (c *Comparison) Summarize() string {
	first, deadline := c.Outcomes[0], scenario.Latency(c.deadlineSeconds)
	switch lowest := c.boundLatencies[len(c.boundLatencies)-1]; {
	case lowest.IsInfinite():
		return "This fleet is not enough: no policy can deliver 99% of the bytes before the contacts end. Compare at a lower --load."
	case deadline == 0 || bounds[first.Policy] != nil:
		return fmt.Sprintf("No policy can deliver 99%% of the bytes in less than %s.", lowest)
	case lowest > deadline:
		return fmt.Sprintf("This fleet is not enough for a deadline of %s: no policy can deliver 99%% of the bytes in less than %s.", deadline, lowest)
	case first.ByteP99 > deadline:
		return fmt.Sprintf("With %s this fleet misses the deadline of %s: byte_p99 is %s, against a bound of %s.", first.Name(), deadline, first.ByteP99, lowest)
	default:
		return fmt.Sprintf("With %s this fleet delivers 99%% of the bytes within %s, and meets the deadline of %s at a load of %s.",
			first.Name(), first.ByteP99, deadline, first.formatSustainedLoad())
	}
}

func (c *Comparison) newSeries(index int) series {
	if c.Outcomes[index].Policy == BoundName {
		return series{Name: BoundName, Color: "#222222", IsDashed: true}
	}
	return series{Name: c.Outcomes[index].Name(), Color: palette[index%len(palette)]}
}

func (c *Comparison) buildLatencyChart() lineChart {
	lines := make([]series, len(c.Outcomes))
	for index, outcome := range c.Outcomes {
		lines[index] = c.newSeries(index)
		switch {
		case outcome.Policy == BoundName:
			for i, latency := range c.boundLatencies {
				lines[index].addPoint(float64(latency), boundFractions[i])
			}
		case bounds[outcome.Policy] != nil:
			lines[index].addPoint(float64(outcome.ByteP50), 0.5)
			lines[index].addPoint(float64(outcome.ByteP99), 0.99)
		default:
			for percent := range 100 {
				fraction := float64(percent) / 100
				lines[index].addPoint(float64(outcome.Latencies.ByteQuantile(fraction)), fraction)
			}
		}
	}
	return newLineChart("Latency", "The share of bytes delivered within each latency, up to 99%. Further left is better.",
		"latency", "bytes delivered", display.FractionUnits, lines)
}

func (c *Comparison) buildTimeChart(title, caption string, getBytes func(simulator.Sample) int64) lineChart {
	var lines []series
	for index, outcome := range c.Outcomes {
		line := c.newSeries(index)
		for _, sample := range outcome.Timeline {
			line.addPoint(sample.Seconds, float64(getBytes(sample)))
		}
		if len(line.xs) > 0 {
			lines = append(lines, line)
		}
	}
	return newLineChart(title, caption, "time", "size", display.ByteUnits, lines)
}

func (c *Comparison) buildLinkChart() barChart {
	chart := barChart{Title: "Link use by purpose", Caption: "Bytes on links per delivered byte."}
	for _, outcome := range c.Outcomes {
		if outcome.Diagnostics == nil || outcome.DeliveredBytes == 0 {
			continue
		}
		var segments []segment
		addSegment := func(name string, byteCount int64) {
			segments = append(segments, segment{name, palette[len(segments)], float64(byteCount) / float64(outcome.DeliveredBytes)})
		}
		addSegment("first copy", outcome.Payload.FirstCopy)
		addSegment("redundancy and repair", outcome.Payload.Redundancy)
		addSegment("between relays", outcome.Payload.RelayCopy)
		addSegment("to the base", outcome.Payload.Delivery)
		addSegment("control", outcome.ControlBytes)
		chart.Bars, chart.Legend = append(chart.Bars, bar{outcome.Name(), outcome.formatPerByte(outcome.LinkBytes()), segments}), segments
	}
	return chart
}

func (c *Comparison) buildLoadChart() barChart {
	chart := barChart{
		Title:   "Sustained load",
		Caption: fmt.Sprintf("The largest multiple of the file sizes at which 99%% of the bytes arrive within %s.", scenario.Latency(c.deadlineSeconds)),
	}
	for index, outcome := range c.Outcomes {
		chart.Bars = append(chart.Bars, bar{outcome.Name(), outcome.formatSustainedLoad(), []segment{{"load", c.newSeries(index).Color, *outcome.SustainedLoad}}})
	}
	return chart
}
