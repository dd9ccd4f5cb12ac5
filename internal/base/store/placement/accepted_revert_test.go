package placement

import (
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// Both ends have forgotten the version between two equal ones, and only its ack is left.
func TestAcceptedVersionIsNoDuplicateAfterAnUnexplainedAck(t *testing.T) {
	getID := func(sequence uint32) manifest.FileID {
		return manifest.FileID{Station: 1, Epoch: 1, Sequence: sequence}
	}
	recorded := &history.Entry{ID: getID(0), Path: "a", Version: 1, Outcome: history.Delivered}
	revert := &history.Entry{ID: getID(2), Path: "a", Version: 3}
	knowledge := &Knowledge{
		Order: func(fleet.NodeID, fleet.Epoch, fleet.Epoch) int { return 0 }, IsExportRequired: true,
		Unexplained: custody.NewIDSet(getID(1)), Accepted: custody.NewIDSet(recorded.ID, revert.ID), PrecedeAcceptance: custody.NewIDSet(recorded.ID),
	}
	in := Input{
		Knowledge: knowledge, Candidate: revert, Latest: recorded, WasRestored: true,
		Competitors: []*history.Entry{recorded}, Copies: []*history.Entry{recorded},
	}
	if decision := Decide(in); decision != TakePath {
		t.Errorf("Decide = %d, expected TakePath (%d)", decision, TakePath)
	}
}
