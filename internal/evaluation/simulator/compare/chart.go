package compare

import (
	"fmt"
	"math"
	"strings"

	"courier/internal/format/display"
)

// The plot area of a line chart, in SVG units. report.html.tmpl draws the axes around it.
const plotWidth, plotHeight = 480, 240

// series is one line of a chart.
type series struct {
	Name, Color string
	IsDashed    bool
	xs, ys      []float64
	// Points is the value of a polyline's points attribute.
	Points string
}

// addPoint ignores a point at an infinite x.
func (s *series) addPoint(x, y float64) {
	if !math.IsInf(x, 0) {
		s.xs, s.ys = append(s.xs, x), append(s.ys, y)
	}
}

// axis runs from 0 to limit.
type axis struct {
	Label string
	Ticks []tick
	limit float64
}

type tick struct {
	Label    string
	Position float64
}

// newAxis returns an axis of length SVG units that includes maxValue.
func newAxis(label string, units []display.Unit, maxValue, length float64) axis {
	const maxIntervalCount = 6
	scale := display.NewAxis(units, maxValue, maxIntervalCount)
	a := axis{Label: fmt.Sprintf("%s (%s)", label, scale.Unit.Name), limit: scale.GetLimit()}
	for fraction, tickLabel := range scale.IterateTicks {
		a.Ticks = append(a.Ticks, tick{tickLabel, math.Round(length * fraction)})
	}
	return a
}

// lineChart has its origin at the bottom left, so its points have negative y coordinates.
type lineChart struct {
	Title, Caption string
	X, Y           axis
	Series         []series
}

func newLineChart(title, caption, xLabel, yLabel string, yUnits []display.Unit, lines []series) lineChart {
	var maxX, maxY float64
	for _, line := range lines {
		for i := range line.xs {
			maxX, maxY = max(maxX, line.xs[i]), max(maxY, line.ys[i])
		}
	}
	chart := lineChart{title, caption, newAxis(xLabel, display.SecondUnits, maxX, plotWidth), newAxis(yLabel, yUnits, maxY, plotHeight), lines}
	for index, line := range lines {
		var points strings.Builder
		for i := range line.xs {
			fmt.Fprintf(&points, "%.1f,%.1f ", plotWidth*line.xs[i]/chart.X.limit, -plotHeight*line.ys[i]/chart.Y.limit)
		}
		lines[index].Points = points.String()
	}
	return chart
}

// barChart has one horizontal bar of stacked segments per policy.
type barChart struct {
	Title, Caption string
	Bars           []bar
	Legend         []segment
}

type bar struct {
	Name, Label string
	Segments    []segment
}

type segment struct {
	Name, Color string
	Value       float64
}

// GetPercent returns value as a percentage of the longest bar.
func (c barChart) GetPercent(value float64) string {
	longest := math.SmallestNonzeroFloat64
	for _, b := range c.Bars {
		length := 0.0
		for _, s := range b.Segments {
			length += s.Value
		}
		longest = max(longest, length)
	}
	return fmt.Sprintf("%.2f", 100*value/longest)
}
