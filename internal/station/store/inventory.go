package store

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/station/spool"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// loss is why a source cannot be read.
type loss struct {
	reason      string
	isPermanent bool // false if reading may succeed later
	// isUnsalvageable is set if the payload has failed its hash.
	isUnsalvageable bool
	// isDeleted is set if the spool directory lacked the file at the start.
	isDeleted bool
}

// newestSources has the source of each path that has the highest version.
type newestSources map[string]*source

// addSources lets a later copy of the same version replace an earlier one, unless only that is a replacement.
func (n newestSources) addSources(sources []*source) {
	for _, src := range sources {
		newest := n[src.secret.Path]
		if newest == nil || newest.secret.Version <= src.secret.Version && newest.secret.Replaces != src.ID {
			n[src.secret.Path] = src
		}
	}
}

// inventoryTotals sums the sources.
type inventoryTotals struct {
	fileCount, incrementCount, replacementCount int
	resendCount                                 int
	resendBytes                                 int64
	pendingBytes, retainedBytes, savedBytes     int64
}

// countSource adds src if sign is 1, and subtracts it if sign is -1.
func (t *inventoryTotals) countSource(src *source, sign int) {
	if !src.isUnsettled() {
		t.retainedBytes += int64(sign) * src.SizeBytes
		return
	}
	t.pendingBytes += int64(sign) * src.SizeBytes
	if !src.isVersion() {
		t.incrementCount += sign
		return
	}
	t.fileCount += sign
	if src.secret.ResendOf != (manifest.FileID{}) {
		t.resendCount += sign
		t.resendBytes += int64(sign) * src.SizeBytes
	}
	t.savedBytes += int64(sign) * src.describeFile().SavedBytes
	if src.isReplacement() {
		t.replacementCount += sign
	}
}

// addSpool registers a durable spool file. Its sources replace earlier copies of the same files.
// The caller holds s.mutex, and adds them to s.newestSources.
func (s *Station) addSpool(file *spoolFile) {
	if len(file.sources) == 0 {
		s.obsoleteSpools = append(s.obsoleteSpools, file.name)
		return
	}
	s.spools[file.name] = file
	for _, src := range file.sources {
		s.addSource(src)
	}
}

func (s *Station) addSource(src *source) {
	previous := s.sources.Get(src.ID)
	switch carrier := s.findSource(src.getFileID()); {
	case previous != nil:
		src.sourceState = previous.sourceState
		s.removeSource(previous)
	case src.status == statusRetained || src.isPrefix():
		src.status = statusRetained
	case carrier == nil:
		s.intake.AddBytes(src.AcceptedAt, src.SizeBytes, src.Priority)
	case !src.isReplacement() && carrier.ID.IsImprovement(): // It needs no expiry, because no peer has it.
		src.status = statusRetained
	case !src.isReplacement():
		src.status = statusObsolete
	case carrier.status == statusPending:
		s.setStatus(carrier, statusObsolete)
		if src.ID.IsImprovement() {
			s.setStatus(carrier, statusRetained)
		}
	default:
		s.setStatus(carrier, statusRetained)
	}
	s.sources.Set(src.ID, src)
	s.directoryCounts.countPath(src.secret.Path, 1)
	if s.sourcesByPath != nil {
		s.sourcesByPath[src.secret.Path] = append(s.sourcesByPath[src.secret.Path], src)
	}
	s.deltas.addSource(src)
	s.totals.countSource(src, 1)
	s.indexLoss(src)
	switch wasOffered := previous != nil && previous.isOffered(); {
	case wasOffered && !src.isOffered():
		s.options.Observer.RemoveSource(src.ID)
	case !wasOffered && src.isOffered():
		s.offerPayload(src.Header)
	}
}

// setStatus gives src a status other than statusPending. The caller holds s.mutex.
func (s *Station) setStatus(src *source, status sourceStatus) {
	if src.isOffered() && (status == statusObsolete || s.awaitsExpiry(src)) { // the observer knows which sources are settled
		s.options.Observer.RemoveSource(src.ID)
	}
	s.totals.countSource(src, -1)
	src.status = status
	s.totals.countSource(src, 1)
	s.deltas.sources[src.ID] = src
	s.deltas.revision++
	if !src.isListed() && s.newestSources[src.secret.Path] == src {
		delete(s.newestSources, src.secret.Path)
	}
}

// indexLoss follows a change of one of the losses of src. The caller holds s.mutex.
func (s *Station) indexLoss(src *source) {
	s.deltas.revision++
	if src.getLoss() == nil {
		delete(s.lostSources, src.ID)
	} else {
		s.lostSources[src.ID] = src
	}
}

// removeSource reverses addSource. The caller holds s.mutex.
func (s *Station) removeSource(src *source) {
	s.sources.Delete(src.ID)
	s.directoryCounts.countPath(src.secret.Path, -1)
	s.deltas.removeSource(src)
	delete(s.lostSources, src.ID)
	if s.newestSources[src.secret.Path] == src {
		delete(s.newestSources, src.secret.Path)
	}
	s.totals.countSource(src, -1)
	s.index.AddObsolete(1)
	file := src.spool
	file.sources = slices.DeleteFunc(file.sources, func(other *source) bool { return other == src })
	if len(file.sources) > 0 {
		s.shrunkSpools[file.name] = file
		return
	}
	delete(s.spools, file.name)
	delete(s.shrunkSpools, file.name)
	s.obsoleteSpools = append(s.obsoleteSpools, file.name)
}

// getSource returns the readable source of id.
func (s *Station) getSource(id manifest.FileID) (*source, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if src := s.sources.Get(id); src != nil && src.loss == nil {
		return src, nil
	}
	return nil, fmt.Errorf("source of file %s: %w", id, piece.ErrNotFound)
}

// GetManifest implements [piece.Source]. It adds [manifest.Secret.HasSuccessor] to the stored manifest.
func (s *Station) GetManifest(id manifest.FileID) (*manifest.Manifest, error) {
	if id.IsBundle() {
		return s.backlog.GetManifest(id)
	} else if id.IsExport() {
		return s.exports.GetManifest(id)
	}
	src, err := s.getSource(id)
	if err != nil {
		return nil, err
	}
	if !s.markOffered(id) {
		return nil, fmt.Errorf("file %s has a better payload: %w", id, piece.ErrNotFound)
	}
	secret := src.secret
	secret.HasSuccessor = false // See markSharedPayload.
	if secret.Delta == nil {
		s.mutex.Lock()
		successor := s.deltas.successors[src.getFileID()]
		secret.HasSuccessor = successor != nil && successor.secret.Delta.IsChained || s.deltas.claimedTips[src.getFileID()] && id.Epoch == s.epoch && !src.wasOfferedAlone
		src.wasOfferedAlone = src.wasOfferedAlone || !secret.HasSuccessor
		s.mutex.Unlock()
	}
	if s.omitCorrection(&secret) || secret.HasSuccessor {
		return manifest.Seal(src.Header, secret, s.options.BaseKey, s.options.Signer)
	}
	return s.getStoredManifest(src)
}

func (s *Station) getStoredManifest(src *source) (*manifest.Manifest, error) {
	if src.cachedManifest != nil {
		return src.cachedManifest, nil
	}
	if src.manifestBytes == 0 { // It was a member, or see resendInPlace.
		secret := src.secret
		secret.HasSuccessor = false
		return manifest.Seal(src.Header, secret, s.options.BaseKey, s.options.Signer)
	}
	reader, err := s.openSource(src.ID)
	if err != nil {
		return nil, err
	}
	defer reader.content.Close()
	return reader.readManifest()
}

// RemoveSettled implements [piece.Store]. After a crash, the files of the last call may be pending
// again until the next.
func (s *Station) RemoveSettled(isSettled func(manifest.FileID) bool) error {
	return s.removeSettledAmong(s.sources.All, isSettled)
}

// RemoveNewlySettled is [Station.RemoveSettled] for a caller that knows which files have been settled since its last
// successful call. It visits no other file that is on its way.
func (s *Station) RemoveNewlySettled(files custody.IDSet, isSettled func(manifest.FileID) bool) error {
	files = files.SelectStation(s.options.Self)
	return s.removeSettledAmong(func(yield func(manifest.FileID, *source) bool) {
		if files.Len() >= int64(s.sources.Len()) {
			s.sources.All(yield)
			return
		}
		// A source that is not offered may have been settled before, or change its outcome.
		candidates := maps.Clone(s.lostSources)
		for id, src := range s.deltas.sources {
			if src.status != statusRetained {
				candidates[id] = src
			}
		}
		for id := range files.All() {
			if src := s.sources.Get(id); src != nil {
				candidates[id] = src
			}
		}
		maps.All(candidates)(yield)
	}, isSettled)
}

// removeSettledAmong iterates over candidates with s.mutex held.
func (s *Station) removeSettledAmong(candidates iter.Seq2[manifest.FileID, *source], isSettled func(manifest.FileID) bool) error {
	s.settlingMutex.Lock()
	defer s.settlingMutex.Unlock()
	memberErr := s.settleMembers(isSettled) // first, because it may add sources
	var settled []*source
	s.mutex.Lock()
	if len(s.copies.versions)+len(s.copies.dropped) > 0 { // Some may have been archived.
		s.deltas.revision++
	}
	if s.deltas.awaitsExpiry {
		s.deltas.revision++
	}
	for id, src := range candidates {
		if src.status != statusRetained && isSettled(id) {
			settled = append(settled, src)
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(settled, func(a, b *source) int { return a.ID.Compare(b.ID) })

	var settledIDs []manifest.FileID
	for _, src := range settled {
		if err := s.settleSource(src); err != nil {
			return fmt.Errorf("record settled file %s: %w", src.ID, err)
		}
		settledIDs = append(settledIDs, src.ID)
	}
	s.producer.RemovePayloads(settledIDs)
	s.collectLayers()
	err := errors.Join(memberErr, s.removeObsoleteSpools())
	if slices.ContainsFunc(settled, func(src *source) bool {
		return !s.options.IsDelivered(src.ID) && (!s.options.HasExpiry(src.ID) || src.isInquiry())
	}) {
		err = errors.Join(err, s.history.Sync()) // It is the only record of a deferred expiry, and of who expired an inquiry.
	}
	return err
}

// settleSource processes the ack or the expiry of src.
func (s *Station) settleSource(src *source) error {
	entry := src.describeFile().Entry
	entry.SettledAt, entry.Outcome = fleet.ConvertTime(s.options.Now()), history.Expired
	if s.options.IsDelivered(src.ID) || s.options.IsDelivered(entry.ID) {
		entry.Outcome = history.Delivered
	}
	isMarked := entry.Outcome == history.Expired && src.secret.Delta != nil && s.options.HasExpiry(manifest.MarkUnusable(src.ID))
	s.mutex.Lock()
	isWithdrawn := isMarked && !src.isExpiryRequested
	// The file of an inquiry that has failed must be offered again. A restart forgets that failure, but the history
	// already has each inquiry that an operator expired in an earlier run.
	mayHaveFailed := src.getLoss() != nil || src.ID.Epoch != s.epoch && !src.isExpiryRequested && !isMarked
	isAbandoned := src.isInquiry() && mayHaveFailed && entry.Outcome == history.Expired
	isRecorded := src.isListed() && !isWithdrawn && !isAbandoned
	if isAbandoned {
		s.abandonedVersions[entry.Path] = max(s.abandonedVersions[entry.Path], entry.Version)
	}
	s.mutex.Unlock()

	// A file enters the history before it leaves the inventory, so a retried send always finds it.
	if isRecorded {
		if err := s.history.Append(entry); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRecorded {
		s.deferrals.NoteEntry(&entry)
	}
	switch current := s.sources.Get(src.ID); {
	case current == nil:
	case !current.isListed() || !isWithdrawn || isAbandoned:
		s.setStatus(current, statusRetained)
	case current.status != statusWithdrawn:
		s.setStatus(current, statusWithdrawn)
	}
	return nil
}

// removeObsoleteSpools deletes the spool files that have no source left, and retries earlier failures.
func (s *Station) removeObsoleteSpools() error {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	s.mutex.Lock()
	names := s.obsoleteSpools
	s.obsoleteSpools = nil
	s.mutex.Unlock()
	if len(names) == 0 {
		return nil
	}
	// The history becomes the only record of these files. On a full disk the removal comes first,
	// and Maintain, which reports the error, syncs the queued entries into the freed space. A spool
	// file that the index lacks waits for that, or a crash would leave no record of its IDs.
	if s.history.Sync() != nil {
		s.mutex.Lock()
		names = slices.DeleteFunc(names, func(name string) bool {
			isUnindexed := s.index.IsUnsynced(name)
			if isUnindexed {
				s.obsoleteSpools = append(s.obsoleteSpools, name)
			}
			return isUnindexed
		})
		s.mutex.Unlock()
	}
	var lastErr error
	for _, name := range names {
		if err := s.spoolDirectory.RemoveFile(name); err != nil {
			lastErr = fmt.Errorf("free the space of settled files: %w", err)
			s.mutex.Lock()
			s.obsoleteSpools = append(s.obsoleteSpools, name)
			s.mutex.Unlock()
		}
	}
	return lastErr
}

// handleReadError withdraws src from scheduling if err shows that its spool file is at fault. It
// returns err with the file's path, wrapping [piece.ErrNotFound] in that case.
func (s *Station) handleReadError(src *source, err error) error {
	isDamaged := errors.Is(err, spool.ErrDamaged)
	if !isDamaged && !errors.Is(err, fs.ErrNotExist) && !vfs.IsUnreadable(err) {
		return fmt.Errorf("read %q: %w", src.secret.Path, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources.Get(src.ID) == src && src.loss == nil {
		src.loss = &loss{reason: err.Error(), isPermanent: isDamaged}
		s.indexLoss(src)
		if isDamaged {
			s.index.UpdateFile(src.spool.name, src.spool.describeDirectory())
			s.salvageRequests.Notify()
		}
		s.options.Observer.RemoveSource(src.ID)
		s.options.Logger.Error("stored copy is lost; send the file again to restore it",
			"path", src.secret.Path, "file_id", src.ID, "error", err)
	}
	return fmt.Errorf("read %q: %w: %w", src.secret.Path, piece.ErrNotFound, err)
}
