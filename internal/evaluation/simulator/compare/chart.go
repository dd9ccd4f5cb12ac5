package compare

import (
	"fmt"
	"math"
	"strconv"
	"strings"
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

// unit is a unit of an axis, with its size in the unit of the data.
type unit struct {
	name string
	size float64
}

var (
	timeUnits    = []unit{{"s", 1}, {"min", 60}, {"h", 3600}, {"days", 86400}}
	byteUnits    = []unit{{"B", 1}, {"kB", 1e3}, {"MB", 1e6}, {"GB", 1e9}, {"TB", 1e12}}
	percentUnits = []unit{{"%", 0.01}}
)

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

// newAxis returns an axis of length SVG units that includes maxValue and has at most 6 round intervals.
func newAxis(label string, units []unit, maxValue, length float64) axis {
	const maxIntervalCount, minUnitCount = 6, 5
	selected := units[0]
	for _, u := range units {
		if maxValue >= minUnitCount*u.size {
			selected = u
		}
	}
	top := math.Max(maxValue/selected.size, 0.001)
	magnitude, step := math.Pow(10, math.Floor(math.Log10(top/maxIntervalCount))), 0.0
	for _, multiple := range []float64{10, 5, 2, 1} {
		if multiple*magnitude*maxIntervalCount >= top {
			step = multiple * magnitude
		}
	}
	intervalCount := math.Ceil(top / step)
	a := axis{Label: fmt.Sprintf("%s (%s)", label, selected.name), limit: intervalCount * step * selected.size}
	for i := 0.0; i <= intervalCount; i++ {
		a.Ticks = append(a.Ticks, tick{strconv.FormatFloat(i*step, 'g', 6, 64), math.Round(length * i / intervalCount)})
	}
	return a
}

// lineChart has its origin at the bottom left, so its points have negative y coordinates.
type lineChart struct {
	Title, Caption string
	X, Y           axis
	Series         []series
}

func newLineChart(title, caption, xLabel, yLabel string, yUnits []unit, lines []series) lineChart {
	var maxX, maxY float64
	for _, line := range lines {
		for i := range line.xs {
			maxX, maxY = max(maxX, line.xs[i]), max(maxY, line.ys[i])
		}
	}
	chart := lineChart{title, caption, newAxis(xLabel, timeUnits, maxX, plotWidth), newAxis(yLabel, yUnits, maxY, plotHeight), lines}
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
