package custody

import (
	"testing"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

func FuzzShortAckFitsAndClaimsOnlyDeliveredFiles(f *testing.F) {
	f.Add([]byte{}, DefaultShortAckBytes)
	for _, maxBytes := range []int{-1, 150, 200, DefaultShortAckBytes, 270, 1960} {
		f.Add(make([]byte, 5000), maxBytes)
	}
	f.Fuzz(func(t *testing.T, gaps []byte, maxBytes int) {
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
		base.Publish(&Profile{Role: fleet.RoleBase, Usage: piece.Usage{UsedBytes: 1e14, QuotaBytes: 1e15}, Visits: make([]Visit, MaxVisitCount)})
		base.Acknowledge(NewIDSet(ids...))
		message, err := base.ExportShortAck(stationID, 2e9, maxBytes)
		if err != nil && maxBytes < DefaultShortAckBytes {
			return
		}
		if err != nil || len(message) > maxBytes {
			t.Fatalf("ExportShortAck returned %d bytes and %v, expected at most %d", len(message), err, maxBytes)
		}
		records, err := DecodeShortAck(message)
		if err != nil {
			t.Fatal(err)
		}
		t.Logf("%d bytes hold %d ranges", len(message), records[0].Body.(*Ack).Files.countRanges())
		if files := records[0].Body.(*Ack).Files; !files.Contains(id) || !files.Subtract(base.Delivered()).IsEmpty() {
			t.Errorf("the ack has %v, expected only delivered files, with the longest range", files)
		}
	})
}
