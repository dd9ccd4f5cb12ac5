package custody

import (
	"testing"

	"courier/internal/fleet"
)

func TestHintIsKnownOnlyIfMergingItChangesNothing(t *testing.T) {
	publishProfiles := func(ledger *Ledger, role fleet.Role) (records []*Record) {
		ledger.Watch(func(_, added *Record) { records = append(records, added) })
		for time := range fleet.Time(3) {
			ledger.Publish(&Profile{Role: role, Time: time})
		}
		return records
	}
	ledger := NewLedger(1, 1, nil)
	own, relay := publishProfiles(NewLedger(1, 1, nil), fleet.RoleRelay), publishProfiles(NewLedger(2, 1, nil), fleet.RoleRelay)
	otherRun, base := publishProfiles(NewLedger(2, 2, nil), fleet.RoleRelay), publishProfiles(NewLedger(3, 1, nil), fleet.RoleBase)
	publishProfiles(ledger, fleet.RoleRelay)
	ledger.Merge(relay[1])
	ledger.Merge(base[1])
	for name, test := range map[string]struct {
		record   *Record
		expected bool
	}{
		"earlier": {relay[0], true}, "same": {relay[1], true}, "later": {relay[2], false},
		"another run": {otherRun[0], false}, "own": {own[0], false}, "of a base": {base[1], false},
	} {
		if isKnown := ledger.HasHint(test.record); isKnown != test.expected {
			t.Errorf("%s: HasHint = %t, expected %t", name, isKnown, test.expected)
		}
	}
}
