package station

import (
	"context"
	"path/filepath"
	"slices"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/station/watch"
)

func (s *Service) createWatchers() error {
	ownDirectories, err := config.FindOwnDirectories(s.FS, s.Directory)
	if err != nil {
		return err
	}
	for _, settings := range s.Config.Watches {
		directory, err := filepath.Abs(config.ResolvePath(s.Directory, settings.Directory))
		if err != nil {
			return err
		}
		settings.Prefix, settings.Directory = settings.GetPrefix(), directory
		watcher, err := watch.New(watch.Options{
			Watch: settings, DefaultLossTolerance: s.Config.LossTolerance, ExcludedDirectories: ownDirectories,
			StateDirectory: role.LocateStore(s.Directory, fleet.RoleStation), GetRestoredAt: s.Node.Lineage.GetRestoredAt,
			PrecedesRestore: s.precedesRestore, IsConnected: s.isConnected, GetArchivedAt: s.getArchivedAt, Removals: &s.removals,
			Station: watchedStore{s.store, s.Node.Lineage}, FS: s.FS, Clock: s.Clock, Logger: s.Logger, ReportMissed: s.addMissedFile,
			SaveReports: s.saveDays, NotifyActivity: s.notifyContacts,
		})
		if err != nil {
			return err
		}
		s.watchers = append(s.watchers, watcher)
	}
	s.loadUnwatchedRefusals()
	s.store.SetUrgencyCheck(func(sourcePath string) bool {
		return slices.ContainsFunc(s.watchers, func(watcher *watch.Watcher) bool { return watcher.IsUrgent(sourcePath) })
	})
	return nil
}

// ScanWatches implements [api.ScanEndpoint].
func (s *Service) ScanWatches(ctx context.Context, _ api.Empty) (api.Empty, error) {
	for _, watcher := range s.watchers {
		watcher.ScanNow(ctx)
	}
	return api.Empty{}, ctx.Err()
}

func (s *Service) recoverUnwatched(ctx context.Context) {
	watch.RecoverUnwatched(ctx, s.watchers, &s.removals, s.sourceFS, role.LocateStore(s.Directory, fleet.RoleStation), s.Logger)
}
