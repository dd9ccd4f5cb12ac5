package push

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

// copyGossip gives s the records of base.
func (s *Service) copyGossip(base *Service) {
	var records []*custody.Record
	base.core.Node.WithState(func(state *node.State) {
		base.PublishReport(state)
		records = slices.Collect(state.Ledger.Records())
	})
	s.core.Node.WithState(func(state *node.State) {
		s.base = base.core.Identity.ID
		for _, record := range records {
			state.Ledger.Merge(record)
		}
	})
}

func TestLaterPushWaitsForAHeldOne(t *testing.T) {
	for result, expected := range map[custody.PushState]string{custody.PushOnTrial: "", custody.PushApplied: "", custody.PushFailed: "later"} {
		authority, base := startBase(t)
		first := sealPush(t, authority, authority.EnrollNode("first", fleet.RoleRelay), bundle.KindFiles, 1, "a", "a")
		self, disk := authority.EnrollNode("second", fleet.RoleRelay), vfs.NewMemory()
		held := sealPush(t, authority, self, bundle.KindFiles, 2, "a", "a")
		firstPush, heldID := first.record.Body.(*custody.Push), held.record.Body.(*custody.Push).ID
		expiry := custody.NewFact(fleet.Authority, &custody.PushSettlement{Pushes: custody.NewIDSet(heldID)}, authority)
		requireSuccess(t, createNodeDirectory(disk), base.receivePush(first), base.AddPiece(held.pieces[0]))
		_, err := base.holdPush(t.Context(), api.SecondStage{FirstStage: firstPush.ID, Announcement: held.record.Encode(), Expiry: expiry.Encode()})
		base.mergeResult(firstPush, result)
		base.maintainStore(t.Context())

		s := openService(t, self, disk)
		s.copyGossip(base)
		requireSuccess(t, err, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 3, "b", "later")))
		if content := s.readInbox("b"); content != expected {
			t.Errorf("after the result %d of push 1, push 3 has written %q, expected %q", result, content, expected)
		}
		base.core.Node.WithState(func(state *node.State) {
			isOffered := slices.ContainsFunc(base.listPending(state.Ledger), func(push *custody.Push) bool { return push.ID == heldID })
			if isOffered != (result == custody.PushApplied) {
				t.Errorf("after the result %d of push 1, the base offers push 2: %t", result, isOffered)
			}
		})
	}
}

func TestDelayedSettingsSetOnlyTheKeysThatNoNewerPushHasSet(t *testing.T) {
	authority, self, s := startRecipient(t)
	for index, patch := range []string{"QUOTA = 4000", "quota = 2000\nlog_level = 'debug'", "log_level = 'warn'"} {
		requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, uint32(3-index), config.FileName, patch)), s.state.AcceptSettings())
	}
	saved, _, err := s.state.patchConfig([]byte("quota = 1"))
	if state := s.state.get(); saved.Quota != 4000 || saved.LogLevel != slog.LevelDebug || state.ConfigSequence != 3 || len(state.FailureByPush) != 1 {
		t.Errorf("quota = %d, log_level = %q, state = %+v (error %v), expected 4000, debug and a refusal of push 1", saved.Quota, saved.LogLevel, state, err)
	}
}

func TestSettingsOfAnEarlierReleaseSupersedeEveryKey(t *testing.T) {
	authority, self, s := startRecipient(t)
	requireSuccess(t, s.state.update(func(state *savedState) { state.ConfigSequence = 2 }),
		s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 3, config.FileName, "quota = 4000")), s.state.AcceptSettings(),
		s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "log_level = 'warn'")))
	if s.state.HasTrial() {
		t.Error("push 1 is on trial, expected a refusal because the keys of push 2 are unknown")
	}
}

func TestHangingHookDelaysLaterPushesByOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		s.core.Config.InboxHook = []string{"hang"}
		s.core.HookSubstitute = func(ctx context.Context, _ []string, _ map[string]string) error {
			<-ctx.Done()
			return context.Cause(ctx)
		}
		requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a", "b", "b", "c", "c")),
			s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "d", "d")),
			s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 3, config.FileName, "inbox_hook = []")))
		ctx, cancel := context.WithTimeout(t.Context(), hookTimeout+time.Minute)
		defer cancel()
		s.runHooks(ctx)
		if requireSuccess(t, s.Commit()); !s.state.HasTrial() {
			t.Error("the settings that remove the hook are not on trial")
		}
	})
}

func TestContactEndsTheDeadlineOfATrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		m := &machine{T: t, self: self, disk: s.core.FS}
		requireSuccess(t, m.pushBinary(sealPush(t, authority, self, bundle.KindFiles, 1, "courier", "works")))
		for _, totals := range []api.Traffic{{ReceivedControlBytes: 1}, {}} { // A power cut ends each run.
			requireSuccess(t, m.loadBinary(""))
			s, isTrial, err := m.beginStart()
			ctx, cancel := context.WithTimeout(t.Context(), binaryStableTime/2)
			requireSuccess(t, err, s.RunTrial(ctx, isTrial, func() ([]api.Contact, api.Traffic) { return nil, totals }), s.Close())
			cancel()
			time.Sleep(2 * minContactTimeout)
		}
	})
}

func TestBinaryThatConvertsTheStoreIsRolledBack(t *testing.T) {
	knownbug.Expect(t, "K5", "expected the installed binary")
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		m := &machine{T: t, self: self, disk: s.core.FS}
		requireSuccess(t, m.pushBinary(sealPush(t, authority, self, bundle.KindFiles, 1, "courier", "converts and has no contact")))
		for range 2 * maxTrialStarts {
			_ = m.runNode()
			time.Sleep(minContactTimeout / 2)
		}
		if strings.Contains(m.binary, "converts") {
			t.Errorf("the node runs %q, expected the installed binary", m.binary)
		}
	})
}

func TestDelayedPushEditsOnlyTheWatchesThatNoNewerPushHasEdited(t *testing.T) {
	state := savedState{ConfigSequence: 2, OriginByKey: map[string]origin{watchKeyPrefix + "/a": {Sequence: 2}}}
	document := "unwatch = ['/a']\n[[watch]]\ndirectory = '/a/'\n[[watch]]\ndirectory = '/b'\nsettle_time = '5s'"
	filtered, err := state.removeSupersededKeys([]byte(document), origin{Sequence: 1})
	current := config.Default()
	current.Watches = []config.Watch{{Directory: "/a", Prefix: "newer"}}
	patched, patchErr := current.ApplyPatch(patchName, filtered)
	requireSuccess(t, err, patchErr)
	if watches := patched.Watches; len(watches) != 2 || watches[0].Prefix != "newer" || watches[1].GetSettleTime() != 5*time.Second {
		t.Errorf("watches = %+v, expected the newer /a and the delayed /b", watches)
	}
	if _, err := state.removeSupersededKeys([]byte("watch = []"), origin{Sequence: 1}); err == nil {
		t.Error("a delayed push ends a newer watch, expected a refusal")
	}
}
