package daemon

import (
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/node"
)

// trackContactEnds keeps new versions above the end of every contact that other nodes have had
// with this station. Relays record those times from the station's own clock, so they bound the
// versions that left a store which has since been emptied or restored, whatever the clock reads now.
func (d *daemon) trackContactEnds(self *node.Node) {
	recordVisits := func(profile *custody.Profile) {
		var end fleet.Time
		for _, visit := range profile.Visits {
			if visit.Peer == d.identity.ID {
				end = max(end, visit.End())
			}
		}
		d.station.RecordContactEnd(time.Unix(int64(end), 0))
	}
	self.WithState(func(s *node.State) {
		for _, profile := range s.Ledger.Profiles() {
			recordVisits(profile)
		}
		s.Ledger.Watch(func(_, added *custody.Record) {
			if added != nil && added.Body.Kind() == custody.KindProfile {
				recordVisits(added.Body.(*custody.Profile))
			}
		})
	})
}
