package store

import (
	"context"
	"os"
	"testing"

	"courier/internal/base/store/upload"
	"courier/internal/custody"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestRepeatedRunIdentifiesTheStubOfTheInterruptedOne(t *testing.T) {
	for occupant, expected := range map[string]history.Outcome{"moved at 1": history.Delivered, "notes of a user": history.Conflict} {
		x, older, newer := newFixture(t, vfs.OS, t.TempDir()), newSource(1, "a", 100), newSource(2, "a", 20)
		hasWritten, isArchived := make(chan error, 1), make(chan struct{}, 100)
		x.restartStore(func(options *Options) {
			options.Notify = func(ctx context.Context, n upload.Notification) error {
				hasWritten <- os.WriteFile(n.Destination, []byte(occupant), 0o600)
				<-ctx.Done()
				return ctx.Err()
			}
		})
		x.sendFiles(older)
		requireSuccess(t, <-hasWritten)
		x.restartStore(setHook(func(n upload.Notification) error { return os.WriteFile(n.Destination, []byte("moved at 2"), 0o600) }), func(options *Options) {
			options.ReportArchival = func(statement custody.Archival) {
				if statement.Archived.Contains(older.ID) {
					isArchived <- struct{}{}
				}
			}
		})
		<-isArchived
		x.sendFiles(newer)
		x.expectOutcome(newer, expected)
	}
}
