package store

import (
	"iter"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/station/store/tips"
)

// The layers of a version are the sources that together have its content: its own delta, those before it, and
// a prefix, which is a copy of the bytes whose deltas had left the spool when the version was accepted. A
// layer stays in the spool, and is protected like any other source, until no unsettled version needs it.

// deltaTable is guarded by Station.mutex.
type deltaTable struct {
	// sources has those that have a delta, are a replacement, or are not statusPending.
	sources      map[manifest.FileID]*source
	replacements map[manifest.FileID]*source // by [manifest.Secret.Replaces]
	successors   map[manifest.FileID]*source // by [manifest.Delta.Previous]
	claimedTips  map[manifest.FileID]bool
	// renameMutex keeps a tip from being rewound while it moves to another path. It is taken after a path's lock, and before Station.mutex.
	renameMutex sync.RWMutex
	// replacementBytes is the disk space that stays free for the largest replacement.
	replacementBytes int64
	// replacedBytes is the size of the payloads that others have replaced, and that stay only until their expiry.
	replacedBytes int64
	// chainBytes is the size that the basis files of the chains with an unsettled delta will have.
	chainBytes int64
	// awaitsExpiry reports that [Station.awaitsExpiry] is true for a retained source.
	awaitsExpiry bool
	// revision counts the changes that may affect a delta.
	revision, collectedRevision, measuredRevision uint64
}

func newDeltaTable() deltaTable {
	return deltaTable{
		sources: map[manifest.FileID]*source{}, replacements: map[manifest.FileID]*source{},
		successors: map[manifest.FileID]*source{}, claimedTips: map[manifest.FileID]bool{},
	}
}

func (t *deltaTable) addSource(src *source) {
	t.revision++
	if src.secret.Delta != nil || src.isReplacement() || src.status != statusPending {
		t.sources[src.ID] = src
	}
	if src.isReplacement() && src.status != statusObsolete {
		t.replacements[src.secret.Replaces] = src
	}
	if src.hasPrevious() {
		t.successors[src.secret.Delta.Previous] = src
	}
}

func (t *deltaTable) removeSource(src *source) {
	t.revision++
	delete(t.sources, src.ID)
	if t.replacements[src.secret.Replaces] == src {
		delete(t.replacements, src.secret.Replaces)
	}
	if src.hasPrevious() && t.successors[src.secret.Delta.Previous] == src {
		delete(t.successors, src.secret.Delta.Previous)
	}
}

// getPrefixID returns the ID of the prefix of the version that follows previous. It never leaves the station.
func getPrefixID(previous manifest.FileID) manifest.FileID {
	previous.Sequence += 1 << 31
	return previous
}

// findSource returns the source that carries a version or an increment, or nil. The caller holds s.mutex.
func (s *Station) findSource(id manifest.FileID) *source {
	if replacement := s.deltas.replacements[id]; replacement != nil {
		return replacement
	}
	return s.sources.Get(id)
}

// findPrevious requires s.mutex.
func (s *Station) findPrevious(src *source) *source {
	if !src.hasPrevious() {
		return nil
	}
	return s.findSource(src.secret.Delta.Previous)
}

// iterateLayers iterates over the layers of newest that the spool has, in the order in which they take
// precedence. With each it gives the length of the content that later ones must supply. It requires s.mutex.
func (s *Station) iterateLayers(newest *source) iter.Seq2[*source, int64] {
	return func(yield func(*source, int64) bool) {
		var prefixBytes int64
		countMissingBytes := func(src *source) int64 {
			if !src.secret.Delta.HasReference() || src.secret.Delta.KnownBytes <= prefixBytes {
				return 0
			}
			return src.secret.Delta.KnownBytes
		}
		for src := newest; src != nil; src = s.findPrevious(src) {
			if !yield(src, countMissingBytes(src)) || countMissingBytes(src) == 0 {
				return
			}
			if prefix := s.sources.Get(getPrefixID(src.secret.Delta.Previous)); prefix != nil && src.isVersion() {
				prefixBytes = max(prefixBytes, prefix.getContentBytes())
				if !yield(prefix, countMissingBytes(src)) || countMissingBytes(src) == 0 {
					return
				}
			}
			if !src.secret.Delta.IsChained {
				return
			}
		}
	}
}

// choosePrefixBytes returns the size of the prefix of the version that follows t. Settled layers serve
// instead, if they are complete and intact, and are neither many nor much larger than their content.
func (s *Station) choosePrefixBytes(t *tips.Tip) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	prefixBytes, missingBytes := t.SizeBytes, t.SizeBytes
	var retainedBytes, layerCount int64
	for layer, remainingBytes := range s.iterateLayers(s.findSource(t.ID)) {
		if layer.isUnsettled() && retainedBytes == 0 {
			prefixBytes = remainingBytes
		} else {
			retainedBytes += layer.SizeBytes
		}
		missingBytes = remainingBytes
		layerCount++
		if layer.loss != nil || layerCount == maxLayerCount || retainedBytes > t.SizeBytes+t.SizeBytes/2 {
			return prefixBytes
		}
	}
	if missingBytes == 0 {
		return 0
	}
	return prefixBytes
}

// A layerSummary describes all layers of a version.
type layerSummary struct {
	payloadBytes int64
	loss         *loss
}

// collectLayers removes the retained sources that nothing needs, and notes the versions that have a lost layer.
func (s *Station) collectLayers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.deltas.collectedRevision == s.deltas.revision {
		return
	}
	isNeeded, summaries := map[*source]bool{}, map[*source]layerSummary{}
	var markLayers func(*source) layerSummary
	markLayers = func(newest *source) layerSummary {
		summary, isMarked := summaries[newest]
		if isMarked {
			return summary
		}
		hasPrefix := false
		for layer := range s.iterateLayers(newest) {
			isNeeded[layer] = true
			hasPrefix = hasPrefix || layer.isPrefix()
			if layer != newest && layer.isListed() && !hasPrefix {
				summary = summary.add(markLayers(layer))
				break
			}
			summary = summary.add(layerSummary{layer.SizeBytes, layer.loss})
		}
		summaries[newest] = summary
		return summary
	}

	for id := range s.deltas.claimedTips {
		markLayers(s.findSource(id))
		isNeeded[s.sources.Get(getPrefixID(id))] = true
	}
	s.deltas.replacementBytes = 0
	for _, src := range s.deltas.sources {
		switch {
		case !src.isVersion() || !src.secret.Delta.HasReference() || src.isInquiry():
		case src.isListed():
			summary := markLayers(src)
			src.layerLoss = summary.loss
			s.indexLoss(src)
			if !src.secret.Delta.IsChained {
				summary.payloadBytes = src.getContentBytes()
			}
			s.deltas.replacementBytes = max(s.deltas.replacementBytes, min(summary.payloadBytes, src.getContentBytes()))
		case len(s.listIncrements(src.secret.Delta.Previous)) > 0: // ReviewDeltas expires those
			isNeeded[src] = true
		}
	}
	s.markKeptCopies(isNeeded)
	s.deltas.awaitsExpiry, s.deltas.replacedBytes = false, 0
	for _, src := range s.deltas.sources {
		if !isNeeded[src] && (src.status == statusObsolete || src.status == statusRetained && s.awaitsExpiry(src)) {
			s.deltas.replacedBytes += src.SizeBytes
		}
		switch {
		case src.status != statusRetained:
		case s.awaitsExpiry(src):
			s.deltas.awaitsExpiry = true
		case s.findPrevious(src) != nil && s.awaitsExpiry(s.findPrevious(src)): // A start finds that source by its successor.
		case !isNeeded[src]:
			s.removeSource(src)
		}
	}
	s.deltas.collectedRevision = s.deltas.revision
}

func (a layerSummary) add(b layerSummary) layerSummary {
	a.payloadBytes += b.payloadBytes
	if a.loss == nil {
		a.loss = b.loss
	}
	return a
}

// listReferencedBases returns the basis of each unsettled version that has one.
func (s *Station) listReferencedBases() (ids []manifest.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, src := range s.deltas.sources {
		if src.isListed() && src.secret.Delta.HasReference() {
			ids = append(ids, src.secret.Delta.Basis)
		}
	}
	return ids
}
