package base

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"courier/internal/api"
	"courier/internal/base/backlog"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/monitor/diagnosis"
	"courier/internal/node"
)

// Reports and filters diagnose each [backlog.Run] once, and open no record for it. journal/desk-view.md has the figures.

// maxUngroupedRecords is the size of a catalogue up to which a listing describes each file.
const maxUngroupedRecords = 32

// collectUnusualIDs returns the files whose state needs their entries.
func (l *undeliveredList) collectUnusualIDs() custody.IDSet {
	return l.view.CollectUnusualIDs().Union(l.settled).Union(l.acked).Union(custody.NewIDSet(slices.Collect(maps.Keys(l.isLost))...))
}

// iterateRuns iterates, in no particular order, over the files of l, whose filter may select only a station.
func (l *undeliveredList) iterateRuns(limits backlog.RunLimits) iter.Seq[undeliveredFile] {
	return func(yield func(undeliveredFile) bool) {
		unusual := l.collectUnusualIDs()
		for _, file := range append(l.listOrdinary(unusual), l.special...) {
			if !yield(file) {
				return
			}
		}
		for file := range l.iterateUsualRuns(unusual, limits) {
			if !yield(file) {
				return
			}
		}
	}
}

func (l *undeliveredList) iterateUsualRuns(unusual custody.IDSet, limits backlog.RunLimits) iter.Seq[undeliveredFile] {
	return func(yield func(undeliveredFile) bool) {
		for run := range l.view.IterateRuns(l.omitted.Union(unusual), limits) {
			if !yield(undeliveredFile{Entry: &run.Entry, state: fleet.FileAccepted, isInCatalogue: true, run: run}) {
				return
			}
		}
	}
}

// getDiagnosisLimits ends a run wherever the diagnosis may change: at a file that can have pieces of its own, and with the progress.
func (s *Service) getDiagnosisLimits(baseFreeBytes int64, latest *deliveryForecast) backlog.RunLimits {
	var builder custody.IDSetBuilder
	s.Node.WithState(func(state *node.State) {
		for chunk := range state.Ledger.HeldChunks() {
			builder.AddRange(chunk.FileID(0), custody.ChunkSize)
		}
	})
	held := builder.Build()
	return backlog.RunLimits{BaseFreeBytes: baseFreeBytes, CountAlike: func(id manifest.FileID) int {
		if isHeld, count := held.FindRun(id); !isHeld {
			return min(count, latest.progress.CountAlike(id))
		}
		return 1
	}}
}

// ScanPendingFiles implements [role.Service]. It includes the files of which the base has no piece.
func (s *Service) ScanPendingFiles(visit func(diagnosis.File, diagnosis.Result)) {
	baseFreeBytes, latest, list := s.GetBaseFreeBytes(), s.outlook.Load(), s.readUndelivered(noFilter)
	limits := s.getDiagnosisLimits(baseFreeBytes, latest)
	limits.Now = fleet.ConvertTime(s.Clock.Now())
	_ = s.scanInBatches(list.iterateRuns(limits), func(state *node.State, undelivered undeliveredFile) {
		id, settled := undelivered.ID, state.Ledger.Settled()
		isSettled := state.Ledger.Delivered().Contains(id) || settled.Contains(id) && !settled.Contains(manifest.MarkUnusable(id))
		if undelivered.isPending() && undelivered.isVersion() && !isSettled {
			file, result := list.findCarrier(state, undelivered, baseFreeBytes)
			file.ID, file.SizeBytes, file.AcceptedAt, file.MemberCount = id, undelivered.SizeBytes, undelivered.AcceptedAt, 1
			if run := undelivered.run; run != nil {
				file.SizeBytes, file.MemberCount = run.TotalBytes, run.FileCount
			}
			_, file.IsStalled = latest.findStall(id)
			visit(file, result)
		}
	}, func() error { return nil })
}

// omitUnselectedRuns keeps a listing from opening the records in which no file has the state, the reason or the stall of query.
func (s *Service) omitUnselectedRuns(ctx context.Context, l *undeliveredList, query api.FileQuery) error {
	if query.IDs != nil {
		l.omitted = l.omitted.Union(l.view.CollectOrdinaryIDs().Subtract(*query.IDs))
	}
	if !query.CountsOn.IsZero() {
		l.omitOtherDays(query.CountsOn)
	}
	if query.State == "" && query.ReasonCode == "" && !query.IsStalled && !query.IsMarker {
		return nil
	}
	unusual := l.collectUnusualIDs()
	if query.IsMarker || query.State != "" && query.State != fleet.FileAccepted && query.State != fleet.FileProtected {
		l.omitted = l.omitted.Union(l.view.CollectOrdinaryIDs().Subtract(unusual))
		return nil
	}
	var unselected custody.IDSetBuilder
	baseFreeBytes, latest := s.GetBaseFreeBytes(), s.outlook.Load()
	err := s.scanInBatches(l.iterateUsualRuns(unusual, s.getDiagnosisLimits(baseFreeBytes, latest)), func(state *node.State, file undeliveredFile) {
		_, isStalled := latest.findStall(file.ID)
		isSelected := isStalled || !query.IsStalled
		if isSelected {
			_, result := l.findCarrier(state, file, baseFreeBytes)
			isSelected = result.Matches(query)
		}
		if !isSelected {
			unselected.AddRange(file.ID, file.run.FileCount)
		}
	}, ctx.Err)
	l.omitted = l.omitted.Union(unselected.Build())
	return err
}

// omitOtherDays applies [api.FileQuery.CountsOn] to the runs.
func (l *undeliveredList) omitOtherDays(start time.Time) {
	var others custody.IDSetBuilder
	for file := range l.iterateUsualRuns(l.collectUnusualIDs(), backlog.RunLimits{IgnoresBundles: true}) {
		if !(api.File{AcceptedAt: file.AcceptedAt.UTC(), ModifiedAt: file.ModTime.UTC()}).CountsOnOtherDay(start) {
			others.AddRange(file.ID, file.run.FileCount)
		}
	}
	l.omitted = l.omitted.Union(others.Build())
}

// selectFiles returns the files of l that a listing for query must describe, of which some may be runs.
func (s *Service) selectFiles(l *undeliveredList, query api.FileQuery) iter.Seq[undeliveredFile] {
	if query.Grouping == api.GroupNothing || s.backlog.CountRecords() <= maxUngroupedRecords {
		return l.iterateAll
	}
	if query.Grouping == api.GroupByAcceptance {
		limits := s.getDiagnosisLimits(s.GetBaseFreeBytes(), s.outlook.Load())
		limits.Now = fleet.ConvertTime(s.Clock.Now())
		return l.iterateRuns(limits)
	}
	return func(yield func(undeliveredFile) bool) {
		hasExample := map[[3]fleet.Time]bool{} // The reason of a day names its first file.
		for file := range l.iterateRuns(backlog.RunLimits{IgnoresBundles: true}) {
			const day = 24 * 3600
			if dates := [3]fleet.Time{file.AcceptedAt / day, file.ModTime / day, (file.ModTime - 3600) / day}; file.run != nil && !hasExample[dates] {
				hasExample[dates], file.Path = true, l.view.ReadPath(file.run)
			}
			if !yield(file) {
				return
			}
		}
	}
}
