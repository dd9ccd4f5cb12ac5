package generator

import (
	"math"
	"math/bits"
	"slices"
)

const twisterWords = 624

// random reproduces the sequences of Python's random.Random (the Mersenne Twister MT19937 and
// the distributions on top of it), because the reference scenarios are defined by a Python program.
type random struct {
	words    [twisterWords]uint32
	position int
}

func newRandom(key ...uint32) *random {
	r := &random{}
	r.words[0] = 19650218
	mixPrevious := func(i int) uint32 { return r.words[i-1] ^ r.words[i-1]>>30 }
	for i := 1; i < twisterWords; i++ {
		r.words[i] = 1812433253*mixPrevious(i) + uint32(i)
	}
	for step, i := 0, 1; step < 2*twisterWords-1; step++ {
		if j := step % len(key); step < twisterWords {
			r.words[i] = (r.words[i] ^ mixPrevious(i)*1664525) + key[j] + uint32(j)
		} else {
			r.words[i] = (r.words[i] ^ mixPrevious(i)*1566083941) - uint32(i)
		}
		if i++; i == twisterWords {
			r.words[0], i = r.words[twisterWords-1], 1
		}
	}
	r.words[0] = 1 << 31
	return r
}

func (r *random) drawWord() uint32 {
	i := r.position
	r.position = (i + 1) % twisterWords
	y := r.words[i]&(1<<31) | r.words[r.position]&(1<<31-1)
	y = r.words[(i+397)%twisterWords] ^ y>>1 ^ (y&1)*0x9908b0df
	r.words[i] = y
	y ^= y >> 11
	y ^= y << 7 & 0x9d2c5680
	y ^= y << 15 & 0xefc60000
	return y ^ y>>18
}

// drawFraction returns a number in [0, 1).
func (r *random) drawFraction() float64 {
	return (float64(r.drawWord()>>5)*(1<<26) + float64(r.drawWord()>>6)) / (1 << 53)
}

func (r *random) drawUniform(low, high float64) float64 { return low + (high-low)*r.drawFraction() }

func (r *random) drawExponential(rate float64) float64 { return -math.Log(1-r.drawFraction()) / rate }

// drawLogNormal returns a number with median 1, by the ratio method of Kinderman and Monahan.
func (r *random) drawLogNormal(sigma float64) float64 {
	for {
		u, v := r.drawFraction(), 1-r.drawFraction()
		if z := 4 / math.SqrtE / math.Sqrt2 * (u - 0.5) / v; z*z/4 <= -math.Log(v) {
			return math.Exp(z * sigma)
		}
	}
}

// drawIndex returns an integer in [0, count).
func (r *random) drawIndex(count int) int {
	for {
		if index := int(r.drawWord() >> (32 - bits.Len(uint(count)))); index < count {
			return index
		}
	}
}

// drawSample returns count distinct elements of population.
func drawSample[T any](r *random, population []T, count int) (sample []T) {
	const maxPoolSize = 21
	if len(population) <= maxPoolSize {
		for pool := slices.Clone(population); len(sample) < count; pool = pool[:len(pool)-1] {
			index := r.drawIndex(len(pool))
			sample = append(sample, pool[index])
			pool[index] = pool[len(pool)-1]
		}
		return sample
	}
	for isDrawn := make([]bool, len(population)); len(sample) < count; {
		if index := r.drawIndex(len(population)); !isDrawn[index] {
			sample, isDrawn[index] = append(sample, population[index]), true
		}
	}
	return sample
}
