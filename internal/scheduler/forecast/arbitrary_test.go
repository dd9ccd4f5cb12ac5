package forecast

import (
	"math"
	"math/rand/v2"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// A relay with a wrong clock, or a stolen one, can publish any history.
func TestArbitraryProfilesGiveValidContacts(t *testing.T) {
	const horizonHours = 72
	now := convertHours(100)
	times := []fleet.Time{math.MinInt64, -1, 0, convertHours(1), convertHours(24), now - 1, now, now + 1, math.MaxInt64}
	for seed := range uint64(100) {
		random, ledger := rand.New(rand.NewPCG(seed, 0)), custody.NewLedger(station, 1, nil)
		drawTime := func() fleet.Time { return times[random.IntN(len(times))] }
		for id := base; id < 8; id++ {
			profile := &custody.Profile{Role: getRole(id), Time: drawTime()}
			for range random.IntN(20) {
				profile.Visits = append(profile.Visits, custody.Visit{
					Peer: fleet.NodeID(random.IntN(9)), PeerRole: fleet.Role(random.IntN(4)), Start: drawTime(),
					DurationSeconds: random.IntN(hoursPerDay * secondsPerHour), LinkBytes: max(int64(drawTime()), 0), IsCut: random.IntN(2) == 0,
				})
			}
			author := custody.NewLedger(id, 1, nil)
			author.Watch(func(_, added *custody.Record) { ledger.Merge(added) })
			author.Publish(profile)
		}
		newPolicy := func(*scheduler.Scheduler) scheduler.Policy { return nil }
		var m Model
		m.Fit(scheduler.New(scheduler.Config{Self: station, Role: fleet.RoleStation, NewPolicy: newPolicy}, ledger), now, scheduler.Peer{ID: depot, Role: fleet.RoleRelay})
		m.fitAnalogs()
		for range 10 {
			for _, c := range m.sampleContacts(random, horizonHours, [2]int32{}) {
				if isValid := c.hours <= horizonHours && c.bytes >= 0; !isValid {
					t.Fatalf("seed %d: contact %+v, expected a time of at most %d h and a size of at least 0", seed, c, horizonHours)
				}
			}
		}
	}
}
