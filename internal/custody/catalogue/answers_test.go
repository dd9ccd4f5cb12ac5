package catalogue

import (
	"testing"

	"courier/internal/format/manifest"
)

func TestFullReportNamesEveryUnavailableFile(t *testing.T) {
	const fileCount = 100_000
	var entries []Entry
	for index := range uint32(fileCount) {
		entries = append(entries, Entry{ID: manifest.FileID{Station: 1, Epoch: 2, Sequence: 2 * index}, State: StateUnavailable, Reason: ReasonUnknownFile})
	}
	decoded, err := decodeEntries(1, encodeEntries(append(SummarizeUnavailable(entries), entries...)))
	if err != nil || len(decoded) > fileCount {
		t.Fatalf("decoded %d entries (error %v), expected a truncated report", len(decoded), err)
	}
	if count := decoded[0].DecodeUnavailable().Len(); count != fileCount {
		t.Errorf("the report names %d files, expected %d", count, fileCount)
	}
}
