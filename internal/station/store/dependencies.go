package store

import "courier/internal/format/manifest"

// A Payload is what travels for an unsettled version or increment.
type Payload struct {
	manifest.Header
	// FileID differs from ID for a replacement.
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	payloads := make(map[manifest.FileID]*Payload, len(s.deltas.sources))
	for _, src := range s.deltas.sources {
		s.describePayload(src, payloads)
	}
	return payloads
}

// GetPayload returns the payload of an unsettled file, or nil.
func (s *Station) GetPayload(id manifest.FileID) *Payload {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.describePayload(s.findSource(id), map[manifest.FileID]*Payload{})
}

func (s *Station) describePayload(src *source, described map[manifest.FileID]*Payload) *Payload {
	if !src.isUnsettled() {
		return nil
	}
	if p := described[src.getFileID()]; p != nil {
		return p
	}
	delta := src.secret.Delta
	p := &Payload{Header: src.Header, FileID: src.getFileID(), HasReference: delta.HasReference(), IsLost: src.getLoss() != nil}
	described[p.FileID] = p
	previous := s.findPrevious(src)
	p.Previous = s.describePayload(previous, described)
	isPreviousExpired := previous != nil && p.Previous == nil && !s.options.IsDelivered(delta.Previous)
	if p.HasReference && (!delta.IsChained || isPreviousExpired || src.status == statusWithdrawn || src.replacementLoss != nil) {
		p.UnassuredBytes = delta.KnownBytes
	}
	return p
}
