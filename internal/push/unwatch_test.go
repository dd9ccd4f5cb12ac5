package push

import (
	"testing"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/push/bundle"
)

func TestUnwatchThatOvertakesAReplayEndsItsWatch(t *testing.T) {
	authority, s := startStation(t)
	watch := sealPush(t, authority, s.core.Identity, bundle.KindConfig, 1, config.FileName, formatWatch("a", "accepted"))
	watchPush := watch.record.Body.(*custody.Push)
	s.core.Node.WithState(func(state *node.State) {
		state.Ledger.Merge(custody.NewFact(fleet.ComputeNodeID("base"), &custody.PushSettlement{Pushes: custody.NewIDSet(watchPush.ID)}, nil))
	})
	requireSuccess(t, s.receivePush(sealPush(t, authority, s.core.Identity, bundle.KindConfig, 2, config.FileName, "unwatch = ['/data']")))
	s.acceptTrials(t)
	s.mergeReplay(watchPush)
	requireSuccess(t, s.AddPiece(watch.pieces[0]))
	if tried := s.acceptTrials(t); len(tried) > 0 || !s.state.get().hasProcessed(watchPush.ID) {
		t.Errorf("the node has tried %+v, expected a refusal of push 1", tried)
	}
}

func TestUnwatchOfAnUnknownDirectoryIsRefused(t *testing.T) {
	authority, s := startStation(t)
	requireSuccess(t, s.receivePush(sealPush(t, authority, s.core.Identity, bundle.KindConfig, 1, config.FileName, "unwatch = ['/data']")))
	if s.state.get().Failure == "" {
		t.Error("the push is not refused")
	}
}
