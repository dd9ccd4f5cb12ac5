package store

import (
	"slices"

	"courier/internal/format/manifest"
)

// SelectExpirable omits from ids the payloads from which the relays can still deliver a version without the
// station, until that version has a protected replacement.
func (s *Station) SelectExpirable(ids []manifest.FileID, news News) []manifest.FileID {
	if len(ids) == 0 {
		return nil
	}
	report := s.options.GetBasisReport()
	// The callback reads the store, so it precedes the lock.
	hasLostSuccessor := news.MayHaveLostSuccessor != nil && slices.ContainsFunc(ids, news.MayHaveLostSuccessor)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var deltaBytes int64
	for _, src := range s.deltas.sources {
		if src.secret.Delta != nil && !src.isReplacement() && (src.status != statusRetained || src.isExpiryRequested) {
			deltaBytes += src.SizeBytes + int64(src.manifestBytes)
		}
	}
	expected := deliverySearch{s, news, news.CanArrive, map[*source]bool{nil: false}, deltaBytes}
	possible := deliverySearch{s, news, news.MayArrive, map[*source]bool{nil: false}, deltaBytes}
	unrefuted := possible
	if news.HasUnheardRelays {
		unrefuted.hasPieces, unrefuted.results = func(manifest.Header) bool { return true }, map[*source]bool{nil: false}
	}
	isKept, isAffected := map[manifest.FileID]bool{}, s.findDependents(ids)
	for id := range isAffected {
		switch src := s.sources.Get(id); {
		case news.IsCatchingUp && id.Epoch != s.epoch && src.status != statusRetained && !src.isInquiry() && !src.isExpiryRequested:
			isKept[id] = true
		case s.mayPrecedeLostVersion(src, hasLostSuccessor, news) && unrefuted.isDeliverable(src) && !unrefuted.blocksReplacement(src):
			unrefuted.markPayloads(src, isKept)
		}
	}
	for id, version := range s.deltas.sources {
		carrier := s.findSource(id)
		isReplaced := carrier != version
		switch {
		case !isAffected[id] || !id.IsFile() || !version.hasPrevious() || version.status == statusRetained || !carrier.isUnsettled():
		case carrier.isExpiryRequested || news.IsDelivered(id) || isReplaced && news.IsProtected(carrier.Header):
		case s.fitsAllowance(report) && expected.isDeliverable(version):
			expected.markPayloads(version, isKept)
		case s.fitsAllowance(report) && possible.isDeliverable(version) && !possible.blocksReplacement(version):
			possible.markPayloads(version, isKept) // After a blackout every holder is overdue.
		case isReplaced && s.findPrevious(version).isUnsettled() && s.shouldDeferExpiry(carrier, news):
			// While there is room, it suffices that the predecessor may still arrive.
			for _, keptID := range append(s.listIncrements(version.secret.Delta.Previous), id) {
				isKept[keptID] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id manifest.FileID) bool {
		marked, isMark := manifest.ParseUnusable(id)
		return isKept[id] || isMark && isKept[marked]
	})
}

// mayPrecedeLostVersion reports whether src ends its chain in this store, and is all that a version of a lost store
// would have to build on. It requires s.mutex.
func (s *Station) mayPrecedeLostVersion(src *source, hasLostSuccessor bool, news News) bool {
	id := src.getFileID()
	if !hasLostSuccessor || src.ID.Epoch == s.epoch || src.status == statusRetained || s.deltas.successors[id] != nil || news.IsDelivered(id) {
		return false
	}
	carrier := s.findSource(id)
	return carrier.isUnsettled() && !carrier.isExpiryRequested && (carrier == src || !news.IsProtected(carrier.Header))
}

// findDependents returns ids and the later deltas of their chains. It requires s.mutex.
func (s *Station) findDependents(ids []manifest.FileID) map[manifest.FileID]bool {
	isFound := map[manifest.FileID]bool{}
	for _, id := range ids {
		for src := s.sources.Get(id); src != nil && !isFound[src.ID]; src = s.deltas.successors[src.getFileID()] {
			isFound[src.ID] = true
		}
	}
	return isFound
}

// A deliverySearch finds the sources that the base can apply without the station. It requires Station.mutex.
type deliverySearch struct {
	station   *Station
	news      News
	hasPieces func(manifest.Header) bool
	results   map[*source]bool
	// deltaBytes is the payload of all deltas, which may fill a relay together.
	deltaBytes int64
}

func (d deliverySearch) markPayloads(version *source, isKept map[manifest.FileID]bool) {
	for src := version; src != nil; src = d.findPrevious(src) {
		isKept[src.ID] = true
	}
}

// blocksReplacement reports whether the payloads of version take space on a relay that its replacement may need.
func (d deliverySearch) blocksReplacement(version *source) bool {
	carrier := d.station.findSource(version.getFileID())
	if carrier != nil && carrier.isReplacement() && d.news.ExceedsRelays != nil && d.news.ExceedsRelays(carrier.Header) {
		return false // An expiry would destroy the only payloads that can arrive.
	}
	for src := version; src != nil; src = d.findPrevious(src) {
		if d.news.HasFullHolder(manifest.Header{ID: src.ID, SizeBytes: version.getContentBytes()}, d.deltaBytes+src.SizeBytes) {
			return true
		}
	}
	return false
}

func (d deliverySearch) isDeliverable(src *source) bool {
	result, isKnown := d.results[src]
	switch {
	case isKnown || !d.hasPieces(src.Header):
	case !src.secret.Delta.HasReference():
		result = true
	case !src.secret.Delta.IsChained:
	case d.news.IsDelivered(src.secret.Delta.Previous):
		result = !d.news.IsUnusable(src.ID) || !d.news.LacksBasis(src.secret.Delta.Basis)
	default:
		result = d.findPrevious(src) != nil
	}
	d.results[src] = result
	return result
}

// findPrevious returns a deliverable source with the content that src refers to, or nil.
func (d deliverySearch) findPrevious(src *source) *source {
	if !src.hasPrevious() {
		return nil
	}
	for _, previous := range []*source{d.station.findPrevious(src), d.station.sources.Get(src.secret.Delta.Previous)} {
		if d.isDeliverable(previous) {
			return previous
		}
	}
	return nil
}

// shouldDeferExpiry reports whether the expiry of a file must wait for its replacement to spread. It must not while
// the store exceeds its quota. The caller holds s.mutex.
func (s *Station) shouldDeferExpiry(replacement *source, news News) bool {
	return !replacement.isExpiryRequested && s.totals.pendingBytes+s.totals.retainedBytes <= s.options.QuotaBytes && news.IsSpreading(replacement.Header)
}

// awaitsExpiry reports whether an operator has expired src, and the ledger lacks that expiry. It requires s.mutex.
func (s *Station) awaitsExpiry(src *source) bool {
	return src.isExpiryRequested && !s.options.HasExpiry(src.ID)
}
