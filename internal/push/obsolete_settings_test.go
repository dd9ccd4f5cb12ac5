package push

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/identity/identitytest"
	"courier/internal/knownbug"
	"courier/internal/node"
	"courier/internal/node/lineage"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

// startStation returns a recipient that may watch /data.
func startStation(t *testing.T) (identitytest.Fleet, *Service) {
	authority, self, s := startRecipient(t)
	self.Role = fleet.RoleStation
	requireSuccess(t, vfs.MkdirAllSynced(s.core.FS, "/data", 0o755))
	return authority, s
}

func formatWatch(prefix, removeWhen string) string {
	return fmt.Sprintf("\n[[watch]]\ndirectory = '/data'\nprefix = '%s'\nremove_when = '%s'\n", prefix, removeWhen)
}

func enrollWithSettings(t *testing.T, authority identitytest.Fleet, s *Service, patches ...string) {
	var files []string
	for _, patch := range patches {
		files = append(files, config.FileName, patch)
	}
	enrollWithPushes(t, authority, s, files...)
}

// mergeReplay tells s that the base has settled pushes, and replays them.
func (s *Service) mergeReplay(pushes ...*custody.Push) {
	baseID := fleet.ComputeNodeID("base")
	base, settlement := custody.NewLedger(baseID, 1, nil), &custody.PushSettlement{}
	for _, push := range pushes {
		settlement.Pushes = settlement.Pushes.Union(custody.NewIDSet(push.ID))
	}
	base.Merge(custody.NewFact(baseID, settlement, nil))
	base.Publish(&custody.Profile{Role: fleet.RoleBase})
	base.Publish(&custody.PushReplay{Pushes: pushes})
	s.core.Node.WithState(func(state *node.State) {
		for record := range base.Records() {
			state.Ledger.Merge(record)
		}
	})
}

// replaySettings gives s settled pushes one at a time, as after a restore.
func replaySettings(t *testing.T, authority identitytest.Fleet, s *Service, patches ...string) {
	var pushes []*custody.Push
	var pieces []bundle.Piece
	for index, patch := range patches {
		sealed := sealPush(t, authority, s.core.Identity, bundle.KindConfig, uint32(index+1), config.FileName, patch)
		pushes, pieces = append(pushes, sealed.record.Body.(*custody.Push)), append(pieces, sealed.pieces...)
	}
	s.mergeReplay(pushes...)
	for _, p := range pieces {
		requireSuccess(t, s.AddPiece(p), s.Commit())
	}
}

// markRestored makes s a node that was restored at restoredAt.
func (s *Service) markRestored(restoredAt time.Time) {
	s.core.Node.Lineage.Update(func(own *lineage.State) { own.MarkRestored(restoredAt) })
}

// sendAfterRestore gives s pushes one at a time that were pending at its restore.
func sendAfterRestore(t *testing.T, authority identitytest.Fleet, s *Service, patches ...string) {
	var pieces []bundle.Piece
	for index, patch := range patches {
		sealed := sealPush(t, authority, s.core.Identity, bundle.KindConfig, uint32(index+1), config.FileName, patch)
		_, err := s.core.Node.MergeRecords(sealed.record)
		requireSuccess(t, err)
		pieces = append(pieces, sealed.pieces...)
	}
	s.markRestored(time.Now())
	for _, p := range pieces {
		requireSuccess(t, s.AddPiece(p), s.Commit())
	}
}

// acceptTrials passes every trial, and returns the settings of each.
func (s *Service) acceptTrials(t *testing.T) (tried []config.Config) {
	for requireSuccess(t, s.Commit()); s.state.HasTrial(); requireSuccess(t, s.Commit()) {
		var settings config.Config
		_, err := s.state.BeginStart(t.Context(), &settings)
		requireSuccess(t, err, s.state.AcceptSettings(), s.errorsByCode[codeApplyFailed])
		tried = append(tried, settings)
	}
	return tried
}

func TestObsoleteWatchRemovesNoSource(t *testing.T) {
	removing := formatWatch("a", "accepted") + "remove_after = '1h'\n"
	for name, test := range map[string]struct{ patches, expectedPrefixes []string }{
		"replaced":          {[]string{removing, "contact_timeout = '20s'", formatWatch("b", "never")}, []string{"b"}},
		"ended":             {[]string{removing, "unwatch = ['/data']"}, nil},
		"successor refused": {[]string{removing, "contact_hook = ['/missing']" + formatWatch("b", "never")}, []string{"a"}},
		"unwatch refused":   {[]string{removing, "contact_hook = ['/missing']\nunwatch = ['/data']"}, []string{"a"}},
		"one of two":        {[]string{formatWatch("a", "never") + formatWatch("b", "never"), formatWatch("a", "never") + "settle_time = '1s'"}, []string{"b", "a"}},
	} {
		for source, addPushes := range map[string]func(*testing.T, identitytest.Fleet, *Service, ...string){
			"enrollment": enrollWithSettings, "replay": replaySettings, "pending": sendAfterRestore,
		} {
			t.Run(source+"/"+name, func(t *testing.T) {
				authority, s := startStation(t)
				addPushes(t, authority, s, test.patches...)
				var prefixes []string
				for _, settings := range s.acceptTrials(t) {
					prefixes = nil
					for _, watch := range settings.Watches {
						if prefixes = append(prefixes, watch.Prefix); watch.RemoveWhen == config.RemoveWhenAccepted {
							t.Errorf("the node runs with the obsolete watch %+v", watch)
						}
					}
				}
				if !slices.Equal(prefixes, test.expectedPrefixes) {
					t.Errorf("the final watches have the prefixes %q, expected %q", prefixes, test.expectedPrefixes)
				}
			})
		}
	}
}

// overtakeReplay gives a station that was restored after restoreDelay an unwatch, and then the replay of its watch.
func overtakeReplay(t *testing.T, restoreDelay time.Duration) (tried []config.Config) {
	authority, s := startStation(t)
	watch := sealPush(t, authority, s.core.Identity, bundle.KindConfig, 1, config.FileName, formatWatch("a", "accepted"))
	unwatch := sealPush(t, authority, s.core.Identity, bundle.KindConfig, 2, config.FileName, "unwatch = ['/data']")
	s.markRestored(time.Now().Add(restoreDelay))
	requireSuccess(t, s.receivePush(unwatch))
	tried = s.acceptTrials(t)
	s.mergeReplay(watch.record.Body.(*custody.Push))
	requireSuccess(t, s.receivePush(watch))
	return append(tried, s.acceptTrials(t)...)
}

func hasWatch(settings config.Config) bool { return len(settings.Watches) > 0 }

func TestUnwatchFromBeforeARestoreEndsAReplayedWatch(t *testing.T) {
	if tried := overtakeReplay(t, 0); len(tried) != 1 || hasWatch(tried[0]) {
		t.Errorf("the node has tried %+v, expected only the unwatch", tried)
	}
}

func TestUnwatchFromAfterARestoreEndsAReplayedWatch(t *testing.T) {
	knownbug.Expect(t, "restored-station-revives-ended-watch", "runs the ended watch")
	if slices.ContainsFunc(overtakeReplay(t, -time.Hour), hasWatch) {
		t.Error("the node runs the ended watch")
	}
}

func TestMistypedUnwatchFailsUnlessItPredatesARestore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		authority, s := startStation(t)
		if isRestored {
			s.markRestored(time.Now().Add(-time.Hour))
		}
		requireSuccess(t, s.receivePush(sealPush(t, authority, s.core.Identity, bundle.KindConfig, 1, config.FileName, "unwatch = ['/date']")))
		if failure := s.state.get().Failure; !strings.Contains(failure, "unwatch") {
			t.Errorf("with isRestored=%t the failure is %q, expected it to name unwatch", isRestored, failure)
		}
	}
}

func TestNewestWatchKeepsItsRemoval(t *testing.T) {
	authority, s := startStation(t)
	replaySettings(t, authority, s, formatWatch("a", "accepted"), formatWatch("a", "delivered"), "quota = 4000")
	tried := s.acceptTrials(t)
	if watches := tried[len(tried)-1].Watches; len(watches) != 1 || watches[0].RemoveWhen != config.RemoveWhenDelivered {
		t.Errorf("watches = %+v, expected that of push 2", watches)
	}
}

func TestTrialThatNeedsAContactHasTheNewestPeers(t *testing.T) {
	authority, s := startStation(t)
	enrollWithSettings(t, authority, s, "peers = ['old:1']\ndiscovery = false", "contact_timeout = '77s'", "peers = ['new:1']")
	tried := s.acceptTrials(t)
	for _, settings := range tried {
		if !slices.Equal(settings.Peers, []string{"new:1"}) {
			t.Errorf("a trial has the peers %q, expected those of push 3", settings.Peers)
		}
	}
	if final := tried[len(tried)-1]; final.Discovery || final.ContactTimeout == config.Default().ContactTimeout {
		t.Errorf("the final settings are %+v, expected the other keys of pushes 1 and 2", final)
	}
}

func TestRepeatedInboxHookPrecedesTheFilesBetween(t *testing.T) {
	authority, s := startStation(t)
	enrollWithPushes(t, authority, s, config.FileName, "inbox_hook = ['true']", "lamp", "1", config.FileName, "inbox_hook = ['true']")
	if requireSuccess(t, s.Commit()); s.readInbox("lamp") != "" {
		t.Error("push 2 has arrived before the node has its inbox hook")
	}
}

func TestEnrollmentSettingsWaitForAStagedProgram(t *testing.T) {
	authority, s := startStation(t)
	enrollWithPushes(t, authority, s, "lamp", "1", config.FileName, "contact_hook = ['lamp']", config.FileName, "quota = 4000")
	var err error
	s.initial, err = s.getInitialStore().ListPushes()
	requireSuccess(t, err)
	s.hasListedInitial, s.initial[0].IsSecondStage = true, true
	if tried := s.acceptTrials(t); len(tried) != 1 || tried[0].Quota != 4000 {
		t.Errorf("before its first contact the node has tried %+v, expected only push 3", tried)
	}
	directory := t.TempDir() // The check looks for programs in the operating system's file system.
	t.Setenv("PATH", directory)
	requireSuccess(t, vfs.WriteFileAtomic(vfs.OS, directory+"/lamp", []byte("#!/bin/sh\n"), 0o755))
	s.mergeReplay(&custody.Push{Header: manifest.Header{ID: s.initial[0].ID}})
	if tried := s.acceptTrials(t); len(tried) != 1 || len(tried[0].ContactHook) == 0 {
		t.Errorf("after the release the node has tried %+v with the failures %v, expected push 2", tried, s.state.get().FailureByPush)
	}
}

func TestResultsOfAFormerFleetDisplaceNoNewOne(t *testing.T) {
	_, _, s := startRecipient(t)
	requireSuccess(t, s.state.update(func(state *savedState) {
		for index := range uint32(custody.MaxPushResultCount) {
			state.markProcessed(manifest.FileID{Epoch: 1, Sequence: index + 10})
		}
	}), s.Close())
	authority, self, _ := startRecipient(t)
	s = openService(t, self, s.core.FS)
	sealed := sealPush(t, authority, self, bundle.KindFiles, 2, "a", "a")
	requireSuccess(t, s.receivePush(sealed))
	results := s.state.get().listResults(false)
	if _, isFound := results.FindResult(sealed.record.Body.(*custody.Push).ID); !isFound || !results.LacksPush(manifest.FileID{Sequence: 1}) {
		t.Errorf("the results have push 2: %t, expected them to have it and to lack push 1", isFound)
	}
}

func TestSkippedWatchDoesNotWaitForAContact(t *testing.T) {
	authority, s := startStation(t)
	enrollWithSettings(t, authority, s, formatWatch("a", "never"), "contact_timeout = '77s'", formatWatch("b", "never"))
	if tried := s.acceptTrials(t); len(tried) != 2 || len(tried[0].Watches) == 0 {
		t.Errorf("the node has tried %+v, expected push 3 and then push 2", tried)
	}
}
