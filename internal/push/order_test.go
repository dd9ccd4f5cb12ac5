package push

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

func TestLaterPushWaitsForOneAttemptOfTheHook(t *testing.T) {
	authority, self, s := startRecipient(t)
	s.core.Config.InboxHook = []string{"false"}
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a")),
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")))
	if s.readInbox("b") != "" {
		t.Fatal("push 2 was applied before the hook of push 1")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go s.runHooks(ctx)
	for s.readInbox("b") == "" {
		time.Sleep(10 * time.Millisecond)
		requireSuccess(t, ctx.Err(), s.Commit())
	}
}

func TestNewFleetRestartsTheSequenceNumbers(t *testing.T) {
	authority, self, s := startRecipient(t)
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 5, "a", "old")), s.Close())
	authority, self, _ = startRecipient(t)
	s = openService(t, self, s.core.FS)
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 1, "a", "new")))
	if content := s.readInbox("a"); content != "new" {
		t.Errorf("the inbox has %q, expected the new fleet's file", content)
	}
}

func TestRejectedNameBlocksNoLaterPush(t *testing.T) {
	authority, self, s := startRecipient(t)
	requireSuccess(t, s.Close())
	s = openService(t, self, vfs.Inject(s.core.FS, func(op vfs.Op, path string) error {
		if op == vfs.OpRename && strings.Contains(path, ":") {
			return syscall.EINVAL
		}
		return nil
	}))
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 1, "12:00", "a")),
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")))
	if failures := s.state.get().FailureByPush; s.readInbox("b") != "b" || len(failures) != 1 {
		t.Errorf("the inbox has %q and the failures are %v, expected the second push and one failure", s.readInbox("b"), failures)
	}
}
