// Package station is the service of a node that accepts files. Its subpackages are its storage and
// its watched directories.
package station

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/node/lineage"
	"courier/internal/role"
	"courier/internal/station/store"
	"courier/internal/station/store/backlog"
	"courier/internal/station/watch"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// Service implements [role.Service] for a station.
type Service struct {
	role.Core
	store          *store.Station
	sourceFS       *watch.TimeoutFS
	burstSlots     *semaphore.Weighted
	watchers       []*watch.Watcher
	removals       watch.Removals
	publisher      cataloguePublisher
	refusals       refusalTable
	gaps           gapCache
	memberDays     memberDays
	memberKeys     memberKeys
	overtaken      overtakenExpiries
	review         deltaReview
	preparation    preparation
	sends          sendActivity
	rejected       rejectedPayloads
	unacknowledged unacknowledgedFiles
	stalls         stallTracker
	exporter       exporter
	// resendResults maps each file that the base asks for again to the error of its resend, or nil.
	resendResults sync.Map
	// resendRetries has an entry for each error in resendResults. Only resendRequestedFiles uses it.
	resendRetries map[manifest.FileID]resendRetry
	// expiredAtResend is the store's total at the last call of resendRequestedFiles.
	expiredAtResend history.Total
	// queryMatches has the files of each open query, by its sealed selector. resolveQueries replaces the immutable map.
	queryMatches atomic.Pointer[map[string]custody.IDSet]
	// unknownFileCount is the length of the last result of listUnknownFiles.
	unknownFileCount atomic.Int64
	// exemptReportEnd is the uptime until which a watched file counts as one that will never be archived.
	exemptReportEnd atomic.Int64
}

// Initialize creates the empty store in a node directory, and leaves an existing one unchanged.
// isNewNode states that no machine has run under the station's name, so that it has lost no files.
func Initialize(fileSystem vfs.FS, directory string, isNewNode bool) error {
	directory = role.LocateStore(directory, fleet.RoleStation)
	if exists, err := store.Exists(fileSystem, directory); exists || err != nil {
		return err
	}
	if !isNewNode {
		if err := errors.Join(vfs.MkdirAllSynced(fileSystem, directory, 0o700), lineage.CreateRestored(fileSystem, directory)); err != nil {
			return err
		}
	}
	return store.Initialize(fileSystem, directory)
}

// Open restores a station from its node directory.
func Open(options role.Options) (*Service, error) {
	s := &Service{Core: role.Core{Options: options}, resendRetries: map[manifest.FileID]resendRetry{}, sourceFS: watch.NewTimeoutFS(options.FS)}
	s.burstSlots = semaphore.NewWeighted(countBurstSlots())
	s.queryMatches.Store(&map[string]custody.IDSet{})
	s.memberDays.lock = semaphore.NewWeighted(1)
	if err := s.OpenNode(s.openStore, role.LocateStore(s.Directory, fleet.RoleStation)); err != nil {
		return nil, err
	}
	if own := s.Node.Lineage.GetState(); !own.RestoredAt.IsZero() {
		runs := &custody.RestoredRuns{RestoredAt: fleet.ConvertTime(own.RestoredAt), Epochs: own.Epochs}
		s.Node.WithState(func(state *node.State) { state.Ledger.Publish(runs) })
	}
	s.RequireArchival = s.store.RequireArchival
	s.loadRefusals()
	s.restoreExpiries()
	s.loadMemberKeys()
	s.updateBundling(context.Background())
	if err := s.createWatchers(); err != nil {
		return nil, errors.Join(err, s.Node.Close())
	}
	return s, nil
}

func (s *Service) openStore(self *node.Node) (_ piece.Store, err error) {
	s.publisher.Observer = self
	s.store, err = store.Open(store.Options{
		FS: s.FS, SourceFS: s.sourceFS, Directory: role.LocateStore(s.Directory, fleet.RoleStation), Logger: s.Logger, Now: s.Clock.Now,
		Self: s.Identity.ID, Epoch: self.Epoch, Signer: s.Identity, BaseKey: s.Identity.BasePublicKey, Observer: &s.publisher,
		IsDelivered: func(id manifest.FileID) (isDelivered bool) {
			self.WithState(func(state *node.State) { isDelivered = state.Ledger.Delivered().Contains(id) })
			return isDelivered
		},
		CompareRuns: func(a, b fleet.Epoch) (order int) {
			self.WithState(func(state *node.State) { order = state.Ledger.CompareRuns(s.Identity.ID, a, b) })
			return order
		},
		GetSettlement: func() (settlement backlog.Settlement) {
			self.WithState(func(state *node.State) {
				settlement = backlog.Settlement{Settled: state.Ledger.Settled(), Delivered: state.Ledger.Delivered()}
			})
			return settlement
		},
		HasExpiry: func(id manifest.FileID) (hasExpiry bool) {
			self.WithState(func(state *node.State) { hasExpiry = state.Ledger.HasExpiry(id) })
			return hasExpiry
		},
		GetBasisReport: func() (report custody.BasisReport) {
			self.WithState(func(state *node.State) { report = state.Ledger.GetBasisReport(s.Identity.ID) })
			return report
		},
		IsResendRequested:     func(id manifest.FileID) bool { return self.IsResendRequested(id) || s.mayMatchQuery(self, id) },
		GetArchival:           func() custody.Archival { return collectArchival(self) },
		IsUnoffered:           self.IsUnoffered,
		GetRecodingConditions: s.getRecodingConditions,

		IsRestored:    self.WasRestored(),
		QuotaBytes:    int64(s.Config.Quota),
		ReserveBytes:  int64(s.Config.MinFreeSpace),
		MaxFileBytes:  int64(s.Config.MaxFileBytes),
		MinPieceBytes: int64(s.Config.MinPieceBytes),
	})
	return offerReporter{s.store, self}, err
}

// RegisterEndpoints implements [role.Service].
func (s *Service) RegisterEndpoints(server *api.Server) {
	s.Core.RegisterEndpoints(server)
	api.AnnounceSendEndpoint.Handle(server, s.announceSend)
	api.SendMarkerEndpoint.Handle(server, s.acceptMarker)
	api.ScanEndpoint.Handle(server, s.ScanWatches)
	api.RecoverabilityEndpoint.HandleStream(server, s.ListRecoverability)
	api.ReissueEndpoint.Handle(server, s.ReissueRevoked)
}

// Run watches directories, reports to the base and serves its requests until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, watcher := range s.watchers {
		group.Go(func() { watcher.Run(ctx) })
	}
	group.Go(func() { s.recoverUnwatched(ctx) })
	group.Go(func() { s.store.Deferrals().LoadEntries(ctx, s.store.Finder) })
	group.Go(func() { s.publishExpeditedFiles(ctx) })
	context.AfterFunc(ctx, s.sourceFS.StopWaiting)
	group.Go(func() { repeatEverySecond(ctx, func() { s.checkRefusedSources(ctx) }) })
	group.Go(func() { s.runBundling(ctx) })
	group.Go(func() { s.runExports(ctx) })
	group.Go(func() { s.store.RunImprovements(ctx) })
	group.Go(func() { s.runPrecedence(ctx) })
	group.Go(func() { s.runDeltaReviews(ctx) })
	group.Go(func() { s.runStallReviews(ctx) })
	group.Go(func() { repeatEverySecond(ctx, func() { s.attemptResends(ctx) }) })
	group.Go(func() { repeatEverySecond(ctx, func() { s.retryRefusedFiles(ctx) }) })
	group.Go(func() { repeatEverySecond(ctx, func() { s.replaceForeignPayloads(ctx) }) })
	repeatEverySecond(ctx, func() {
		s.publishCatalogue(ctx)
		_, _ = s.listMemberDays(ctx) // A contact must not wait for this. publishExceptions handles an error.
		s.publishExceptions(ctx)
		s.saveRefusals()
	})
	s.saveRefusals()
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
