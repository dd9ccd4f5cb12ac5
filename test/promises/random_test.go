package promises

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// newRandom returns the generator that the trial's seed and labels select.
func (t *trial) newRandom(labels ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, t.seed, labels))))
}

func selectOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// selectSome returns count of the values, in random order.
func selectSome[T any](random *rand.Rand, values []T, count int) (selected []T) {
	for _, index := range random.Perm(len(values))[:count] {
		selected = append(selected, values[index])
	}
	return selected
}

// drawLogUniform returns a value from 1 to limit. Each order of magnitude is equally likely.
func drawLogUniform(random *rand.Rand, limit int) int {
	return min(int(math.Pow(float64(limit+1), random.Float64())), limit)
}

// sleepUpTo sleeps for a random time below limit, and returns an error if ctx has ended.
func sleepUpTo(ctx context.Context, random *rand.Rand, limit time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(random.Float64() * float64(limit))):
	}
	return ctx.Err()
}
