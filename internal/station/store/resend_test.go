package store

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"courier/internal/format/manifest"
)

var keptCopyCount = flag.Int("kept-copies", 50, "number of superseded versions that TestEverySupersededCopyIsResentOnce requests")

func TestEverySupersededCopyIsResentOnce(t *testing.T) {
	f := newFixture(t)
	f.requireArchival()
	var versions []Result
	for number := range *keptCopyCount {
		versions = append(versions, f.acceptContent(fmt.Sprint(number), []byte("old")))
		f.acceptContent(fmt.Sprint(number), []byte("newer"))
	}
	f.acknowledgeFiles(versions...)
	for _, isFirstRequest := range []bool{true, false} {
		start := time.Now()
		for _, version := range versions {
			resent, err := f.Resend(t.Context(), version.ID, 0, func(manifest.FileID) bool { return false })
			if err != nil || (resent != nil) != isFirstRequest {
				t.Fatalf("Resend(%s) = %v, %v; expected a file only for the first request", version.ID, resent, err)
			}
		}
		t.Logf("%d requests took %s", len(versions), time.Since(start))
	}
	f.runIdleMaintenance(1)
	if copyBytes := f.getCopyBytes(); copyBytes != 0 {
		t.Errorf("kept copies have %d bytes after their resends, expected 0", copyBytes)
	}
}
