package base

import (
	"context"
	"path/filepath"
	"time"

	"courier/internal/api"
	"courier/internal/base/arrival"
	"courier/internal/base/progress"
	"courier/internal/base/sample"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
	"courier/internal/role"
)

const (
	// observationInterval separates the observations during a lasting contact.
	observationInterval = time.Minute
	// observationPauseFactor keeps the observation of a large backlog to 5% of one core.
	observationPauseFactor = 20
	// maxObservationPause limits the effect of an observation during which the process was paused.
	maxObservationPause = 5 * time.Minute
	// progressSaveInterval bounds the observations that a power loss discards.
	progressSaveInterval = 10 * time.Minute

	// A file is stalled after stallLatencyFactor times the 90th percentile of the recent latencies
	// without progress, within these limits.
	stallLatencyFactor = 2
	minStallTimeout    = 3 * 24 * time.Hour
	maxStallTimeout    = 14 * 24 * time.Hour
)

// deliveryForecast is what the base concluded about the pending files after its last contact. It is immutable.
type deliveryForecast struct {
	progress *progress.Tracker
	recent   recentDeliveries
}

func (o *deliveryForecast) findStall(id manifest.FileID) (since fleet.Time, isStalled bool) {
	return o.progress.FindStall(id, min(max(stallLatencyFactor*o.recent.slowLatency, minStallTimeout), maxStallTimeout))
}

// addOutlook sets either the stall or the expected arrival of file, which already has its reason.
// Earlier latencies say nothing about a file that waits for a repair or an operator.
func (s *Service) addOutlook(file *api.File, pending undeliveredFile) {
	latest := s.outlook.Load()
	if since, isStalled := latest.findStall(pending.ID); isStalled {
		file.StalledSince = since.UTC()
		return
	}
	if file.ReasonCode != api.ReasonAtStation && file.ReasonCode != api.ReasonInTransit {
		return
	}
	subject := arrival.File{Station: pending.ID.Station, AcceptedAt: pending.AcceptedAt, Priority: pending.Priority}
	if estimate, isKnown := latest.recent.arrivals.EstimateArrival(fleet.ConvertTime(s.Clock.Now()), subject); isKnown {
		file.Arrival = &api.Arrival{EarliestAt: estimate.Earliest.UTC(), ExpectedAt: estimate.Median.UTC(), LatestAt: estimate.Latest.UTC()}
	}
}

func (s *Service) locateProgress() string {
	return filepath.Join(s.Directory, role.StoreDirectoryName, "progress")
}

func (s *Service) loadOutlook() {
	tracker, err := progress.Load(s.FS, s.locateProgress())
	if err != nil {
		s.Logger.Warn("the waiting times of pending files start again", "error", err)
	}
	s.outlook.Store(&deliveryForecast{progress: tracker})
}

// FinishContact implements [role.Service].
func (s *Service) FinishContact() { s.contactEnded.Notify() }

// observeContacts updates s.outlook after each contact, and periodically during one, until ctx ends.
func (s *Service) observeContacts(ctx context.Context) {
	saved, savedAt := s.outlook.Load().progress, time.Time{}
	saveProgress := func() {
		tracker := s.outlook.Load().progress
		if tracker == saved || tracker.CountFiles()+saved.CountFiles() == 0 {
			return
		}
		if err := tracker.Save(s.FS, s.locateProgress()); err != nil {
			s.Logger.Warn("cannot save the waiting times of pending files", "error", err)
		}
		saved, savedAt = tracker, time.Now()
	}
	defer saveProgress()
	_, samples := s.listPendingFiles()
	s.outlook.Store(&deliveryForecast{progress: saved, recent: s.readRecentDeliveries(ctx, samples)})
	for s.waitForContact(ctx) {
		start := time.Now()
		s.adoptForgottenAcks()
		s.updateOutlook(ctx)
		s.refreshStandingPatterns()
		s.renewResendRequests()
		s.withdrawConfirmationQueries()
		s.archiveResentFiles()
		s.maintainChains()
		pause := time.After(min(observationPauseFactor*time.Since(start), maxObservationPause))
		if time.Since(savedAt) >= progressSaveInterval {
			saveProgress()
		}
		select {
		case <-ctx.Done():
		case <-pause:
		}
	}
}

// waitForContact returns true when a contact has ended or has lasted, and false when ctx ends.
func (s *Service) waitForContact(ctx context.Context) (isConnected bool) {
	for !isConnected {
		select {
		case <-ctx.Done():
			return false
		case <-s.contactEnded:
			return true
		case <-time.After(observationInterval):
			s.Node.WithState(func(state *node.State) { isConnected = state.Scheduler.HasContacts() })
		}
	}
	return true
}

// listPendingFiles returns the pending files in the forms that the two parts of an outlook need.
func (s *Service) listPendingFiles() (_ []progress.File, runs []sample.PendingRun) {
	var files progress.FileList
	s.ScanPendingFiles(func(file diagnosis.File, result diagnosis.Result) {
		level := result.BasePieceCount + min(result.DistinctPieceCount, int(file.K))
		files.AddFile(progress.File{ID: file.ID, FollowerCount: uint32(file.MemberCount - 1), Level: uint16(level), IsInTransit: result.Reason == api.ReasonInTransit})
		runs = append(runs, sample.PendingRun{First: file.ID, FileCount: file.MemberCount, AcceptedAt: file.AcceptedAt, Priority: file.Priority})
	})
	return files.Files, runs
}

func (s *Service) updateOutlook(ctx context.Context) {
	files, samples := s.listPendingFiles()
	var now fleet.Time
	stations := map[fleet.NodeID]progress.Station{}
	s.Node.WithState(func(state *node.State) {
		now = state.Now()
		for id, profile := range state.Ledger.Profiles() {
			if profile.Role == fleet.RoleStation {
				stations[id] = progress.Station{Report: profile, DeliveredCount: state.Ledger.Delivered().SelectStation(id).SelectFiles().Len()}
			}
		}
	})
	s.outlook.Store(&deliveryForecast{progress: s.outlook.Load().progress.ObserveContact(now, files, stations), recent: s.readRecentDeliveries(ctx, samples)})
}
