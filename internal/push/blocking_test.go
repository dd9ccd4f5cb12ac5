package push

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/push/bundle"
)

func TestLogRequestDoesNotWaitForAnIncompletePush(t *testing.T) {
	authority, self, s := startRecipient(t)
	_, err := s.core.Node.MergeRecords(sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a").record)
	requireSuccess(t, err, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")),
		s.receivePush(sealPush(t, authority, self, bundle.KindLog, 3)))
	if reply, content := s.state.get().LogReply, s.readInbox("b"); reply == nil || content != "" {
		t.Errorf("the reply is %v and the inbox has %q, expected only a reply", reply, content)
	}
}

func TestClockCorrectionDoesNotEndTheWaitForAPush(t *testing.T) {
	authority, self, s := startRecipient(t)
	first := sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a").record
	_, err := s.core.Node.MergeRecords(first)
	requireSuccess(t, err, s.state.update(func(state *savedState) {
		state.WaitTimers[waitForOrder+first.Body.(*custody.Push).ID.String()] = waitTimer{Time: 1}
	}),
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")))
	if s.readInbox("b") != "" {
		t.Error("push 2 is applied, expected a wait that began in 1970 to begin again")
	}
}
