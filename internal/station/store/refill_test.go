package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"courier/internal/fleet"
)

func TestSalvageDoesNotRestoreAFileWhoseBasisIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		content := generateContent("a", minDeltaBytes)
		f.acknowledgeFiles(f.acceptContent("a", content))
		reference := f.acceptContent("a", append(content, "appended"...))
		src, err := f.getSource(reference.ID)
		requireNoError(t, err)
		basisID := src.secret.Delta.Basis
		requireNoError(t, f.memory.Remove(f.getBasisPath(f.bases.byID[basisID])))
		requireNoError(t, f.memory.Remove(newRequest("a").SourcePath))
		if err := f.RefillBasis(t.Context(), basisID); !errors.Is(err, errBasisLost) {
			t.Fatalf("RefillBasis() = %v, expected %v", err, errBasisLost)
		}
		f.requireState(reference.ID, fleet.FileSourceLost)

		f.runIdleMaintenance(retryIntervalCalls)
		synctest.Wait()
		if count := f.repairedPageCount.Load(); count != 0 {
			t.Errorf("repairedPageCount = %d, expected 0 for an intact spool", count)
		}
		f.requireState(reference.ID, fleet.FileSourceLost)
	})
}
