package utility

import (
	"math"

	"courier/internal/scheduler/forecast"
)

// horizonWidths are the hours that each of [forecast.Horizons] stands for.
var horizonWidths = forecast.Curve{1, 2.5, 4, 6.5, 10, 16, 30, 20}

// costModel prices delay. A new byte that misses every horizon costs 1.
type costModel struct {
	*parameters
	// stretch is [forecast.Model.Stretch].
	stretch float32
	// baseReportHours is the age of the newest report of the base, up to maxAckHours.
	baseReportHours float32
	weights         forecast.Curve
}

func newCostModel(p *parameters, stretch, baseReportHours float32) costModel {
	m := costModel{parameters: p, stretch: stretch, baseReportHours: min(baseReportHours, maxAckHours)}
	for k, hours := range &forecast.Horizons {
		const discountHours = 10
		m.weights[k] = horizonWidths[k] * computePower(1+hours/discountHours, -p.horizonExponent)
	}
	var total float32
	for _, cost := range m.computeCosts(0) {
		total += cost
	}
	for k := range m.weights {
		m.weights[k] /= total
	}
	return m
}

// computeCosts returns, for each horizon, the cost if a byte of ageHours is still undelivered then. The steep
// rise with age makes the least total cost a short tail. The saturation keeps a slight doubt about a file
// whose ack is on its way from outweighing a new file.
func (m *costModel) computeCosts(ageHours float32) (costs forecast.Curve) {
	saturationHours := m.saturationHours*float32(math.Sqrt(float64(m.stretch))) + knownAgeWeight*max(ageHours-m.baseReportHours, 0)
	for k, hours := range &forecast.Horizons {
		age := computeSoftMinimum(1+ageHours+m.stretch*hours, saturationHours)
		costs[k] = m.weights[k] * computePower(age, m.ageExponent)
	}
	return costs
}

// computeSoftMinimum is near the lesser of a and b, and increases strictly with both.
func computeSoftMinimum(a, b float32) float32 {
	ratio := float64(a / b)
	return a / float32(math.Sqrt(math.Sqrt(1+ratio*ratio*ratio*ratio)))
}

func computePower(base, exponent float32) float32 {
	return float32(math.Pow(float64(base), float64(exponent)))
}
