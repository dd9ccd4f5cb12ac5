package store

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/station/spool"
	"courier/internal/station/store/retention"
)

// A kept copy is a delivered version that stays in the spool, with its layers, until the base has archived it.
// Its space counts as free: the oldest copies are dropped before a file would be refused. A copy that the base asks
// for may be the last one, and is never dropped.

// minDropDivisor makes each drop free 1% of the copies, so that a full station does not sort them for every file.
const minDropDivisor = 100

// minSpoolOverheadBytes is one page of parity and one of checksums.
const minSpoolOverheadBytes = 2 * spool.PageBytes

// copyTable is guarded by Station.mutex. collectLayers maintains it.
type copyTable struct {
	versions []*source
	// sizeBytes is the size of the layers that only kept copies need.
	sizeBytes int64
	// overheadBytes is the least that their spool files take beyond sizeBytes.
	overheadBytes int64
	// dropped has the unarchived files whose copies this run has dropped.
	dropped map[manifest.FileID]bool
	// resent maps each file whose resend has taken the place of its copy to that resend.
	resent map[manifest.FileID]manifest.FileID
	// borrowedBytes belongs to getBorrowedBytes, and hasRequested to hasRequestedCopy.
	borrowedBytes int64
	hasRequested  *bool
	// resendIDs has the resends among versions.
	resendIDs []manifest.FileID
	// recordedDeliveries caches the results of listRecordedDeliveries.
	recordedDeliveries map[manifest.FileID][]manifest.FileID

	// dropMutex keeps two callers from dropping copies for the same shortage. It needs no Station.mutex.
	dropMutex sync.Mutex
}

func newCopyTable() copyTable {
	return copyTable{
		dropped: map[manifest.FileID]bool{}, resent: map[manifest.FileID]manifest.FileID{},
		recordedDeliveries: map[manifest.FileID][]manifest.FileID{},
	}
}

// noteResends keeps a start from counting a version twice. It requires s.mutex.
func (s *Station) noteResends(sources []*source) {
	for _, src := range sources {
		if src.secret.ResendOf != (manifest.FileID{}) && src.isVersion() && src.loss == nil {
			s.copies.resent[src.secret.ResendOf] = src.getFileID()
		}
	}
}

// countRetainedBytes returns the size of the settled layers that pending versions need. The caller holds s.mutex.
func (s *Station) countRetainedBytes() int64 { return s.totals.retainedBytes - s.copies.sizeBytes }

// countReclaimableBytes returns the disk space that gives way to a new file. The caller holds s.mutex.
func (s *Station) countReclaimableBytes() int64 {
	return s.producer.GetCacheBytes() + s.copies.sizeBytes + s.copies.overheadBytes
}

// estimateDroppableBytes returns the disk space of the kept copies that the base does not ask for.
func (s *Station) estimateDroppableBytes() int64 {
	requestedBytes := s.countRequestedBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return spool.EstimateFileBytes(max(s.copies.sizeBytes-requestedBytes, 0)) + s.copies.overheadBytes
}

// countSparedBytes returns the size of the kept copies that do not give way to a. A resend takes the place of its own.
func (s *Station) countSparedBytes(a *acceptance) int64 {
	switch {
	case !a.sparesCopies:
		return s.countRequestedBytes()
	case a.ResendOf == manifest.FileID{}:
		return s.getCopyBytes()
	}
	return 0
}

// countRequestedBytes returns the size of the kept copies that the base asks for.
func (s *Station) countRequestedBytes() (sizeBytes int64) {
	if !s.hasRequestedCopy() {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCounted := map[*source]bool{}
	for _, src := range s.copies.versions {
		if !s.isRequested(src) {
			continue
		}
		for layer := range s.iterateLayers(src) {
			if !isCounted[layer] && layer.status == statusRetained {
				sizeBytes += layer.SizeBytes
			}
			isCounted[layer] = true
		}
	}
	return min(sizeBytes, s.copies.sizeBytes)
}

func (s *Station) isRequested(src *source) bool { return s.isIDRequested(src.getFileID()) }

func (s *Station) isIDRequested(id manifest.FileID) bool {
	return s.options.IsResendRequested != nil && s.options.IsResendRequested(id)
}

// hasCopies is also true if the files are empty.
func (s *Station) hasCopies() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copies.overheadBytes > 0
}

func (s *Station) getCopyBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.copies.sizeBytes
}

// isKeptCopy is also true for a source that a later read or a salvage may recover. It requires s.mutex.
func (s *Station) isKeptCopy(archival custody.Archival, src *source) bool {
	id := src.getFileID()
	_, wasResent := s.copies.resent[id]
	isDestroyed := src.loss != nil && (src.loss.isUnsalvageable || src.loss.isDeleted)
	return src.status == statusRetained && !isDestroyed && !src.isInquiry() && !s.copies.dropped[id] && !wasResent &&
		s.findSource(id) == src && s.needsCopy(archival, src)
}

// markKeptCopies adds their layers to isNeeded. The caller holds s.mutex.
func (s *Station) markKeptCopies(isNeeded map[*source]bool) {
	c, archival := &s.copies, s.getArchival()
	c.versions, c.resendIDs = nil, nil
	c.sizeBytes, c.hasRequested = s.members.totals.KeptBytes, nil
	spools := map[*spoolFile]bool{}
	isObsolete := func(id manifest.FileID) bool {
		return retention.IsReleased(archival, id) || !archival.IsRequired && s.findSource(id) == nil
	}
	maps.DeleteFunc(c.dropped, func(id manifest.FileID, _ bool) bool { return isObsolete(id) })
	maps.DeleteFunc(c.resent, func(id, _ manifest.FileID) bool { return isObsolete(id) })
	maps.DeleteFunc(c.recordedDeliveries, func(id manifest.FileID, _ []manifest.FileID) bool { return s.findSource(id) == nil })
	for _, src := range s.deltas.sources {
		if !s.isKeptCopy(archival, src) {
			continue
		}
		c.versions = append(c.versions, src)
		if src.secret.ResendOf != (manifest.FileID{}) {
			c.resendIDs = append(c.resendIDs, src.getFileID())
		}
		for layer := range s.iterateLayers(src) {
			if !isNeeded[layer] && layer.status == statusRetained {
				c.sizeBytes += layer.SizeBytes
				spools[layer.spool] = true
			}
			isNeeded[layer] = true
		}
	}
	c.overheadBytes = int64(len(spools)+s.members.totals.KeptBatchCount) * minSpoolOverheadBytes
}

// dropCopies drops the oldest kept copies until they have missingBytes, and reports whether it dropped any.
// That can free less, because copies share layers and spool files.
func (s *Station) dropCopies(missingBytes int64) (hasDropped bool) {
	if missingBytes <= 0 {
		return false
	}
	s.mutex.Lock()
	c, spareBytes := &s.copies, s.disk.GetSpareBytes()
	missingBytes = max(missingBytes, c.sizeBytes/minDropDivisor)
	candidates := slices.DeleteFunc(slices.Clone(c.versions), s.isRequested)
	slices.SortFunc(candidates, func(a, b *source) int { return cmp.Or(cmp.Compare(a.AcceptedAt, b.AcceptedAt), a.ID.Compare(b.ID)) })
	s.mutex.Unlock()
	if s.dropMembers(missingBytes, candidates, spareBytes) {
		return true
	}
	s.mutex.Lock()
	droppedCount, spools := 0, map[*spoolFile]bool{}
	for ; droppedCount < len(candidates) && missingBytes > 0; droppedCount++ {
		file := candidates[droppedCount].describeFile()
		s.options.Logger.Debug("dropped a kept copy", "path", file.Path, "file_id", file.ID)
		c.dropped[file.ID] = true
		missingBytes -= file.GetPayloadBytes()
		s.deltas.revision++
		for layer := range s.iterateLayers(candidates[droppedCount]) {
			spools[layer.spool] = true
		}
	}
	s.mutex.Unlock()
	if droppedCount == 0 {
		return false
	}
	s.options.Logger.Warn(droppedCopiesMessage, "file_count", droppedCount)
	s.collectLayers()
	if s.removeObsoleteSpools() == nil { // Maintain retries and reports a failure.
		s.noteFreedSpace(spareBytes, s.countRemovedBytes(spools))
	}
	return true
}

const droppedCopiesMessage = "dropped copies of delivered files that are not archived, to make room"

// dropMembers is dropCopies for the members that are older than candidates.
func (s *Station) dropMembers(missingBytes int64, candidates []*source, spareBytes int64) (hasDropped bool) {
	until := fleet.Time(math.MaxInt64)
	if len(candidates) > 0 {
		until = candidates[0].AcceptedAt
	}
	drop, _ := s.backlog.DropCopies(missingBytes, until, s.isIDRequested) // The caller finds no room after a failure.
	if drop.BatchCount == 0 {
		return false
	}
	for id := range drop.Files.All() {
		s.options.Logger.Debug("dropped a kept copy", "file_id", id)
	}
	s.options.Logger.Warn(droppedCopiesMessage, "file_count", drop.Files.Len())
	s.mutex.Lock()
	s.members.dropped = s.members.dropped.Union(drop.Files)
	s.mutex.Unlock()
	s.noteFreedSpace(spareBytes, drop.PayloadBytes+int64(drop.BatchCount)*minSpoolOverheadBytes)
	return true
}

// countRemovedBytes returns the least disk space that the removed ones among spools have had.
func (s *Station) countRemovedBytes(spools map[*spoolFile]bool) (sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for file := range spools {
		if len(file.sources) == 0 {
			sizeBytes += file.payloadBytes + minSpoolOverheadBytes
		}
	}
	return sizeBytes
}

// noteFreedSpace records the freedBytes of removed spool files, as far as the disk has not gained them since it had earlierSpareBytes.
func (s *Station) noteFreedSpace(earlierSpareBytes, freedBytes int64) {
	if spareBytes, err := s.measureSpareDisk(); err == nil {
		s.disk.AddUnreportedBytes(earlierSpareBytes + freedBytes - max(spareBytes, earlierSpareBytes))
	}
}

// enforceCopyLimits drops the kept copies that leave less than requiredBytes of the disk. If needsQuota, it also
// drops those that exceed the quota.
func (s *Station) enforceCopyLimits(requiredBytes int64, needsQuota bool) {
	s.copies.dropMutex.Lock()
	defer s.copies.dropMutex.Unlock()
	hasCollected := false
	for {
		s.mutex.Lock()
		excessBytes := s.totals.pendingBytes + s.totals.retainedBytes + s.reservedBytes - s.quotaExemptBytes - s.options.QuotaBytes
		if hasCollected {
			excessBytes -= s.deltas.replacedBytes
		}
		s.mutex.Unlock()
		if !needsQuota {
			excessBytes = 0
		}
		if spareBytes, err := s.measureSpareDisk(); err == nil {
			excessBytes = max(excessBytes, requiredBytes-spareBytes-s.producer.GetCacheBytes())
		}
		if excessBytes > 0 && !hasCollected { // The copies that were resent go first.
			hasCollected = true
			s.collectLayers()
			_ = s.removeObsoleteSpools() // Maintain retries and reports a failure.
		} else if !s.dropCopies(excessBytes) {
			return
		}
	}
}

// noteBorrowedSpace records by how much the disk is below its reserve, as far as pending resends explain that.
func (s *Station) noteBorrowedSpace() {
	if spareBytes, err := s.measureSpareDisk(); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.copies.borrowedBytes = max(-spareBytes, 0)
	}
}

// getBorrowedBytes returns the part of the disk's reserve that pending resends have taken. No copy is dropped for it.
func (s *Station) getBorrowedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totals.resendCount == 0 {
		return 0
	}
	return min(s.copies.borrowedBytes, spool.EstimateFileBytes(s.totals.resendBytes))
}

// hasRequestedCopy reports whether the base asks for a kept copy. The result is cached until the next Maintain.
func (s *Station) hasRequestedCopy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copies.hasRequested == nil {
		s.copies.hasRequested = new(slices.ContainsFunc(s.copies.versions, func(src *source) bool {
			return s.options.IsResendRequested == nil || s.options.IsResendRequested(src.getFileID())
		}))
	}
	return *s.copies.hasRequested
}

// mustWaitForResends reports whether the store exceeds its quota and has a resend whose archival will free space.
// That of a requested or expired resend cannot be awaited, because the base may not have the file.
func (s *Station) mustWaitForResends() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totals.pendingBytes+s.totals.retainedBytes <= s.options.QuotaBytes {
		return false
	}
	return s.totals.resendCount > 0 || slices.ContainsFunc(s.copies.resendIDs, func(id manifest.FileID) bool {
		return s.options.IsDelivered(id) && (s.options.IsResendRequested == nil || !s.options.IsResendRequested(id))
	})
}
