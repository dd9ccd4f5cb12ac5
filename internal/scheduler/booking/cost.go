package booking

// Urgency determines what the delay of a byte costs.
type Urgency struct {
	// AgeHours is negative for a byte that does not exist yet.
	AgeHours float32
	Weight   float32
}

// Costs converts latencies and hops to one unit. A latency of 1.9 times ScaleHours costs 1.
type Costs struct {
	// ScaleHours is the fleet's typical latency.
	ScaleHours float32
	// FallbackHours is the arrival time that is assumed for bytes without a path.
	FallbackHours float32
	// HopPrice is the cost of sending a byte over one link.
	HopPrice float32
}

// ComputeCost returns the cost of a byte that arrives at arrivalHours. It grows with the cube of the
// latency, so that the least total cost means a short tail. Beyond three times the scale it grows with
// the square, so that a slight risk to very old files does not displace new ones.
func (c *Costs) ComputeCost(u Urgency, arrivalHours float32) float32 {
	const linearWeight, cubicWeight, maxCubicLatency = 0.1, 0.12, 3
	if arrivalHours > c.FallbackHours {
		arrivalHours = c.FallbackHours
	}
	latency := (u.AgeHours + arrivalHours) / c.ScaleHours
	cube := latency * latency * latency
	if latency < 0 {
		return 0
	} else if excess := latency - maxCubicLatency; excess > 0 {
		cube = maxCubicLatency * (maxCubicLatency*maxCubicLatency + 3*excess*latency)
	}
	return u.Weight * (linearWeight*latency + cubicWeight*cube)
}
