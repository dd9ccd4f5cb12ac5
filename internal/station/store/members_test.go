package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/bundle"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/spool"
	"courier/internal/station/store/backlog"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

var startingContact = bundling.Contact{IsOpen: true, IsStarting: true}

// newTestBundling makes every small file a member.
func newTestBundling() Bundling {
	conditions := Bundling{Policy: bundling.NewPolicy()}
	conditions.MaxSingleCount = 0
	return conditions
}

// checkCarried closes the bundles, and checks that each pending file travels with the content that its path has in
// contents. payloads remembers the bundles, because one ID must never have two payloads.
func checkCarried(s *Station, contents map[string][]byte, payloads map[manifest.FileID][sha256.Size]byte) error {
	if s.members.bundling.Load() == nil {
		s.SetBundling(newTestBundling())
	}
	var carried custody.IDSetBuilder
	for isComplete, attemptCount := false, 0; !isComplete; attemptCount++ { // A bundle that cannot be read gives way to another.
		if err := s.CloseBundles(context.Background(), startingContact); err != nil || attemptCount == 10 {
			return errors.Join(errors.New("the bundles do not close"), err)
		}
		isComplete, carried = true, custody.IDSetBuilder{}
		for _, closed := range s.Members().ListBundles() {
			if !closed.IsOffered {
				continue
			}
			if err := checkBundle(s, closed, contents, payloads); errors.Is(err, piece.ErrNotFound) {
				isComplete = false
			} else if err != nil {
				return err
			}
			carried.AddSet(closed.Members)
		}
	}
	if missing := s.Members().GetPendingIDs().Subtract(carried.Build()); !missing.IsEmpty() {
		return fmt.Errorf("no bundle has the members %v", slices.Collect(missing.All()))
	}
	for _, file := range s.ListSingles(history.Filter{}) {
		if err := checkRebuild(s, file.ID, 0, contents[file.Path]); err != nil {
			return err
		}
	}
	return nil
}

func checkBundle(s *Station, closed backlog.Bundle, contents map[string][]byte, payloads map[manifest.FileID][sha256.Size]byte) error {
	payload, secret, err := rebuildPayload(s, closed.ID, closed.K/2+1) // data and parity
	if err != nil {
		return err
	}
	if earlier, isKnown := payloads[closed.ID]; isKnown && earlier != sha256.Sum256(payload) {
		return fmt.Errorf("bundle %s has changed its payload", closed.ID)
	}
	payloads[closed.ID] = sha256.Sum256(payload)
	decoded, err := bundle.Read(bytes.NewReader(payload), closed.Header, &secret)
	if err != nil {
		return err
	}
	var ids []manifest.FileID
	for member, offset := range decoded.Offsets() {
		ids = append(ids, member.ID)
		if err := checkPayload(payload[offset:][:member.PayloadBytes], member.Secret, contents[member.Secret.Path]); err != nil {
			return err
		}
	}
	if !custody.NewIDSet(ids...).Equal(closed.Members) {
		return fmt.Errorf("bundle %s carries %v, expected %v", closed.ID, ids, slices.Collect(closed.Members.All()))
	}
	return nil
}

// memberFixture is a fixture whose small files are members.
type memberFixture struct {
	*fixture
	conditions Bundling
	contents   map[string][]byte
	payloads   map[manifest.FileID][sha256.Size]byte
}

func newMemberFixture(t *testing.T) *memberFixture {
	f := &memberFixture{newFixture(t), newTestBundling(), map[string][]byte{}, map[manifest.FileID][sha256.Size]byte{}}
	f.SetBundling(f.conditions)
	return f
}

func (f *memberFixture) restartStation() {
	f.t.Helper()
	f.fixture.restartStation()
	f.SetBundling(f.conditions)
}

// acceptMembers accepts count files in one group commit. Every other one is compressible.
func (f *memberFixture) acceptMembers(prefix string, count, sizeBytes int) []Result {
	f.t.Helper()
	var paths []string
	for index := range count {
		path := fmt.Sprintf("%s-%03d", prefix, index)
		f.contents[path], paths = generateContent(path, sizeBytes), append(paths, path)
		if index%2 == 1 {
			clear(f.contents[path][sizeBytes/10:])
		}
		requireNoError(f.t, writeSource(f.memory, path, f.contents[path]))
	}
	results, errs := acceptTogether(f.Station, paths)
	requireNoError(f.t, errors.Join(errs...))
	return results
}

// closeBundles returns the offered bundles, after checking that they and the other sources carry every pending file.
func (f *memberFixture) closeBundles() []backlog.Bundle {
	f.t.Helper()
	requireNoError(f.t, checkCarried(f.Station, f.contents, f.payloads))
	return slices.DeleteFunc(f.Members().ListBundles(), func(closed backlog.Bundle) bool {
		if closed.IsOffered != f.node.hasSource(closed.ID) {
			f.t.Fatalf("the observer has bundle %s: %t, expected %t", closed.ID, !closed.IsOffered, closed.IsOffered)
		}
		return !closed.IsOffered
	})
}

func (f *memberFixture) acknowledgeBundles(bundles ...backlog.Bundle) {
	f.t.Helper()
	for _, closed := range bundles {
		for id := range closed.Members.Union(custody.NewIDSet(closed.ID)).All() {
			f.node.acks.Store(id, true)
		}
	}
	requireNoError(f.t, f.RemoveSettled(f.node.isSettled))
}

func (f *memberFixture) expireIDs(ids ...manifest.FileID) {
	f.t.Helper()
	for _, id := range ids {
		f.node.expiries.Store(id, true)
	}
	requireNoError(f.t, f.RemoveSettled(f.node.isSettled))
}

func (f *memberFixture) requireFileState(id manifest.FileID, expected fleet.FileState) {
	f.t.Helper()
	if file, err := f.GetFile(id); file == nil || file.State != expected {
		f.t.Fatalf("GetFile(%s) = %+v, %v, expected state %s", id, file, err, expected)
	}
}

// requireConsistentTotals compares the statistics, which no row is read for, with a listing.
func (f *memberFixture) requireConsistentTotals() {
	f.t.Helper()
	var expected history.Total
	requireNoError(f.t, f.StartListing(history.Filter{}).VisitPending(context.Background(), func(file *File) error {
		expected.FileCount++
		expected.SizeBytes += file.GetPayloadBytes()
		expected.SavedBytes += file.SavedBytes
		return nil
	}))
	if actual := f.GetStatistics().Pending; actual != expected {
		f.t.Fatalf("pending total = %+v, expected %+v", actual, expected)
	}
}

func (f *memberFixture) requireNoTable() {
	f.t.Helper()
	f.runIdleMaintenance(1)
	f.requireEmptyStore()
	if _, err := f.memory.Stat(f.getPath(tableFileName)); !errors.Is(err, fs.ErrNotExist) {
		f.t.Fatalf("Stat(%s) = %v, expected an empty store to have no table", tableFileName, err)
	}
}

func newBundleNews(mayArrive, isProtected bool) News {
	return News{MayArrive: func(manifest.Header) bool { return mayArrive }, IsProtected: func(manifest.Header) bool { return isProtected }}
}

func TestMembersTravelInBundlesAndLeaveWithTheirAcks(t *testing.T) {
	f := newMemberFixture(t)
	f.conditions.MaxBundleBytes = 1 << 20
	f.SetBundling(f.conditions)
	results := slices.Concat(f.acceptMembers("a", 5, 300e3), f.acceptMembers("empty", 2, 0), f.acceptMembers("b", 20, 70e3))
	if f.sources.Len() > 0 || f.node.hasSource(results[0].ID) {
		t.Fatalf("the store has %d sources, expected members to have none", f.sources.Len())
	}
	requireNoError(t, f.CloseBundles(t.Context(), bundling.Contact{}))
	if bundles := f.Members().ListBundles(); len(bundles) != 1 || !f.HasWaitingMembers() {
		t.Fatalf("without a contact the bundles are %+v, expected only a full one", bundles)
	}
	bundles := f.closeBundles()
	f.restartStation()
	if after := f.closeBundles(); len(after) != 2 || after[0].Header != bundles[0].Header || after[1].Header != bundles[1].Header {
		t.Fatalf("after a restart the bundles are %+v, expected %+v", after, bundles)
	}
	if retry := f.acceptRequest(newRequest(results[3].Path)); !retry.IsDuplicate || retry.ID != results[3].ID {
		t.Errorf("a repeated send gave %+v, expected the duplicate %s", retry, results[3].ID)
	}
	f.requireConsistentTotals()

	f.acknowledgeBundles(bundles[0]) // It ends within a batch.
	f.restartStation()
	f.requireConsistentTotals()
	f.requireFileState(results[0].ID, fleet.FileDelivered)
	f.requireFileState(results[len(results)-1].ID, fleet.FileAccepted)
	f.acknowledgeBundles(f.closeBundles()...)
	if total := f.GetStatistics().Delivered; total.FileCount != len(results) {
		t.Errorf("delivered total = %+v, expected %d files", total, len(results))
	}
	f.requireNoTable()
}

func TestOnlyPlainSmallFilesOfALongBacklogAreMembers(t *testing.T) {
	for name, test := range map[string]struct {
		adjust   func(*Bundling, *Request)
		isMember bool
	}{
		"a long backlog":       {func(*Bundling, *Request) {}, true},
		"a short backlog":      {func(b *Bundling, _ *Request) { b.MaxSingleCount = 1 }, false},
		"a large file":         {func(b *Bundling, _ *Request) { b.MaxMemberBytes = 99 }, false},
		"an older base":        {func(b *Bundling, _ *Request) { b.IsBaseIncapable = true }, false},
		"an upgrade on trial":  {func(b *Bundling, _ *Request) { b.IsOnTrial = true }, false},
		"an unfinished file":   {func(_ *Bundling, r *Request) { r.IsUnfinished = true }, false},
		"an urgent repetition": {func(_ *Bundling, r *Request) { r.Again, r.Priority = true, manifest.PriorityUrgent }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newMemberFixture(t), newRequest("a")
			test.adjust(&f.conditions, &request)
			f.SetBundling(f.conditions)
			requireNoError(t, writeSource(f.memory, "a", make([]byte, 100)))
			result := f.acceptRequest(request)
			f.runIdleMaintenance(1)
			_, statErr := f.memory.Stat(f.getPath(tableFileName))
			if isMember := f.Members().GetPendingIDs().Contains(result.ID); isMember != test.isMember || isMember == f.node.hasSource(result.ID) || isMember != (statErr == nil) {
				t.Errorf("is_member=%t has_source=%t stat_error=%v, expected is_member=%t", isMember, f.node.hasSource(result.ID), statErr, test.isMember)
			}
		})
	}
}

func TestEachClassHasItsOwnBundles(t *testing.T) {
	f := newMemberFixture(t)
	for index, class := range []bundling.Class{{Priority: manifest.PriorityBulk}, {LossTolerance: 3}, {Priority: manifest.PriorityUrgent}, {LossTolerance: 3}} {
		request := newRequest(fmt.Sprint(index))
		request.Priority, request.LossTolerance, f.contents[request.Path] = class.Priority, class.LossTolerance, []byte(request.Path)
		requireNoError(t, writeSource(f.memory, request.Path, f.contents[request.Path]))
		f.acceptRequest(request)
	}
	var described []string
	for _, closed := range f.closeBundles() {
		described = append(described, fmt.Sprintf("%s/%d/%d", closed.Priority, closed.LossTolerance, closed.Members.Len()))
	}
	if expected := []string{"urgent/0/1", "normal/3/2", "bulk/0/1"}; !slices.Equal(described, expected) {
		t.Errorf("bundles = %v, expected %v", described, expected)
	}
}

func TestVersionsOfOnePathAreOrderedAcrossMembersAndSources(t *testing.T) {
	f := newMemberFixture(t)
	var previous Result
	for index, isMember := range []bool{true, false, true, true} {
		f.conditions.IsBaseIncapable = !isMember
		f.SetBundling(f.conditions)
		result := f.acceptContent("frame", []byte{byte(index)})
		if latest, err := f.GetLatest("frame"); err != nil || latest.ID != result.ID || result.Version <= previous.Version {
			t.Fatalf("version %d follows %d, and GetLatest = %+v, %v, expected %s", result.Version, previous.Version, latest, err, result.ID)
		}
		previous = result
	}
	f.acknowledgeFiles(previous)
	if latest, err := f.GetLatest("frame"); err != nil || latest.ID != previous.ID || latest.State != fleet.FileDelivered {
		t.Errorf("GetLatest = %+v, %v, expected the delivered %s", latest, err, previous.ID)
	}
	if versions, err := f.ListPendingVersions("frame"); len(versions) != 3 {
		t.Errorf("ListPendingVersions = %v, %v, expected 3", versions, err)
	}
}

func TestMemberIsDisplacedByAnAncestorOrADescendant(t *testing.T) {
	f := newMemberFixture(t)
	acceptAs := func(path string) *File {
		requireNoError(t, writeSource(f.memory, "source", []byte(path)))
		return new(f.acceptRequest(Request{SourcePath: filepath.Join(sourceDirectory, "source"), Path: path}).File)
	}
	file, nested := acceptAs("a"), acceptAs("x/y/z")
	for _, step := range []struct {
		path                     string
		isFileGone, isNestedGone bool
	}{{"a0", false, false}, {"a.b/c", false, false}, {"a/b/c", true, false}, {"x/y", true, true}} {
		acceptAs(step.path)
		isFileGone, fileErr := f.IsDisplaced(file)
		isNestedGone, nestedErr := f.IsDisplaced(nested)
		if err := errors.Join(fileErr, nestedErr); err != nil || isFileGone != step.isFileGone || isNestedGone != step.isNestedGone {
			t.Errorf("displaced: %t and %t, error %v, expected %+v", isFileGone, isNestedGone, err, step)
		}
	}
}

func TestExpiredMemberFreesItsSpaceAndItsBundleStaysUntilTheOthersAreProtected(t *testing.T) {
	f := newMemberFixture(t)
	large, others := f.acceptMembers("large", 1, 1e6)[0], f.acceptMembers("other", 3, 1000)
	old := f.closeBundles()[0]
	f.runIdleMaintenance(1)
	f.hook = func(op vfs.Op, _ string) error {
		if op == vfs.OpWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	f.expireIDs(large.ID)
	if _, sizeBytes := f.listPayloadFiles(spoolSuffix); sizeBytes > 1e5 || f.GetUsage().UsedBytes > 1e5 {
		t.Fatalf("on a full disk the spool keeps %d bytes and uses %+v, expected the expired file to have gone", sizeBytes, f.GetUsage())
	}
	f.hook = nil
	for range 2 {
		bundles := f.closeBundles()
		if len(bundles) != 1 || bundles[0].ID == old.ID || !bundles[0].Members.Equal(custody.NewIDRange(others[0].ID, 3)) {
			t.Fatalf("offered bundles = %+v, expected a new one with the three others", bundles)
		}
		for _, test := range []struct{ mayArrive, isProtected, isExpirable bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
			if ids := f.ListExpirableBundles(newBundleNews(test.mayArrive, test.isProtected)); slices.Equal(ids, []manifest.FileID{old.ID}) != test.isExpirable {
				t.Errorf("ListExpirableBundles = %v for %+v", ids, test)
			}
		}
		f.restartStation()
	}
	f.requireFileState(large.ID, fleet.FileExpired)
	f.expireIDs(old.ID)
	f.acknowledgeBundles(f.closeBundles()...)
	f.requireNoTable()
}

func TestExpiryOfMostOfABatchCompactsItsSpoolFile(t *testing.T) {
	f := newMemberFixture(t)
	results := f.acceptMembers("a", 3, 1e6)
	f.expireIDs(results[0].ID, results[2].ID)
	f.runIdleMaintenance(minIdleCalls)
	if _, sizeBytes := f.listPayloadFiles(spoolSuffix); sizeBytes > 2e5 {
		t.Errorf("the spool has %d bytes, expected only the compressed file", sizeBytes)
	}
	f.restartStation()
	f.closeBundles()
	f.requireFileState(results[1].ID, fleet.FileAccepted)
}

func TestSettledBundleGivesUpItsUndeliveredMembers(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		f := newMemberFixture(t)
		good, bad := f.acceptMembers("good", 2, 100), f.acceptMembers("bad", 1, 100)[0]
		old := f.closeBundles()[0]
		f.node.acks.Store(old.ID, true)
		if isMarked {
			f.node.acks.Store(manifest.MarkUnusable(old.ID), true)
		}
		f.acknowledgeFiles(good...)
		f.requireFileState(bad.ID, fleet.FileAccepted)
		if bundles := f.closeBundles(); f.node.hasSource(bad.ID) != isMarked || (len(bundles) == 0) != isMarked {
			t.Errorf("is_marked=%t: bundles = %+v, has_source=%t, expected a marked bundle's member to travel alone", isMarked, bundles, f.node.hasSource(bad.ID))
		}
	}
}

func TestDamagedMemberBlocksNoOther(t *testing.T) {
	f := newMemberFixture(t)
	results, intact := f.acceptMembers("a", 3, 200e3), f.acceptMembers("b", 2, 1000)
	old := f.closeBundles()[0]
	paths, _ := f.listPayloadFiles(spoolSuffix)
	for page := range int64(40) {
		f.flipBytes(paths[0], (2+page)*spool.PageBytes)
	}
	if _, _, err := rebuildPayload(f.Station, old.ID, 0); !errors.Is(err, piece.ErrNotFound) {
		t.Fatalf("reading the damaged bundle gave %v, expected ErrNotFound", err)
	}
	if err := checkRebuild(f.Station, results[0].ID, 0, nil); !errors.Is(err, piece.ErrNotFound) {
		t.Fatalf("reading the damaged file gave %v, expected ErrNotFound", err)
	}
	f.requireState(results[0].ID, fleet.FileSourceLost)
	requireNoError(t, checkRebuild(f.Station, results[2].ID, 0, f.contents[results[2].Path]))
	if ids := f.ListExpirableBundles(newBundleNews(false, true)); len(ids) > 0 {
		t.Errorf("ListExpirableBundles = %v, expected the pieces of a lost file to stay on relays", ids)
	}
	if restored := f.acceptRequest(newRequest(results[0].Path)); restored.ID != results[0].ID {
		t.Errorf("sending the lost file again gave %s, expected %s", restored.ID, results[0].ID)
	}
	if bundles := f.closeBundles(); len(bundles) != 1 || !bundles[0].Members.Equal(custody.NewIDRange(intact[0].ID, 2)) {
		t.Errorf("offered bundles = %+v, expected one with the intact batch", bundles)
	}
}

func TestScrubFindsADamagedMemberWithoutAContact(t *testing.T) {
	f := newMemberFixture(t)
	results := f.acceptMembers("a", 3, 200e3)
	paths, _ := f.listPayloadFiles(spoolSuffix)
	for page := range int64(40) {
		f.flipBytes(paths[0], (2+page)*spool.PageBytes)
	}
	f.runIdleMaintenance(minIdleCalls)
	f.requireState(results[0].ID, fleet.FileSourceLost)
	f.requireState(results[2].ID, fleet.FileAccepted)
}

func TestMissingSpoolFileOfMembersIsReportedByName(t *testing.T) {
	f := newMemberFixture(t)
	lost := f.acceptMembers("lost", 2, 100)
	f.acceptMembers("intact", 2, 100)
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[0]))
	f.restartStation()
	if files := f.ListLost(); len(files) != 2 || files[1].Path != lost[1].Path {
		t.Errorf("ListLost = %+v, expected the two files of the missing spool file", files)
	}
	f.requireConsistentTotals()
}

func TestDamagedTableIsRebuiltFromTheSpoolFiles(t *testing.T) {
	overwrite := func(f *memberFixture, suffix string, offset int64) {
		file, err := f.memory.OpenFile(f.getPath(tableFileName+suffix), os.O_RDWR|os.O_CREATE, 0o600)
		requireNoError(f.t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, 100), offset)
		requireNoError(f.t, errors.Join(err, file.Close()))
	}
	damages := map[string]func(*memberFixture){
		"deleted":     func(f *memberFixture) { requireNoError(f.t, f.memory.Remove(f.getPath(tableFileName))) },
		"damaged log": func(f *memberFixture) { overwrite(f, "-wal", 100) },
	}
	for page := range int64(12) {
		damages[fmt.Sprintf("page %d", page)] = func(f *memberFixture) { overwrite(f, "", page*4096+1000) }
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			f := newMemberFixture(t)
			delivered := f.acceptMembers("delivered", 30, 100)
			f.acknowledgeBundles(f.closeBundles()...)
			pending := f.acceptMembers("pending", 100, 100)
			bundles := f.closeBundles()
			f.acknowledgeFiles(pending[0])
			requireNoError(t, f.Close())
			damage(f)
			f.openStation()
			f.SetBundling(f.conditions)
			for _, result := range slices.Concat(delivered, pending) {
				if retry := f.acceptRequest(newRequest(result.Path)); !retry.IsDuplicate || retry.ID != result.ID {
					t.Fatalf("a repeated send gave %+v, expected the duplicate %s", retry, result.ID)
				}
			}
			f.requireConsistentTotals()
			if after := f.closeBundles(); len(after) != 1 || after[0].ID != bundles[0].ID || f.GetStatistics().Pending.FileCount != 99 {
				t.Errorf("bundles = %+v and %+v pending, expected %s and 99 files", after, f.GetStatistics().Pending, bundles[0].ID)
			}
		})
	}
}

func TestDeliveredMembersStayUntilTheyAreArchived(t *testing.T) {
	f := newMemberFixture(t)
	archival := custody.Archival{Sequence: 1, HasHook: true, IsRequired: true}
	f.options.GetArchival, f.options.QuotaBytes = func() custody.Archival { return archival }, 4e6
	oldest, requested, archived := f.acceptMembers("oldest", 1, 1e6), f.acceptMembers("requested", 1, 1e6), f.acceptMembers("archived", 1, 1e6)
	f.options.IsResendRequested = func(id manifest.FileID) bool { return id == requested[0].ID }
	f.acknowledgeBundles(f.closeBundles()...)
	if copyBytes, usage := f.getCopyBytes(), f.GetUsage(); copyBytes != 3e6 || usage.UsedBytes != 0 || usage.QuotaBytes != 4e6 {
		t.Fatalf("the copies have %d bytes with usage %+v, expected 3 MB that count as free", copyBytes, usage)
	}
	archival.Archived = custody.NewIDSet(archived[0].ID)
	f.acknowledgeFiles()
	f.acceptMembers("new", 1, 2500e3)
	if copyBytes, count := f.getCopyBytes(), f.GetStatistics().DroppedCopyCount; copyBytes != 1e6 || count != 1 || f.MaySupplyContent(oldest[0].ID) {
		t.Fatalf("the copies have %d bytes after %d drops, expected only the requested one", copyBytes, count)
	}
	f.acknowledgeBundles(f.closeBundles()...)
	requireNoError(t, f.memory.Remove(newRequest(requested[0].Path).SourcePath))
	resend, err := f.Resend(t.Context(), requested[0].ID, 0, func(manifest.FileID) bool { return false })
	requireNoError(t, err)
	requireNoError(t, checkRebuild(f.Station, resend.ID, 0, f.contents[resend.Path]))
}

func TestMembersTravelAloneIfNoBundleCanCarryThem(t *testing.T) {
	for name, prevent := range map[string]func(*memberFixture){
		"the base is rolled back": func(f *memberFixture) {
			f.closeBundles()
			f.conditions.IsBaseIncapable = true
			f.SetBundling(f.conditions)
		},
		"the disk is full": func(f *memberFixture) {
			f.hook = func(op vfs.Op, _ string) error {
				if op == vfs.OpWrite {
					return syscall.ENOSPC
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMemberFixture(t)
			results := f.acceptMembers("a", 4, 600e3)
			prevent(f)
			if err := f.CloseBundles(t.Context(), startingContact); err != nil && !vfs.IsNoSpace(err) {
				t.Fatal(err)
			}
			for _, result := range results {
				f.requireState(result.ID, fleet.FileAccepted)
				requireNoError(t, checkRebuild(f.Station, result.ID, 1, f.contents[result.Path]))
			}
			f.hook = nil
			f.requireConsistentTotals()
			if ids := f.ListExpirableBundles(newBundleNews(true, false)); len(ids) != len(f.Members().ListBundles()) {
				t.Errorf("ListExpirableBundles = %v, expected all of %+v", ids, f.Members().ListBundles())
			}
		})
	}
}

func TestFewExpeditedMembersTravelAloneAndManyTakeTheirBundle(t *testing.T) {
	f := newMemberFixture(t)
	f.conditions.MaxSingleCount = 2
	first, second := f.acceptMembers("a", 2, 100), f.acceptMembers("b", 3, 100)
	closed := f.closeBundles()[0]
	f.SetBundling(f.conditions)
	if ids, err := f.ExpediteMembers(custody.NewIDRange(second[0].ID, 3)); !slices.Equal(ids, []manifest.FileID{closed.ID}) || f.node.hasSource(second[0].ID) {
		t.Errorf("ExpediteMembers = %v, %v, expected the bundle", ids, err)
	}
	if ids, err := f.ExpediteMembers(custody.NewIDSet(first[1].ID)); len(ids) > 0 || !f.node.hasSource(first[1].ID) {
		t.Errorf("ExpediteMembers = %v, %v, expected the file to travel alone", ids, err)
	}
	f.restartStation()
	if bundles := f.closeBundles(); len(bundles) != 1 || bundles[0].ID != closed.ID || !f.node.hasSource(first[1].ID) {
		t.Errorf("offered bundles = %+v, expected %s to go on beside the expedited file", bundles, closed.ID)
	}
	f.requireConsistentTotals()
}

func TestOversizeBundleGivesWayToSmallerOnes(t *testing.T) {
	f := newMemberFixture(t)
	f.acceptMembers("a", 20, 20e3)
	old := f.closeBundles()[0]
	f.conditions.Policy = f.conditions.LimitToRelay(300e3)
	f.SetBundling(f.conditions)
	for _, closed := range f.closeBundles() {
		if closed.SizeBytes > 300e3/8+1000 {
			t.Errorf("bundle %s has %d bytes, expected an eighth of the relay", closed.ID, closed.SizeBytes)
		}
	}
	if ids := f.ListExpirableBundles(newBundleNews(true, false)); !slices.Equal(ids, []manifest.FileID{old.ID}) {
		t.Errorf("ListExpirableBundles = %v, expected %s", ids, old.ID)
	}
}

func TestMembersOfARejectedBundleAwaitApproval(t *testing.T) {
	f := newMemberFixture(t)
	results := f.acceptMembers("a", 3, 100)
	f.conditions.Rejected = map[manifest.FileID]custody.IDSet{f.closeBundles()[0].ID: f.Members().GetPendingIDs()}
	f.SetBundling(f.conditions)
	f.Members().ApproveMembers(custody.NewIDSet(results[0].ID))
	for range 2 {
		requireNoError(t, f.CloseBundles(t.Context(), startingContact))
		bundles := f.Members().ListBundles()
		if len(bundles) != 2 || !bundles[1].Members.Equal(custody.NewIDSet(results[0].ID)) || !f.Members().GetHeldIDs().Equal(custody.NewIDRange(results[1].ID, 2)) {
			t.Fatalf("bundles = %+v and held = %v, expected only the approved file in a new bundle", bundles, f.Members().GetHeldIDs())
		}
		if ids := f.ListExpirableBundles(newBundleNews(false, false)); len(ids) > 0 || f.HasWaitingMembers() {
			t.Fatalf("ListExpirableBundles = %v, has_waiting=%t, expected neither", ids, f.HasWaitingMembers())
		}
		f.restartStation()
	}
}

func TestListingHasEachFileOnceWhileMembersMove(t *testing.T) {
	f := newMemberFixture(t)
	results := slices.Concat(f.acceptMembers("delivered", 2, 10), f.acceptMembers("unbundled", 2, 10), f.acceptMembers("other", 2, 10))
	listing := f.StartListing(history.Filter{})
	f.acknowledgeFiles(results[:2]...)
	requireNoError(t, f.unbundleFile(results[2].ID))
	f.runIdleMaintenance(1)
	counts := map[string]int{}
	countFile := func(file *File) error { counts[file.Path]++; return nil }
	requireNoError(t, errors.Join(listing.VisitSettled(t.Context(), countFile), listing.VisitPending(t.Context(), countFile)))
	if len(counts) != len(results) || slices.Max(slices.Collect(maps.Values(counts))) != 1 {
		t.Errorf("the listing has %v, expected each of %d files once", counts, len(results))
	}
	for pattern, expectedCount := range map[string]int{"other-*": 2, results[5].ID.String(): 1, "*-001": 3, "none": 0} {
		parsed, err := history.ParsePattern(pattern)
		clear(counts)
		if err := errors.Join(err, f.ListFiles(t.Context(), history.Filter{Pattern: parsed}, countFile)); err != nil || len(counts) != expectedCount {
			t.Errorf("%q lists %v, %v, expected %d files", pattern, counts, err, expectedCount)
		}
	}
}

func TestSpansCoverEachMemberWithItsHours(t *testing.T) {
	f := newMemberFixture(t)
	f.acceptMembers("uniform", 3, 10)
	for index, path := range []string{"early", "late"} {
		requireNoError(t, writeSource(f.memory, path, nil))
		requireNoError(t, f.memory.Chtimes(newRequest(path).SourcePath, testTime.Add(time.Duration(index-2)*time.Hour)))
	}
	_, errs := acceptTogether(f.Station, []string{"early", "late"})
	var spans []string
	errs = append(errs, f.Members().VisitSpans(t.Context(), f.Members().GetPendingIDs(), func(span backlog.Span) {
		spans = append(spans, fmt.Sprintf("%d+%d@%s", span.First.Sequence, span.Count, span.ModifiedAt.UTC().Sub(testTime)))
	}))
	if actual, expected := strings.Join(spans, " "), "0+3@0s 3+1@-2h0m0s 4+1@-1h0m0s"; actual != expected || errors.Join(errs...) != nil {
		t.Errorf("spans = %s, errors %v, expected %s", actual, errs, expected)
	}
}

func TestFaultsDuringBundling(t *testing.T) {
	runFaultTrials(t, map[string]int{"empty": 0, "a": 9000, "b": 100, "c": 5000, "d": 1}, func(trial *faultTrial, s *Station) error {
		s.SetBundling(newTestBundling())
		trial.acceptFiles(s, "empty", "a", "b")
		trial.acceptFiles(s, "c")
		err := errors.Join(checkCarried(s, trial.contents, trial.payloads), s.Maintain(context.Background(), false))
		err = errors.Join(err, trial.acknowledgeFiles(s, "b", "c"))
		trial.acceptFiles(s, "d")
		err = errors.Join(err, s.unbundleFile(trial.accepted["a"]), checkCarried(s, trial.contents, trial.payloads))
		return errors.Join(err, trial.acknowledgeFiles(s, "empty", "a"), s.Maintain(context.Background(), false))
	})
}

// TestRandomHistoriesKeepEveryMember checks after each step that exactly the unsettled files are pending, and travel.
func TestRandomHistoriesKeepEveryMember(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newMemberFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.conditions.MaxMemberCount = 5
			f.SetBundling(f.conditions)
			var pending []Result
			takePending := func() (ids []manifest.FileID) {
				if len(pending) > 0 {
					index := random.IntN(len(pending))
					ids = append(ids, pending[index].ID)
					pending = slices.Delete(pending, index, index+1)
				}
				return ids
			}
			for step := range 40 {
				switch bundles := f.Members().ListBundles(); random.IntN(10) {
				case 0, 1:
					pending = append(pending, f.acceptMembers(fmt.Sprint(step), 1+random.IntN(7), random.IntN(3000))...)
				case 2:
					f.expireIDs(takePending()...)
				case 3:
					for _, id := range takePending() {
						f.acknowledgeFiles(Result{File: File{Entry: history.Entry{ID: id}}})
					}
				case 4:
					if len(bundles) > 0 {
						f.acknowledgeBundles(bundles[random.IntN(len(bundles))])
						pending = slices.DeleteFunc(pending, func(result Result) bool { return f.node.hasAck(result.ID) })
					}
				case 5:
					if len(pending) > 0 {
						requireNoError(t, f.unbundleFile(pending[random.IntN(len(pending))].ID))
					}
				case 6:
					f.runIdleMaintenance(1)
					f.expireIDs(f.ListExpirableBundles(newBundleNews(random.IntN(2) == 0, random.IntN(2) == 0))...)
				case 7:
					f.restartStation()
				case 9:
					f.backlog.MergeBatches(1, 2+random.IntN(8))
				case 8:
					crashed := f.memory.Crash(random)
					requireNoError(t, f.Close())
					f.memory = crashed
					f.openStation()
					f.SetBundling(f.conditions)
					f.expireIDs() // The node repeats what the ledger has.
				}
				if random.IntN(2) == 0 {
					f.closeBundles()
				}
				f.requireConsistentTotals()
				for _, result := range pending {
					f.requireFileState(result.ID, fleet.FileAccepted)
				}
				if count := f.GetStatistics().Pending.FileCount; count != len(pending) {
					t.Fatalf("step %d: %d files are pending, expected %d", step, count, len(pending))
				}
			}
			f.acknowledgeFiles(pending...)
			f.expireIDs(f.ListExpirableBundles(newBundleNews(true, false))...)
			f.requireNoTable()
		})
	}
}

func TestBundlesStopClosingAtTheirLimitsAndNeverInALoop(t *testing.T) {
	f := newMemberFixture(t)
	f.acceptMembers("large", 1, 300e3)
	f.acceptMembers("empty", 600, 0)
	f.conditions.Policy = f.conditions.LimitToContacts([]custody.Visit{{LinkBytes: 1, IsCut: true}})
	f.conditions.MaxOfferedCount = 3
	f.SetBundling(f.conditions)
	for range 3 {
		requireNoError(t, f.CloseBundles(t.Context(), startingContact))
	}
	bundles := f.Members().ListBundles()
	if len(bundles) != 3 || bundles[2].SizeBytes > f.conditions.MaxBundleBytes || f.HasWaitingMembers() {
		t.Fatalf("bundles = %+v, has_waiting=%t, expected the large file and two small bundles", bundles, f.HasWaitingMembers())
	}
	if f.acknowledgeBundles(bundles[0]); !f.HasWaitingMembers() {
		t.Error("an ack has made no room for another bundle")
	}
}

func TestDamagedSpoolOfSettledMembersDoesNotReturnAfterAPowerLoss(t *testing.T) {
	f := newMemberFixture(t)
	results := f.acceptMembers("a", 1, 100)
	f.acceptMembers("b", 1, 100)
	f.runIdleMaintenance(1)
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, vfs.WriteFileAtomic(f.memory, paths[0], bytes.Repeat([]byte{1}, 3*spool.PageBytes), 0o600))
	f.acknowledgeFiles(results...)
	f.runIdleMaintenance(1)
	crashed := f.memory.Crash(nil)
	requireNoError(t, f.Close())
	f.memory = crashed
	f.openStation()
	if unreadable := f.GetStatistics().UnreadableSpools; len(unreadable) > 0 {
		t.Errorf("UnreadableSpools = %q, expected none", unreadable)
	}
}
