package generator

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
)

// random is a stream of random numbers. Each vehicle, workload and kind of weather has its own, so that a
// change to one leaves the others as they were.
type random struct {
	*rand.Rand
	key uint64
}

// newRandom returns the stream that labels identify.
func newRandom(labels ...any) *random {
	digest := sha256.Sum256(fmt.Appendln(nil, labels...))
	key := binary.BigEndian.Uint64(digest[:])
	return &random{rand.New(rand.NewPCG(key, binary.BigEndian.Uint64(digest[8:]))), key}
}

// deriveStream returns a stream that depends on the labels of r and on labels, but not on the draws from r.
func (r *random) deriveStream(labels ...any) *random { return newRandom(r.key, labels) }

// drawEvent returns true with probability.
func (r *random) drawEvent(probability float64) bool { return r.Float64() < probability }

func (r *random) drawUniform(low, high float64) float64 { return low + (high-low)*r.Float64() }

// drawInteger returns a number from low to high, inclusive.
func (r *random) drawInteger(low, high int) int { return low + r.IntN(high-low+1) }

func (r *random) drawExponential(mean float64) float64 { return r.ExpFloat64() * mean }

// drawLogNormal returns a number with median 1.
func (r *random) drawLogNormal(sigma float64) float64 { return math.Exp(r.NormFloat64() * sigma) }

func drawChoice[T any](r *random, choices ...T) T { return choices[r.IntN(len(choices))] }
