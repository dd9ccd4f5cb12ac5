package base

import (
	"context"
	"math"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/base/arrival"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// minTimeUntilFull is the notice that the warning disk_low gives.
const minTimeUntilFull = 3 * 24 * time.Hour

// recentDeliveries summarizes the delivered files that were accepted within [arrival.Window].
type recentDeliveries struct {
	// slowLatency is the 90th percentile of the time from acceptance to delivery.
	slowLatency time.Duration
	// writtenBytes is the size of the files that were written within minTimeUntilFull.
	writtenBytes int64
	arrivals     arrival.Model
}

// maxSampleSize bounds the memory of an arrival model.
const maxSampleSize = 500_000

// An arrivalSample has the same fraction of the pending and of the delivered files.
type arrivalSample struct {
	files  []arrival.File
	stride uint32
}

func (s *Service) newArrivalSample() *arrivalSample {
	fileCount := s.backlog.GetView(0).CollectOrdinaryIDs().Len() + int64(s.history.CountCandidates(history.Filter{Since: s.Clock.Now().Add(-arrival.Window)}))
	return &arrivalSample{stride: uint32(fileCount/maxSampleSize + 1)}
}

// addFile reports whether id belongs to the sample. It scatters the IDs, because instruments write in a fixed rotation.
func (s *arrivalSample) addFile(id manifest.FileID, file arrival.File) bool {
	const goldenRatio = 0x9e3779b9
	isSampled := id.Sequence*goldenRatio <= math.MaxUint32/s.stride
	if isSampled {
		s.files = append(s.files, file)
	}
	return isSampled
}

// readRecentDeliveries adds the delivered files to sample, which has the pending ones.
func (s *Service) readRecentDeliveries(ctx context.Context, sample *arrivalSample) (recent recentDeliveries) {
	now := s.Clock.Now()
	filter := history.Filter{Since: now.Add(-arrival.Window), SkipsVersionLookup: true}
	var latencies []time.Duration
	err := s.history.Scan(ctx, filter, func(entry *history.Entry) error {
		if sample.addFile(entry.ID, arrival.File{Station: entry.ID.Station, AcceptedAt: entry.AcceptedAt, DeliveredAt: entry.SettledAt, Priority: entry.Priority}) {
			latencies = append(latencies, entry.SettledAt.UTC().Sub(entry.AcceptedAt.UTC()))
		}
		if entry.Outcome != history.Duplicate && now.Sub(entry.SettledAt.UTC()) < minTimeUntilFull {
			recent.writtenBytes += entry.SizeBytes
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot read all recent deliveries", "error", err)
	}
	if len(latencies) > 0 {
		slices.Sort(latencies)
		recent.slowLatency = latencies[len(latencies)*9/10]
	}
	var visits []custody.Visit
	s.Node.WithState(func(state *node.State) { visits = slices.Clone(state.Scheduler.Visits()) })
	recent.arrivals = arrival.FitModel(fleet.ConvertTime(now), sample.files, visits)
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
			display.FormatBytes(space.FreeBytes), display.FormatDuration(minTimeUntilFull), display.FormatBytes(writtenBytes))
	}
}
