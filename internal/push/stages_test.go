package push

import (
	"fmt"
	"slices"
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

// mergeResult gives the base the report of the only recipient of push.
func (s *Service) mergeResult(push *custody.Push, result custody.PushState) {
	recipient := custody.NewLedger(push.Recipients[0].Node, 1, nil)
	recipient.Publish(&custody.Profile{Role: fleet.RoleRelay})
	recipient.Publish(&custody.PushResults{Results: []custody.PushResult{{Push: push.ID, State: result}}})
	recipient.Publish(&custody.PushReport{Acked: custody.NewIDSet(push.ID)})
	s.core.Node.WithState(func(state *node.State) {
		for record := range recipient.Records() {
			state.Ledger.Merge(record)
		}
	})
}

// addStages gives the base three pushes, each of which awaits the previous one.
func addStages(t *testing.T, authority identitytest.Fleet, s *Service) []*custody.Push {
	var pushes []*custody.Push
	for index := range uint32(3) {
		recipient := authority.EnrollNode(fmt.Sprint("relay-", index), fleet.RoleRelay)
		sealed := sealPush(t, authority, recipient, bundle.KindUpgrade, index+1, "binary", "content")
		pushes = append(pushes, sealed.record.Body.(*custody.Push))
		if index == 0 {
			requireSuccess(t, s.receivePush(sealed))
			continue
		}
		expiry := custody.NewFact(fleet.Authority, &custody.PushSettlement{Pushes: custody.NewIDSet(pushes[index].ID)}, authority)
		_, err := s.holdPush(t.Context(), api.SecondStage{FirstStage: pushes[index-1].ID, Announcement: sealed.record.Encode(), Expiry: expiry.Encode()})
		requireSuccess(t, err, s.AddPiece(sealed.pieces[0]))
	}
	return pushes
}

func TestEachStageAwaitsThePreviousOne(t *testing.T) {
	for name, test := range map[string]struct {
		results  []custody.PushState
		expected []api.PushState
	}{
		"first on trial": {[]custody.PushState{custody.PushOnTrial}, []api.PushState{api.PushOnTrial, api.PushHeld, api.PushHeld}},
		"first failed":   {[]custody.PushState{custody.PushFailed}, []api.PushState{api.PushFailed, api.PushAbandoned, api.PushAbandoned}},
		"first applied":  {[]custody.PushState{custody.PushApplied}, []api.PushState{api.PushApplied, api.PushPending, api.PushHeld}},
		"second failed":  {[]custody.PushState{custody.PushApplied, custody.PushFailed}, []api.PushState{api.PushApplied, api.PushFailed, api.PushAbandoned}},
		"second applied": {[]custody.PushState{custody.PushApplied, custody.PushApplied}, []api.PushState{api.PushApplied, api.PushApplied, api.PushPending}},
	} {
		t.Run(name, func(t *testing.T) {
			authority, s := startBase(t)
			pushes := addStages(t, authority, s)
			for index, result := range test.results {
				s.mergeResult(pushes[index], result)
				s.maintainStore(t.Context())
			}
			var status api.Status
			s.AddFleetStatus(&status)
			var states []api.PushState
			for _, push := range status.PushHistory {
				states = append(states, push.Results[0].State)
			}
			if !slices.Equal(states, test.expected) {
				t.Errorf("the stages are %v, expected %v", states, test.expected)
			}
		})
	}
}

func TestDecisionOnAStageSurvivesARestoreOfTheStore(t *testing.T) {
	for result, expected := range map[custody.PushState]bool{custody.PushApplied: true, custody.PushFailed: false} {
		authority, s := startBase(t)
		pushes := addStages(t, authority, s)
		requireSuccess(t, s.core.Node.Flush())
		disk := s.core.FS.(*vfs.Memory)
		backup := disk.Crash(nil)
		s = openBase(t, s.core.Identity, disk.Crash(nil))
		s.mergeResult(pushes[0], result)
		s.maintainStore(t.Context())

		newerState, err := vfs.ReadFile(s.core.FS, s.state.getPath())
		requireSuccess(t, err, vfs.WriteFileAtomic(backup, s.state.getPath(), newerState, 0o600))
		s = openBase(t, s.core.Identity, backup)
		s.maintainStore(t.Context())
		var status api.Status
		s.AddFleetStatus(&status)
		if isSent := slices.ContainsFunc(status.Pushes, func(push api.Push) bool { return push.Sequence == 2 }); isSent != expected {
			t.Errorf("after the result %d of push 1 the base sends %+v, expected push 2 among them: %t", result, status.Pushes, expected)
		}
	}
}

func TestAnnouncementSurvivesTheLossOfTheGossip(t *testing.T) {
	authority, s := startBase(t)
	addStages(t, authority, s)
	requireSuccess(t, s.core.Node.Flush())
	disk := s.core.FS.(*vfs.Memory).Crash(nil)
	requireSuccess(t, disk.Remove(testDirectory+"/store/gossip/records.log"))
	s = openBase(t, s.core.Identity, disk)
	s.maintainStore(t.Context())
	var status api.Status
	s.AddFleetStatus(&status)
	if len(status.Pushes) != 1 || status.Pushes[0].Sequence != 1 {
		t.Errorf("the base sends %+v, expected only push 1", status.Pushes)
	}
}
