package push

import (
	"testing"
	"testing/synctest"

	"courier/internal/config"
	"courier/internal/knownbug"
)

func TestForwardClockStepDoesNotShortenAWait(t *testing.T) {
	knownbug.Expect(t, "reset-clock-blocks-pushes", "after a step and its correction")
	const createdAt = 20_000 * secondsPerDay
	timer := waitTimer{Time: createdAt}
	timer.addTime(0, createdAt+900*secondsPerDay, createdAt)
	if timer.addTime(0, createdAt, createdAt); timer.ElapsedSeconds != 0 {
		t.Errorf("ElapsedSeconds = %d after a step and its correction, expected 0", timer.ElapsedSeconds)
	}
}

func TestEnrolledUpgradeHasPeersForItsTrial(t *testing.T) {
	knownbug.Expect(t, "obsolete-settings-after-restore-or-refusal", "on trial without peers")
	synctest.Test(t, func(t *testing.T) {
		authority, s := startStation(t)
		enrollWithPushes(t, authority, s, config.FileName, "peers = ['old:1']", "courier", "newer", config.FileName, "peers = ['new:1']")
		s.runUpgradeHook(t)
		saved, _, err := s.state.patchConfig([]byte("quota = 1"))
		requireSuccess(t, err)
		if current := s.state.get().Trial; current != nil && current.IsBinary && len(saved.Peers) == 0 {
			t.Error("the binary is on trial without peers")
		}
	})
}

func TestEnrolledPeersDoNotWaitForAStagedProgram(t *testing.T) {
	knownbug.Expect(t, "obsolete-settings-after-restore-or-refusal", "no peers for its first contact")
	authority, s := startStation(t)
	enrollWithPushes(t, authority, s, "lamp", "1", config.FileName, "contact_hook = ['lamp']\npeers = ['only:1']")
	var err error
	s.initial, err = s.getInitialStore().ListPushes()
	requireSuccess(t, err)
	s.hasListedInitial, s.initial[0].IsSecondStage = true, true
	if tried := s.acceptTrials(t); len(tried) == 0 || len(tried[0].Peers) == 0 {
		t.Error("the node has no peers for its first contact")
	}
}

func TestEnrolledFilesWaitForAHeldStage(t *testing.T) {
	knownbug.Expect(t, "later-node-runs-staged-program-last", "has overtaken")
	authority, s := startStation(t)
	enrollWithPushes(t, authority, s, "step-1", "1", "step-2", "2")
	var err error
	s.initial, err = s.getInitialStore().ListPushes()
	s.hasListedInitial, s.initial[0].IsSecondStage = true, true
	if requireSuccess(t, err, s.Commit()); s.readInbox("step-2") != "" {
		t.Error("push 2 has overtaken push 1")
	}
}
