package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"courier/internal/base/store/delivery"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A batch has five rounds of fsyncs, each of which interrupts the runs of a hard disk. While other files are being
// assembled, a slow batch is therefore followed by a pause.
const (
	batchPauseFactor = 2
	minBatchPause    = 100 * time.Millisecond
	maxBatchPause    = 4 * time.Second
	// The shortest batch shows what the fsyncs cost. Any longer one on a quick disk was busy, and a pause would only delay acks.
	shortestBatchFactor = 20
	// A base that starts under load has only long batches, so the shortest fsync of the intents counts too.
	shortestSyncFactor = 250
	// maxQuickPause belongs to a batch of 50 ms or an fsync of 4 ms, which no hard disk reaches.
	maxQuickPause  = time.Second
	maxPausedFiles = 8192
	// A disk that verifies maxPausedBytes within a pause loses little to a batch, and its relays would all wait for the last.
	maxPausedBytes = 256 << 20
)

const (
	// partFileCount files take a quick disk longer than the fsyncs of a batch.
	partFileCount = 2048
	// A batch grows to about maxPartCount parts, because the hook and the files of known paths wait for its end.
	maxPartCount = 24
)

// runDeliverer delivers files as they become verified. Those that do so during one batch share the
// fsyncs of the next.
func (s *Store) runDeliverer() {
	for maxPause := maxBatchPause; ; {
		select {
		case <-s.lifetime.Done():
			return
		case <-s.deliveryRequests:
		}
		start := time.Now()
		if s.deliverVerified(maxPause <= maxQuickPause) {
			maxPause = min(maxPause, shortestBatchFactor*time.Since(start))
		}
		if syncTime := s.intentSyncTime; syncTime > 0 {
			maxPause = min(maxPause, shortestSyncFactor*syncTime)
		}
		if maxPause <= maxQuickPause {
			s.disk.MarkQuick()
		}
		s.waitForNextBatch(min(s.computeBatchPause(time.Since(start)), maxPause))
	}
}

// waitForNextBatch returns after pause, or once no assembly is running or an urgent file is verified.
func (s *Store) waitForNextBatch(pause time.Duration) {
	if pause < minBatchPause {
		return
	}
	defer s.deliveryRequests.Notify() // The loop consumes the requests.
	for end := time.Now().Add(pause); time.Now().Before(end) && s.mayBatchGrow(); {
		select {
		case <-s.lifetime.Done():
			return
		case <-s.deliveryRequests:
		case <-time.After(minBatchPause):
		}
	}
}

func (s *Store) mayBatchGrow() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.smallPool.workerCount+s.largePool.workerCount+int(s.groupCount.Load()) > 0 && len(s.filesByState[stateVerified]) < maxPausedFiles &&
		s.verifiedBytes < maxPausedBytes && !s.hasUrgentVerified
}

// deliverVerified reports whether it has renamed a file.
func (s *Store) deliverVerified(isDiskQuick bool) (hasRenamed bool) {
	minPartLength := math.MaxInt
	if isDiskQuick {
		minPartLength = partFileCount
	}
	minPartLength = cmp.Or(s.options.partFileCount, minPartLength)
	s.deliveries.LockTree()
	defer s.deliveries.UnlockTree()
	queue := s.listDeliverable(0)
	// Plans rely on the history, so none is made while it lacks a delivery.
	err := s.deliveries.LogRenamed()
	for fileCount := 0; err == nil && len(queue) > 0; {
		if err = s.layout.CheckMounted(s.fs); err != nil {
			break
		}
		s.clearGroupIntents()
		s.describeQueue(queue)
		s.deliveries.AdmitPinsBeside(queue)
		batch, waiting := s.deliveries.PlanBatch(queue)
		batch = s.deferPinned(batch)
		queue = waiting
		extension := &batchExtension{store: s, minPartLength: minPartLength, fileCount: fileCount + len(batch)}
		s.deliveries.PublishBatch(batch, minPartLength, extension.planParts, func(part []*delivery.Delivery) {
			hasRenamed = hasRenamed || slices.ContainsFunc(part, func(d *delivery.Delivery) bool { return d.Err == nil && d.NeedsRename() })
			queue = append(queue, s.finishBatch(part)...)
			err = s.deliveries.LogRenamed() // It includes the parts that it has failed to log.
			extension.hasLogError.Store(err != nil)
		})
		queue, fileCount = append(queue, extension.waiting...), extension.fileCount
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range queue {
		s.postponeDelivery(s.files[d.StagedID], err)
	}
	return hasRenamed && err == nil
}

// listDeliverable returns the verified files that it has not yet listed, except those on which a hold was placed during their assembly.
// Unless minCount is 0, it returns none if there are fewer, or if one is urgent.
func (s *Store) listDeliverable(minCount int) (queue []*delivery.Delivery) {
	s.mutex.Lock()
	var files []*stagedFile
	for _, file := range s.filesByState[stateVerified] {
		if !file.isListed {
			files = append(files, file)
		}
	}
	if len(files) < minCount || minCount > 0 && s.hasUrgentVerified {
		s.mutex.Unlock()
		return nil
	}
	s.hasUrgentVerified, s.verifiedBytes = false, 0
	s.mutex.Unlock()
	slices.SortFunc(files, func(a, b *stagedFile) int { return a.ID.Compare(b.ID) })
	settlement := s.deliveries.ReadSettlement() // after their assemblies, and without mutex, because it may wait
	deliveries := make([]delivery.Delivery, len(files))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, file := range files {
		if file.state != stateVerified {
			continue
		} else if err := s.checkHoldAt(file, &settlement); err != nil {
			s.stopDelivery(file, stateHeld, err)
		} else {
			deliveries[index] = delivery.Delivery{
				StagedID: file.ID, SourcePath: file.getDeliverable().Path, VerifiedStamp: file.verifiedStamp,
				IsAgain: file.secret.Again, HasReference: file.secret.Delta.HasReference(), IsAnsweredInquiry: file.isDuplicate, IsMember: file.isMember(),
			}
			queue, file.isListed = append(queue, &deliveries[index]), true
		}
	}
	return queue
}

// describeQueue discards the results of earlier plans.
func (s *Store) describeQueue(queue []*delivery.Delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range queue {
		d.Entry, d.Err = s.describeFile(s.files[d.StagedID])
	}
}

// deferPinned returns batch without the deliveries that must wait for the hook.
func (s *Store) deferPinned(batch []*delivery.Delivery) (remaining []*delivery.Delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range batch {
		if isBlocked, _ := s.deliveries.IsBlocked(d); isBlocked && d.Err == nil {
			file := s.files[d.StagedID]
			file.verifiedStamp, file.delivery = vfs.Stamp{}, d // The hook can take hours.
			s.setState(file, stateDeferred)
		} else {
			remaining = append(remaining, d)
		}
	}
	return remaining
}

// finishBatch returns the deliveries that need a new plan.
func (s *Store) finishBatch(batch []*delivery.Delivery) (outdated []*delivery.Delivery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range batch {
		switch {
		case d.Err == nil:
			s.markRenamed(d)
		case errors.Is(d.Err, delivery.ErrUndecided):
			file := s.files[d.StagedID]
			s.stopDelivery(file, stateHeld, d.Err)
			s.dependencies.wakeDependents(file) // The version that it waits for may be one of them.
		case d.CountAttempt():
			outdated = append(outdated, d)
		default:
			s.postponeDelivery(s.files[d.StagedID], d.Err)
		}
		s.needsCompaction = s.needsCompaction || s.intents[d.StagedID]
	}
	return outdated
}

// deliverer is the store as [delivery.Staging].
type deliverer struct{ *Store }

func (s deliverer) LogIntents(batch []*delivery.Delivery) {
	err := s.deliveries.SyncSources(batch, false) // an intent must not outlast its data file's name
	if err == nil {
		s.mutex.Lock()
		for _, d := range batch {
			d.Err = s.appendIntent(d)
		}
		s.mutex.Unlock()
		start := time.Now()
		if err = s.journal.Sync(); err == nil && slices.ContainsFunc(batch, func(d *delivery.Delivery) bool { return d.Err == nil }) {
			s.intentSyncTime = time.Since(start)
		}
	}
	for _, d := range batch {
		d.Err = cmp.Or(d.Err, err)
	}
}

// appendIntent first records the data blocks, if the assembly has synced them, so that a restart can
// complete the delivery. It requires mutex.
func (s *Store) appendIntent(d *delivery.Delivery) error {
	file := s.files[d.StagedID]
	dataPieces := slices.DeleteFunc(slices.Clone(file.Pieces), func(p *staging.Piece) bool { return p.Index >= file.K || file.isEncoded() })
	if err := s.journalBlocks(file, dataPieces, staging.BlockWritten); err != nil {
		return err
	}
	s.intents[file.ID] = true
	return appendIntentRecord(s.journal.Append, d)
}

// markRenamed records that a file must never be delivered again. It requires mutex.
func (s *Store) markRenamed(d *delivery.Delivery) {
	file := s.files[d.StagedID]
	file.delivery, file.err = d, nil
	s.setState(file, stateRenamed)
	file.getDeliverable().MayExist = !d.NeedsRename() || d.IsMember != file.isMember()
	delete(s.intents, file.ID)
	s.deliveries.MarkRenamed(d)
}

func (s deliverer) FinishLogging(batch []*delivery.Delivery, err error) {
	if err == nil {
		var ids []manifest.FileID
		for _, d := range batch {
			ids = append(ids, d.Entry.ID)
		}
		s.options.Observer.MarkDelivered(custody.NewIDSet(ids...))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var smallMembers []*stagedFile
	for _, d := range batch {
		file := s.files[d.StagedID]
		if file.err = err; err != nil {
			file.notifyChange()
		} else {
			s.setState(file, stateDelivered)
			s.dependencies.acknowledgeIfReplaced(file.ID, d.Entry.ID)
			s.dependencies.wakeDependents(file)
			if file.isMember() && file.isSmall() {
				smallMembers = append(smallMembers, file)
			} else {
				s.workers.Go(func() { s.removeDelivered(file) })
			}
		}
	}
	if s.wakeMarkers(); len(smallMembers) > 0 {
		s.workers.Go(func() { s.removeDelivered(smallMembers...) })
	}
	s.stateChanged.Broadcast()
}

func (s deliverer) ResumeDeferred(isUnpinned bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.filesByState[stateDeferred] {
		if isBlocked, _ := s.deliveries.IsBlocked(file.delivery); isUnpinned && !isBlocked {
			s.setState(file, stateVerified)
		}
		file.notifyChange()
	}
	s.stateChanged.Broadcast()
}

// removeDelivered runs beside the deliverer, because removing gigabytes of parity can take seconds.
func (s *Store) removeDelivered(files ...*stagedFile) {
	hasGrowingTree := !s.tree.IsAbsent(s.layout.JoinWorkPath(tree.GrowingDirectoryName))
	for _, file := range files {
		if d := file.delivery; d != nil {
			s.deliveries.RetirePrefixes(d, s.chains.noteDelivery(&d.Entry, hasGrowingTree))
		}
		if err := file.removePayloads(); err != nil {
			s.options.Logger.Warn("payload of a delivered file stays in staging until the next start", "file", file.ID, "error", err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range files {
		s.setState(file, stateRemoved)
	}
}

func (s *Store) describeFile(file *stagedFile) (history.Entry, error) {
	stationName, isKnown := s.options.GetStationName(file.ID.Station)
	if !isKnown {
		stationName = file.stationName
	}
	if stationName == "" {
		return history.Entry{}, fmt.Errorf("the certificate of station %s is unknown", file.ID.Station)
	}
	entry := history.NewEntry(file.Header, file.secret)
	entry.SettledAt, entry.StationName = s.options.Now(), stationName
	return entry, nil
}
