package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"courier/internal/base/store/basis"
	"courier/internal/base/store/staging"
	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// A deltaAssembly is one attempt to build the content of a staged file from its chain. dependency.go decides when.
type deltaAssembly struct {
	store *Store
	file  *stagedFile
	delta *manifest.Delta // zero for a file that has none
	entry history.Entry   // with the size of the whole content
	chain *chain          // locked
}

// assembleVersion is assembleFile for any version.
func (t *chainTable) assembleVersion(file *stagedFile) (err error) {
	isReferenced := t.store.options.IsReferenced
	if file.secret.Delta != nil {
		err = t.assembleDelta(file, (*deltaAssembly).assembleVersion)
	} else if err = t.store.assembleFile(file); err == nil && (file.secret.HasSuccessor || isReferenced != nil && isReferenced(file.getPathKey())) {
		err = t.assembleDelta(file, func(a *deltaAssembly) error { return a.keepContent(false) })
	}
	if err == nil && !file.isDuplicate {
		t.recordVersion(file)
	}
	return err
}

// assembleDelta calls assemble with the chain of file locked.
func (t *chainTable) assembleDelta(file *stagedFile, assemble func(*deltaAssembly) error) error {
	entry, err := t.store.describeFile(file)
	if err != nil {
		return err
	}
	entry.SizeBytes = file.getChainBytes()
	c := t.lockChain(file.getBasisID())
	for id := t.findChainID(file); id != c.id; id = t.findChainID(file) { // Only the lock keeps a fork from appearing.
		t.unlockChain(c)
		c = t.lockChain(id)
	}
	a := &deltaAssembly{t.store, file, cmp.Or(file.secret.Delta, &manifest.Delta{}), entry, c}
	if a.needsOwnBasis() {
		t.unlockChain(c)
		a.chain = t.lockChain(entry.ID)
	}
	defer t.unlockChain(a.chain)
	return assemble(a)
}

// needsOwnBasis reports whether a later delta has taken the basis, and a protected one in between may refer to the
// file. Most such increments are repeats, which must not be kept twice.
func (a *deltaAssembly) needsOwnBasis() bool {
	if !a.delta.IsChained || a.chain.entry.ID == a.entry.ID || !a.isApplied() || !a.isGuaranteed() {
		return false
	}
	isReferenced := a.store.options.IsReferenced
	return !a.file.isIncrement() || !a.delta.HasReference() && isReferenced != nil && isReferenced(a.entry.PathKey())
}

// getChainBytes returns the size of the basis once f is applied to it.
func (f *stagedFile) getChainBytes() int64 {
	sizeBytes := f.secret.GetContentBytes(f.Header)
	if f.isIncrement() {
		sizeBytes += f.secret.Delta.CountReferencedBytes()
	}
	return sizeBytes
}

// assembleVersion is assembleFile for a version that has a delta.
func (a *deltaAssembly) assembleVersion() error {
	if isDelivered, err := a.answerInquiry(); isDelivered || err != nil {
		return err
	}
	if err := a.chain.basis.Load(); err != nil && a.delta.HasReference() {
		return wrapIfUnreadable(err)
	}
	if state := a.chain.basis.GetState(); state.IsShared && state.VersionID == a.entry.ID {
		if err := a.deliverBasis(); !errors.Is(err, tree.ErrReadBack) {
			return err
		}
	}
	if !a.delta.HasReference() {
		return a.spliceVersion(nil, false)
	}
	err := a.tryCopies(func(path string) error {
		return a.store.tree.ReadRegularFile(path, func(known basis.Reader) error {
			if checksum, err := new(manifest.ReferenceHasher).ComputeChecksum(a.delta, known); err != nil || checksum != a.delta.Checksum {
				return cmp.Or(err, errUnusable)
			}
			return a.spliceVersion(known, path == a.chain.basis.Path)
		})
	})
	if errors.Is(err, errUnusable) && !a.hasVerifiedContent() {
		return cmp.Or(a.makeRoomForReplacement(), err)
	} else if errors.Is(err, errUnusable) {
		return nil
	}
	return err
}

// hasVerifiedContent reports whether an earlier assembly has left the content, as for a file that waited for its successor.
func (a *deltaAssembly) hasVerifiedContent() bool {
	info, err := a.store.fs.Stat(a.file.content.Path)
	return err == nil && a.file.content.MayExist && info.Size() == a.entry.SizeBytes && a.store.finishDeliverable(a.file) == nil
}

// answerInquiry reports whether the newest delivery of an inquiry's path had its content, wherever that is now.
func (a *deltaAssembly) answerInquiry() (isDelivered bool, err error) {
	if a.delta.Kind != manifest.DeltaInquiry {
		return false, nil
	}
	latest, err := a.store.history.GetLatest(a.entry.PathKey())
	if latest != nil && latest.SHA256 == a.entry.SHA256 && !latest.IsUnfinished {
		isDelivered, err = a.store.deliveries.HasKeptPath(latest, &a.file.secret)
	}
	// An ack would leave an unarchived file without a second copy. The station stores the replacement that it sends instead.
	if archival := a.store.options.Restore.GetArchival(); err == nil && archival.IsRequired && (!isDelivered || archival.IsAwaited(latest.ID)) {
		if isDelivered {
			err = a.store.deliveries.RecordDuplicateInquiry(a.entry.ID)
		}
		return false, cmp.Or(err, a.makeRoomForReplacement(), errUnusable)
	}
	a.file.isDuplicate = isDelivered
	return isDelivered, err
}

// tryCopies calls use for each file that may have the known bytes, until one does. Different contents can have
// the same CRC-32C, so a wrong SHA-256 also leads to the next. It returns errUnusable if none is left.
func (a *deltaAssembly) tryCopies(use func(path string) error) error {
	var tried []string
	var readErr error
	for paths := []string{a.chain.basis.Path}; len(paths) > 0; {
		switch err := use(paths[0]); {
		case vfs.IsUnreadable(err):
			readErr = err
		case !errors.Is(err, errUnusable) && !errors.Is(err, tree.ErrReadBack) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.ErrUnexpectedEOF):
			return err
		}
		tried = append(tried, paths[0])
		// A delivery may have moved a copy meanwhile.
		paths = slices.DeleteFunc(a.listOtherCopies(), func(path string) bool { return slices.Contains(tried, path) })
	}
	return cmp.Or(a.store.layout.CheckMounted(a.store.fs), wrapIfUnreadable(readErr), errUnusable)
}

// listOtherCopies ignores errors of the history, which at worst make the file travel whole.
func (a *deltaAssembly) listOtherCopies() (paths []string) {
	s := a.store
	if a.delta.Previous.Station == a.file.ID.Station {
		paths = append(paths, s.chains.directory.GetFile(a.delta.Previous).Path)
		if s.deliveries.ListUndecided().Contains(a.delta.Previous) {
			paths = append(paths, s.staging.NewPayload(a.delta.Previous, staging.DataSuffix).Path)
		}
	}
	s.deliveries.LockTree()
	defer s.deliveries.UnlockTree()
	latest, _ := s.history.GetLatest(a.entry.PathKey())
	var entries []*history.Entry
	if previous := a.getPreviousEntry(); previous != nil {
		entries, _ = s.history.ListCopies(previous.ContentKey())
		occupant, _ := s.history.GetLatest(previous.PathKey())
		entries = append(entries, occupant)
	}
	for _, entry := range append(entries, latest) {
		if entry != nil && s.deliveries.HasFile(entry) {
			paths = append(paths, s.deliveries.LocateFile(entry))
		}
	}
	for _, other := range s.chains.listByPath(a.entry.PathKey()) {
		paths = append(paths, other.basis.Path)
	}
	return paths
}

// getPreviousEntry returns nil unless the history has [manifest.Delta.Previous].
func (a *deltaAssembly) getPreviousEntry() *history.Entry {
	if a.delta.Previous.Station != a.file.ID.Station {
		return nil
	}
	previous, _ := a.store.history.GetEntry(a.delta.Previous)
	return previous
}

// spliceVersion assembles the version from its literals and known, which isBasis or another copy.
func (a *deltaAssembly) spliceVersion(known io.ReaderAt, isBasis bool) error {
	a.file.known = known
	a.file.basisBytes = 0
	if a.isGuaranteed() {
		a.file.basisBytes = a.countAddedBytes()
	}
	if isBasis && a.mustAssembleInPlace() {
		if a.chain.isPinned && a.isRewrite() && !a.isApplied() { // There is no room for a fork, so the basis is abandoned.
			return errUnusable
		}
		return a.assembleInPlace()
	}
	if err := a.store.assembleFile(a.file); err != nil {
		if errors.Is(err, errNoExpansionSpace) && isBasis && !a.isGuaranteed() && a.canReuseBasis() { // Assembly in place will fit first.
			a.file.expansionBytes -= a.delta.CountReferencedBytes()
		}
		return err
	}
	// Release 0.2.0 names a basis also for a mere copy of another file, and never refers to it.
	if a.delta.IsChained || isBasis || a.entry.IsUnfinished || a.entry.SizeBytes > a.delta.KnownBytes {
		return a.keepContent(isBasis)
	}
	return nil
}

// isGuaranteed reports whether a protected delta may refer to the content of the file.
func (a *deltaAssembly) isGuaranteed() bool {
	return (a.delta.IsChained || a.file.secret.HasSuccessor) && a.store.chains.isGuaranteed(a.chain, &a.entry)
}

// keepContent makes a verified version the basis, because an uplink may remove it before the next delta arrives.
// It fails only if the disk has no space for a guaranteed basis.
func (a *deltaAssembly) keepContent(hasKnownBytes bool) error {
	changed := &manifest.Delta{}
	if hasKnownBytes {
		changed = a.delta
	}
	err, isGuaranteed := a.chain.basis.Load(), a.isGuaranteed()
	switch addedBytes := a.countAddedBytes(); {
	case err != nil:
	case a.isApplied() || !isGuaranteed && a.store.chains.reclaimSpace(addedBytes, a.chain.id) < addedBytes:
		return nil
	case isGuaranteed:
		err = a.store.makeRoom(a.file, addedBytes)
	}
	if err == nil {
		err = a.store.tree.ReadRegularFile(a.file.getDeliverable().Path, func(content basis.Reader) error {
			return a.applyChange(a.describeState(a.entry), changed, content)
		})
	}
	if isGuaranteed && vfs.IsNoSpace(err) {
		err = fmt.Errorf("keep the content for later deltas: %w", errNoExpansionSpace)
		if a.file.isEncoded() { // Another file may need the space of the content.
			err = errors.Join(err, a.store.discardContent(a.file))
		}
		return err
	}
	if err != nil {
		a.store.options.Logger.Warn("cannot keep a basis; its file may travel again", "path", a.entry.Path, "error", err)
	}
	return nil
}

func (a *deltaAssembly) countAddedBytes() int64 {
	return max(a.entry.SizeBytes-a.chain.basis.GetState().Entry.SizeBytes, 0)
}

// isApplied reports whether the basis has the content of the file or of a later delta. A chain never shrinks.
func (a *deltaAssembly) isApplied() bool {
	switch newest := a.chain.basis.GetState().Entry; {
	case newest.ID == (manifest.FileID{}) || newest.SizeBytes < a.entry.SizeBytes:
		return false
	case newest.ID == a.entry.ID:
		return true
	case a.delta.IsChained:
		return newest.ID != a.delta.Previous && a.store.deliveries.IsNewer(&newest, &a.entry)
	default:
		return newest.SizeBytes > a.entry.SizeBytes
	}
}

// describeState returns the state of the basis once it has the content of a version.
func (a *deltaAssembly) describeState(version history.Entry) basis.State {
	old := a.chain.basis.GetState()
	next := basis.State{Entry: version, VersionID: version.ID, PrefixID: old.PrefixID}
	if a.store.chains.hasUndeliveredBytes(old) {
		next.IncrementID = old.IncrementID
	} else if a.store.history.Contains(old.IncrementID) {
		next.PrefixID = old.IncrementID
	}
	return next
}

func (a *deltaAssembly) applyChange(next basis.State, changed *manifest.Delta, content io.ReaderAt) error {
	isForked, err := a.forkBasis()
	if err != nil {
		return err
	}
	change := basis.Change{
		Next: next, Patches: changed.ListPatches(), KnownBytes: changed.KnownBytes, Content: content,
		BeforeRewrite: func() { a.store.chains.hideChain(a.chain) },
	}
	if !isForked && a.store.chains.hasUndeliveredBytes(a.chain.basis.GetState()) {
		change.UndoPath = a.store.layout.GetUndoLogPath(a.entry.StationName, a.chain.id)
	}
	return a.chain.basis.Apply(change)
}

// isRewrite reports whether the file may be other content than an edit of the basis. Stations up to release 0.3.0 send
// such increments of a database every 45 s, which is too often to fork the basis.
func (a *deltaAssembly) isRewrite() bool {
	return 4*a.delta.CountReferencedBytes() < a.delta.KnownBytes || !a.file.isIncrement() && a.delta.IsRewrite()
}

// forkBasis copies the basis to a chain of its own, unless the file is built from it, in two cases. It may have
// acked bytes that the file lacks, after a rewrite or if a restored station continues from an earlier delta. Or the
// file may have overtaken protected deltas that refer to it, as a replacement can.
func (a *deltaAssembly) forkBasis() (isForked bool, err error) {
	chains, state := a.store.chains, a.chain.basis.GetState()
	forkID, isPinned := state.Entry.ID, chains.hasUndeliveredBytes(state)
	if isPinned {
		forkID = state.IncrementID
	}
	if state.Entry.SizeBytes == 0 || state.Entry.ID == a.entry.ID || forkID == a.chain.id {
		return false, nil
	}
	isInOrder := !a.delta.IsChained || state.Entry.ID == a.delta.Previous
	// A version without an ack may arrive again, and then needs its own content.
	isAcked := !state.Entry.ID.IsFile() || a.store.history.Contains(state.Entry.ID) || a.store.options.Restore.ListDelivered().Contains(state.Entry.ID)
	mayHaveDependents := (!isInOrder || !isAcked) && !state.IsShared && a.isGuaranteed() && chains.getView(forkID).entry.SizeBytes == 0
	if !mayHaveDependents && (!isPinned || isInOrder && !a.isRewrite() ||
		!a.file.isIncrement() && chains.isPrefix(a.chain, a.file.getDeliverable().Path)) {
		return false, nil
	}
	if _, err := a.chain.basis.Verify(a.store.lifetime); errors.Is(err, basis.ErrDamaged) {
		return false, nil
	}
	return true, chains.useChain(forkID, func(fork *chain) error {
		chains.reclaimSpace(state.Entry.SizeBytes, a.chain.id)
		return a.store.tree.ReadRegularFile(a.chain.basis.Path, func(content basis.Reader) error {
			return fork.basis.Apply(basis.Change{Next: state, Content: content, BeforeRewrite: func() {}})
		})
	})
}

// wrapIfUnreadable lets the station replace a delta while the base keeps trying to read its known bytes.
func wrapIfUnreadable(err error) error {
	if vfs.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", errUnreadableBasis, err)
	}
	return err
}
