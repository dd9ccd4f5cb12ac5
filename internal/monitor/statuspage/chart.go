package statuspage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"courier/internal/format/display"
)

const (
	maxWindow      = 14 * 24 * time.Hour
	maxBucketCount = 30
	minBucketCount = 12

	maxGridIntervalCount = 4

	// minBucketSeconds divides the length of every bucket.
	minBucketSeconds = 5
	// The plot area within a chart's SVG view box of 360 by 170.
	plotLeft, plotWidth    = 50.0, 306.0
	plotBottom, plotHeight = 148.0, 138.0
)

// timeAxis divides the charted window into equal buckets. Times are Unix seconds.
type timeAxis struct {
	start, bucketSeconds int64
	bucketCount          int
}

// newTimeAxis returns the finest axis with round bucket boundaries that covers earliest to now.
func newTimeAxis(earliest, now int64) (axis timeAxis) {
	earliest = min(max(earliest, now-int64(maxWindow.Seconds())), now)
	for _, step := range []int64{minBucketSeconds, 15, 60, 300, 900, 1800, 3600, 2 * 3600, 3 * 3600, 6 * 3600, 12 * 3600} {
		count := max(now/step-earliest/step+1, minBucketCount)
		if axis = (timeAxis{(now/step + 1 - count) * step, step, int(count)}); count <= maxBucketCount {
			break
		}
	}
	return axis
}

func (a timeAxis) getSeconds() int64 { return a.bucketSeconds * int64(a.bucketCount) }

func (a timeAxis) containsTime(t int64) bool { return t >= a.start && t < a.start+a.getSeconds() }

// findBucket clamps a time outside the axis to the first or last bucket.
func (a timeAxis) findBucket(t int64) int {
	return int(min(max(t-a.start, 0), a.getSeconds()-1) / a.bucketSeconds)
}

func (a timeAxis) formatTime(t int64) string {
	if a.bucketSeconds < 60 {
		return time.Unix(t, 0).UTC().Format(time.TimeOnly)
	}
	return time.Unix(t, 0).UTC().Format("Jan 2 15:04")
}

// chart is a bar chart whose series are drawn over each other, first at the back.
type chart struct {
	Title, Caption       string
	Series               []series
	Gridlines            []gridline
	StartLabel, EndLabel string
	IsEmpty              bool
}

type series struct {
	Name, Class string
	values      []float64
	// Path is SVG path data.
	Path string
}

type gridline struct {
	Y     float64
	Label string
}

func newChart(title, caption string, axis timeAxis, units []display.Unit, allSeries ...series) chart {
	var maxValue float64
	for _, s := range allSeries {
		maxValue = max(maxValue, slices.Max(s.values))
	}
	valueAxis := display.NewAxis(units, maxValue, maxGridIntervalCount)
	result := chart{
		Title: title, Caption: caption, Series: allSeries, IsEmpty: maxValue == 0,
		StartLabel: axis.formatTime(axis.start), EndLabel: axis.formatTime(axis.start + axis.getSeconds()),
	}
	for fraction, label := range valueAxis.IterateTicks {
		result.Gridlines = append(result.Gridlines, gridline{plotBottom - fraction*plotHeight, label + " " + valueAxis.Unit.Name})
	}
	for index := range allSeries {
		allSeries[index].Path = drawBars(allSeries[index].values, valueAxis.GetLimit())
	}
	return result
}

func drawBars(values []float64, top float64) string {
	var path strings.Builder
	pitch := plotWidth / float64(len(values))
	for index, value := range values {
		if value > 0 {
			height := max(value/top*plotHeight, 1)
			fmt.Fprintf(&path, "M%.1f %gv-%.1fh%.1fV%gz", plotLeft+(float64(index)+0.1)*pitch, plotBottom, height, 0.8*pitch, plotBottom)
		}
	}
	return path.String()
}
