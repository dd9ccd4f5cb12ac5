package events

import (
	"log/slog"
	"testing"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/storage/vfs"
)

// BenchmarkLongFeed has 30 million events of 500 stations, in batches of 20.
func BenchmarkLongFeed(b *testing.B) {
	const batchCount, batchEvents, stationCount = 1_500_000, 20, 500
	options := Options{FS: vfs.OS, Directories: []string{b.TempDir(), b.TempDir()}, Logger: slog.New(slog.DiscardHandler), GetSets: func() Sets { return Sets{} }}
	var middle Cursor
	err := New(options).useLog(func(l *eventLog) (err error) {
		for index := 0; index < batchCount && err == nil; {
			var batches []*batch
			for end := l.end; len(batches) < 5000; index++ {
				builder := batchBuilder{end: end}
				first := manifest.FileID{Station: fleet.NodeID(1 + index%stationCount), Epoch: 1, Sequence: uint32(index / stationCount * batchEvents)}
				for id := range custody.NewIDRange(first, batchEvents).All() {
					builder.getBatch(false).addEvent(Delivered, id)
				}
				if batches, end = append(batches, builder.batches...), builder.batches[0].end; index == batchCount/2 {
					middle = end
				}
			}
			err = l.appendBatches(batches)
		}
		return err
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Run("start and resume in the middle", func(b *testing.B) {
		for b.Loop() {
			feed := New(options)
			if batches, _, err := feed.readBatches(middle); err != nil || len(batches) == 0 || feed.Close() != nil {
				b.Fatalf("read %d batches after %s: %v", len(batches), middle, err)
			}
		}
	})
}
