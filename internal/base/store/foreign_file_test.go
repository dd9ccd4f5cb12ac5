package store

import (
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/custody"
	"courier/internal/storage/history"
)

func TestFileThatWasWrittenInPlaceSinceTheRestoreIsNoForgottenDelivery(t *testing.T) {
	for name, test := range map[string]struct {
		occupantPath        string
		restoreAge, fileAge time.Duration
		expected            history.Outcome
	}{
		"user's file":                     {"new", time.Hour, 0, history.Conflict},
		"user's directory":                {"new/plot", time.Hour, 0, history.Conflict},
		"tree copied without its times":   {"new", 0, 0, history.Delivered},
		"delivery, and a clock set later": {"new", 1000 * time.Hour, time.Second, history.Delivered},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				x, known, f := newMemoryFixture(t), collectIDs(newSource(1, "forgotten", 10)), newSource(2, "new", 10)
				x.restartStore(newAnsweredState(2, known, &custody.VersionList{Known: known, Covered: known}).install, func(options *Options) {
					options.GetRestoredAt = func() time.Time { return time.Now().Add(-test.restoreAge) }
				})
				x.writeFile("delivered/north/"+test.occupantPath, []byte("occupant"))
				requireSuccess(t, x.fs.Chtimes("/delivered/north/"+test.occupantPath, time.Now().Add(-test.fileAge)))
				x.sendFiles(f)
				x.expectOutcome(f, test.expected)
			})
		})
	}
}
