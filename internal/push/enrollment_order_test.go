package push

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity/identitytest"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
)

// enrollWithPushes gives s the pushes of one file each that a fleet directory keeps. files alternates paths and contents.
func enrollWithPushes(t *testing.T, authority identitytest.Fleet, s *Service, files ...string) {
	source, target := desired.Store{FS: vfs.NewMemory(), Directory: "/fleet"}, s.getInitialStore()
	for index := 0; index < len(files); index += 2 {
		path, content := files[index], files[index+1]
		var payload bytes.Buffer
		archive := bundle.NewWriter(&payload)
		requireSuccess(t, archive.AddFile(bundle.Entry{Path: path, SizeBytes: int64(len(content))}, strings.NewReader(content)), archive.Close())
		stored := desired.Push{Key: bundle.GenerateKey(), Kind: bundle.KindFiles, Paths: []string{path}}
		if path == config.FileName {
			stored.Kind = bundle.KindConfig
		}
		draft := bundle.Draft{Kind: stored.Kind, Sequence: uint32(index/2 + 1), Key: stored.Key}
		draft.Payload = io.NewSectionReader(bytes.NewReader(payload.Bytes()), 0, int64(payload.Len()))
		var blocks []byte
		push, err := bundle.Seal(draft, authority, func(sealed bundle.Piece) error {
			stored.Manifest, blocks = sealed.Manifest, append(blocks, slices.Concat(sealed.Blocks...)...)
			return nil
		})
		requireSuccess(t, err)
		stored.ID = push.ID
		requireSuccess(t, source.AddPush(stored, bytes.NewReader(blocks)))
	}
	pushes, err := source.ListPushes()
	for _, stored := range pushes {
		requireSuccess(t, err, target.CopyBlocks(source, stored.ID), target.SignPush(stored, &s.core.Identity.Certificate, authority))
	}
}

func TestEnrollmentTriesAnObsoleteSettingOnlyAfterItsSuccessorHasFailed(t *testing.T) {
	for failedListen, expected := range map[string][]string{"": {":3"}, ":3": {":3", ":2"}} {
		authority, self, s := startRecipient(t)
		enrollWithPushes(t, authority, s, config.FileName, "listen = ':1'\nquota = 4000", config.FileName, "listen = ':2'", config.FileName, "listen = ':3'")
		var tried []string
		var settings config.Config
		for requireSuccess(t, s.Commit()); s.state.HasTrial(); requireSuccess(t, s.Commit()) {
			_, err := s.state.BeginStart(t.Context(), &settings)
			if settings.Listen != config.Default().Listen {
				tried = append(tried, settings.Listen)
			}
			if settings.Listen == failedListen {
				err = s.state.ReportFailedStart()
			}
			requireSuccess(t, err, s.state.AcceptSettings())
			s = openService(t, self, s.core.FS)
		}
		if failures := s.state.get().FailureByPush; !slices.Equal(tried, expected) || settings.Quota != 4000 || len(failures) != len(expected)-1 {
			t.Errorf("tried %q with the quota %d and the failures %v, expected %q and 4000", tried, settings.Quota, failures, expected)
		}
	}
}

func TestEnrollmentHasAProgramBeforeTheSettingsThatFollowedIt(t *testing.T) {
	authority, _, s := startRecipient(t)
	enrollWithPushes(t, authority, s, "lamp", "1", config.FileName, "quota = 4000", "lamp", "2", "lamp", "3", "lamp", "4", "lamp", "5")
	if requireSuccess(t, s.Commit()); !s.state.HasTrial() || s.readInbox("lamp") != "1" {
		t.Errorf("during the trial of the settings the program is %q, expected its first version", s.readInbox("lamp"))
	}
}

func (m *machine) IsOlderRelease(_ context.Context, path string) bool {
	content, _ := vfs.ReadFile(m.disk, path)
	return string(content) == "older"
}

// runUpgradeHook runs a hook that takes the file "courier" for a minute.
func (s *Service) runUpgradeHook(t *testing.T) {
	s.state.SetLauncher(&machine{T: t, disk: s.core.FS})
	s.core.Config.InboxHook = []string{"upgrade"}
	s.core.HookSubstitute = func(_ context.Context, _ []string, variables map[string]string) error {
		return s.core.FS.Rename(variables["COURIER_DESTINATION"], variables["COURIER_NEW_BINARY"])
	}
	requireSuccess(t, s.Commit())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s.runHooks(ctx)
}

func TestEnrollmentDowngradesNoNode(t *testing.T) {
	for binary, expected := range map[string]bool{"older": false, "newer": true} {
		synctest.Test(t, func(t *testing.T) {
			authority, _, s := startRecipient(t)
			enrollWithPushes(t, authority, s, "courier", binary)
			if s.runUpgradeHook(t); s.state.HasTrial() != expected {
				t.Errorf("the %s binary is on trial: %t, expected %t", binary, s.state.HasTrial(), expected)
			}
		})
	}
}

func TestLaterPushWaitsForTheHooksThatFollowABinary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, _, s := startRecipient(t)
		enrollWithPushes(t, authority, s, "courier", "newer")
		s.runUpgradeHook(t)
		requireSuccess(t, s.state.update(func(state *savedState) { state.PendingHooks = []arrival{{Paths: [][]byte{[]byte("next")}}} }))
		s.runUpgradeHook(t)
		if requireSuccess(t, s.state.acceptBinary()); !s.awaitsResult(s.state.get()) {
			t.Error("later pushes do not wait for a hook that has never run")
		}
	})
}

func TestUpgradeWithoutAHookFails(t *testing.T) {
	authority, self, s := startRecipient(t)
	s.state.SetLauncher(&machine{T: t, disk: s.core.FS})
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 1, "courier-"+getPlatform(), "binary")))
	if failure := s.state.get().Failure; failure != reasonNoBinary {
		t.Errorf("failure = %q, expected %q", failure, reasonNoBinary)
	}
}

func TestSettingsWithAHungPathAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		s = openService(t, self, vfs.Inject(s.core.FS, func(_ vfs.Op, path string) error {
			if strings.HasPrefix(path, "/share") {
				<-t.Context().Done()
			}
			return nil
		}))
		requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "output_directory = '/share'")))
		if s.state.get().Failure == "" {
			t.Error("the push is not refused")
		}
	})
}

func TestBlackoutKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		first, second := sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a"), sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")
		_, err := s.core.Node.MergeRecords(first.record)
		requireSuccess(t, err, s.Commit())
		time.Sleep(2 * orderTimeoutSeconds * time.Second)
		if requireSuccess(t, s.receivePush(second)); s.readInbox("b") != "" {
			t.Error("push 2 is applied at once, expected it to wait for push 1")
		}
	})
}

func TestExpiryEndsABlockedInstall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		s = openService(t, self, vfs.Inject(s.core.FS, func(op vfs.Op, path string) error {
			if op == vfs.OpRename && strings.HasSuffix(path, "denied") {
				return syscall.EACCES
			}
			return nil
		}))
		first := sealPush(t, authority, self, bundle.KindFiles, 1, "denied", "a")
		if s.receivePush(first) == nil {
			t.Fatal("push 1 is not blocked")
		}
		expiry := &custody.PushSettlement{Pushes: custody.NewIDSet(first.record.Body.(*custody.Push).ID)}
		_, err := s.core.Node.MergeRecords(custody.NewFact(fleet.Authority, expiry, authority))
		time.Sleep(retryInterval)
		requireSuccess(t, err, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "b", "b")))
	})
}
