package promises

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"
)

// newRandom returns the generator that the trial's seed and labels select.
func (t *trial) newRandom(labels ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, t.seed, labels))))
}

// sleepUpTo sleeps for a random time below limit, and returns an error if ctx has ended.
func sleepUpTo(ctx context.Context, random *rand.Rand, limit time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(random.Float64() * float64(limit))):
	}
	return ctx.Err()
}
