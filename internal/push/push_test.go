package push

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity"
	"courier/internal/identity/identitytest"
	"courier/internal/node"
	"courier/internal/push/bundle"
	"courier/internal/relay"
	"courier/internal/role"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

const testDirectory = "/node"

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// sealedPush is what `courier push` produces.
type sealedPush struct {
	record *custody.Record
	pieces []bundle.Piece
}

// sealPush returns a push of files, which alternates paths and contents.
func sealPush(t *testing.T, signer manifest.Signer, recipient *identity.Identity, kind bundle.Kind, sequence uint32, files ...string) (sealed sealedPush) {
	var payload bytes.Buffer
	archive := bundle.NewWriter(&payload)
	for i := 0; i < len(files); i += 2 {
		requireSuccess(t, archive.AddFile(bundle.Entry{Path: files[i], SizeBytes: int64(len(files[i+1]))}, strings.NewReader(files[i+1])))
	}
	requireSuccess(t, archive.Close())
	push, err := bundle.Seal(bundle.Draft{
		Kind: kind, Sequence: sequence, Time: fleet.Time(time.Now().Unix()), Recipients: []*identity.Certificate{&recipient.Certificate},
		Payload: io.NewSectionReader(bytes.NewReader(payload.Bytes()), 0, int64(payload.Len())),
	}, signer, func(p bundle.Piece) error {
		sealed.pieces = append(sealed.pieces, p)
		return nil
	})
	requireSuccess(t, err)
	sealed.record = custody.NewFact(fleet.Authority, push, signer)
	return sealed
}

// testClock follows the time package, also inside a synctest bubble.
type testClock struct{ start time.Time }

func (testClock) Now() time.Time          { return time.Now() }
func (c testClock) Uptime() time.Duration { return time.Since(c.start) }

// openService starts a relay that has only what pushes have written to disk, and so has forgotten all gossip.
func openService(t *testing.T, self *identity.Identity, disk vfs.FS) *Service {
	memory := vfs.NewMemory()
	requireSuccess(t, relay.Initialize(memory, testDirectory))
	service, err := relay.Open(role.Options{
		Directory: testDirectory, Identity: self, Config: config.Default(), FS: memory, Clock: testClock{time.Now()}, Logger: slog.New(slog.DiscardHandler),
	})
	requireSuccess(t, err)
	service.FS = disk
	return Open(service.GetCore(), LoadState(disk, testDirectory))
}

func createNodeDirectory(disk vfs.FS) error {
	return errors.Join(vfs.MkdirAllSynced(disk, testDirectory, 0o700), vfs.WriteFileAtomic(disk, testDirectory+"/"+config.FileName, nil, 0o600))
}

func startRecipient(t *testing.T) (identitytest.Fleet, *identity.Identity, *Service) {
	authority, disk := identitytest.NewFleet(t), vfs.NewMemory()
	authority.EnrollNode("base", fleet.RoleBase)
	self := authority.EnrollNode("recipient", fleet.RoleRelay)
	requireSuccess(t, createNodeDirectory(disk))
	return authority, self, openService(t, self, disk)
}

func (s *Service) receivePush(sealed sealedPush) error {
	if _, err := s.core.Node.MergeRecords(sealed.record); err != nil {
		return err
	}
	for _, p := range sealed.pieces {
		if err := s.AddPiece(p); err != nil {
			return err
		}
	}
	return errors.Join(s.Commit(), s.errorsByCode[codeApplyFailed])
}

func (s *Service) readInbox(path string) string {
	content, _ := vfs.ReadFile(s.core.FS, s.getPath(InboxDirectoryName, path))
	return string(content)
}

func TestOtherRelayCanNeitherReadNorForgeAPush(t *testing.T) {
	authority, self, s := startRecipient(t)
	other := authority.EnrollNode("other", fleet.RoleRelay)
	_, err := s.core.Node.Keyring.AddCertificate(other.DER)
	requireSuccess(t, err)
	genuine := sealPush(t, authority, self, bundle.KindFiles, 1, "file", "genuine")
	m, err := manifest.Decode(genuine.pieces[0].Manifest)
	requireSuccess(t, err)
	if _, err := bundle.Open(m, genuine.record.Body.(*custody.Push).Recipients[0].SealedKey, other); !errors.Is(err, bundle.ErrInvalid) {
		t.Errorf("Open by another relay = %v, expected ErrInvalid", err)
	}

	forged, altered := sealPush(t, other, self, bundle.KindFiles, 1, "file", "forged"), genuine.pieces[0]
	altered.Blocks = [][]byte{make([]byte, len(altered.Blocks[0]))}
	for name, sealed := range map[string]sealedPush{
		"record": forged, "manifest": {genuine.record, forged.pieces}, "block": {genuine.record, []bundle.Piece{altered}},
	} {
		if err := s.receivePush(sealed); err == nil || s.readInbox("file") != "" {
			t.Errorf("a forged %s gave the error %v and the file %q, expected a refusal", name, err, s.readInbox("file"))
		}
	}
}

func TestDelayedPushRollsNothingBack(t *testing.T) {
	authority, self, s := startRecipient(t)
	requireSuccess(t,
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 3, "shared", "new", "became a file", "new")),
		s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 4, config.FileName, "quota = '4GB'")), s.state.AcceptSettings(),
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 1, "shared", "old", "only old", "old", "became a file/x", "old")),
		s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 2, config.FileName, "quota = '2GB'")),
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 5, "other", "newest")),
		s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 6, "other/became a directory", "newest")),
	)
	for path, expected := range map[string]string{"shared": "new", "only old": "old", "became a file": "new", "other/became a directory": "newest"} {
		if content := s.readInbox(path); content != expected {
			t.Errorf("%q has %q, expected %q", path, content, expected)
		}
	}
	if outcome := s.state.get().getOutcome(); outcome.ConfigSequence != 4 || outcome.TrialSequence != 0 {
		t.Errorf("the outcome is %+v, expected the settings of push 4", outcome)
	}
}

func TestIncompletePushBlocksLaterOnesOnlyWhileItIsExpected(t *testing.T) {
	for name, endWait := range map[string]func(ledger *custody.Ledger, id manifest.FileID){
		"timeout": func(*custody.Ledger, manifest.FileID) { time.Sleep(orderTimeoutSeconds * time.Second) },
		"lost at the base": func(ledger *custody.Ledger, id manifest.FileID) {
			base := custody.NewLedger(fleet.ComputeNodeID("base"), 1, nil)
			base.Publish(&custody.Profile{Role: fleet.RoleBase})
			base.Publish(&custody.PushReport{Missing: custody.NewIDSet(id)})
			for record := range base.Records() {
				ledger.Merge(record)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authority, self, s := startRecipient(t)
				first := sealPush(t, authority, self, bundle.KindFiles, 1, "shared", "old", "only old", "old")
				_, err := s.core.Node.MergeRecords(first.record)
				requireSuccess(t, err, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 2, "shared", "new")))
				if content := s.readInbox("shared"); content != "" {
					t.Fatalf("the inbox has %q while push 1 is expected, expected no file", content)
				}
				s.core.Node.WithState(func(state *node.State) { endWait(state.Ledger, first.record.Body.(*custody.Push).ID) })
				requireSuccess(t, s.Commit())
				if content := s.readInbox("shared"); content != "new" {
					t.Fatalf("the inbox has %q, expected the file of push 2", content)
				}
				requireSuccess(t, s.receivePush(first))
				if shared, own := s.readInbox("shared"), s.readInbox("only old"); shared != "new" || own != "old" {
					t.Errorf("after push 1 the inbox has %q and %q, expected \"new\" and \"old\"", shared, own)
				}
			})
		})
	}
}

func TestFaultsDeliverEachFileExactlyOnce(t *testing.T) {
	authority, self, _ := startRecipient(t)
	sealed := sealPush(t, authority, self, bundle.KindFiles, 1, "a", "a", "directory/b", "directory/b")
	vfstest.Run(t, func() vfstest.Trial {
		receive := func(disk vfs.FS) error {
			s := openService(t, self, disk)
			return errors.Join(s.receivePush(sealed), s.Close())
		}
		return vfstest.Trial{Prepare: createNodeDirectory, Run: receive, Check: func(disk vfs.FS) error {
			// A consumer takes the files that it finds, before and after the push is offered again.
			arrivalCounts := map[string]int{"a": 0, "directory/b": 0}
			for round := range 3 {
				if round > 0 {
					if err := receive(disk); err != nil {
						return err
					}
				}
				for path := range arrivalCounts {
					inboxPath := testDirectory + "/inbox/" + path
					content, err := vfs.ReadFile(disk, inboxPath)
					if errors.Is(err, fs.ErrNotExist) {
						continue
					}
					if err := errors.Join(err, disk.Remove(inboxPath)); err != nil || string(content) != path {
						return fmt.Errorf("%q has %q: %w", path, content, err)
					}
					arrivalCounts[path]++
				}
			}
			if arrivalCounts["a"] != 1 || arrivalCounts["directory/b"] != 1 {
				return fmt.Errorf("the files arrived %v times, expected once each", arrivalCounts)
			}
			return nil
		}}
	})
}

func TestNetworkSettingsAreKeptOnlyAfterAContact(t *testing.T) {
	for name, test := range map[string]struct {
		contactDelay   time.Duration
		expectedListen string
	}{
		"contact":    {3 * time.Hour, ":1"},
		"no contact": {1000 * time.Hour, config.Default().Listen},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authority, self, s := startRecipient(t)
				requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "listen = ':1'")))
				start := time.Now()
				listContacts := func() (_ []api.Contact, totals api.Traffic) {
					if time.Since(start) > test.contactDelay {
						totals.ReceivedControlBytes = 1
					}
					return nil, totals
				}
				for s.state.get().Trial != nil && time.Since(start) < 2*minContactTimeout { // awake for a minute an hour
					s = openService(t, self, s.core.FS.(*vfs.Memory).Crash(nil))
					var settings config.Config
					isTrial, _ := s.state.BeginStart(t.Context(), &settings)
					if !isTrial || settings.Listen != ":1" {
						t.Fatalf("after %s the node starts with %q, expected the pushed address", time.Since(start), settings.Listen)
					}
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					_ = s.RunTrial(ctx, isTrial, listContacts)
					cancel()
					time.Sleep(59 * time.Minute)
				}
				saved, _, err := s.state.patchConfig([]byte("quota = 1"))
				if isTrial, _ := s.state.BeginStart(t.Context(), new(config.Config)); isTrial || saved.Listen != test.expectedListen {
					t.Errorf("courier.toml has %q (error %v, on trial: %t), expected %q", saved.Listen, err, isTrial, test.expectedListen)
				}
			})
		})
	}
}

func TestSettingsThatCrashTheNodeAreGivenUp(t *testing.T) {
	authority, self, s := startRecipient(t)
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "quota = '1GB'")))
	for startCount := range maxTrialStarts + 2 {
		if isTrial, _ := LoadState(s.core.FS, testDirectory).BeginStart(t.Context(), new(config.Config)); isTrial != (startCount < maxTrialStarts) {
			t.Errorf("start %d is a trial: %t, expected %d trials", startCount, isTrial, maxTrialStarts)
		}
	}
}

func TestPushThatIsTooLargeIsRefusedWithoutItsPieces(t *testing.T) {
	authority, self, s := startRecipient(t)
	s.maxPushBytes = 10
	_, err := s.core.Node.MergeRecords(sealPush(t, authority, self, bundle.KindFiles, 1, "file", "content").record)
	requireSuccess(t, err, s.Commit())
	s.core.Node.WithState(func(state *node.State) {
		if report := state.Ledger.GetPushReport(self.ID); !report.Missing.IsEmpty() || report.Acked.Len() != 1 || report.FailedSequence != 1 {
			t.Errorf("the report is %+v, expected an acked failure and nothing missing", report)
		}
	})
}
