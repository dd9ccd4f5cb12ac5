package store

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func newResend(sequence uint32, original *sourceFile, isNewest bool) *sourceFile {
	return newSource(sequence, original.Path, 0, copyContentOf(original), func(f *sourceFile) {
		f.Again = isNewest
		f.ResendOf = original.ID
		f.AcceptedAt = fleet.Time(sequence)
	})
}

// newUnconfirmedFixture returns a restored base that an earlier release has left with an unconfirmed file.
func newUnconfirmedFixture(t *testing.T) (x *fixture, unconfirmed *sourceFile, state *confirmedRestoreState) {
	x, unconfirmed = newMemoryFixture(t), newSource(1, "a", 10)
	state = newAnsweredState(3, collectIDs(unconfirmed, newSource(2, "a", 20)))
	state.isExportRequired = false
	x.addUnconfirmed(unconfirmed)
	x.restartStore(state.install)
	x.runMaintenance()
	return x, unconfirmed, state
}

func TestKeptCopyThatAnswersTheBasesOwnRequestIsNeitherWrittenNorAConfirmation(t *testing.T) {
	x, unconfirmed, state := newUnconfirmedFixture(t)
	resend := newResend(3, unconfirmed, false)
	x.sendFiles(resend)
	x.restartStore(state.install)
	x.runMaintenance()
	x.expectTree(map[string]*sourceFile{unconfirmed.versionName("a"): unconfirmed})
	x.expectAcks(unconfirmed, resend)
}

func TestOperatorGetsAnUnconfirmedVersionAgain(t *testing.T) {
	for _, isNewest := range []bool{false, true} {
		x, unconfirmed, _ := newUnconfirmedFixture(t)
		requireSuccess(t, x.store.deliveries.RecordResendRequest(custody.NewIDSet(unconfirmed.ID)))
		resend := newResend(3, unconfirmed, isNewest)
		if x.sendFiles(resend); !isNewest {
			x.expectUndecided(unconfirmed, resend)
			x.acceptVersions()
		}
		x.expectOutcome(resend, history.Delivered)
	}
}

func TestEachRequestDeliversAVersionWithTwoIDsOnce(t *testing.T) {
	x, original := newMemoryFixture(t), newSource(1, "a", 10)
	answers := []*sourceFile{original, newSource(2, "a", 0, copyContentOf(original))}
	x.sendFiles(answers...)
	for _, sequence := range []uint32{3, 5} {
		requireSuccess(t, vfs.RemoveIfExists(x.fs, "/"+original.outputName()), x.store.deliveries.RecordResendRequest(custody.NewIDSet(answers[1].ID)))
		answers = []*sourceFile{newResend(sequence, answers[0], true), newResend(sequence+1, answers[1], true)}
		x.sendFiles(answers[0])
		x.sendFiles(answers[1])
		x.expectTree(map[string]*sourceFile{original.outputName(): original})
	}
}

func TestRestoredBaseKeepsAnOccupantOnceAfterAnInterruptedDelivery(t *testing.T) {
	x, unrecorded, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(2, "a", 20)
	x.writeFile(unrecorded.outputName(), unrecorded.content)
	x.writeFile(unrecorded.versionName("a"), nil)
	requireSuccess(t, x.fs.Remove("/"+unrecorded.versionName("a")), x.fs.Link("/"+unrecorded.outputName(), "/"+unrecorded.versionName("a")))
	x.restartStore(setTakeover(false))
	x.sendFiles(newer)
	x.expectTree(map[string]*sourceFile{unrecorded.versionName("a"): unrecorded, newer.outputName(): newer})
}

func TestAbandonedFileIsNoAlternativeIDOfAVersion(t *testing.T) {
	x, increment := newChainFixture(t, vfs.NewMemory()), newSourceChain(0).addIncrement(100)
	x.sendFiles(increment)
	x.advanceClock(8 * day)
	version := *requireValue(x.store.history.GetEntry(increment.ID))
	version.ID.Sequence = 1
	requireSuccess(t, x.store.history.Append(version), x.store.deliveries.RecordResendRequest(custody.NewIDSet(version.ID)))
	if ids := requireValue(x.store.deliveries.ListAlternativeIDs(version.ID)); len(ids) > 0 {
		t.Errorf("ListAlternativeIDs = %v, expected none, because no station answers for an increment", ids)
	}
}
