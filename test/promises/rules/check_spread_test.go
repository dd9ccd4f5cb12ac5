package rules

import (
	"slices"
	"testing"
	"time"
)

func TestSpreadDeltaMustSurviveItsStation(t *testing.T) {
	var accepted eventList
	var lines []FileLine
	for version, id := range []string{"previous", "delta"} {
		line := FileLine{ID: id, Station: "north", Path: "a", ModifiedAt: time.Unix(0, 1), SHA256: id, State: StateAccepted, RequiredPieces: 1}
		file := CreationEvent{FileKey: line.GetKey(), Version: version}
		accepted = append(accepted, file, SendEvent{1, SendOptions{LossTolerance: 1}, []CreationEvent{file}, []FileLine{line}, 0})
		lines = append(lines, line)
	}
	listStation := func(exposedCount int, parts ...FileLine) Event {
		return ListingEvent{StartIndex: 1, Node: "north", Role: RoleStation, Lines: lines, Parts: parts, ExposedFiles: exposedCount}
	}
	listRelay := func(name string, ids ...string) Event {
		listing := ListingEvent{StartIndex: 1, Node: name, Role: RoleRelay}
		for _, id := range ids {
			listing.Lines = append(listing.Lines, FileLine{ID: id, State: StateAccepted, RequiredPieces: 1, PieceIndexes: []int{0}})
		}
		return listing
	}
	newWipe := func(name string) Event { return FaultEvent{Node: name, Kind: FaultWipe} }
	spread := listRelay("r2", "previous", "delta")
	for name, test := range map[string]struct {
		events     []Event
		isRequired bool
	}{
		"within the tolerance":      {[]Event{spread, AuditEvent{}}, true},
		"beyond the tolerance":      {[]Event{spread, AuditEvent{}, newWipe("r2")}, false},
		"predecessor on one holder": {[]Event{listRelay("r2", "delta"), AuditEvent{}}, false},
		"part without a holder":     {[]Event{spread, listStation(0, FileLine{ID: "part", RequiredPieces: 1}), AuditEvent{}}, false},
		"exposed":                   {[]Event{spread, listStation(1), AuditEvent{}}, false},
		"expired predecessor":       {[]Event{spread, AuditEvent{}, ExpiryEvent{IDs: []string{"previous"}}}, false},
		"base loses its disk":       {[]Event{spread, AuditEvent{}, FaultEvent{Node: RoleBase, Kind: FaultDiskLoss}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChecker()
			setup := []Event{accepted, listStation(0), listRelay("r1", "previous", "delta")}
			for _, e := range slices.Concat(setup, test.events, []Event{newWipe("r1"), newWipe("north")}) {
				c.applyEvent(e)
			}
			// Without surviving pieces, only the loss tolerance keeps the file due.
			if outcome := c.classifyFile(c.getID("delta").file, nil); (outcome == "") != test.isRequired {
				t.Errorf("outcome = %q, expected isRequired = %t", outcome, test.isRequired)
			}
		})
	}
}
