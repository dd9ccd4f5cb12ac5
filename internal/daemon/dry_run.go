package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"courier/internal/push"
	"courier/internal/role"
	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/overlay"
)

// DryRun opens the node as [Run] does, including any conversion of its formats, and closes it again. All
// writes go to an overlay that is then discarded. It runs no hook and has no contact.
func DryRun(options Options) error {
	self, err := options.loadIdentity()
	if err != nil {
		return err
	}
	scratchPath := filepath.Join(options.Directory, "dry-run"+vfs.TemporarySuffix)
	// O_EXCL follows no symbolic link, which matters when root inspects the directory of the node's user.
	if err := vfs.RemoveIfExists(options.FS, scratchPath); err != nil {
		return err
	}
	scratch, err := options.FS.OpenFile(scratchPath, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer scratch.Close()
	if err := options.FS.Remove(scratchPath); err != nil {
		return err
	}
	fileSystem := overlay.New(options.FS, scratch)
	service, err := openService(role.Options{
		Directory: options.Directory, Identity: self, Config: options.Config, FS: fileSystem, Clock: options.Clock, Logger: options.Logger,
		HookSubstitute: func(context.Context, []string, map[string]string) error { return nil },
	})
	if err != nil {
		return err
	}
	pushState := push.LoadState(fileSystem, options.Directory)
	pushes := push.Open(service.GetCore(), pushState)
	service.GetCore().Node.FlushStart()
	role.GetStoreStatus(service)
	return errors.Join(pushState.CheckFormat(), pushes.Close(), service.GetCore().Node.Close())
}
