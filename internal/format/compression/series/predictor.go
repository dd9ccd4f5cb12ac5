package series

import "courier/internal/format/wire"

const (
	groupLength   = 8
	maxGroupCount = 4
	// Coefficients are fixed-point numbers with fractionBits.
	fractionBits = 12
)

// A predictor is a weighted sum of earlier samples, which it takes in groups of adjacent ones.
type predictor struct {
	groups     [maxGroupCount]tapGroup
	groupCount int
}

// A tapGroup weights groupLength samples, of which the first precedes the predicted one by lag.
type tapGroup struct {
	lag          int
	coefficients [groupLength]int64
}

// sumGroups sets sums[i] to the terms that groups contribute to the prediction of values[start+i], plus
// a half for rounding.
func sumGroups(sums []int64, groups []tapGroup, values []int64, start int) {
	for i := range sums {
		sums[i] = 1 << (fractionBits - 1)
	}
	for i := range groups {
		addTerms(sums, &groups[i].coefficients, values[start-groups[i].lag:])
	}
}

// addTerms is the innermost loop of compression. By itself, it keeps every coefficient in a register.
//
//go:noinline
func addTerms(sums []int64, c *[groupLength]int64, values []int64) {
	c0, c1, c2, c3, c4, c5, c6, c7 := c[0], c[1], c[2], c[3], c[4], c[5], c[6], c[7]
	for i := range sums {
		v := (*[groupLength]int64)(values[i : i+groupLength : i+groupLength])
		sums[i] += c0*v[0] + c1*v[1] + c2*v[2] + c3*v[3] + c4*v[4] + c5*v[5] + c6*v[6] + c7*v[7]
	}
}

func appendPredictor(b []byte, p *predictor) []byte {
	return wire.AppendList(b, p.groups[:p.groupCount], func(b []byte, group tapGroup) []byte {
		b = wire.AppendUvarint(b, group.lag-groupLength)
		for _, coefficient := range group.coefficients {
			b = wire.AppendVarint(b, coefficient)
		}
		return b
	})
}

// readPredictor reverses appendPredictor, for a block that maxLag values precede.
func readPredictor(d *wire.Decoder, maxLag int) predictor {
	p := predictor{groupCount: d.ReadBoundedCount(maxGroupCount)}
	if p.groupCount == 0 {
		d.Failf("a predictor has no group")
	}
	for i := range p.groupCount {
		p.groups[i].lag = groupLength + int(d.ReadBounded(uint64(maxLag-groupLength)))
		for j := range groupLength {
			p.groups[i].coefficients[j] = d.ReadVarint()
		}
	}
	return p
}
