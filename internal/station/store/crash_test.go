package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// faultTrial runs a workload against one station and remembers what the station confirmed.
type faultTrial struct {
	node     testNode
	contents map[string][]byte          // by path
	accepted map[string]manifest.FileID // by path
	// payloads has the hash of each bundle that could have been offered.
	payloads map[manifest.FileID][sha256.Size]byte
}

// acceptFiles offers paths as one batch, and retries each that fails, as a user would.
func (trial *faultTrial) acceptFiles(s *Station, paths ...string) {
	results, errs := acceptTogether(s, paths)
	for i, path := range paths {
		if errs[i] != nil {
			results[i], errs[i] = s.Accept(context.Background(), newRequest(path))
		}
		if errs[i] == nil {
			trial.accepted[path] = results[i].ID
		}
	}
}

func (trial *faultTrial) acknowledgeFiles(s *Station, paths ...string) error {
	for _, path := range paths {
		if id, isAccepted := trial.accepted[path]; isAccepted {
			trial.node.acks.Store(id, true)
		}
	}
	return s.RemoveSettled(trial.node.hasAck)
}

func (trial *faultTrial) useStation(fileSystem vfs.FS, use func(*Station) error) error {
	s, err := Open(trial.node.newOptions(fileSystem))
	if err != nil {
		return err
	}
	return errors.Join(use(s), s.Close())
}

// checkPromises checks P1 and P4 on a recovered station, and that acks still free all its space.
func (trial *faultTrial) checkPromises(s *Station) error {
	if err := s.RemoveSettled(trial.node.hasAck); err != nil {
		return err
	}
	for path, id := range trial.accepted {
		if trial.node.hasAck(id) {
			continue
		}
		if retry, err := s.Accept(context.Background(), newRequest(path)); err != nil || retry.ID != id || retry.State != fleet.FileAccepted {
			return errors.Join(fmt.Errorf("accepted file %q (%s) is lost: a retry gave ID %s", path, id, retry.ID), err)
		}
	}
	if err := checkCarried(s, trial.contents, trial.payloads); err != nil { // includes unconfirmed files that survived
		return err
	}
	for id := range s.Members().GetPendingIDs().All() {
		trial.node.acks.Store(id, true)
	}
	for _, bundle := range s.Members().ListBundles() {
		trial.node.acks.Store(bundle.ID, true)
	}
	if err := s.RemoveSettled(func(manifest.FileID) bool { return true }); err != nil {
		return err
	}
	if entries, err := s.options.FS.ReadDir(s.spoolDirectory.GetPath("")); err != nil || len(entries) > 0 {
		return errors.Join(fmt.Errorf("files remain after every ack: %v", entries), err)
	}
	return nil
}

func runFaultTrials(t *testing.T, sizes map[string]int, runWorkload func(*faultTrial, *Station) error) {
	t.Parallel()
	contents := map[string][]byte{}
	for path, sizeBytes := range sizes {
		contents[path] = generateContent(path, sizeBytes)
	}
	vfstest.Run(t, func() vfstest.Trial {
		trial := &faultTrial{contents: contents, accepted: map[string]manifest.FileID{}, payloads: map[manifest.FileID][sha256.Size]byte{}}
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error {
				err := prepareDirectories(fileSystem)
				for path, content := range contents {
					err = errors.Join(err, writeSource(fileSystem, path, content))
				}
				return err
			},
			Run: func(fileSystem vfs.FS) error {
				return trial.useStation(fileSystem, func(s *Station) error { return runWorkload(trial, s) })
			},
			Recover: func(fileSystem vfs.FS) error {
				return trial.useStation(fileSystem, func(s *Station) error { return trial.acknowledgeFiles(s) })
			},
			Check: func(fileSystem vfs.FS) error { return trial.useStation(fileSystem, trial.checkPromises) },
		}
	})
}

func TestFaultsDuringAcceptanceAndAcks(t *testing.T) {
	runFaultTrials(t, map[string]int{"empty": 0, "a": 9000, "b": 100, "c": 5000, "d": 1}, func(trial *faultTrial, s *Station) error {
		trial.acceptFiles(s, "empty", "a", "b")
		trial.acceptFiles(s, "c")
		err := errors.Join(s.Maintain(context.Background(), false), trial.acknowledgeFiles(s, "b", "c"))
		s.index.IsDamaged = true // forces a compaction of this small index
		err = errors.Join(err, s.Maintain(context.Background(), false))
		trial.acceptFiles(s, "d", "a")
		return err
	})
}

func TestFaultsDuringLargeAcceptance(t *testing.T) {
	runFaultTrials(t, map[string]int{"large": maxSmallFileBytes + 1}, func(trial *faultTrial, s *Station) error {
		trial.acceptFiles(s, "large")
		return nil
	})
}

func TestFaultsDuringCompaction(t *testing.T) {
	runFaultTrials(t, map[string]int{"acked": minCompactionGainBytes, "pending": 100}, func(trial *faultTrial, s *Station) error {
		trial.acceptFiles(s, "acked", "pending")
		return errors.Join(trial.acknowledgeFiles(s, "acked"), s.compactSpool())
	})
}

// A process can be killed between the rename of a spool file and the sync of its name.
func TestRetryAfterKillSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, writeSource(f.memory, "a", []byte("content")))
	f.hook = func(op vfs.Op, _ string) error {
		if op == vfs.OpSyncDirectory || op == vfs.OpRemove {
			return errors.New("process killed")
		}
		return nil
	}
	if _, err := f.Accept(context.Background(), newRequest("a")); err == nil {
		t.Fatal("Accept succeeded without syncing the directory")
	}
	f.hook = nil
	f.openStation()
	retry := f.acceptRequest(newRequest("a"))
	f.memory = f.memory.Crash(nil)
	f.openStation()
	requireNoError(t, checkRebuild(f.Station, retry.ID, 0, []byte("content")))
}

func TestOldAckCoversNoFileOfARestoredStation(t *testing.T) {
	f := newFixture(t)
	backup := f.memory.Crash(nil)
	f.acknowledgeFiles(f.acceptContent("old", []byte("old")))

	f.memory = backup
	f.openStation()
	result := f.acceptContent("new", []byte("new"))
	f.acknowledgeFiles()
	f.requireState(result.ID, fleet.FileAccepted)
}
