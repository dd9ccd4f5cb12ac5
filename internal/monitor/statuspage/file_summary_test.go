package statuspage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
)

// pausedSource lists enough files for the cache, and takes an hour.
type pausedSource struct{ Source }

func (pausedSource) ListFiles(_ context.Context, _ api.FileQuery, visit func(api.File) error) error {
	time.Sleep(time.Hour)
	for range maxUncachedFiles + 1 {
		if err := visit(api.File{}); err != nil {
			return err
		}
	}
	return nil
}

func TestSummaryOfAPausedScanExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache fileSummaryCache
		getSummary := func() *fileSummary { return cache.getSummary(t.Context(), pausedSource{}, api.Status{}) }
		first := getSummary()
		if getSummary() != first {
			t.Error("the second call scanned again, expected the cached summary")
		}
		time.Sleep(5 * time.Minute)
		if getSummary() == first {
			t.Error("the summary is still cached after 5 minutes, expected a new scan")
		}
	})
}
