package custody

import (
	"testing"

	"courier/internal/fleet"
)

func TestPatternsOfTheLatestBaseApply(t *testing.T) {
	const station = 9
	for _, ids := range [][2]fleet.NodeID{{1, 2}, {2, 1}} {
		replaced, spare, ledger := NewLedger(ids[0], 1, nil), NewLedger(ids[1], 1, nil), NewLedger(station, 1, nil)
		replaced.PublishTakeover(7)
		replaced.Publish(&StandingPatterns{SourceDigest: []byte("old")})
		for record := range replaced.Records() {
			spare.Merge(record)
		}
		spare.PublishTakeover(3)
		if digest := string(spare.GetStandingPatterns(0).SourceDigest); digest != "old" {
			t.Errorf("bases %v: digest = %q before a change, expected the inherited patterns", ids, digest)
		}
		spare.Publish(&StandingPatterns{SourceDigest: []byte("new")})
		for record := range spare.Records() {
			ledger.Merge(record)
		}
		for _, l := range []*Ledger{spare, ledger} {
			if digest := string(l.GetStandingPatterns(0).SourceDigest); digest != "new" {
				t.Errorf("bases %v: digest = %q at node %s, expected new", ids, digest, l.self.id)
			}
		}
	}
}
