package buffer

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func expectGrant(t *testing.T, a *Account, minBytes, maxBytes, expectedBytes int64) {
	t.Helper()
	if sizeBytes, err := a.AcquireUpTo(t.Context(), minBytes, maxBytes); sizeBytes != expectedBytes || err != nil {
		t.Fatalf("AcquireUpTo(%d, %d) = %d, %v; expected %d", minBytes, maxBytes, sizeBytes, err, expectedBytes)
	}
}

func TestLaterAccountGivesWayWithoutBlockingAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		first, second := budget.OpenAccount(0, 80), budget.OpenAccount(10, 100)
		expectGrant(t, second, 70, 70, 70)
		expectGrant(t, first, 5, 80, 30)
		first.Release(30)
		if !second.ShouldShrink() || second.TryAcquire(1) {
			t.Error("the second account may keep 70 bytes, expected the claim of the first to leave it 20")
		}
		second.Release(50)
		if second.ShouldShrink() {
			t.Error("the second account should shrink below 20 bytes")
		}
		expectGrant(t, first, 5, 80, 80)
		first.Release(80)
		time.Sleep(claimDuration)
		expectGrant(t, second, 80, 80, 80)
	})
}

func TestExhaustedBudgetGrantsOnlyFloorsAndFirstAcquisitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		first, second, third := budget.OpenAccount(0, 100), budget.OpenAccount(10, 100), budget.OpenAccount(0, 100)
		first.Charge(100)
		expectGrant(t, second, 4, 4, 4)
		expectGrant(t, second, 6, 6, 6)
		expectGrant(t, third, 7, 50, 7)
		if second.TryAcquire(1) || third.TryAcquire(1) {
			t.Error("an account has grown beyond its floor")
		}
	})
}

func TestWaitersAreServedInOrderAndMayLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := NewBudget(100).OpenAccount(0, 10)
		account.Charge(8)
		ctx, cancel := context.WithCancel(t.Context())
		large, small := make(chan error, 1), make(chan error, 1)
		go func() { large <- account.Acquire(ctx, 9) }()
		synctest.Wait()
		go func() { small <- account.Acquire(t.Context(), 2) }()
		if synctest.Wait(); len(large)+len(small) > 0 {
			t.Fatal("an acquisition has exceeded the maximum or passed an earlier one")
		}
		cancel()
		if largeErr, smallErr := <-large, <-small; !errors.Is(largeErr, context.Canceled) || smallErr != nil {
			t.Errorf("the errors are %v and %v, expected only the first to be cancelled", largeErr, smallErr)
		}
		go account.Release(10)
		expectGrant(t, account, 10, 10, 10)
	})
}

func TestEarlierAccountLeavesTheFloorOfALaterOneInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100)
		first, second := budget.OpenAccount(0, 100), budget.OpenAccount(30, 100)
		expectGrant(t, second, 5, 5, 5)
		expectGrant(t, first, 1, 100, 70)
		expectGrant(t, second, 25, 25, 25)
		first.Release(70)
		second.Release(30)
		time.Sleep(claimDuration)
		expectGrant(t, first, 1, 100, 100)
	})
}
