package daemon

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	stationstore "courier/internal/station/store"
	"courier/internal/station/watch"
)

// stationServices is the state of what runs beside a station's store.
type stationServices struct {
	watchers  []*watch.Watcher
	publisher cataloguePublisher
	// resendResults maps each file that the base asks for again to the error of its resend, or nil.
	resendResults sync.Map
	// unknownFileCount is the length of the last result of listUnknownFiles.
	unknownFileCount atomic.Int64
}

// runDeclarer is an observer that gives the station's run its order before any of its files can leave.
type runDeclarer struct {
	*node.Node
	daemon *daemon
}

func (r runDeclarer) AddSource(header manifest.Header) {
	if store := r.daemon.station; store != nil && header.ID.Epoch == store.Epoch() { // nil while it opens
		r.WithState(func(s *node.State) { s.Ledger.DeclareRun(header.ID.Epoch) })
	}
	r.Node.AddSource(header)
}

func (d *daemon) openStation(self *node.Node) (_ piece.Store, err error) {
	d.publisher.Observer = runDeclarer{self, d}
	d.station, err = stationstore.Open(stationstore.Options{
		FS: d.FS, Directory: locateStore(d.Directory, fleet.RoleStation), Logger: d.Logger, Now: d.Clock.Now,
		Self: d.identity.ID, Signer: d.identity, BaseKey: d.identity.BasePublicKey, Observer: &d.publisher,
		IsDelivered: func(id manifest.FileID) (isDelivered bool) {
			self.WithState(func(s *node.State) { isDelivered = s.Ledger.Delivered().Contains(id) })
			return isDelivered
		},
		QuotaBytes:    int64(d.Config.Quota),
		ReserveBytes:  int64(d.Config.MinFreeSpace),
		MaxFileBytes:  int64(d.Config.MaxFileBytes),
		MinPieceBytes: int64(d.Config.MinPieceBytes),
	})
	return d.station, err
}

func (d *daemon) createWatchers() error {
	if len(d.Config.Watches) > 0 && d.station == nil {
		return d.newRoleError("[[watch]] in "+config.FileName, "a station")
	}
	var ownDirectories []fs.FileInfo
	for _, name := range []string{"", StoreDirectoryName} { // The store may be a link to another disk.
		info, err := d.FS.Stat(filepath.Join(d.Directory, name))
		if err != nil {
			return err
		}
		ownDirectories = append(ownDirectories, info)
	}
	for _, settings := range d.Config.Watches {
		directory, err := filepath.Abs(config.ResolvePath(d.Directory, settings.Directory))
		if err != nil {
			return err
		}
		settings.Prefix, settings.Directory = settings.GetPrefix(), directory
		watcher, err := watch.New(watch.Options{
			Watch: settings, DefaultLossTolerance: d.Config.LossTolerance, ExcludedDirectories: ownDirectories,
			Station: d.station, FS: d.FS, Clock: d.Clock, Logger: d.Logger,
		})
		if err != nil {
			return err
		}
		d.watchers = append(d.watchers, watcher)
	}
	return nil
}

// runStationServices watches directories, reports to the base and serves its requests until ctx ends.
func (d *daemon) runStationServices(ctx context.Context) {
	if d.station == nil {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	for _, watcher := range d.watchers {
		group.Go(func() { watcher.Run(ctx) })
	}
	group.Go(func() { repeatEverySecond(ctx, func() { d.resendRequestedFiles(ctx) }) })
	repeatEverySecond(ctx, func() {
		d.publishCatalogue(ctx)
		d.publishExceptions(ctx)
	})
}

func repeatEverySecond(ctx context.Context, step func()) {
	for ctx.Err() == nil {
		step()
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// resendRequestedFiles attempts each requested file once, or until there is space for it.
func (d *daemon) resendRequestedFiles(ctx context.Context) {
	var requested custody.IDSet
	d.node.WithState(func(s *node.State) { requested = s.Ledger.GetRequest(d.identity.ID).Resend })
	for id := range d.resendResults.Range {
		if !requested.Contains(id.(manifest.FileID)) {
			d.resendResults.Delete(id)
		}
	}
	for id := range requested.All() {
		if _, isAttempted := d.resendResults.Load(id); isAttempted {
			continue
		}
		file, err := d.station.Resend(ctx, id, uint8(d.Config.LossTolerance))
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, piece.ErrQuotaExceeded) || errors.Is(err, stationstore.ErrPending):
			continue
		case err != nil:
			d.Logger.Warn("cannot send a requested file again", "file_id", id, "error", err)
		case file != nil:
			d.Logger.Info("accepted a requested file again", "path", file.Path, "file_id", file.ID)
		}
		d.resendResults.Store(id, err)
	}
}
