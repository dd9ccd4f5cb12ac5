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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	search := deliverySearch{s, news, map[*source]bool{nil: false}}
	isKept := map[manifest.FileID]bool{}
	for id, version := range s.deltas.sources {
		carrier := s.findSource(id)
		isReplaced := carrier != version
		switch {
		case !id.IsFile() || !version.hasPrevious() || version.status == statusRetained || !carrier.isUnsettled():
		case carrier.isGivenUp || news.IsDelivered(id) || isReplaced && news.IsProtected(carrier.Header):
		case s.fitsAllowance(report) && search.isDeliverable(version):
			for src := version; src != nil && !isKept[src.ID]; src = search.findPrevious(src) {
				isKept[src.ID] = true
			}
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

// A deliverySearch finds the sources that the base can apply without the station. It requires Station.mutex.
type deliverySearch struct {
	station *Station
	news    News
	results map[*source]bool
}

func (d deliverySearch) isDeliverable(src *source) bool {
	result, isKnown := d.results[src]
	switch {
	case isKnown || !d.news.CanArrive(src.Header):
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
	return !replacement.isGivenUp && s.totals.pendingBytes+s.totals.retainedBytes <= s.options.QuotaBytes && news.IsSpreading(replacement.Header)
}

// awaitsExpiry reports whether an operator has expired src, and the ledger lacks that expiry. It requires s.mutex.
func (s *Station) awaitsExpiry(src *source) bool {
	return src.isGivenUp && !s.options.HasExpiry(src.ID)
}
