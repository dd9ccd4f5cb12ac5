package store

import (
	"cmp"
	"errors"

	"courier/internal/base/store/basis"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// This file keeps basis files from blocking a delivery on a small disk.

// reclaimSpace removes spare basis files other than keptID until requiredBytes are available. It returns the
// available bytes.
func (t *chainTable) reclaimSpace(requiredBytes int64, keptID manifest.FileID) (availableBytes int64) {
	isShort := func() bool {
		availableBytes, _ = t.store.getAvailableSpace()
		return availableBytes < requiredBytes
	}
	if isShort() {
		isSpare := map[*chain]bool{}
		for c := range t.iterateSpareChains {
			isSpare[c] = c.id != keptID
		}
		// After an error, the next write reports the lack of space.
		_ = t.removeUnpinnedFiles(func(c *chain) bool { return isSpare[c] && !t.hasDependents(c) && isShort() })
		availableBytes, _ = t.store.getAvailableSpace()
	}
	return availableBytes
}

// makeRoomForPieces turns spare basis files, which GetUsage reports as free, into space for the pieces that are
// being written. The basis keptID goes last.
func (t *chainTable) makeRoomForPieces(keptID manifest.FileID) {
	if t.store.GetSpareBytes() == 0 {
		return
	}
	s := t.store
	s.mutex.Lock()
	incomingBytes, parityBytes := s.incomingBytes, s.parityBytes
	s.mutex.Unlock()
	if t.reclaimSpace(s.space.countRequiredBytes(incomingBytes+parityBytes)-parityBytes, keptID) <= incomingBytes {
		t.reclaimSpace(incomingBytes+1, manifest.FileID{})
	}
}

// retainsUnpinnedBasis reports whether file refers to a basis that would otherwise be spare. If the disk has no room
// to assemble such a file, its station must replace it, which frees the basis.
func (t *chainTable) retainsUnpinnedBasis(file *stagedFile) bool {
	view := t.getView(file.getBasisID())
	return file.secret.Delta.HasReference() && view.entry.SizeBytes > 0 && !view.isPinned
}

// canKeepIncrement reports whether the base may promise to keep the bytes of increment. Pinned basis files take at
// most half of the space that the base could use, unless the rest of a staged version fits too: that version then
// frees the basis. It requires Store.mutex.
func (x *dependencyIndex) canKeepIncrement(increment *stagedFile) bool {
	s := x.store
	pinnedBytes := s.chains.getPinnedBytes()
	availableBytes, _ := s.getAvailableSpace()
	availableBytes += s.GetSpareBytes() + x.heldBytes
	addIncrement := func(file *stagedFile) {
		addedBytes := file.getChainBytes()
		if view := s.chains.getView(file.getBasisID()); view.isPinned {
			addedBytes = max(addedBytes-view.entry.SizeBytes, 0)
		}
		pinnedBytes += addedBytes
		availableBytes -= addedBytes
		if file.state != stateHeld {
			availableBytes += file.SizeBytes
		}
	}
	addIncrement(increment)
	for _, file := range s.filesByState[stateAssembling] {
		if file.isIncrement() {
			addIncrement(file)
		}
	}
	if pinnedBytes <= availableBytes {
		return true
	}
	for _, version := range x.byBasis[increment.getBasisID()] {
		missingBytes := version.getChainBytes()
		if !version.wasReported || !version.secret.Delta.IsChained { // Otherwise the station may replace it.
			missingBytes = max(missingBytes-increment.getChainBytes(), version.SizeBytes)
		}
		if !version.isIncrement() && s.space.countRequiredBytes(missingBytes)-version.CountStagedBytes() <= availableBytes {
			return true
		}
	}
	return false
}

// mustAssembleInPlace reports whether the disk has room for the literals of the version, but not for a second
// copy of the known bytes. That gives up the basis, so a version with a guaranteed one waits for space instead.
func (a *deltaAssembly) mustAssembleInPlace() bool {
	if a.isGuaranteed() {
		return false
	}
	requiredBytes := a.entry.SizeBytes
	if a.store.space.canPunchHoles { // the expansion can consume the payload
		requiredBytes -= a.file.SizeBytes
	}
	missingBytes := requiredBytes - a.store.chains.reclaimSpace(requiredBytes, a.chain.id)
	return missingBytes > 0 && missingBytes <= a.delta.CountReferencedBytes() && a.canReuseBasis()
}

func (a *deltaAssembly) canReuseBasis() bool {
	state := a.chain.basis.GetState()
	return !state.IsShared && (!a.isApplied() || state.Entry.ID == a.entry.ID)
}

// assembleInPlace applies the version to its basis like an increment, and delivers the basis.
func (a *deltaAssembly) assembleInPlace() error {
	a.file.hasOnlyLiterals = true
	err := a.store.assembleFile(a.file)
	if err == nil {
		err = a.applyLiterals(a.describeState(a.entry), a.delta)
	}
	a.file.hasOnlyLiterals = false
	if err != nil {
		return err
	}
	return a.deliverBasis()
}

// deliverBasis is assembleFile for a version whose basis has its content.
func (a *deltaAssembly) deliverBasis() error {
	if err := shareBasis(a.chain, a.file); err != nil {
		return err
	}
	err := a.store.finishDeliverable(a.file)
	if !errors.Is(err, tree.ErrReadBack) {
		return err
	}
	if _, verifyErr := a.chain.basis.Verify(a.store.lifetime); !errors.Is(verifyErr, basis.ErrDamaged) {
		return errors.Join(errUnreadableBasis, verifyErr)
	}
	return cmp.Or(a.store.chains.setAside(a.chain), tree.ErrReadBack)
}

// makeRoomForReplacement gives up the basis of an unusable version if the whole version would not fit beside it.
// An intact one is abandoned, so that an uplink can take it. A damaged one waits for [Store.RemoveDamagedBasisFiles].
func (a *deltaAssembly) makeRoomForReplacement() error {
	s := a.store
	availableBytes, _ := s.getAvailableSpace()
	if !a.chain.isPinned || a.isGuaranteed() || s.space.countRequiredBytes(a.entry.SizeBytes) <= availableBytes+s.GetSpareBytes()+a.file.SizeBytes {
		return nil
	}
	_, err := a.chain.basis.Verify(s.lifetime)
	if errors.Is(err, basis.ErrDamaged) {
		s.chains.changeView(a.chain, func(view *chainView) { view.isDamaged = true })
		return nil
	}
	s.chains.changeView(a.chain, func(view *chainView) { view.isBlocking = true })
	return wrapIfUnreadable(err)
}

// RemoveDamagedBasisFiles removes each damaged basis that takes the space of its own replacement, once isResent
// reports that the station is sending its bytes again.
func (s *Store) RemoveDamagedBasisFiles(isResent func(history.PathKey) bool) (err error) {
	for _, c := range s.chains.listChains(func(view *chainView) bool { return view.isDamaged }) {
		err = errors.Join(err, s.chains.useChain(c.id, func(c *chain) error {
			if !s.chains.getView(c.id).isDamaged || !isResent(c.entry.PathKey()) {
				return nil
			}
			return c.basis.Remove()
		}))
	}
	return err
}
