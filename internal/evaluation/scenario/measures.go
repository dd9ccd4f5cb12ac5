package scenario

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sort"
)

// Latency is a duration in seconds. That of an undelivered file is infinite, and null in JSON.
type Latency float64

// IsInfinite reports whether l is the latency of an undelivered file.
func (l Latency) IsInfinite() bool { return math.IsInf(float64(l), 1) }

// Hours returns l in hours.
func (l Latency) Hours() float64 { return float64(l) / Hour }

// String formats l in seconds, minutes or hours.
func (l Latency) String() string {
	switch {
	case l.IsInfinite():
		return "infinite"
	case l < 2*Minute:
		return fmt.Sprintf("%.1f s", float64(l))
	case l < Hour:
		return fmt.Sprintf("%.1f min", float64(l)/Minute)
	default:
		return fmt.Sprintf("%.1f h", l.Hours())
	}
}

// MarshalJSON encodes l as seconds with millisecond precision, or as null if it is infinite.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l.IsInfinite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(l)*1000) / 1000)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (l *Latency) UnmarshalJSON(data []byte) error {
	*l = Latency(math.Inf(1))
	return json.Unmarshal(data, (*float64)(l))
}

// Result holds the measures that the emulator and the simulator both report.
type Result struct {
	OfferedFiles   int     `json:"offered_files"`
	DeliveredFiles int     `json:"delivered_files"`
	UrgentFiles    int     `json:"urgent_files"`
	OfferedBytes   int64   `json:"offered_bytes"`
	DeliveredBytes int64   `json:"delivered_bytes"`
	ByteP50        Latency `json:"byte_p50_s"`
	ByteP99        Latency `json:"byte_p99_s"`
	P99            Latency `json:"p99_s"`
	UrgentP99      Latency `json:"urgent_p99_s"` // 0 if UrgentFiles is 0
	// ReadableP99 is the result of [MeasureReadableP99].
	ReadableP99 Latency `json:"readable_p99_s,omitzero"`
	Traffic
	// Violations describes each broken promise. It is never nil, so that it encodes as a list.
	Violations []string `json:"violations"`
}

// Traffic counts the bytes that crossed links, in both directions.
type Traffic struct {
	StationLinkBytes int64 `json:"station_link_bytes"` // on contacts of a station, except with the base
	RelayLinkBytes   int64 `json:"relay_link_bytes"`   // on contacts of two relays
	BaseLinkBytes    int64 `json:"base_link_bytes"`    // on contacts of the base
	ControlBytes     int64 `json:"control_bytes"`      // the part of the three that is not payload
}

// ClassifyLink returns the role to which a link between nodes with roles a and b belongs: the base if it
// is one end, or else a station, or else the relays.
func ClassifyLink(a, b Role) Role {
	switch {
	case a == RoleBase || b == RoleBase:
		return RoleBase
	case a == RoleStation || b == RoleStation:
		return RoleStation
	default:
		return RoleRelay
	}
}

// AddLinkBytes counts byteCount bytes, payload or control, on a contact of nodes with roles a and b.
func (t *Traffic) AddLinkBytes(a, b Role, byteCount int64) {
	switch ClassifyLink(a, b) {
	case RoleBase:
		t.BaseLinkBytes += byteCount
	case RoleStation:
		t.StationLinkBytes += byteCount
	default:
		t.RelayLinkBytes += byteCount
	}
}

// LinkBytes returns the bytes on all links.
func (t *Traffic) LinkBytes() int64 { return t.StationLinkBytes + t.RelayLinkBytes + t.BaseLinkBytes }

// NewDeliveryTimes returns the argument of MeasureDeliveries for fileCount undelivered files.
func NewDeliveryTimes(fileCount int) []float64 {
	return slices.Repeat([]float64{math.Inf(1)}, fileCount)
}

// MeasureDeliveries returns the counts and latency percentiles of a run. deliverySeconds[i] is the
// scenario time at which files[i] was delivered, or +Inf. The caller sets Traffic and Violations.
func MeasureDeliveries(files []File, deliverySeconds []float64) Result {
	result := Result{OfferedFiles: len(files), Violations: []string{}}
	for index, file := range files {
		result.OfferedBytes += file.SizeBytes
		if !math.IsInf(deliverySeconds[index], 1) {
			result.DeliveredFiles++
			result.DeliveredBytes += file.SizeBytes
		}
	}
	all := NewDistribution(files, deliverySeconds, nil)
	urgent := NewDistribution(files, deliverySeconds, func(index int) bool { return files[index].Priority == PriorityUrgent })
	result.ByteP50, result.ByteP99, result.P99 = all.ByteQuantile(0.5), all.ByteQuantile(0.99), all.Quantile(0.99)
	result.UrgentFiles, result.UrgentP99 = urgent.Len(), urgent.Quantile(0.99)
	return result
}

// Distribution is the latency distribution of a set of files.
type Distribution struct {
	samples []sample // by ascending latency
}

type sample struct {
	latency         Latency
	cumulativeBytes int64
}

// NewDistribution returns the distribution of endSeconds[i] minus the offer time of files[i], over
// the indexes i that include accepts. A nil include accepts all.
func NewDistribution(files []File, endSeconds []float64, include func(index int) bool) Distribution {
	var samples []sample
	for index, file := range files {
		if include == nil || include(index) {
			samples = append(samples, sample{Latency(endSeconds[index] - file.TimeSeconds), file.SizeBytes})
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.latency, b.latency) })
	for i := 1; i < len(samples); i++ {
		samples[i].cumulativeBytes += samples[i-1].cumulativeBytes
	}
	return Distribution{samples}
}

// Len returns the number of files in d.
func (d Distribution) Len() int { return len(d.samples) }

// Quantile returns the lowest latency that at least fraction of the files do not exceed, or 0 if d is empty.
func (d Distribution) Quantile(fraction float64) Latency {
	return d.findLatency(func(i int) bool { return float64(i+1)/float64(len(d.samples)) >= fraction })
}

// ByteQuantile is Quantile with each file weighted by its size. If all files are empty, they weigh the same.
func (d Distribution) ByteQuantile(fraction float64) Latency {
	if len(d.samples) == 0 || d.samples[len(d.samples)-1].cumulativeBytes == 0 {
		return d.Quantile(fraction)
	}
	totalBytes := float64(d.samples[len(d.samples)-1].cumulativeBytes)
	return d.findLatency(func(i int) bool { return float64(d.samples[i].cumulativeBytes)/totalBytes >= fraction })
}

func (d Distribution) findLatency(isReached func(i int) bool) Latency {
	if len(d.samples) == 0 {
		return 0
	}
	return d.samples[sort.Search(len(d.samples)-1, isReached)].latency
}
