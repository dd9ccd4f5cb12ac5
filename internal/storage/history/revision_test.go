package history

import (
	"testing"

	"courier/internal/storage/vfs"
)

func TestRevisionReplacesAnUnconfirmedEntryInEveryReplica(t *testing.T) {
	for _, otherCount := range []int{0, 150} { // without and with a table between the two records
		memory, paths := vfs.NewMemory(), []string{"/index", "/log"}
		h, _ := openHistory(t, memory, paths...)
		older, entry := newEntry(1, "a"), newEntry(2, "a")
		entry.Outcome = Unconfirmed
		requireSuccess(t, h.Append(older), h.Append(entry))
		for index := range otherCount {
			requireSuccess(t, h.Append(newEntry(3+index, "other")), h.Maintain())
		}
		requireSuccess(t, h.Sync())
		backup, err := vfs.ReadFile(memory, paths[0])
		entry.Outcome = Delivered
		entry.IsRevision = true
		requireSuccess(t, err, h.Append(entry), h.Append(entry), h.Sync(), h.Close())

		for _, path := range paths {
			requireSuccess(t, vfs.WriteFileAtomic(memory, path, backup, 0o600))
			h, _ = openHistory(t, memory, paths...)
			var scanned []Entry
			requireSuccess(t, h.Scan(t.Context(), Filter{}, func(entry *Entry) error {
				if entry.Path == "a" {
					scanned = append(scanned, *entry)
				}
				return nil
			}))
			found, err := h.GetEntry(entry.ID)
			requireSuccess(t, err)
			if len(scanned) != 2 || !scanned[0].IsSuperseded || scanned[1].IsSuperseded || found.Outcome != Delivered || h.MayHaveUnconfirmed() {
				t.Errorf("with an old %s, the scan has %+v and the lookup %+v, expected the revision as the latest of 2 entries", path, scanned, found)
			}
			fileCount := 0
			for _, total := range h.ListDayTotals() {
				fileCount += total.FileCount
			}
			if fileCount != 2+otherCount {
				t.Errorf("the totals count %d files, expected %d", fileCount, 2+otherCount)
			}
			requireSuccess(t, h.Close())
		}
	}
}
