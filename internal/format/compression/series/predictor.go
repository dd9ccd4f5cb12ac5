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

// predictValue returns the prediction of values[index].
func (p *predictor) predictValue(values []int64, index int) int64 {
	sum := int64(1) << (fractionBits - 1)
	groups := p.groups[:p.groupCount]
	for i := len(groups) - 1; i >= 0; i-- { // the newest sample comes last, because a decoder waits for it
		first := index - groups[i].lag
		c, v := &groups[i].coefficients, (*[groupLength]int64)(values[first:first+groupLength:first+groupLength])
		sum += c[0]*v[0] + c[1]*v[1] + c[2]*v[2] + c[3]*v[3] + c[4]*v[4] + c[5]*v[5] + c[6]*v[6] + c[7]*v[7]
	}
	return sum >> fractionBits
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
	for i := range p.groupCount {
		p.groups[i].lag = groupLength + int(d.ReadBounded(uint64(maxLag-groupLength)))
		for j := range groupLength {
			p.groups[i].coefficients[j] = d.ReadVarint()
		}
	}
	return p
}
