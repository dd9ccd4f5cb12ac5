package base

import (
	"context"
	"time"

	"courier/internal/api"
	"courier/internal/base/arrival"
	"courier/internal/base/sample"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/node"
)

// recentDeliveries summarizes the delivered files that were accepted within [arrival.Window].
type recentDeliveries struct {
	// slowLatency is the 90th percentile of the time from acceptance to delivery.
	slowLatency time.Duration
	// writtenBytes is the size of the files that were written within [sample.WriteWindow].
	writtenBytes int64
	latencies    map[fleet.NodeID]sample.Latency
	arrivals     arrival.Model
}

// readSample returns the current sample of the recent deliveries.
func (s *Service) readSample(ctx context.Context) sample.Snapshot {
	snapshot, err := s.sampler.Update(ctx, s.history, s.Clock.Now())
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot read all recent deliveries", "error", err)
	}
	return snapshot
}

func (s *Service) readRecentDeliveries(ctx context.Context, pending []sample.PendingRun) recentDeliveries {
	snapshot := s.readSample(ctx)
	recent := recentDeliveries{writtenBytes: snapshot.WrittenBytes}
	recent.latencies, recent.slowLatency = snapshot.MeasureLatencies()
	var visits []custody.Visit
	s.Node.WithState(func(state *node.State) { visits = append(visits, state.Scheduler.Visits()...) })
	recent.arrivals = arrival.FitModel(fleet.ConvertTime(s.Clock.Now()), snapshot.JoinPending(pending), visits)
	return recent
}

// addDiskWarning gives notice before the deliveries fill the output disk, which the quota does not
// cover. A disk that is at most half full is exempt, because an uplink evidently empties it.
func (s *Service) addDiskWarning(status *api.Status) {
	space, err := s.FS.GetSpace(BuildLayout(s.Directory, s.Config).OutputDirectory)
	space.FreeBytes += s.store.GetSpareBytes()
	writtenBytes := s.outlook.Load().recent.writtenBytes
	if err == nil && space.FreeBytes < min(writtenBytes, space.TotalBytes/2) {
		status.AddWarning("disk_low", "the output disk has %s free, and the deliveries of the last %s took %s",
			display.FormatBytes(space.FreeBytes), display.FormatDuration(sample.WriteWindow), display.FormatBytes(writtenBytes))
	}
}

// listSampledDeliveries stands in for a scan of a large history under [api.GroupByAcceptance].
func (s *Service) listSampledDeliveries(ctx context.Context, emit func(api.File) error) error {
	for file, weight := range s.readSample(ctx).All {
		err := emit(api.File{
			State: fleet.FileDelivered, AcceptedAt: file.AcceptedAt.UTC(), DeliveredAt: file.DeliveredAt.UTC(),
			SizeBytes: file.SizeBytes * int64(weight), OtherFileCount: weight - 1,
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
