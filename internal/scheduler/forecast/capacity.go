package forecast

import (
	"math/rand/v2"
	"slices"

	"courier/internal/custody"
)

// minCutCount is the number of cut visits from which a capacity needs no help from other events.
const minCutCount = 6

// UnlimitedBytes is the capacity of contacts of which none has been cut.
const UnlimitedBytes = 1e30

// capacity is the distribution of the bytes that a contact can carry.
type capacity struct {
	// samples are twice the link bytes of a visit, plus 1 if it was not cut.
	samples  []uint64
	cutCount int
	bytes    []float32 // imputed on first use
}

func (k *kindModel) addCapacity(e event, visit custody.Visit) {
	if visit.LinkBytes == 0 {
		return
	}
	for ; k != nil; k = k.parent {
		c := &k.capacities[e]
		if visit.IsCut {
			c.samples = append(c.samples, 2*uint64(visit.LinkBytes))
			c.cutCount++
		} else {
			c.samples = append(c.samples, 2*uint64(visit.LinkBytes)+1)
		}
	}
}

// getCapacity returns the best known substitute for the capacity of event e: stations saturate their
// contacts from the first day, while news of the base arrives late.
func (k *kindModel) getCapacity(e event) *capacity {
	own, station := &k.capacities[e], &k.capacities[eventStation]
	switch {
	case own.cutCount >= minCutCount || len(own.samples) >= 4*minCutCount:
		return own
	case len(station.samples) > len(own.samples):
		return station
	case len(own.samples) == 0 && k.parent != nil:
		return k.parent.getCapacity(e)
	}
	return own
}

// listBytes returns equally likely capacities. A visit that was not cut is a lower bound, and takes the
// value of a random larger one, which is Efron's construction of the Kaplan-Meier estimate.
func (c *capacity) listBytes(random *rand.Rand) []float32 {
	if c.bytes != nil {
		return c.bytes
	}
	if c.cutCount == 0 {
		c.bytes = []float32{UnlimitedBytes}
		return c.bytes
	}
	slices.Sort(c.samples)
	for _, sample := range slices.Backward(c.samples) {
		switch {
		case sample%2 == 0:
			c.bytes = append(c.bytes, float32(sample/2))
		case len(c.bytes) == 0:
			c.bytes = append(c.bytes, 1.5*float32(sample/2))
		default:
			c.bytes = append(c.bytes, c.bytes[random.IntN(len(c.bytes))])
		}
	}
	slices.Sort(c.bytes)
	return c.bytes
}

func (c *capacity) sampleBytes(random *rand.Rand) float32 {
	bytes := c.listBytes(random)
	return bytes[random.IntN(len(bytes))]
}

// GetContactBytes returns the median capacity of a contact of the base with a relay of a kind.
func (m *Model) GetContactBytes(kind string) float32 {
	bytes := m.ensureKind(kind).getCapacity(eventBase).listBytes(m.knowledge.Random())
	return bytes[len(bytes)/2]
}
