package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/base/store/staging"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// newBarrierBundle returns a bundle whose members share a barrier.
func newBarrierBundle() (f *sourceFile, members []*sourceFile) {
	for sequence := range uint32(staging.MinBarrierCount + 2) {
		members = append(members, newSource(sequence*100, fmt.Sprint(sequence%3, "/", sequence), 600))
	}
	return newBundle(0, members, func(f *sourceFile) { f.K, f.BlockBytes = 1, manifest.DefaultBlockBytes }), members
}

// checkCrashedMembers takes the delivered files away, as an uplink would, and then requires the others to arrive.
func checkCrashedMembers(image *vfs.Memory, f *sourceFile, members []*sourceFile, acks map[manifest.FileID]bool) error {
	isTaken := map[manifest.FileID]bool{}
	for _, member := range members {
		content, err := vfs.ReadFile(image, "/"+member.outputName())
		if isTaken[member.ID] = err == nil; isTaken[member.ID] && !bytes.Equal(content, member.payload) || !isTaken[member.ID] && acks[member.ID] {
			return fmt.Errorf("%s is partial, or acked (%t) and absent (%w)", member.Path, acks[member.ID], err)
		}
		if err := vfs.RemoveIfExists(image, "/"+member.outputName()); err != nil {
			return err
		}
	}
	store, observed, err := openStore(image, memoryLayout)
	if err != nil {
		return err
	} else if err := errors.Join(writePieces(store, f, 0), commitAll(store), store.Close()); err != nil {
		return err
	}
	for _, member := range members {
		if content, _ := vfs.ReadFile(image, "/"+member.outputName()); !observed.delivered[member.ID] || bytes.Equal(content, member.payload) == isTaken[member.ID] {
			return fmt.Errorf("%s had appeared: %t, and then got %d bytes and an ack: %t", member.Path, isTaken[member.ID], len(content), observed.delivered[member.ID])
		}
	}
	return nil
}

func TestPowerLossAtEveryOperationOfABarrierDeliversEachMemberOnce(t *testing.T) {
	t.Parallel()
	f, members := newBarrierBundle()
	memory, random := vfs.NewMemory(), rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var observed *recorder
	imageCount := 0
	x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if observed != nil && op.IsMutation() && !t.Failed() {
			acks := observed.listDelivered() // before the image, which must cover them
			if err := checkCrashedMembers(memory.Crash(random), f, members, acks); err != nil {
				t.Errorf("power loss at %s %s: %v", op, path, err)
			}
			imageCount++
		}
		return nil
	}), "/")
	x.restartStore(func(options *Options) { options.partFileCount = 8 })
	x.store.disk.MarkQuick()
	mutex.Lock()
	observed = x.observed
	mutex.Unlock()
	x.sendFiles(f)
	x.closeStore()
	requireSuccess(t, checkCrashedMembers(memory.Crash(nil), f, members, observed.listDelivered()))
	if x.expectTree(mapByOutputName(members...)); imageCount < 5*len(members) {
		t.Errorf("checked %d images, expected at least 5 for each of %d members", imageCount, len(members))
	}
}

func TestMemberThatABarrierFailsToWriteIsWrittenAgain(t *testing.T) {
	f, members := newBarrierBundle()
	for name, err := range map[string]error{"reported": syscall.EIO, "unreported": nil} {
		memory := vfs.NewMemory()
		var hasFailed atomic.Bool
		x := newFixture(t, vfs.Inject(memory, func(op vfs.Op, path string) error {
			if op == vfs.OpSync && strings.HasSuffix(path, members[9].ID.String()+staging.DataSuffix) && !hasFailed.Swap(true) {
				memory.FailWriteback(path)
				return err
			}
			return nil
		}), "/")
		x.store.disk.MarkQuick()
		x.sendFiles(f)
		if err := checkCrashedMembers(memory.Crash(nil), f, members, x.observed.listDelivered()); err != nil || !hasFailed.Load() || !x.observed.delivered[f.ID] {
			t.Errorf("%s failure: %v; the write failed: %t; the bundle is acked: %t", name, err, hasFailed.Load(), x.observed.delivered[f.ID])
		}
	}
}

func (r *recorder) listDelivered() map[manifest.FileID]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.delivered)
}

// Several planners share a batch of this length.
func TestLongBatchOverwritesNoOccupant(t *testing.T) {
	var renameCount atomic.Int32
	x, members := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpRename && strings.HasSuffix(path, ".bin") {
			renameCount.Add(1)
		}
		return nil
	}), "/"), make([]*sourceFile, 1200)
	for index := range members {
		members[index] = newMember(uint32(index), 1)
		members[index].content = members[index].payload
	}
	occupied := []*sourceFile{members[3], members[700], members[1199]}
	for _, member := range occupied {
		path := "/" + member.outputName()
		requireSuccess(t, vfs.MkdirAllSynced(x.fs, filepath.Dir(path), 0o755), vfs.WriteFileAtomic(x.fs, path, []byte("occupant"), 0o644))
	}
	renameCount.Store(0)
	f := newBundle(0, members, func(f *sourceFile) { f.K, f.BlockBytes = 1, manifest.DefaultBlockBytes })
	x.store.deliveries.LockTree() // until all members are verified
	requireSuccess(t, writePieces(x.store, f, 0))
	x.store.mutex.Lock()
	for len(x.store.filesByState[stateVerified]) < len(members) {
		x.store.stateChanged.Wait()
	}
	x.store.mutex.Unlock()
	x.store.deliveries.UnlockTree()
	requireSuccess(t, commitAll(x.store))
	for _, member := range members {
		expected := member.content
		if slices.Contains(occupied, member) {
			expected = []byte("occupant")
		}
		if content, err := vfs.ReadFile(x.fs, "/"+member.outputName()); !bytes.Equal(content, expected) {
			t.Fatalf("%s has %q and the error %v, expected %q", member.Path, content, err, expected)
		}
	}
	if versions := requireValue(readTree(x.fs, "/versions")); len(versions) != len(occupied) || int(renameCount.Load()) != len(members) {
		t.Errorf("the versions directory has %q after %d renames, expected the %d conflicts and no failed rename", versions, renameCount.Load(), len(occupied))
	}
}
