package daemon

import (
	"context"
	"fmt"
	"os"
	"time"

	basestore "courier/internal/base/store"
	"courier/internal/role"
)

const remountCheckInterval = 2 * time.Second

// listStoreDirectories returns one directory of each disk on which the node keeps files open.
func (d *daemon) listStoreDirectories() []string {
	paths := []string{role.LocateStore(d.Directory, d.identity.Role)}
	if store, isBase := d.node.Store.(*basestore.Store); isBase {
		paths = append(paths, store.GetStagingDirectory())
	}
	return paths
}

// detectRemount returns an error once path names another directory than at the call, as after its disk
// was mounted again. The node's open files are then dead, and only a restart recovers its state. A
// missing directory is not an error: the node reports that as a fault, and keeps serving gossip.
func detectRemount(ctx context.Context, path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	for ticks := time.Tick(remountCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		current, err := os.Stat(path)
		if err != nil {
			continue
		}
		if opened, err := directory.Stat(); err != nil || !os.SameFile(opened, current) {
			return fmt.Errorf("directory %q was remounted or replaced: the daemon must be started again to reopen it", path)
		}
	}
}
