package scheduler_test

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

func TestUrgentStreamLeavesShareToOtherFiles(t *testing.T) {
	for name, roles := range map[string][2]fleet.Role{
		"station to relay": {fleet.RoleStation, fleet.RoleRelay},
		"relay to relay":   {fleet.RoleRelay, fleet.RoleRelay},
		"relay to base":    {fleet.RoleRelay, fleet.RoleBase},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, "utility")
			sender, receiver := f.station, f.base
			if roles[0] == fleet.RoleRelay {
				sender = f.addKnownRelay()
			}
			if roles[1] == fleet.RoleRelay {
				receiver = f.addKnownRelay()
			}
			// 1 GB files; each contact carries 10, and 11 urgent ones arrive between contacts.
			addFiles := func(count int, priority manifest.Priority) {
				for range count {
					header := f.acceptFile(1, priority)
					f.station.RemoveSource(header.ID)
					header.SizeBytes = 1e9
					sender.AddPieces(header, piece.NewIndexSet(0))
				}
			}
			addFiles(100, manifest.PriorityNormal)
			sentCounts := map[manifest.Priority]int{}
			for range 20 {
				addFiles(11, manifest.PriorityUrgent)
				for _, header := range f.runContact(sender, receiver, 10) {
					sentCounts[header.Priority]++
				}
			}
			if count := sentCounts[manifest.PriorityNormal]; count < 20 || count > 50 {
				t.Errorf("sent %v, expected 20 to 50 normal files of 200", sentCounts)
			}
		})
	}
}
