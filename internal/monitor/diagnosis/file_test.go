package diagnosis

import (
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
)

func TestMemberState(t *testing.T) {
	const day, now = 86400, 100 * 86400
	for name, test := range map[string]struct {
		gap, silence fleet.Time
		mark         custody.Mark
		expected     api.MemberState
	}{
		"hourly relay, silent overnight":   {gap: 3600, silence: day, expected: "active"},
		"daily relay, silent for 3 days":   {gap: day, silence: 3 * day, expected: "overdue"},
		"weekly relay, silent for 8 days":  {gap: 7 * day, silence: 8 * day, expected: "active"},
		"one long gap does not excuse all": {gap: 60 * day, silence: 15 * day, expected: "overdue"},
		"away":                             {day, 9 * day, custody.Mark{State: custody.RelayAway, Until: now + day}, "away"},
		"due back since yesterday":         {day, 9 * day, custody.Mark{State: custody.RelayAway, Until: now - day}, "active"},
		"due back since 3 days":            {day, 9 * day, custody.Mark{State: custody.RelayAway, Until: now - 3*day}, "overdue"},
		"lost":                             {day, 9 * day, custody.Mark{State: custody.RelayLost}, "lost"},
	} {
		lastSeen := now - test.silence
		const self, relay = 1, 2
		ledger, relayLedger := custody.NewLedger(self, 1, nil), custody.NewLedger(relay, 1, nil)
		relayLedger.Publish(&custody.Profile{Role: fleet.RoleRelay, Time: lastSeen, Visits: []custody.Visit{{Start: lastSeen - test.gap}, {Start: lastSeen}}})
		for record := range relayLedger.Records() {
			ledger.Merge(record)
		}
		ledger.MarkRelay(relay, test.mark.State, lastSeen, test.mark.Until)
		s := scheduler.New(scheduler.Config{Self: self, Role: fleet.RoleBase, NewPolicy: func(*scheduler.Scheduler) scheduler.Policy { return nil }}, ledger)
		if state := GetMemberState(s, relay, now); state != test.expected {
			t.Errorf("%s: state = %s, expected %s", name, state, test.expected)
		}
	}
}
