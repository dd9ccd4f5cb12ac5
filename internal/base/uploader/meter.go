package uploader

import (
	"time"

	"courier/internal/api"
)

const (
	ratePeriod = time.Minute
	// GrowthPeriod is how long a backlog must have lasted and grown to deserve a warning. A vehicle's load takes a while to upload.
	GrowthPeriod = time.Hour
	// fileOverheadBytes stands for the round trips of a file, so that a backlog of empty files takes time too.
	fileOverheadBytes = 16 << 10
)

// A Sample is the state of the upload at one time.
type Sample struct {
	Time time.Time
	Totals
	BacklogFiles, BacklogBytes int64
}

func (s Sample) getRemainingWork() int64 {
	return max(s.BacklogBytes-s.UnfinishedBytes, 0) + s.BacklogFiles*fileOverheadBytes
}

// A Meter derives the rates and the trend of the backlog. It is not safe for concurrent use.
type Meter struct {
	// recent starts with the last sample before ratePeriod, and minutes with the last before GrowthPeriod or the first of the backlog.
	recent, minutes []Sample
}

// AddSample requires samples in the order of their times. Without a backlog, they may pause.
func (m *Meter) AddSample(sample Sample) {
	if last := len(m.recent) - 1; last >= 0 && m.recent[last].BacklogFiles == 0 && sample.Time.Sub(m.recent[last].Time) > ratePeriod {
		m.recent = nil // The idle time says nothing about the link.
	}
	m.recent = dropOlder(append(m.recent, sample), sample.Time.Add(-ratePeriod))
	if sample.BacklogFiles == 0 {
		m.minutes = nil
	} else if last := len(m.minutes) - 1; last < 0 || sample.Time.Sub(m.minutes[last].Time) >= time.Minute {
		m.minutes = dropOlder(append(m.minutes, sample), sample.Time.Add(-GrowthPeriod))
	}
}

// dropOlder keeps the last sample that is not after start.
func dropOlder(samples []Sample, start time.Time) []Sample {
	for len(samples) > 1 && !samples[1].Time.After(start) {
		samples = samples[1:]
	}
	return samples
}

// Summarize describes the latest sample. isGrowing reports a backlog that has not been empty for [GrowthPeriod], and is larger than then.
func (m *Meter) Summarize() (summary api.Upload, isGrowing bool) {
	if len(m.recent) == 0 {
		return summary, false
	}
	first, last := m.recent[0], m.recent[len(m.recent)-1]
	summary.BacklogBytes = max(last.BacklogBytes-last.UnfinishedBytes, 0)
	if seconds := last.Time.Sub(first.Time).Seconds(); seconds > 0 {
		summary.BytesPerSecond, summary.FilesPerSecond = float64(last.SentBytes-first.SentBytes)/seconds, float64(last.FileCount-first.FileCount)/seconds
	}
	if workRate := summary.BytesPerSecond + summary.FilesPerSecond*fileOverheadBytes; last.BacklogFiles == 0 {
		summary.DrainSeconds = new(0.0)
	} else if workRate > 0 {
		summary.DrainSeconds = new(float64(last.getRemainingWork()) / workRate)
	}
	return summary, len(m.minutes) > 0 && last.Time.Sub(m.minutes[0].Time) >= GrowthPeriod && last.getRemainingWork() > m.minutes[0].getRemainingWork()
}
