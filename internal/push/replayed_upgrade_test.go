package push

import (
	"testing"
	"testing/synctest"

	"courier/internal/custody"
	"courier/internal/push/bundle"
)

func TestOnlyANewPushDowngradesANode(t *testing.T) {
	for _, isReplayed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			authority, self, s := startRecipient(t)
			sealed := sealPush(t, authority, self, bundle.KindFiles, 1, "courier", "older")
			if isReplayed {
				s.mergeReplay(sealed.record.Body.(*custody.Push))
			} else {
				requireSuccess(t, s.receivePush(sealedPush{record: sealed.record}))
			}
			for _, p := range sealed.pieces {
				requireSuccess(t, s.AddPiece(p))
			}
			if s.runUpgradeHook(t); s.state.HasTrial() == isReplayed || (s.state.get().Failure != "") != isReplayed {
				t.Errorf("replayed: %t, on trial: %t, failure: %q; expected a refusal of only the replay", isReplayed, s.state.HasTrial(), s.state.get().Failure)
			}
		})
	}
}
