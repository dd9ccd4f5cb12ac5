package simulator

import "courier/internal/evaluation/scenario"

// Result is the outcome of a run.
type Result struct {
	scenario.Result
	*Diagnostics
	// Latencies is the distribution over all offered files.
	Latencies scenario.Distribution `json:"-"`
	// Timeline has samples at equal intervals.
	Timeline []Sample `json:"-"`
	// PeakBytes has the highest disk use of each node.
	PeakBytes []int64 `json:"-"`
}

// Diagnostics are the measures that only the simulator reports.
type Diagnostics struct {
	ByteP999 scenario.Latency `json:"byte_p999_s"`
	// ByteP99ByPriority has the priorities of which files were offered.
	ByteP99ByPriority map[scenario.Priority]scenario.Latency `json:"byte_p99_by_priority_s"`
	// ProtectedBytes were known by their station to be protected before they were delivered. SlowBytes
	// took over a day to be delivered, and SlowProtectedBytes are both.
	ProtectedBytes     int64 `json:"protected_bytes"`
	SlowBytes          int64 `json:"slow_bytes"`
	SlowProtectedBytes int64 `json:"slow_protected_bytes"`
	// The time from a file's offer until its station knows it to be protected, or it is delivered.
	ProtectedP50 scenario.Latency `json:"protected_p50_s"`
	ProtectedP99 scenario.Latency `json:"protected_p99_s"`
	// RoundTripBytes were still undelivered when news of their offer had been to the base and back.
	RoundTripBytes int64 `json:"round_trip_bytes"`
	Counters
	// StayShare is StaySeconds as a share of the stops that could be prolonged.
	StayShare float64 `json:"stay_share,omitempty"`

	// MaxAckBytes is the largest encoded ack of one station.
	MaxAckBytes int `json:"max_ack_bytes"`
	// StaleDiskShare is the share of the bytes on relays, over time, that belong to delivered files.
	StaleDiskShare float64 `json:"stale_disk_share"`
	// PeakDiskShare is the highest sampled share of its quota that any relay used.
	PeakDiskShare float64 `json:"peak_disk_share"`
	// PeakPieceCount is the highest sampled number of pieces on all relays.
	PeakPieceCount int `json:"peak_piece_count"`
	*Recovery
	// Stations is empty in a fleet with one station.
	Stations []StationResult `json:"stations,omitempty"`

	Dropout *Dropout `json:"dropout,omitempty"`
}

// Counters are the diagnostics that are sums over the nodes.
type Counters struct {
	// RefusedFiles were not accepted at their first offer.
	RefusedFiles int     `json:"refused_files"`
	Payload      Payload `json:"payload_bytes"`

	// SpaceRefusals are offers of which a receiver declined pieces that it could use. Of these,
	// the completing refusals would have given the base, or the relay and the base together, k indexes.
	SpaceRefusals           int `json:"space_refusals"`
	BaseCompletingRefusals  int `json:"base_completing_refusals"`
	RelayCompletingRefusals int `json:"relay_completing_refusals"`
	// DuplicateFiles were at some time brought to the base as k or more pieces with fewer than k
	// distinct indexes.
	DuplicateFiles int `json:"duplicate_files"`

	// StaySeconds is the time by which all vehicles have stayed longer, and VehicleContactSeconds that in which they had any
	// contact.
	StaySeconds           float64 `json:"stay_s,omitempty"`
	VehicleContactSeconds float64 `json:"vehicle_contact_s"`
	// MeteredBytes is the part of the link bytes that crossed metered contacts.
	MeteredBytes int64 `json:"metered_bytes,omitempty"`
}

func (c *Counters) addCounters(other *Counters) {
	c.RefusedFiles += other.RefusedFiles
	c.Payload.FirstCopy += other.Payload.FirstCopy
	c.Payload.Redundancy += other.Payload.Redundancy
	c.Payload.RelayCopy += other.Payload.RelayCopy
	c.Payload.Delivery += other.Payload.Delivery
	c.SpaceRefusals += other.SpaceRefusals
	c.BaseCompletingRefusals += other.BaseCompletingRefusals
	c.RelayCompletingRefusals += other.RelayCompletingRefusals
	c.DuplicateFiles += other.DuplicateFiles
	c.StaySeconds += other.StaySeconds
	c.VehicleContactSeconds += other.VehicleContactSeconds
	c.MeteredBytes += other.MeteredBytes
}

// Payload divides the payload bytes on links by purpose.
type Payload struct {
	FirstCopy  int64 `json:"first_copy"` // from a station to relays: the first k pieces of each file
	Redundancy int64 `json:"redundancy"` // from a station to relays: redundancy and repair
	RelayCopy  int64 `json:"relay_copy"` // from relay to relay
	Delivery   int64 `json:"delivery"`   // to the base
}

// Sample is the state of the fleet at one time.
type Sample struct {
	Seconds float64
	// BacklogBytes are offered and not delivered.
	BacklogBytes int64
	// RelayBytes are stored on all relays, and StaleBytes of them belong to delivered files.
	RelayBytes, StaleBytes int64
}

// buildResult measures the latencies of files, which sim has carried as payloads.
func (sim *simulation) buildResult(files []scenario.File) *Result {
	payloads, sum := sim.payloads, sim.sumCounters()
	payloadSeconds, protectionSeconds := make([]float64, len(sim.outcomes)), make([]float64, len(sim.outcomes))
	for index, f := range sim.outcomes {
		payloadSeconds[index], protectionSeconds[index] = f.deliverySeconds, min(f.protectionSeconds, f.deliverySeconds)
	}
	deliverySeconds, readable := payloads.AssembleDeliveries(payloadSeconds)
	diagnostics := sim.recorder.Diagnostics // a copy, so that the result does not retain the simulation
	result := &Result{
		Result:      scenario.MeasureDeliveries(files, deliverySeconds),
		Diagnostics: &diagnostics,
		Latencies:   scenario.NewDistribution(files, deliverySeconds, nil),
		Timeline:    sim.recorder.timeline,
	}
	for _, n := range sim.nodes {
		result.PeakBytes = append(result.PeakBytes, n.peakBytes)
	}
	result.ReadableP99 = scenario.MeasureReadableP99(files, readable)
	result.Traffic, result.Counters, result.RoundTripBytes = sum.traffic, sum.Counters, sim.measureRoundTrips()
	result.StayShare = result.StaySeconds / max(sum.stopSeconds, 1)
	result.Stations = measureStations(sim.scenario.Nodes, files, deliverySeconds, result.ByteP99)
	result.Recovery = measureRecovery(sim.scenario, files, deliverySeconds)
	result.Violations = append(result.Violations, sim.listViolations()...)
	result.ByteP999, result.ByteP99ByPriority = result.Latencies.ByteQuantile(0.999), map[scenario.Priority]scenario.Latency{}
	for priority := range priorities {
		if class := scenario.NewDistribution(files, deliverySeconds, func(index int) bool { return files[index].Priority == priority }); class.Len() > 0 {
			result.ByteP99ByPriority[priority] = class.ByteQuantile(0.99)
		}
	}
	for index := range sim.outcomes {
		result.countProtection(&file{File: &payloads.Files[index], outcome: &sim.outcomes[index]})
	}
	protection := scenario.NewDistribution(payloads.Files, protectionSeconds, nil)
	result.ProtectedP50, result.ProtectedP99 = protection.Quantile(0.5), protection.Quantile(0.99)
	if result.Dropout != nil {
		result.Dropout.measureLatencies(payloads.Files, payloadSeconds)
	}
	var relayBytes, staleBytes float64
	for _, sample := range result.Timeline {
		relayBytes += float64(sample.RelayBytes)
		staleBytes += float64(sample.StaleBytes)
	}
	result.StaleDiskShare = staleBytes / max(relayBytes, 1)
	return result
}

func (d *Diagnostics) countProtection(f *file) {
	var protectedBytes int64
	if f.protectionSeconds < f.deliverySeconds {
		protectedBytes = f.SizeBytes
	}
	d.ProtectedBytes += protectedBytes
	if f.deliverySeconds-f.TimeSeconds > scenario.Day {
		d.SlowBytes += f.SizeBytes
		d.SlowProtectedBytes += protectedBytes
	}
}
