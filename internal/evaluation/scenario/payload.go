package scenario

import (
	"math"
	"slices"
	"sort"
	"time"

	"courier/internal/config"
)

// IncrementSeconds is how often a station that has a contact cuts what a growing file has gained.
const IncrementSeconds = float64(config.MaxIncrementInterval / time.Second)

// GetStartSeconds returns when the first byte of f is written.
func (f File) GetStartSeconds() float64 { return f.TimeSeconds - f.GrowthSeconds }

// CountWrittenBytes returns the size of f at seconds.
func (f File) CountWrittenBytes(seconds float64) int64 {
	if seconds >= f.TimeSeconds {
		return f.SizeBytes
	}
	return int64(float64(f.SizeBytes) * max((seconds-f.GetStartSeconds())/f.GrowthSeconds, 0))
}

// Prefix is the first SizeBytes of the file with the index File, at the time Seconds.
type Prefix struct {
	File      int
	SizeBytes int64
	Seconds   float64
}

// Payloads is a scenario as its relays see it: each file is compressed, and a growing file is a series
// of increments.
type Payloads struct {
	*Scenario
	original *Scenario
	// prefixes has, for each payload, the prefix of the original file that ends with it. It is nil if the payloads are the files.
	prefixes []Prefix
}

// ConvertToPayloads returns the payloads of s. If s has only finished files that do not compress, they
// are the same as its files.
func (s *Scenario) ConvertToPayloads() Payloads {
	p := Payloads{Scenario: &Scenario{Nodes: s.Nodes, Contacts: s.Contacts, Faults: s.Faults, MeteredContacts: s.MeteredContacts, Plan: s.Plan, Trips: s.Trips}, original: s}
	if !slices.ContainsFunc(s.Files, func(f File) bool { return f.GrowthSeconds > 0 || f.CompressionRatio > 1 }) {
		p.Files = s.Files
		return p
	}
	cutSeconds := map[int][]float64{} // by station
	for index, file := range s.Files {
		if file.GrowthSeconds > 0 && cutSeconds[file.Station] == nil {
			cutSeconds[file.Station] = s.listCutSeconds(file.Station)
		}
		cuts, previousBytes := cutSeconds[file.Station], int64(0)
		for _, seconds := range cuts[sort.SearchFloat64s(cuts, file.GetStartSeconds()):sort.SearchFloat64s(cuts, file.TimeSeconds)] {
			if sizeBytes := file.CountWrittenBytes(seconds); sizeBytes > previousBytes {
				p.prefixes = append(p.prefixes, Prefix{index, sizeBytes, seconds})
				previousBytes = sizeBytes
			}
		}
		p.prefixes = append(p.prefixes, Prefix{index, file.SizeBytes, file.TimeSeconds})
	}
	sort.SliceStable(p.prefixes, func(a, b int) bool { return p.prefixes[a].Seconds < p.prefixes[b].Seconds })
	cutBytes := make([]int64, len(s.Files))
	for _, prefix := range p.prefixes {
		payload := s.Files[prefix.File]
		payload.SizeBytes = prefix.SizeBytes - cutBytes[prefix.File]
		if payload.CompressionRatio > 1 {
			payload.SizeBytes = ScaleBytes(payload.SizeBytes, 1/payload.CompressionRatio)
		}
		payload.TimeSeconds, payload.GrowthSeconds, payload.CompressionRatio = prefix.Seconds, 0, 0
		p.Files = append(p.Files, payload)
		cutBytes[prefix.File] = prefix.SizeBytes
	}
	return p
}

// GetOriginal returns the file to which the payload at index belongs.
func (p Payloads) GetOriginal(index int) *File {
	if p.prefixes == nil {
		return &p.Files[index]
	}
	return &p.original.Files[p.prefixes[index].File]
}

// listCutSeconds returns the times at which station cuts increments, in ascending order.
func (s *Scenario) listCutSeconds(station int) []float64 {
	cuts, seconds := []float64{}, 0.0
	for _, contact := range s.ListUsableContacts() {
		if contact.NodeA != station && contact.NodeB != station {
			continue
		}
		for seconds = max(seconds, contact.StartSeconds); seconds < contact.EndSeconds; seconds += IncrementSeconds {
			cuts = append(cuts, seconds)
		}
	}
	return cuts
}

// AssembleDeliveries converts the delivery time of each payload into that of each original file, and
// into the times at which their prefixes become readable, which it omits if no file grows or compresses.
func (p Payloads) AssembleDeliveries(payloadSeconds []float64) (deliverySeconds []float64, readable []Prefix) {
	if p.prefixes == nil {
		return payloadSeconds, nil
	}
	deliverySeconds, readable = make([]float64, len(p.original.Files)), slices.Clone(p.prefixes)
	for index, prefix := range readable {
		deliverySeconds[prefix.File] = max(deliverySeconds[prefix.File], payloadSeconds[index])
		readable[index].Seconds = deliverySeconds[prefix.File]
	}
	return deliverySeconds, readable
}

// MeasureReadableP99 returns the time within which 99% of the bytes of the growing files are readable at
// the base after they were written, or 0 if no file grows. The prefixes of each file ascend by time, and
// a byte that is in none of them is never readable.
func MeasureReadableP99(files []File, readable []Prefix) Latency {
	// The latencies of the bytes of a segment are spread evenly from minSeconds to maxSeconds.
	type segment struct{ byteCount, minSeconds, maxSeconds float64 }
	var segments []segment
	readableBytes := make([]int64, len(files))
	for _, prefix := range readable {
		file, previousBytes := files[prefix.File], readableBytes[prefix.File]
		if file.GrowthSeconds == 0 || prefix.SizeBytes <= previousBytes || math.IsInf(prefix.Seconds, 1) {
			continue
		}
		getLatency := func(offset int64) float64 {
			return prefix.Seconds - file.GetStartSeconds() - file.GrowthSeconds*float64(offset)/float64(file.SizeBytes)
		}
		segments = append(segments, segment{float64(prefix.SizeBytes - previousBytes), getLatency(prefix.SizeBytes), getLatency(previousBytes)})
		readableBytes[prefix.File] = prefix.SizeBytes
	}
	requiredBytes := 0.0
	for _, file := range files {
		if file.GrowthSeconds > 0 {
			requiredBytes += 0.99 * float64(file.SizeBytes)
		}
	}
	const limitSeconds = math.MaxInt32
	seconds := sort.Search(limitSeconds, func(seconds int) bool {
		byteCount := 0.0
		for _, s := range segments {
			if elapsed := float64(seconds) - s.minSeconds; elapsed > 0 {
				byteCount += s.byteCount * min(elapsed/(s.maxSeconds-s.minSeconds), 1)
			}
		}
		return byteCount >= requiredBytes
	})
	if seconds == limitSeconds {
		return Latency(math.Inf(1))
	}
	return Latency(seconds)
}
