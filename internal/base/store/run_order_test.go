package store

import (
	"cmp"
	"testing"

	"courier/internal/base/store/delivery"
	"courier/internal/fleet"
	"courier/internal/knownbug"
	"courier/internal/storage/history"
)

func (markerRestoreState) IsRunOrderAwaited(fleet.NodeID, fleet.Epoch, fleet.Epoch) bool {
	return false
}

// awaitedOrderState has runs that have not heard of each other.
type awaitedOrderState struct{ delivery.RestoreState }

func (awaitedOrderState) IsRunOrderAwaited(_ fleet.NodeID, a, b fleet.Epoch) bool { return a != b }

func setAwaitedOrder(options *Options) { options.Restore = awaitedOrderState{options.Restore} }

func TestNewerVersionTakesThePathOnceTheOrderOfItsRunIsKnown(t *testing.T) {
	for name, sign := range map[string]int{"later run": 1, "earlier run": -1, "station cannot tell": 0} {
		t.Run(name, func(t *testing.T) {
			x, first := newMemoryFixture(t), newSource(5, "a", 10)
			second := newSource(1, "a", 20, func(f *sourceFile) { f.ID.Epoch++ }) // Its clock may be behind, so its number is lower.
			x.restartStore(setAwaitedOrder)
			x.sendFiles(first)
			x.sendFiles(second)
			x.runMaintenance()
			x.expectTree(map[string]*sourceFile{first.outputName(): first})
			expected := map[string]*sourceFile{first.outputName(): first, second.versionName("a"): second}
			x.restartStore(func(options *Options) {
				options.CompareRuns = func(_ fleet.NodeID, a, b fleet.Epoch) int { return sign * cmp.Compare(a, b) }
			})
			x.runMaintenance()
			if sign > 0 {
				expected = map[string]*sourceFile{second.outputName(): second, first.versionName("a"): first}
			} else {
				x.expectOutcome(second, history.Late)
			}
			x.expectTree(expected)
		})
	}
}

// newInterimSource returns a version from a restored store, which was accepted at time 2000.
func newInterimSource() *sourceFile {
	return newSource(1, "a", 10, func(f *sourceFile) { f.ID.Epoch, f.Version, f.AcceptedAt = f.ID.Epoch+1, 1<<50, 2000 })
}

func TestLateFileOfALostStoreAwaitsTheRunOrderOnlyIfItsTimeIsLater(t *testing.T) {
	for acceptedAt, isAwaited := range map[fleet.Time]bool{1000: false, 3000: true} {
		x, late := newMemoryFixture(t), newSource(2, "a", 20, func(f *sourceFile) { f.AcceptedAt = acceptedAt })
		x.restartStore(setAwaitedOrder)
		x.sendFiles(newInterimSource())
		x.sendFiles(late)
		if isAwaited {
			x.expectUndecided(late)
		} else {
			x.expectOutcome(late, history.Late)
		}
		requireSuccess(t, x.store.AcceptVersions())
		x.restartStore(setAwaitedOrder)
		x.runMaintenance()
		x.expectOutcome(late, history.Late)
	}
}

func TestVersionOfAReturnedStoreTakesThePathIfItsRunEndsUnordered(t *testing.T) {
	knownbug.Expect(t, "H10", "expected the outcome")
	x, newer := newMemoryFixture(t), newSource(2, "a", 20, func(f *sourceFile) { f.AcceptedAt = 3000 })
	x.sendFiles(newInterimSource())
	x.sendFiles(newer)
	x.expectOutcome(newer, history.Delivered)
}

func TestLateFileOfAnInterimStoreLeavesThePathToTheReturnedStore(t *testing.T) {
	knownbug.Expect(t, "H10", "expected the outcome")
	x, older := newMemoryFixture(t), newInterimSource()
	x.restartStore(setAwaitedOrder)
	x.sendFiles(newSource(2, "a", 20, func(f *sourceFile) { f.AcceptedAt = 3000 }))
	x.sendFiles(older)
	x.expectOutcome(older, history.Late)
}
