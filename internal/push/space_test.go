package push

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

func TestSizeLimitCountsUnpackedBytes(t *testing.T) {
	authority, self, s := startRecipient(t)
	s.maxPushBytes = 100_000
	content := strings.Repeat("0", 60_000)
	large := sealPush(t, authority, self, bundle.KindFiles, 1, "a", content, "b", content)
	_, err := s.core.Node.MergeRecords(large.record)
	requireSuccess(t, err,
		s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 2, config.FileName, "quota = '4GB'")),
		s.receivePush(large), s.state.AcceptSettings())
	if outcome := s.state.get().getOutcome(); outcome.FailedSequence != 1 || outcome.ConfigSequence != 2 || s.readInbox("a") != "" {
		t.Errorf("the outcome is %+v, expected the refusal of push 1 and the settings of push 2", outcome)
	}
	requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindFiles, 3, "a", content)))
	if outcome := s.state.get().getOutcome(); outcome.Failure != "" || outcome.FilesSequence != 3 {
		t.Errorf("the outcome is %+v, expected push 3 to clear the failure", outcome)
	}
}

func TestPushWithoutSpaceBlocksNoOther(t *testing.T) {
	const capacityBytes = 4 << 20
	for name, test := range map[string]struct {
		laterCapacityBytes     int64
		delay                  time.Duration
		expectedSizeBytes      int
		expectedFailedSequence uint32
	}{
		"space returns":   {4 * capacityBytes, retryInterval, capacityBytes, 0},
		"disk stays full": {capacityBytes, orderTimeoutSeconds * time.Second, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				authority, self, s := startRecipient(t)
				disk := s.core.FS.(*vfs.Memory)
				disk.SetCapacity(capacityBytes)
				for _, sealed := range []sealedPush{
					sealPush(t, authority, self, bundle.KindFiles, 1, "shared", "old", "large", strings.Repeat("0", capacityBytes)),
					sealPush(t, authority, self, bundle.KindFiles, 2, "shared", "new"),
					sealPush(t, authority, self, bundle.KindConfig, 3, config.FileName, "quota = '4GB'"),
				} {
					if err := s.receivePush(sealed); !vfs.IsNoSpace(err) {
						t.Fatalf("the warning is %v, expected the lack of space for push 1", err)
					}
				}
				if outcome := s.state.get().getOutcome(); outcome.FilesSequence != 2 || outcome.TrialSequence != 3 {
					t.Fatalf("the outcome is %+v, expected pushes 2 and 3 to be applied", outcome)
				}
				disk.SetCapacity(test.laterCapacityBytes)
				time.Sleep(test.delay)
				requireSuccess(t, s.state.AcceptSettings(), s.Commit())
				requireSuccess(t, s.errorsByCode[codeApplyFailed])
				if sizeBytes, shared := len(s.readInbox("large")), s.readInbox("shared"); sizeBytes != test.expectedSizeBytes || shared != "new" {
					t.Errorf("the inbox has %d bytes and %q, expected %d and \"new\"", sizeBytes, shared, test.expectedSizeBytes)
				}
				if sequence := s.state.get().FailedSequence; sequence != test.expectedFailedSequence {
					t.Errorf("FailedSequence = %d, expected %d", sequence, test.expectedFailedSequence)
				}
			})
		})
	}
}

func TestTrialBeginsSoonAfterAFullDiskHasSpaceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, self, s := startRecipient(t)
		requireSuccess(t, s.receivePush(sealPush(t, authority, self, bundle.KindConfig, 1, config.FileName, "quota = '4GB'")))
		disk := s.core.FS.(*vfs.Memory)
		disk.SetCapacity(0)
		isTrial, _ := s.state.BeginStart(t.Context(), new(config.Config))
		s.FinishStart(isTrial)
		start := time.Now()
		time.AfterFunc(time.Minute, func() { disk.SetCapacity(1 << 30) })
		err := s.RunTrial(t.Context(), isTrial, func() ([]api.Contact, api.Traffic) { return nil, api.Traffic{} })
		if delay := time.Since(start); !errors.Is(err, ErrRestart) || delay < time.Minute || delay > 2*time.Minute {
			t.Errorf("RunTrial = %v after %s, expected a restart in the second minute", err, delay)
		}
	})
}

func TestPushFromBeforeABlackoutWaitsForSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 4 << 20
		authority, self, s := startRecipient(t)
		s.core.FS.(*vfs.Memory).SetCapacity(capacityBytes)
		sealed := sealPush(t, authority, self, bundle.KindFiles, 1, "large", strings.Repeat("0", capacityBytes))
		time.Sleep(2 * orderTimeoutSeconds * time.Second)
		if err := s.receivePush(sealed); !vfs.IsNoSpace(err) {
			t.Errorf("the warning is %v and the failure is %q, expected the push to wait for space", err, s.state.get().Failure)
		}
	})
}
