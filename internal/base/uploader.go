package base

import (
	"context"
	"fmt"
	"path/filepath"

	"courier/internal/base/store"
	"courier/internal/base/store/upload"
	"courier/internal/base/uploader"
	"courier/internal/base/uploader/transfer"
	"courier/internal/monitor/hook"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// configureArchiving sets up the delivery hook or the uploader, if the base has one. directory is the absolute node directory.
func (s *Service) configureArchiving(options *store.Options, directory string) (err error) {
	switch settings := s.Config.Upload; {
	case settings != nil:
		s.uploader, err = uploader.New(uploader.Options{
			Settings: settings.ResolvePaths(directory), FS: s.FS, Logger: s.Logger, ProgressDirectory: filepath.Join(directory, role.StoreDirectoryName, "upload-parts"),
			Environment: transfer.Environment{
				FleetID: fmt.Sprintf("%.6x", s.Identity.BasePublicKey.Bytes()), RestoredAt: options.GetRestoredAt(),
				ConfirmLeadership: func() error { return vfs.ConfirmLeadership(s.FS) },
			},
		})
		if err != nil {
			return err
		}
		options.Concurrency = settings.GetConcurrency()
		options.Direct = &upload.Direct{RemovesFiles: settings.RemoveLocal, Uploader: s.uploader}
		s.hook = newDeliveryHook(s.uploader)
		options.Notify = s.hook.announceFile
	case len(s.Config.DeliveryHook) > 0:
		options.Concurrency = max(s.Config.DeliveryHookConcurrency, 1)
		s.hook = newDeliveryHook(newHookProgram(hook.Command{
			Arguments: s.Config.DeliveryHook, Directory: directory, Timeout: s.Config.DeliveryHookTimeout.Duration, Substitute: s.HookSubstitute,
			Logger: s.Logger,
		}, options.Concurrency))
		guard := hook.OpenRestartGuard(s.FS, directory, "delivery_hook")
		options.Notify = func(ctx context.Context, file upload.Notification) error {
			return guard.Run(ctx, file.ID.String(), func() error { return s.hook.announceFile(ctx, file) })
		}
	default:
		return nil
	}
	if s.Config.GrowingUploadInterval.Duration > 0 {
		s.hook.earlierGrowthEnd = s.Clock.Now().Add(maxGrowthDuration)
	}
	return nil
}
