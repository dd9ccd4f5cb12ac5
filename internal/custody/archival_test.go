package custody

import (
	"testing"

	"courier/internal/format/manifest"
)

// A station frees its copy of an acked file unless it knows that the base archives files.
func TestNoCutContactBringsAnAckWithoutTheArchival(t *testing.T) {
	base := NewLedger(1, 0, nil)
	base.PublishArchival(Archival{HasHook: true})
	base.Acknowledge(NewIDSet(manifest.FileID{Station: 2}))
	for recordCount := range 3 {
		station := NewLedger(2, 0, nil)
		sendGossip(t, base, station, recordCount)
		if acked, unarchived := station.Delivered(), station.ListUnarchived(); !unarchived.Equal(acked) {
			t.Errorf("after %d records, %d files are unarchived, expected %d", recordCount, unarchived.Len(), acked.Len())
		}
	}
}
