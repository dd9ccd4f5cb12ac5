package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/store/tips"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

// reviewDeltas does the service's work once, with the versions in unusable as the base's report.
func (n *testNode) reviewDeltas(s *Station, unusable ...manifest.FileID) error {
	isReported := map[manifest.FileID]bool{}
	for _, id := range unusable {
		isReported[id] = true
	}
	news := News{
		IsDelivered: n.hasAck,
		IsUnusable:  func(id manifest.FileID) bool { return isReported[id] },
		IsGivenUp:   func(manifest.FileID) bool { return false },
		IsSpreading: func(manifest.Header) bool { return n.isSpreading },
		IsProtected: func(manifest.Header) bool { return false },
		MayArrive:   func(manifest.Header) bool { return false },
		CanArrive:   func(manifest.Header) bool { return false },
	}
	for _, id := range s.ReviewDeltas(context.Background(), news).Expired {
		n.expiries.Store(id, true)
	}
	return s.RemoveSettled(n.isSettled)
}

// checkReplacement reports the version id as unusable, and checks that it then travels whole.
func (n *testNode) checkReplacement(s *Station, id manifest.FileID, expected []byte) error {
	if err := n.reviewDeltas(s, id); err != nil {
		return err
	}
	file, err := s.GetFile(id)
	if err != nil || file == nil || file.State != fleet.FileAccepted || file.HasReference {
		return errors.Join(err, fmt.Errorf("GetFile(%s) = %+v, expected an accepted file without a reference", id, file))
	}
	return checkRebuild(s, file.PayloadID, 0, expected)
}

func (f *fixture) acceptIncrement(path string, content []byte) {
	f.t.Helper()
	requireNoError(f.t, writeSource(f.memory, path, content))
	requireNoError(f.t, f.AcceptIncrement(f.t.Context(), newRequest(path)))
}

func (f *fixture) acknowledgeParts() {
	for _, part := range f.ListParts(history.Filter{}) {
		if part.PayloadID.Sequence >= manifest.FirstBasisSequence {
			f.t.Errorf("the prefix %s travels", part.PayloadID)
		}
		f.node.acks.Store(part.PayloadID, true)
		f.node.acks.Store(part.ID, true)
	}
	requireNoError(f.t, f.RemoveSettled(f.node.isSettled))
}

func TestAcceptedDeltaCanBeReplacedAfterEveryDiskFault(t *testing.T) {
	t.Parallel()
	content := generateContent("a", minDeltaBytes+1000)
	var checkCount atomic.Int64
	vfstest.Run(t, func() vfstest.Trial {
		self := &testNode{}
		var accepted Result
		useStation := func(fileSystem vfs.FS, use func(*Station) error) error {
			s, err := Open(self.newOptions(fileSystem))
			if err != nil {
				return err
			}
			return errors.Join(s.RemoveSettled(self.isSettled), use(s), s.Close())
		}
		return vfstest.Trial{
			Prepare: func(fileSystem vfs.FS) error {
				return errors.Join(prepareDirectories(fileSystem), writeSource(fileSystem, "a", content[:minDeltaBytes]),
					useStation(fileSystem, func(s *Station) error {
						err := s.AcceptIncrement(context.Background(), newRequest("a"))
						self.acks.Store(s.ListParts(history.Filter{})[0].ID, true)
						return errors.Join(err, s.RemoveSettled(self.isSettled))
					}), writeSource(fileSystem, "a", content))
			},
			Run: func(fileSystem vfs.FS) error {
				return useStation(fileSystem, func(s *Station) (err error) {
					accepted, err = s.Accept(context.Background(), newRequest("a"))
					return errors.Join(err, self.reviewDeltas(s, accepted.ID))
				})
			},
			Check: func(fileSystem vfs.FS) error {
				if !accepted.HasReference {
					return nil
				}
				checkCount.Add(1)
				return errors.Join(fileSystem.Remove(newRequest("a").SourcePath),
					useStation(fileSystem, func(s *Station) error { return self.checkReplacement(s, accepted.ID, content) }))
			},
		}
	})
	if checkCount.Load() == 0 {
		t.Error("the version was never stored as a delta")
	}
}

func TestEveryPendingVersionOfARandomHistoryCanBeReplaced(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			content := generateHalfZeros("start", 100_000+int(seed/7)*1_100_000)
			var pending []Result
			contents := map[manifest.FileID][]byte{}
			for step := range 25 {
				content = slices.Concat(content, generateHalfZeros(fmt.Sprint(step), 2*random.IntN(5000)))
				for range 1 + random.IntN(2)*random.IntN(20) {
					content[random.IntN(len(content))]++
				}
				if random.IntN(2) == 0 {
					f.acceptIncrement("a", content)
				} else {
					pending = append(pending, f.acceptContent("a", content))
					contents[pending[len(pending)-1].ID] = content
				}
				switch action := random.IntN(6); {
				case action == 0:
					f.restartStation()
					requireNoError(t, f.RemoveSettled(f.node.isSettled))
				case action == 1:
					f.acknowledgeParts()
				case action == 2 && len(pending) > 0:
					f.acknowledgeFiles(pending[0])
					pending = pending[1:]
				}
			}
			requireNoError(t, f.memory.Remove(newRequest("a").SourcePath))
			for _, index := range random.Perm(len(pending)) {
				requireNoError(t, f.node.checkReplacement(f.Station, pending[index].ID, contents[pending[index].ID]))
			}
			f.acknowledgeFiles(pending...)
			f.acknowledgeParts()
			f.requireEmptyStore()
		})
	}
}

func TestFullDiskHasRoomForAReplacement(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 500_000)
	f.memory.SetCapacity(3_000_000)
	f.acceptIncrement("a", content[:499_000])
	version := f.acceptContent("a", content)
	requireNoError(t, writeSource(f.memory, "a", generateContent("filler", 30_000)))
	var err error
	for request := newRequest("a"); err == nil; {
		request.Path += "a"
		_, err = f.Accept(t.Context(), request)
	}
	if !errors.Is(err, piece.ErrQuotaExceeded) || !version.HasReference {
		t.Fatalf("Accept = %v after the version %+v, expected a full disk after a delta", err, version)
	}
	requireNoError(t, f.node.checkReplacement(f.Station, version.ID, content))
}

func TestVersionWithALostLayerIsNamedAndRestoredBySend(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 100_000)
	f.acceptIncrement("a", content[:90_000])
	version := f.acceptContent("a", content)
	request := newRequest("a")
	request.Priority = manifest.PriorityBulk
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[0]))
	f.restartStation()
	f.runIdleMaintenance(retryIntervalCalls) // Neither a retry nor a salvage may revive it.
	if candidates := f.listSalvageCandidates(); len(candidates) > 0 {
		t.Errorf("%d sources await a salvage, expected none", len(candidates))
	}
	if lost := f.ListLost(); len(lost) != 1 || lost[0].ID != version.ID {
		t.Fatalf("ListLost() = %+v, expected only %s", lost, version.ID)
	}
	if restored := f.acceptRequest(request); restored.ID != version.ID || restored.Priority != version.Priority {
		t.Errorf("restored %s as %s, expected %s as %s", restored.ID, restored.Priority, version.ID, version.Priority)
	}
	requireNoError(t, f.node.checkReplacement(f.Station, version.ID, content))
	f.acknowledgeParts()
	f.requireEmptyStore()
}

func TestDeltaStaysOnRelaysWhileItsReplacementSpreads(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 100_000)
	f.acceptIncrement("a", content[:90_000])
	increment := f.ListParts(history.Filter{})[0]
	version := f.acceptContent("a", content)
	for _, f.node.isSpreading = range []bool{true, false} {
		requireNoError(t, f.node.checkReplacement(f.Station, version.ID, content))
		for _, id := range []manifest.FileID{increment.ID, version.ID} {
			if f.node.isSettled(id) == f.node.isSpreading {
				t.Errorf("%s is expired: %t, and the replacement is spreading: %[2]t; expected only one", id, f.node.isSpreading)
			}
		}
	}
}

func TestVersionFollowsItsIncrementAfterTheClockIsSetBack(t *testing.T) {
	f := newFixture(t)
	f.options.Now = func() time.Time { return testTime.Add(time.Hour) }
	f.acceptIncrement("a", generateContent("a", 3000))
	f.options.Now = func() time.Time { return testTime }
	if version := f.acceptContent("a", generateContent("b", 100)); f.HasLaterIncrement(&version.File) {
		t.Error("HasLaterIncrement = true, so a watch would accept the file again")
	}
}

func TestNewChainFollowsTheEarlierOneAfterTheClockIsSetBack(t *testing.T) {
	f := newFixture(t)
	f.options.Now = func() time.Time { return testTime.Add(time.Hour) }
	f.acceptIncrement("a", generateContent("a", 3000))
	earlier := f.tips.ReadTip(tips.GetName("a"))
	f.options.Now = func() time.Time { return testTime }
	f.acceptIncrement("a", generateContent("b", 100))
	if later := f.tips.ReadTip(tips.GetName("a")); later.Basis == earlier.Basis || later.Version < earlier.Version {
		t.Errorf("the tip has basis %s and version %d, expected another basis than %s and at least %d", later.Basis, later.Version, earlier.Basis, earlier.Version)
	}
}

func TestLostIncrementStartsANewChain(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 3000)
	f.acceptIncrement("a", content[:1000])
	f.acceptIncrement("a", content[:2000])
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[0]))
	f.restartStation()
	requireNoError(t, f.node.reviewDeltas(f.Station))
	f.acceptIncrement("a", content)
	if parts := f.ListParts(history.Filter{}); len(parts) != 1 || parts[0].HasReference || len(f.ListLost()) > 0 {
		t.Errorf("parts = %+v and lost files = %+v, expected one whole increment", parts, f.ListLost())
	}
}

func TestRetainedBytesStayBoundedWhileAcksLagBehindEdits(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 100_000)
	previous := f.acceptContent("a", content)
	for step := range 20 {
		copy(content, generateContent(fmt.Sprint(step), 30_000))
		next := f.acceptContent("a", content)
		f.acknowledgeFiles(previous)
		previous = next
		if retainedBytes := f.GetStatistics().RetainedBytes; retainedBytes > 200_000 || !next.HasReference {
			t.Fatalf("step %d: %d bytes are retained for %+v, expected a delta and at most twice the file", step, retainedBytes, next)
		}
	}
	requireNoError(t, f.memory.Remove(newRequest("a").SourcePath))
	requireNoError(t, f.node.checkReplacement(f.Station, previous.ID, content))
}

func TestVersionSupersedesItsIncrementsAtThePartLimit(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 100_000)
	for _, sizeBytes := range []int{1000, 100_000} {
		path := fmt.Sprint(sizeBytes)
		f.acceptIncrement(path, content[:sizeBytes-10])
		f.totals.incrementCount += maxIncrementTotal
		version := f.acceptContent(path, content[:sizeBytes])
		f.totals.incrementCount -= maxIncrementTotal
		requireNoError(t, f.node.reviewDeltas(f.Station))
		if parts := f.ListParts(history.Filter{}); len(parts) > 0 || f.GetStatistics().RetainedBytes > 0 {
			t.Errorf("parts %+v and %d retained bytes remain, expected none", parts, f.GetStatistics().RetainedBytes)
		}
		requireNoError(t, checkRebuild(f.Station, version.ID, 0, content[:sizeBytes]))
	}
}

// BenchmarkReplaceInquiries measures a station with a new disk whose base has none of its archive.
func BenchmarkReplaceInquiries(b *testing.B) {
	self, memory := &testNode{}, vfs.NewMemory()
	requireNoError(b, errors.Join(prepareDirectories(memory), writeSource(memory, "a", make([]byte, minDeltaBytes))))
	s, err := Open(self.newOptions(memory))
	requireNoError(b, err)
	var ids []manifest.FileID
	for index := range b.N {
		result, err := s.Accept(b.Context(), Request{SourcePath: newRequest("a").SourcePath, Path: fmt.Sprint(index), PredatesStore: true})
		requireNoError(b, err)
		ids = append(ids, result.ID)
	}
	b.ResetTimer()
	for s.totals.replacementCount < b.N {
		requireNoError(b, self.reviewDeltas(s, ids...))
	}
	requireNoError(b, s.Close())
}

func TestEveryManifestOfAWholePredecessorAsksForABasis(t *testing.T) {
	for _, wasOffered := range []bool{false, true} {
		f, content := newFixture(t), generateContent("a", 5<<20)
		first := f.acceptContent("a", content)
		if wasOffered {
			_, err := f.GetManifest(first.ID)
			requireNoError(t, err)
			requireNoError(t, f.memory.Chtimes(newRequest("a").SourcePath, first.ModTime.AddDate(0, 0, 1)))
			f.acceptRequest(newRequest("a")) // It refers to the delivered file, and needs no basis.
		}
		if second := f.acceptContent("a", append(content, 1)); second.HasReference == wasOffered {
			t.Errorf("wasOffered = %t: the next version has HasReference = %t", wasOffered, second.HasReference)
		}
		f.restartStation()
		m, err := f.GetManifest(first.ID)
		requireNoError(t, err)
		secret, err := m.Open(testBaseKey)
		requireNoError(t, err)
		if _, err := manifest.NewHashCheck(m.Header, &secret); err != nil || secret.HasSuccessor == wasOffered {
			t.Errorf("wasOffered = %t: HasSuccessor = %t, error of the hash check = %v", wasOffered, secret.HasSuccessor, err)
		}
	}
}

func TestRestoredStoreContinuesNoChainFromItsBackup(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 100_000)
	f.acceptIncrement("a", content[:90_000])
	requireNoError(t, writeSource(f.memory, "a", content))
	request := newRequest("a")
	request.PrecedesRestore = func(manifest.FileID) bool { return true }
	if result := f.acceptRequest(request); result.HasReference {
		t.Error("the version is a delta, which would overwrite the basis of a delta that the store has lost")
	}
}

func TestDeferredExpiryOutlastsTheAckOfTheSuccessorAndARestart(t *testing.T) {
	f, content := newFixture(t), generateContent("a", 100_000)
	first, second := f.acceptContent("a", content[:90_000]), f.acceptContent("a", content)
	requireNoError(t, f.RemoveSettled(custody.NewIDSet(f.GiveUp(first.ID)...).Contains))
	f.acknowledgeFiles(second)
	requireNoError(t, f.memory.Remove(f.options.Directory+"/index.log")) // Until its compaction, it lists removed sources.
	f.restartStation()
	requireNoError(t, f.node.reviewDeltas(f.Station))
	if !f.node.isSettled(first.ID) {
		t.Error("the expiry of the first version is not published")
	}
	f.requireEmptyStore()
}
