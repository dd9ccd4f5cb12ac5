package store

import (
	"testing"
	"testing/synctest"

	"courier/internal/custody"
)

func TestResendForTheHookIsNotWrittenAfterANewerVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, forgotten, newer := newMemoryFixture(t), newSource(1, "a", 10), newSource(3, "a", 20)
		resend := newSource(2, "a", 0, copyContentOf(forgotten), func(f *sourceFile) { f.ResendOf, f.Again = forgotten.ID, true })
		known, hook := collectIDs(forgotten), setHook(func(Notification) error { return nil })
		state := newAnsweredState(2, known, &custody.VersionList{Known: known, Covered: known})
		x.writeFile(forgotten.outputName(), forgotten.content)
		x.restartStore(state.install, hook)
		requireSuccess(t, x.fs.Chtimes("/"+forgotten.outputName(), forgotten.ModTime), x.store.FindUnrecordedFiles(t.Context(), known))
		requireSuccess(t, x.fs.Remove("/store/unrecorded-files"))
		x.restartStore(state.install, hook)
		x.sendFiles(newer)
		x.sendFiles(resend)
		synctest.Wait()
		x.expectTree(map[string]*sourceFile{newer.outputName(): newer, newer.versionName("a.replaced"): forgotten})
		if !x.store.uploaded.Contains(forgotten.ID) {
			t.Error("the forgotten file is not archived")
		}
	})
}

type archivingRestoreState struct{ RestoreState }

func (archivingRestoreState) GetArchival() custody.Archival {
	return custody.Archival{IsRequired: true}
}

func TestForgottenQueryForTheHookCausesNoSecondDelivery(t *testing.T) {
	x, forgotten := newMemoryFixture(t), newSource(1, "a", 10)
	x.writeFile(forgotten.outputName(), forgotten.content)
	requireSuccess(t, x.fs.Chtimes("/"+forgotten.outputName(), forgotten.ModTime))
	x.restartStore(setTakeover(true), func(options *Options) { options.Restore = archivingRestoreState{options.Restore} })
	x.sendFiles(newSource(2, "a", 0, copyContentOf(forgotten), func(f *sourceFile) { f.ResendOf, f.Again = forgotten.ID, true }))
	x.expectTree(map[string]*sourceFile{forgotten.outputName(): forgotten})
}
