package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/base/store/staging"
	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/format/bundle"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// newBundle returns the bundle of members, with k = 3 and stripes of 1,500 bytes unless edits change that.
func newBundle(index uint32, members []*sourceFile, edits ...func(*sourceFile)) *sourceFile {
	var table []bundle.Member
	var payloads []byte
	for _, member := range members {
		secret := member.Secret
		secret.Checkpoints, secret.Key = "", [manifest.KeyBytes]byte{}
		table, payloads = append(table, bundle.Member{ID: member.ID, PayloadBytes: int64(len(member.payload)), Secret: secret}), append(payloads, member.payload...)
	}
	b, id := requireValue(bundle.New(table)), members[0].ID
	id.Sequence = manifest.FirstBundleSequence + index
	f := &sourceFile{
		Header: manifest.Header{ID: id, SizeBytes: b.CountPayloadBytes(), K: 3, BlockBytes: 500},
		Secret: b.NewSecret(sha256.Sum256([]byte(id.String()))), payload: slices.Concat(b.Table, payloads),
	}
	for _, edit := range edits {
		edit(f)
	}
	f.manifest = requireValue(manifest.Seal(f.Header, f.Secret, baseKey.PublicKey(), zeroSigner{}))
	return f
}

// newMembers returns a plain, a compressed and an empty file, and one that spans several pieces.
func newMembers() []*sourceFile {
	return []*sourceFile{newSource(1, "d/plain", 300), newSource(2, "d/compressed", 900, makeCompressible), newSource(3, "empty", 0), newSource(4, "long", 3000)}
}

func newMark(f *sourceFile) *sourceFile {
	return &sourceFile{Header: manifest.Header{ID: manifest.MarkUnusable(f.ID)}}
}

func mapByOutputName(files ...*sourceFile) map[string]*sourceFile {
	byName := map[string]*sourceFile{}
	for _, f := range files {
		byName[f.outputName()] = f
	}
	return byName
}

func TestBundleIsDeliveredFromAnyKPieces(t *testing.T) {
	for _, indexes := range [][]uint8{{0, 1, 2}, {7, 1, 9}} {
		x, members := newMemoryFixture(t), newMembers()
		f := newBundle(0, members)
		x.sendPieces(f, indexes[:2]...)
		x.restartStore()
		x.expectPieces(f, indexes[:2]...)
		x.sendPieces(f, indexes[2])
		x.expectAcks(append(members, f)...)
		x.expectTree(mapByOutputName(members...))
		x.expectEmptyStaging()
	}
}

func TestFaultAtEveryOperationDeliversEachMemberExactlyOnce(t *testing.T) { checkMemberFaults(t, 0) }

func TestFaultAtEveryOperationOfAPipelineDeliversEachMemberExactlyOnce(t *testing.T) {
	checkMemberFaults(t, 1)
}

func checkMemberFaults(t *testing.T, partFileCount int) {
	t.Parallel()
	members := []*sourceFile{newSource(1, "d/a", 700, makeCompressible), newSource(2, "d/b", 40)}
	f := newBundle(0, members, func(f *sourceFile) { f.K = 1 })
	w := &faultWorkload{first: members[0], newest: members[1], late: members[1], duplicate: members[1], conflict: members[1], hasUplink: true, partFileCount: partFileCount}
	checkAcks := func(fileSystem vfs.FS, acks map[manifest.FileID]bool) error {
		if acks[manifest.MarkUnusable(f.ID)] || acks[f.ID] && (!acks[members[0].ID] || !acks[members[1].ID]) {
			return fmt.Errorf("acks are %v, expected no mark, and the bundle only with its members", acks)
		}
		return w.checkAppearances(fileSystem, acks)
	}
	vfstest.Run(t, func() vfstest.Trial {
		trial, reported := w.newTrial(), &recorder{}
		trial.Run = func(fileSystem vfs.FS) error {
			return w.useStore(fileSystem, func(store *Store, observed *recorder) error {
				reported = observed
				return errors.Join(writePieces(store, f, 9), commitAll(store))
			})
		}
		trial.Check = func(fileSystem vfs.FS) error {
			return w.useStore(fileSystem, func(store *Store, after *recorder) error {
				if err := errors.Join(checkAcks(fileSystem, reported.delivered), writePieces(store, f, 20), commitAll(store)); err != nil {
					return err
				} else if !after.delivered[f.ID] {
					return errors.New("the bundle has no ack after another piece")
				}
				return checkAcks(fileSystem.(*vfs.Memory).Crash(nil), after.delivered)
			})
		}
		return trial
	})
}

func TestWrongPieceOfABundleIsReplacedAndBlamesNoMember(t *testing.T) {
	for wrongIndex := range uint8(3) { // The first has the table.
		x, members := newMemoryFixture(t), newMembers()
		f := newBundle(0, members)
		for index := range f.K {
			if index == wrongIndex {
				x.sendPieces(f.withFlippedBits(), index)
			} else {
				x.sendPieces(f, index)
			}
		}
		if x.observed.delivered[f.ID] || x.observed.extraCounts[f.ID] != 1 {
			t.Errorf("wrong piece %d: acks are %v with %d extra pieces, expected a request for one", wrongIndex, x.observed.delivered, x.observed.extraCounts[f.ID])
		}
		x.sendPieces(f, 9)
		x.expectAcks(append(members, f)...)
		x.expectTree(mapByOutputName(members...))
	}
}

func TestDamagedBlockOfABundleIsPulledAgain(t *testing.T) {
	for _, offset := range []int64{3, 400} {
		x, members := newMemoryFixture(t), newMembers()
		f := newBundle(0, members)
		x.sendPieces(f, 0, 1)
		x.flipBit(getStagedPath(f.ID, staging.EncodedSuffix), offset)
		x.sendPieces(f, 2)
		x.expectPieces(f, 1, 2)
		x.sendPieces(f, 9)
		x.expectAcks(append(members, f)...)
		x.expectTree(mapByOutputName(members...))
	}
}

func TestUndecodableMemberBlocksNoOtherAndIsSentAgain(t *testing.T) {
	for _, badIndex := range []int{0, 1, 3} {
		x, members := newMemoryFixture(t), newMembers()
		bad, others := members[badIndex], slices.Delete(slices.Clone(members), badIndex, badIndex+1)
		members[badIndex] = bad.withFlippedBits()
		f := newBundle(0, members)
		x.sendFiles(f)
		x.expectAcks(others...) // A relay may still have a right piece.
		x.sendPieces(f, 9)
		x.expectAcks(append(others, f, newMark(f))...)
		x.expectTree(mapByOutputName(others...))
		x.expectEmptyStaging()

		x.sendFiles(newBundle(1, []*sourceFile{bad}))
		x.expectTree(mapByOutputName(append(others, bad)...))
	}
}

func TestBundleWithAnInvalidTableOrMemberIsMarkedAtOnce(t *testing.T) {
	valid, wrongHash, replacement := newSource(1, "a", 10), newSource(2, "b", 900, makeCompressible), newSource(2, "b", 10)
	wrongHash.SHA256[0] ^= 1
	replacement.Replaces = manifest.FileID{Station: 7, Epoch: 9, Sequence: 50}
	for name, test := range map[string]struct {
		bundle   *sourceFile
		expected []*sourceFile
	}{
		"payload with its checksum": {newBundle(0, []*sourceFile{valid, wrongHash}), []*sourceFile{valid}},
		"replacement":               {newBundle(0, []*sourceFile{valid, replacement}), []*sourceFile{valid}},
		"other station":             {newBundle(0, []*sourceFile{valid}, func(f *sourceFile) { f.ID.Station++ }), nil},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			x.sendFiles(test.bundle)
			x.expectAcks(append(test.expected, test.bundle, newMark(test.bundle))...)
			x.expectTree(mapByOutputName(test.expected...))
		})
	}
}

func TestVersionInSeveralManifestsIsDeliveredOnce(t *testing.T) {
	x, members := newMemoryFixture(t), newMembers()
	first, second, third := newBundle(0, members[:3]), newBundle(1, members[1:]), newBundle(2, members)
	x.sendPieces(members[3], 0, 5)
	x.sendPieces(first, 0, 1)
	x.sendPieces(second, 0, 1)
	requireSuccess(t, writePieces(x.store, first, 2), writePieces(x.store, second, 2), commitAll(x.store))
	x.expectAcks(append(members, first, second)...)
	x.expectPieces(members[3])
	requireSuccess(t, x.fs.Remove("/"+members[0].outputName()))
	x.sendFiles(third, members[0])
	x.expectAcks(append(members, first, second, third)...)
	x.expectTree(mapByOutputName(members[1:]...))
	x.expectEmptyStaging()
}

func TestHeldMemberKeepsItsBundleUnackedUntilItIsSettled(t *testing.T) {
	members := newMembers()[:2]
	f, setCutOff := newBundle(0, members), func(options *Options) { options.Keys = revokedKeys{members[0].ID} }
	for name, test := range map[string]struct {
		release  func(*fixture)
		expected []*sourceFile
	}{
		"expiry": {func(x *fixture) {
			requireSuccess(t, x.store.RemoveNewlySettled(custody.NewIDSet(members[1].ID), func(id manifest.FileID) bool { return id == members[1].ID }))
		}, members[:1]},
		"restart without the cut-off": {func(x *fixture) { x.restartStore() }, members},
		"eviction": {func(x *fixture) {
			requireSuccess(t, x.store.EvictFiles(piece.Eviction{Files: []manifest.FileID{f.ID}}))
			x.expectPieces(f)
			x.store.options.Keys = nil
			x.runMaintenance()
			x.sendFiles(f)
		}, members},
	} {
		t.Run(name, func(t *testing.T) {
			x := newMemoryFixture(t)
			x.restartStore(setCutOff)
			x.sendFiles(f)
			x.expectAcks(members[0])
			x.expectPieces(f, 0, 1, 2)
			if pending := x.store.ListPending(history.Filter{}); len(pending) != 1 || pending[0].Path != members[1].Path || !x.observed.isHeld[f.ID] {
				t.Errorf("pending files are %+v, expected the second member of a held bundle", pending)
			}
			test.release(x)
			x.waitForDeliveries()
			x.expectAcks(append(slices.Clone(test.expected), f)...)
			x.expectTree(mapByOutputName(test.expected...))
		})
	}
}

func TestRestoredBaseHoldsABundle(t *testing.T) {
	x, members := newMemoryFixture(t), newMembers()
	f := newBundle(0, members)
	x.writeFile("store/held", nil)
	x.sendFiles(f)
	x.expectAcks()
	if count := x.store.GetSummary().HeldFiles; count != len(members) {
		t.Errorf("HeldFiles = %d, expected %d", count, len(members))
	}
	requireSuccess(t, x.fs.Remove("/store/held"), x.store.RemoveSettled(func(manifest.FileID) bool { return false }), commitAll(x.store))
	x.expectAcks(append(members, f)...)
}

func TestMemberThatWaitsForTheHookDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, older, members := newMemoryFixture(t), newSource(0, "d/plain", 10), newMembers()
		f, resume := newBundle(0, members), make(chan struct{})
		x.restartStore(setHook(func(upload.Notification) error { <-resume; return nil }))
		x.sendFiles(older)
		synctest.Wait()
		x.sendFiles(f)
		x.expectAcks(append(slices.Clone(members[1:]), older)...)
		close(resume)
		synctest.Wait()
		x.runMaintenance()
		x.expectAcks(append(members, older, f)...)
	})
}

func TestBundleWaitsForSpaceAndKeepsItsPieces(t *testing.T) {
	var isFull atomic.Bool
	members := newMembers()
	x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
		if op == vfs.OpWrite && isFull.Load() && path == staging.NewDirectory(nil, "/staging").NewMemberPayload(members[3].ID).Path {
			return syscall.ENOSPC
		}
		return nil
	}), "/")
	f := newBundle(0, members)
	isFull.Store(true)
	if err := errors.Join(writePieces(x.store, f, 0, 1, 2), commitAll(x.store)); !errors.Is(err, syscall.ENOSPC) || x.store.GetSummary().DeliveryErr == nil {
		t.Errorf("Commit() = %v, expected ENOSPC there and in the summary", err)
	}
	x.expectAcks(members[:3]...)
	x.expectPieces(f, 0, 1, 2)
	isFull.Store(false)
	x.runMaintenance()
	x.expectAcks(append(members, f)...)
	x.expectEmptyStaging()
}

func TestPayloadThatArrivesQuicklyIsNeverSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int32
		x := newFixture(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
			if op == vfs.OpSync && !strings.HasSuffix(path, staging.DataSuffix) && strings.HasPrefix(path, "/staging/0") {
				syncCount.Add(1)
			}
			return nil
		}), "/")
		for index, pause := range []time.Duration{0, time.Second} {
			member := newSource(uint32(index), fmt.Sprint(index), 3<<20)
			f := newBundle(uint32(index), []*sourceFile{member}, func(f *sourceFile) { f.BlockBytes = manifest.DefaultBlockBytes })
			createPiece, blocks := x.store.PrepareFile(f.manifest), f.sealPiece(9)
			requireSuccess(t, writeRange(createPiece, f, piece.Range{Index: 0}, f.sealPiece(0)), writeRange(createPiece, f, piece.Range{Index: 1}, f.sealPiece(1)))
			writer := requireValue(createPiece(piece.Range{Index: 9}))
			requireSuccess(t, x.store.Commit())
			time.Sleep(pause)
			requireSuccess(t, x.store.Commit())
			for _, block := range blocks {
				requireSuccess(t, writer.WriteBlock(block))
			}
			requireSuccess(t, writer.Finish(nil), x.store.Commit(f.ID))
			if wasSynced := syncCount.Load() > 0; wasSynced != (pause > 0) || !x.observed.delivered[member.ID] {
				t.Errorf("pause of %s: %d fsyncs of the payload and the acks %v, expected a delivery, and fsyncs only after a pause", pause, syncCount.Load(), x.observed.delivered)
			}
		}
	})
}
