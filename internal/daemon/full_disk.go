package daemon

import (
	"context"
	"log/slog"
	"time"

	"courier/internal/storage/vfs"
)

// fullDiskRetryInterval separates the attempts to publish the address of the local API.
const fullDiskRetryInterval = time.Second

// serveDespiteFullDisk repeats serveAPI while it fails for lack of space. Contacts continue meanwhile, and
// bring the acks that free the disk.
func serveDespiteFullDisk(ctx context.Context, logger *slog.Logger, serveAPI func() error) error {
	for isFirst := true; ; isFirst = false {
		err := serveAPI()
		if !vfs.IsNoSpace(err) {
			return err
		}
		if isFirst {
			logger.Error("commands cannot reach this node until its disk has free space", "error", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(fullDiskRetryInterval):
		}
	}
}
