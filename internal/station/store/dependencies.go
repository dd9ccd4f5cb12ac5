package store

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// A Payload is what travels for an unsettled version or increment.
type Payload struct {
	manifest.Header
	// FileID differs from ID for a replacement and for a member of a bundle.
	FileID manifest.FileID
	// Previous is the unsettled payload that the base needs first, or nil.
	Previous *Payload
	// HasReference is [File.HasReference].
	HasReference bool
	// UnassuredBytes is the content that no payload has, and that the base has not said it keeps.
	UnassuredBytes int64
	IsLost         bool
}

// ListDeltaPayloads returns, by [Payload.FileID], the payloads of the deltas and replacements, and those that they need.
func (s *Station) ListDeltaPayloads() map[manifest.FileID]*Payload {
	report := s.options.GetBasisReport()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	payloads := make(map[manifest.FileID]*Payload, len(s.deltas.sources))
	for _, src := range s.deltas.sources {
		s.describePayload(src, report, payloads)
	}
	return payloads
}

// GetPayload returns the payload of an unsettled file. It is nil for any other, and for a member that waits for its bundle.
func (s *Station) GetPayload(id manifest.FileID) *Payload {
	if s.backlog.GetPendingIDs().Contains(id) {
		if header, isFound := s.backlog.FindCarrier(id); isFound {
			return &Payload{Header: header, FileID: id}
		}
		return nil
	}
	report := s.options.GetBasisReport()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.describePayload(s.findSource(id), report, map[manifest.FileID]*Payload{})
}

func (s *Station) describePayload(src *source, report custody.BasisReport, described map[manifest.FileID]*Payload) *Payload {
	if !src.isUnsettled() {
		return nil
	}
	if p := described[src.getFileID()]; p != nil {
		return p
	}
	delta := src.secret.Delta
	p := &Payload{Header: src.Header, FileID: src.getFileID(), HasReference: delta.HasReference(), IsLost: src.getLoss() != nil}
	described[p.FileID] = p
	if !p.HasReference {
		return p
	}
	previous := s.findPrevious(src)
	p.Previous = s.describePayload(previous, report, described)
	isPreviousExpired := previous != nil && p.Previous == nil && !s.options.IsDelivered(delta.Previous)
	lacksBasis := report.IsKnown && (!s.fitsAllowance(report) || p.Previous == nil && !report.Contents.Contains(delta.Previous))
	if !delta.IsChained || lacksBasis || isPreviousExpired || src.status == statusWithdrawn || src.replacementLoss != nil || src.followsRewoundTip() {
		p.UnassuredBytes = delta.KnownBytes
	}
	return p
}

// fitsAllowance reports whether the base has promised to keep the basis files of all unsettled deltas. It requires s.mutex.
func (s *Station) fitsAllowance(report custody.BasisReport) bool {
	t := &s.deltas
	if t.measuredRevision != t.revision {
		t.measuredRevision, t.chainBytes = t.revision, 0
		sizesByBasis := map[manifest.FileID]int64{}
		for _, src := range t.sources {
			if delta := src.secret.Delta; src.isUnsettled() && delta != nil && delta.IsChained {
				addedBytes := max(src.getContentBytes()-sizesByBasis[delta.Basis], 0)
				sizesByBasis[delta.Basis] += addedBytes
				t.chainBytes += addedBytes
			}
		}
	}
	return t.chainBytes <= report.AllowanceBytes
}

// MaySupplyContent reports whether the store may still send the content of a version or an increment, or resend it from a kept copy.
func (s *Station) MaySupplyContent(id manifest.FileID) bool {
	archival, mayRecover := s.getArchival(), s.backlog.Contains(id) || s.MayRecoverFile(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if resendID, wasResent := s.copies.resent[id]; wasResent {
		id = resendID
	}
	src := s.findSource(id)
	return mayRecover || src != nil && (src.isUnsettled() && src.getLoss() == nil || s.isKeptCopy(archival, src))
}
