package store

import (
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestInquiryIsJudgedByWhetherItsSourceWasWrittenAgain(t *testing.T) {
	original := newSource(1, "day", 100, func(f *sourceFile) { f.AcceptedAt = 1000 })
	for name, test := range map[string]struct {
		modTime         time.Time
		changedAt       fleet.Time
		hasForgottenAck bool
		expected        history.Outcome
	}{
		"untouched file":               {original.ModTime, 1000, true, history.Duplicate},
		"station of release 0.3.0":     {original.ModTime, 0, true, history.Duplicate},
		"revert that keeps the time":   {original.ModTime, 1001, true, history.Delivered},
		"revert whose ack is lost":     {original.ModTime.Add(time.Millisecond), 0, false, history.Delivered},
		"archive that was copied back": {original.ModTime.Truncate(time.Second), 1001, false, history.Duplicate},
	} {
		t.Run(name, func(t *testing.T) {
			inquiry := newSourceChain(3).addVersion(0).withEdit(func(f *sourceFile) {
				f.SHA256, f.ModTime, f.Delta.ChangedAt = original.SHA256, test.modTime, test.changedAt
				f.Delta.Kind, f.Delta.KnownBytes, f.Delta.Checksum = manifest.DeltaInquiry, 100, manifest.UpdateChecksum(0, original.content)
			})
			x, acked := newChainFixture(t, vfs.NewMemory()), collectIDs(original)
			x.sendFiles(original)
			if test.hasForgottenAck {
				acked = collectIDs(original, newSource(2, "day", 10))
			}
			x.restoreBase(newAnsweredState(3, acked), testExport{wasRestored: true})
			x.sendFiles(inquiry)
			x.expectOutcome(inquiry, test.expected)
		})
	}
}
