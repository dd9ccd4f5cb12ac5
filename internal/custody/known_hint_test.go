package custody

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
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
		"another run": {otherRun[0], false}, "own": {own[0], false}, "of a base": {base[1], true},
	} {
		if isKnown := ledger.HasHint(test.record); isKnown != test.expected {
			t.Errorf("%s: HasHint = %t, expected %t", name, isKnown, test.expected)
		}
	}
}

func TestKnownAndObsoleteCataloguesNeedNoCheckExceptTheObsoleteAtTheBase(t *testing.T) {
	station, id := startNode(firstTestStationID, 1), manifest.FileID{Station: firstTestStationID}
	station.Publish(&Catalogue{First: id, Files: NewIDSet(id)})
	catalogue := station.self.findFeed(firstTestStationID).getLastRecord()
	for node, expectsObsoleteKnown := range map[fleet.NodeID]bool{firstTestRelayID: true, testBaseID: false} {
		l := startNode(node, 1)
		if l.Merge(station.self.reports.getLastRecord()); l.HasHint(catalogue) {
			t.Errorf("%s: a new catalogue is known", getTestRole(node))
		}
		if l.Merge(catalogue); !l.HasHint(catalogue) {
			t.Errorf("%s: a merged catalogue is unknown", getTestRole(node))
		}
		if l.Merge(NewFact(testBaseID, &Ack{NewIDSet(id)}, nil)); l.HasHint(catalogue) != expectsObsoleteKnown {
			t.Errorf("%s: HasHint of an obsolete catalogue = %t, expected %t", getTestRole(node), !expectsObsoleteKnown, expectsObsoleteKnown)
		}
	}
}

func TestBaseChecksEveryHintOfAnotherBase(t *testing.T) {
	base, profile := startNode(testBaseID, 1), startNode(testBaseID+1, 1).self.reports.getLastRecord()
	if base.Merge(profile); base.HasHint(profile) {
		t.Error("HasHint = true, expected false")
	}
}
