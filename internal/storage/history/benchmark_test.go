package history

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"

	"courier/internal/storage/vfs"
)

// BenchmarkRebuild times the start that follows an upgrade from release 0.1.0, or a repair, per entry.
func BenchmarkRebuild(b *testing.B) {
	directory := b.TempDir()
	options := Options{
		FS: vfs.OS, Paths: []string{directory + "/first", directory + "/second"},
		Logger: slog.New(slog.DiscardHandler), ReportLoss: func() error { return nil },
	}
	h, err := Open(options)
	requireSuccess(b, err)
	for sequence := range b.N {
		entry := newEntry(sequence, fmt.Sprintf("sds/2027/XX/S%04[1]d/HHZ.D/XX.S%04[1]d..HHZ.D.%03[2]d", sequence%10_000, sequence/10_000))
		entry.SHA256 = sha256.Sum256([]byte(entry.Path))
		for _, r := range h.replicas {
			_, err := r.log.Append(AppendEntry(nil, entry))
			if err != nil || sequence%10_000 == 0 {
				requireSuccess(b, err, r.log.Sync())
			}
		}
	}
	requireSuccess(b, h.Sync(), h.Close())
	b.ResetTimer()
	h, err = Open(options)
	requireSuccess(b, err)
	if count := h.GetTotal(Delivered).FileCount; count != b.N {
		b.Errorf("the history has %d entries, expected %d", count, b.N)
	}
	requireSuccess(b, h.Close())
}
