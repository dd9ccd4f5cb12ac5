package watch

import (
	"math"
	"os"
	"strings"
	"testing"
	"time"
)

func TestOnlyRecentlyCreatedFilesCountAsDiskGrowth(t *testing.T) {
	f, content := newFixture(t, ""), strings.Repeat("x", 4000)
	info, err := os.Stat(f.writeFile("trace", content))
	requireNoError(t, err)
	createdAt := f.getBirthTime("trace", info)
	if createdAt == 0 {
		t.Skip("the temporary directory has no birth times")
	}
	for _, step := range []struct{ ageDays, expectedRate int }{{0, 4000}, {4, 1000}, {8, 0}} {
		f.wallOffset += createdAt.UTC().Sub(f.Now()) + time.Duration(step.ageDays)*24*time.Hour
		f.writeFile("trace", content)
		f.advanceMinutes(0)
		if rate := f.GetStoreDiskGrowth(); int(math.Round(rate)) != step.expectedRate {
			t.Errorf("growth after %d days = %g bytes a day, expected %d", step.ageDays, rate, step.expectedRate)
		}
	}
}
