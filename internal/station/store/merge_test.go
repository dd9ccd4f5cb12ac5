package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"courier/internal/format/piece"
	"courier/internal/storage/history"
)

const trickleFileCount = 60

// acceptTrickle accepts files one at a time.
func (f *memberFixture) acceptTrickle(prefix string, count int) (results []Result) {
	for index := range count {
		results = append(results, f.acceptMembers(fmt.Sprint(prefix, index), 1, index%7*100)...)
	}
	return results
}

func (f *memberFixture) requireSpoolCount(expectedCount int) {
	f.t.Helper()
	if paths, _ := f.listPayloadFiles(spoolSuffix); len(paths) != expectedCount {
		f.t.Fatalf("there are %d spool files, expected %d", len(paths), expectedCount)
	}
}

func TestTrickleOfALongBacklogIsMerged(t *testing.T) {
	f := newMemberFixture(t)
	results := f.acceptTrickle("bundled", 3)
	f.closeBundles()
	results = append(results, f.acceptTrickle("waiting", trickleFileCount+2)...)
	if f.backlog.MergeBatches(len(results)+1, trickleFileCount) {
		t.Error("a short backlog was merged")
	}
	var listedCount int
	requireNoError(t, f.ListFiles(t.Context(), history.Filter{}, func(*File) error {
		if listedCount++; listedCount == 10 && (!f.backlog.MergeBatches(1, trickleFileCount) || f.backlog.MergeBatches(1, trickleFileCount)) {
			return errors.New("expected exactly one merge")
		}
		return nil
	}))
	if listedCount != len(results) {
		t.Errorf("a listing during the merge has %d files, expected %d", listedCount, len(results))
	}
	for range 2 {
		f.requireSpoolCount(3 + 1 + 2)
		f.requireConsistentTotals()
		if retry := f.acceptRequest(newRequest(results[50].Path)); !retry.IsDuplicate || retry.ID != results[50].ID {
			t.Errorf("a retry returned %+v, expected a duplicate of %s", retry, results[50].ID)
		}
		f.restartStation()
	}
	f.acknowledgeBundles(f.closeBundles()...)
	f.requireNoTable()
}

func TestMergeSparesTheFilesBesideADamagedOne(t *testing.T) {
	f := newMemberFixture(t)
	results := f.acceptTrickle("a", trickleFileCount)
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[5]))
	if f.backlog.MergeBatches(1, trickleFileCount) || f.Members().GetPendingIDs().Contains(results[5].ID) || f.Members().GetPendingIDs().Len() != trickleFileCount-1 {
		t.Errorf("the members are %v, expected no merge, and only %s to leave them", slices.Collect(f.Members().GetPendingIDs().All()), results[5].ID)
	}
}

func TestFaultsDuringAMerge(t *testing.T) {
	sizes := map[string]int{}
	for index := range 3 {
		sizes[fmt.Sprint(index)] = index * 100
	}
	runFaultTrials(t, sizes, func(trial *faultTrial, s *Station) error {
		s.SetBundling(newTestBundling())
		for index := range len(sizes) {
			trial.acceptFiles(s, fmt.Sprint(index))
		}
		if err := s.Maintain(context.Background(), false); err != nil {
			return err
		} else if !s.backlog.MergeBatches(1, len(sizes)) {
			return errors.New("no merge")
		}
		return errors.Join(trial.acknowledgeFiles(s, "1"), s.Maintain(context.Background(), false))
	})
}

func TestMembersOfARolledBackBaseTravelAloneInTurns(t *testing.T) {
	f := newMemberFixture(t)
	var first []Result
	for index := range 3 {
		paths := make([]string, MaxBurstCount)
		for position := range paths {
			paths[position] = fmt.Sprint(index, "-", position)
		}
		f.writeSources(1, paths...)
		files := newBurst(f.contents, paths...)
		f.requireBurstResult(files, paths...)
		for position := 0; index == 0 && position < len(files); position++ {
			first = append(first, Result{File: *files[position].Accepted})
		}
	}
	f.conditions.IsBaseIncapable, f.conditions.MaxSourceCount = true, MaxBurstCount
	f.SetBundling(f.conditions)
	requireMemberCount := func(expectedCount int64) {
		t.Helper()
		for range 2 {
			requireNoError(t, f.CloseBundles(t.Context(), startingContact))
		}
		if count := f.Members().GetPendingIDs().Len(); count != expectedCount || f.HasWaitingMembers() {
			t.Fatalf("%d members remain, expected %d for which no contact waits", count, expectedCount)
		}
	}
	requireMemberCount(2 * MaxBurstCount)
	f.acceptMembers("later", 1, 1)
	requireMemberCount(2*MaxBurstCount + 1)
	f.acknowledgeFiles(first...)
	requireMemberCount(MaxBurstCount + 1)
}

func TestResendsWaitForTheAcksOfEarlierOnes(t *testing.T) {
	f := newMemberFixture(t)
	f.conditions.MaxSourceCount = 1
	f.SetBundling(f.conditions)
	results := f.acceptMembers("a", 2, 100)
	f.acknowledgeFiles(results...)
	resend, err := f.Resend(t.Context(), results[0].ID, 0, nil)
	requireNoError(t, err)
	if _, err := f.Resend(t.Context(), results[1].ID, 0, nil); !errors.Is(err, piece.ErrQuotaExceeded) {
		t.Fatalf("the second Resend returned %v, expected %v", err, piece.ErrQuotaExceeded)
	}
	f.acknowledgeFiles(Result{File: *resend})
	if file, err := f.Resend(t.Context(), results[1].ID, 0, nil); file == nil {
		t.Errorf("Resend after the ack returned %v, expected a file", err)
	}
}

func TestFilesBeyondTheSourceLimitQueueForABaseThatNeverTookBundles(t *testing.T) {
	f := newMemberFixture(t)
	f.conditions.IsBaseIncapable, f.conditions.MaxSourceCount = true, 2
	f.SetBundling(f.conditions)
	results := append(f.acceptMembers("a", 2, 100), f.acceptMembers("b", 1, 100)...)
	if members := f.Members().GetPendingIDs(); members.Len() != 1 || !members.Contains(results[2].ID) {
		t.Fatalf("members = %v, expected only %s", members, results[2].ID)
	}
	f.acknowledgeFiles(results[0])
	if requireNoError(t, f.CloseBundles(t.Context(), startingContact)); !f.Members().GetPendingIDs().IsEmpty() || len(f.Members().ListBundles()) > 0 {
		t.Errorf("members = %v and bundles = %v, expected the file to travel alone", f.Members().GetPendingIDs(), f.Members().ListBundles())
	}
}
