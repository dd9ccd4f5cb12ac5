package custody

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

func FuzzShortAckFitsAndClaimsOnlyDeliveredFiles(f *testing.F) {
	f.Add([]byte{})
	f.Add(make([]byte, 5000))
	f.Fuzz(func(t *testing.T, gaps []byte) {
		_, _ = DecodeShortAck(gaps) // must not panic
		var ids []manifest.FileID
		id := manifest.FileID{Station: stationID, Epoch: fleet.MaxEpoch}
		for _, gap := range gaps {
			id.Sequence += 2 + uint32(gap)
			ids = append(ids, id)
		}
		for range 100 {
			id.Sequence++
			ids = append(ids, id)
		}
		base := NewLedger(2, fleet.MaxEpoch, nil)
		base.Publish(&Profile{Role: fleet.RoleBase, Visits: make([]Visit, MaxVisitCount)})
		base.Acknowledge(NewIDSet(ids...))
		records, err := DecodeShortAck(base.ExportShortAck(stationID, 2e9))
		if err != nil {
			t.Fatal(err)
		}
		if files := records[0].Body.(*Ack).Files; !files.Contains(id) || !files.Subtract(base.Delivered()).IsEmpty() {
			t.Errorf("the ack has %v, expected only delivered files, with the longest range", files)
		}
	})
}
