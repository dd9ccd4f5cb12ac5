package scheduler_test

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/knownbug"
)

// measureProtectionHours returns how long a station with hourly callers takes to protect a file of which a relay on another
// route has a copy. The station also knows unrelatedCount relays that are on no route.
func measureProtectionHours(t *testing.T, unrelatedCount int) (hours int) {
	const k, callerCount, maxHours = 8, 6, 240
	f := newTestFleet(t, "utility")
	for id := range fleet.NodeID(unrelatedCount) {
		other := custody.NewLedger(5000+id, 1, nil)
		other.Publish(&custody.Profile{Role: fleet.RoleRelay, Time: f.now})
		for record := range other.Records() {
			f.station.Ledger().Merge(record)
		}
	}
	var callers []*testNode
	for range callerCount {
		callers = append(callers, f.addKnownRelay())
	}
	holder := f.addKnownRelay()
	runHour := func(index int) {
		f.now += hour
		f.runContact(holder, f.base, 0)
		f.runContact(callers[index%callerCount], f.base, 0)
		f.runContact(f.station, callers[index%callerCount], unlimited)
	}
	for index := range 4 * callerCount {
		runHour(index)
	}
	header := f.acceptFile(k, manifest.PriorityNormal)
	holder.AddPieces(header, piece.NewIndexRange(0, k))
	for ; hours < maxHours && !f.station.IsProtected(header); hours++ {
		runHour(hours)
	}
	return hours
}

func TestHolderOutsideTheForecastDelaysNoProtection(t *testing.T) {
	knownbug.Expect(t, "unmodelled-holder", "hours in a large fleet")
	if hours, expectedHours := measureProtectionHours(t, 200), measureProtectionHours(t, 0); hours > expectedHours {
		t.Errorf("the protection takes %d hours in a large fleet, expected the %d of a small one", hours, expectedHours)
	}
}
