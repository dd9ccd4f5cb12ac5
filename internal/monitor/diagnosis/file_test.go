package diagnosis

import (
	"testing"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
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
		s := newScheduler(self, fleet.RoleBase, ledger)
		if state := GetMemberState(s, relay, now); state != test.expected {
			t.Errorf("%s: state = %s, expected %s", name, state, test.expected)
		}
	}
}

func TestPiecesAtTheBase(t *testing.T) {
	const station, relay, base = 1, 2, 3
	file := File{Header: manifest.Header{ID: manifest.FileID{Station: station}, SizeBytes: 1 << 20, BlockBytes: manifest.DefaultBlockBytes, K: 4}}
	for name, test := range map[string]struct {
		baseIndexes, relayIndexes     piece.IndexSet
		expectedProtected             bool
		expectedFile, expectedContact api.Reason
	}{
		"all on the relay": {piece.IndexSet{}, piece.NewIndexRange(0, 4), true, api.ReasonInTransit, api.ReasonDeclined},
		"half at the base": {piece.NewIndexSet(0, 1), piece.NewIndexSet(2, 3), false, api.ReasonInTransit, api.ReasonDeclined},
		"same half":        {piece.NewIndexSet(0, 1), piece.NewIndexSet(0, 1), false, api.ReasonAtStation, ""},
		"all at the base":  {piece.NewIndexRange(0, 4), piece.NewIndexSet(0, 1), false, api.ReasonAtBase, api.ReasonBaseBlocked},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := custody.NewLedger(station, 1, nil)
			publishHoldings := func(author fleet.NodeID, profile custody.Profile, indexes piece.IndexSet) {
				source := custody.NewLedger(author, 1, nil)
				source.Publish(&profile)
				if profile.Role == fleet.RoleBase { // as for a file in the catalogue of a lost store
					source.PublishStagedFiles(custody.NewIDSet(file.ID))
				}
				source.PublishHoldings(custody.Chunk(file.ID), []custody.Holding{{Indexes: indexes, Outline: custody.NewOutline(file.Header)}})
				for record := range source.Records() {
					ledger.Merge(record)
				}
			}
			publishHoldings(base, custody.Profile{Role: fleet.RoleBase}, test.baseIndexes)
			publishHoldings(relay, custody.Profile{Role: fleet.RoleRelay, Visits: []custody.Visit{{Peer: base, PeerRole: fleet.RoleBase}}}, test.relayIndexes)
			s := newScheduler(station, fleet.RoleStation, ledger)
			if result := DiagnoseFile(s, file, 1<<30); result.IsProtected != test.expectedProtected || result.Reason != test.expectedFile {
				t.Errorf("protected = %t with the reason %s, expected %t and %s", result.IsProtected, result.Reason, test.expectedProtected, test.expectedFile)
			}
			if work := CaptureDirection(s, relay, base, 1<<30).FindRemainingWork(); work.ReasonCode != test.expectedContact {
				t.Errorf("remaining work = %+v, expected the reason %q", work, test.expectedContact)
			}
		})
	}
}

func newScheduler(self fleet.NodeID, role fleet.Role, ledger *custody.Ledger) *scheduler.Scheduler {
	return scheduler.New(scheduler.Config{Self: self, Role: role, NewPolicy: func(*scheduler.Scheduler) scheduler.Policy { return nil }}, ledger)
}
