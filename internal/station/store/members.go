package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/scheduler/bundling"
	"courier/internal/station/store/backlog"
	"courier/internal/station/store/directory"
	"courier/internal/storage/concurrency"
)

// This file connects the store, which has a source in memory for each file that travels alone, to its [backlog.Backlog].

const (
	tableFileName = "versions.db"
	// maxOptionalSources is the number of sources beyond which no batch is unbundled only to save time or space.
	maxOptionalSources = 1 << 15
	// defaultMaxSourceCount is the number of pending files with a source at which members and resends that need one wait for acks.
	defaultMaxSourceCount = 1 << 16
	// minMergingBatchCount is the number of batches from which their memory and disk space justify writing members twice.
	minMergingBatchCount = 4096
	mergedMemberCount    = 128
	// maxMergeTime limits how long merges delay the bundles that are due.
	maxMergeTime = 100 * time.Millisecond
)

// Bundling is what decides whether files become members.
type Bundling struct {
	bundling.Policy
	// IsBaseIncapable reports a base that is known to refuse bundles.
	IsBaseIncapable bool
	// IsOnTrial reports that the node may yet return to its previous binary, which may know no bundles.
	IsOnTrial bool
	// MaxSourceCount, unless it is 0, replaces defaultMaxSourceCount.
	MaxSourceCount int
	// HasUrgentLink makes urgent and expedited files travel alone, up to maxOptionalSources. A link takes a bundle only as a
	// whole, so one would have them share the budget with files that are too large or not eligible.
	HasUrgentLink bool
	// Rejected has, by bundle, the members that are beyond the cut-off of the revoked key that has signed it. The present
	// key signs them only after [MemberView.ApproveMembers]. The zero ID has the members that a revoked key has only accepted.
	Rejected map[manifest.FileID]custody.IDSet
	// MayLackRevocation reports that Rejected may be incomplete, so that no bundle may close.
	MayLackRevocation bool
}

func (b *Bundling) getMaxSourceCount() int {
	if b == nil || b.MaxSourceCount == 0 {
		return defaultMaxSourceCount
	}
	return b.MaxSourceCount
}

func (b *Bundling) isOversize(bundle backlog.Bundle) bool {
	return b.IsOversize(bundle.Header, bundle.Members.Len())
}

// memberTable is the store's part of the state of the members.
type memberTable struct {
	bundling atomic.Pointer[Bundling] // nil until the first call of SetBundling
	added    concurrency.Signal
	// hadUrgentLink is [Bundling.HasUrgentLink] at the latest call of CloseBundles.
	hadUrgentLink atomic.Bool

	// The remaining fields are guarded by Station.mutex. totals is also part of Station.totals and Station.copies.
	totals backlog.Totals
	// dropped has the unarchived members whose copies this run has dropped.
	dropped custody.IDSet
	// loading has the spool files by name until the inventory is filled, and is nil afterwards.
	loading map[string]*spoolFile
}

// SetBundling applies to the files that are accepted from now on. Before its first call, every file travels alone.
func (s *Station) SetBundling(conditions Bundling) {
	s.members.bundling.Store(&conditions)
	s.backlog.SetRejected(conditions.Rejected)
}

// WatchMembers returns a signal for each commit of members.
func (s *Station) WatchMembers() concurrency.Signal { return s.members.added }

// isMember reports whether the input is stored without a manifest, to travel in a bundle.
func (s *Station) isMember(a *acceptance) bool {
	isPlainVersion := a.delta == nil && a.lost == nil && a.replaced == nil && a.prefixID == manifest.FileID{} && a.ResendOf == manifest.FileID{} && !a.IsUnfinished
	return isPlainVersion && a.DataSet == "" && s.admitsMember(a.Priority, a.Info.Size())
}

// admitsMember is isMember for a plain version.
func (s *Station) admitsMember(priority manifest.Priority, sizeBytes int64) bool {
	conditions := s.members.bundling.Load()
	// A binary that has left members behind knows them, so a return to it is safe.
	if conditions == nil || conditions.IsOnTrial && s.backlog.IsEmpty() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isUrgent := priority == manifest.PriorityUrgent; isUrgent && conditions.HasUrgentLink && s.sources.Len() < maxOptionalSources ||
		conditions.IsBaseIncapable && (isUrgent || s.sources.Len() < conditions.getMaxSourceCount()) {
		return false
	}
	return conditions.IsMember(sizeBytes, s.totals.fileCount)
}

// CountSingleRoom returns how many more files travel alone before any becomes a member.
func (s *Station) CountSingleRoom() int {
	conditions := s.members.bundling.Load()
	if conditions == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(conditions.MaxSingleCount-s.totals.fileCount, 0)
}

// commitMembers is writeSpool for the members of one class.
func (s *Station) commitMembers(payloads []payload) error {
	entries, data := make([]directory.Entry, len(payloads)), make([][]byte, len(payloads))
	for index, p := range payloads {
		entries[index], data[index] = p.source.describeEntry(), p.data
	}
	err := s.commitBatch(entries, data, func() {
		for _, p := range payloads {
			p.releaseSpace()
		}
	})
	for index, p := range payloads {
		p.source.ID = entries[index].ID
	}
	return err
}

// commitBatch gives entries consecutive IDs, so that the IDs of a bundle, and their ack, are a few ranges. After a commit it
// calls releaseSpace with s.mutex.
func (s *Station) commitBatch(entries []directory.Entry, payloads [][]byte, releaseSpace func()) error {
	s.issueMemberIDs(entries)
	name, described, err := directory.WriteBatch(s.spoolDirectory, spoolSuffix, entries, payloads...)
	if err != nil {
		return err
	}
	totals, isAdded := s.backlog.AddBatch(name, entries)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if releaseSpace(); !isAdded {
		s.registerFile(newSpoolFile(name, described))
		return nil
	}
	s.addMemberTotals(totals)
	s.intake.AddBytes(entries[0].AcceptedAt, described.PayloadBytes, entries[0].Priority)
	s.members.added.Notify()
	return nil
}

// addMemberTotals requires s.mutex.
func (s *Station) addMemberTotals(change backlog.Totals) {
	s.members.totals.Pending.FileCount += change.Pending.FileCount
	s.members.totals.KeptBytes += change.KeptBytes
	s.members.totals.KeptBatchCount += change.KeptBatchCount
	s.totals.fileCount += change.Pending.FileCount
	s.totals.pendingBytes += change.Pending.SizeBytes
	s.totals.savedBytes += change.Pending.SavedBytes
	s.totals.retainedBytes += change.KeptBytes
	s.copies.sizeBytes += change.KeptBytes
	s.copies.overheadBytes += int64(change.KeptBatchCount) * minSpoolOverheadBytes
}

// backlogStore is the store as its backlog sees it.
type backlogStore struct{ *Station }

func (s backlogStore) AddTotals(change backlog.Totals) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addMemberTotals(change)
}

func (s backlogStore) ReportUnreadable(name string) {
	s.options.Logger.Error("spool file is unreadable and is kept", "spool", s.spoolDirectory.GetPath(name))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreadableSpools = append(slices.Clip(s.unreadableSpools), s.spoolDirectory.GetPath(name))
}

func (s backlogStore) OfferBundle(header manifest.Header) {
	s.options.Logger.Debug("offering a bundle", "bundle_id", header.ID, "members", s.backlog.GetMembers(header.ID))
	s.offerPayload(header)
}

func (s backlogStore) WithdrawBundle(id manifest.FileID) { s.withdrawPayload(id) }

func (s backlogStore) TakeOver(name string, described directory.Directory, change backlog.Totals) {
	file := newSpoolFile(name, described)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addMemberTotals(change)
	s.index.AddFile(file.name, file.describeDirectory())
	if s.members.loading != nil {
		s.members.loading[name] = file
		return
	}
	for _, src := range file.sources {
		src.wasOfferedAlone = true // A bundle asks the base to keep no basis.
		if s.history.Contains(src.ID) {
			src.status = statusRetained
		} else {
			s.intake.AddBytes(src.AcceptedAt, -src.SizeBytes, src.Priority) // addSource counts it again.
		}
	}
	s.addSpool(file)
	s.newestSources.addSources(slices.DeleteFunc(slices.Clone(file.sources), func(src *source) bool { return !src.isListed() }))
}

func (s *Station) openBacklog() (err error) {
	s.backlog, err = backlog.Open(backlog.Options{
		FS: s.options.FS, TablePath: s.getPath(tableFileName), Logger: s.options.Logger, Now: s.options.Now,
		Self: s.options.Self, Epoch: s.epoch, Signer: s.options.Signer, BaseKey: s.options.BaseKey, MinPieceBytes: s.options.MinPieceBytes,
		Store: backlogStore{s}, Spools: s.spoolDirectory, History: s.history,
	})
	return err
}

// recoverBacklog adds to files the spool files that are, or must become, the store's own.
func (s *Station) recoverBacklog(files map[string]*spoolFile, names spoolNames) error {
	var referenced custody.IDSetBuilder
	for _, file := range files {
		for index := 0; index < len(file.sources) && !s.backlog.IsEmpty(); index++ {
			src := file.sources[index]
			referenced.AddRange(src.getFileID(), 1)
			if src.hasPrevious() {
				referenced.AddRange(src.secret.Delta.Previous, 1)
			}
		}
	}
	settlement := s.options.GetSettlement()
	s.members.loading = files
	err := s.backlog.Recover(backlog.Recovery{
		BundleNames: names.bundles, Referenced: referenced.Build(), Expired: settlement.Settled.Subtract(settlement.Delivered),
		IsMissing:   func(name string) bool { return !names.hasSpool(name) },
		IsTakenOver: func(name string) bool { return files[name] != nil },
	})
	s.members.loading = nil
	s.spoolDirectory.NoteName(s.backlog.GetHighestFileName())
	for _, batch := range s.backlog.ListPendingBatches() {
		s.intake.AddBytes(batch.AcceptedAt, batch.PendingBytes, batch.Priority)
	}
	return err
}

// countOptionalRoom returns how many more sources an optional unbundling may add.
func (s *Station) countOptionalRoom() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maxOptionalSources - s.sources.Len()
}

// countSourceRoom is countOptionalRoom for files that cannot travel otherwise. It is 0, or enough for any batch.
func (s *Station) countSourceRoom() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if room := s.members.bundling.Load().getMaxSourceCount() - s.totals.fileCount + s.members.totals.Pending.FileCount; room > 0 {
		return max(room, directory.MaxEntryCount)
	}
	return 0
}

// unbundleFile gives id a source if it is a member.
func (s *Station) unbundleFile(id manifest.FileID) error {
	return s.backlog.Unbundle(custody.NewIDSet(id), math.MaxInt)
}

// settleMembers is RemoveSettled for the backlog.
func (s *Station) settleMembers(isSettled func(manifest.FileID) bool) error {
	// The ledger may be ahead of isSettled, which has only what is durable.
	settlement, bundles := s.options.GetSettlement(), s.backlog.ListBundles()
	var settled custody.IDSetBuilder
	for id := range s.backlog.GetPendingIDs().Intersect(settlement.Settled).All() {
		if isSettled(id) {
			settled.AddRange(id, 1)
		}
	}
	for _, bundle := range bundles {
		if isSettled(bundle.ID) {
			settled.AddRange(bundle.ID, 1)
		}
	}
	settlement.Settled = settled.Build()
	expired, err := s.backlog.Settle(settlement)
	return errors.Join(err, s.backlog.UnbundleSparse(expired, s.countOptionalRoom(), minCompactionGainBytes), s.releaseMembers())
}

// releaseMembers deletes the settled members for which needsCopy would be false.
func (s *Station) releaseMembers() error {
	s.mutex.Lock()
	dropped := s.members.dropped
	s.mutex.Unlock()
	needed := s.backlog.GetKeptIDs().Union(dropped)
	if needed.IsEmpty() {
		return nil
	}
	released := needed
	if s.options.GetArchival != nil {
		archival, settlement := s.getArchival(), s.options.GetSettlement()
		// A ledger that has lost an ack may also have lost the statement that came with it.
		needed = needed.Subtract(archival.Archived).Subtract(archival.Exempt).Subtract(settlement.Settled.Subtract(settlement.Delivered))
		if mayHaveHook := archival.IsRequired || archival.Sequence == 0; !mayHaveHook {
			needed = needed.Subtract(settlement.Delivered)
		}
		released = released.Subtract(needed)
	}
	s.mutex.Lock()
	s.members.dropped = s.members.dropped.Subtract(released)
	s.mutex.Unlock()
	return s.backlog.RemoveReleased(released)
}

// CloseBundles closes the bundles that are due until ctx ends. If that fails during a contact, as on a full disk, or if
// the base refuses bundles, the members travel alone instead.
func (s *Station) CloseBundles(ctx context.Context, contact bundling.Contact) error {
	conditions := s.members.bundling.Load()
	switch {
	case conditions == nil || conditions.MayLackRevocation:
		return nil
	case conditions.IsBaseIncapable:
		s.backlog.RetireBundles(func(backlog.Bundle) bool { return true })
		return s.backlog.Unbundle(s.backlog.GetWaitingIDs(), s.countSourceRoom())
	}
	var err error
	if hadUrgentLink := s.members.hadUrgentLink.Swap(conditions.HasUrgentLink); conditions.HasUrgentLink && !hadUrgentLink {
		err = s.backlog.UnbundleUrgent(s.countOptionalRoom())
	}
	s.backlog.RetireBundles(conditions.isOversize)
	for deadline := time.Now().Add(maxMergeTime); !contact.IsStarting && time.Now().Before(deadline) && s.backlog.MergeBatches(minMergingBatchCount, mergedMemberCount); {
	}
	err = errors.Join(err, s.backlog.CloseBundles(ctx, conditions.Policy, contact))
	if err != nil && (contact.IsOpen || contact.IsStarting) {
		err = errors.Join(err, s.backlog.Unbundle(s.backlog.GetWaitingIDs(), s.countOptionalRoom()))
	}
	return err
}

// HasWaitingMembers reports whether some files need a call of [Station.CloseBundles] before they can travel. It skips
// those of the ignored priorities.
func (s *Station) HasWaitingMembers(ignored ...manifest.Priority) bool {
	conditions := s.members.bundling.Load()
	return conditions != nil && (!conditions.IsBaseIncapable || s.countSourceRoom() > 0) && s.backlog.HasClosable(conditions.Policy, ignored...)
}

// ExpediteMembers lets the members among ids travel alone if they are few or a link may carry them, and returns the bundles that carry the others.
func (s *Station) ExpediteMembers(ids custody.IDSet) (bundleIDs []manifest.FileID, err error) {
	conditions := s.members.bundling.Load()
	if ids = ids.Intersect(s.backlog.GetPendingIDs()).Subtract(s.backlog.GetHeldIDs()); conditions != nil && (conditions.HasUrgentLink || ids.Len() <= int64(conditions.MaxSingleCount)) {
		err = s.backlog.Unbundle(ids, s.countOptionalRoom())
	}
	if ids = ids.Intersect(s.backlog.GetPendingIDs()); ids.IsEmpty() {
		return nil, err
	}
	for _, bundle := range s.backlog.ListBundles() {
		if bundle.IsOffered && !bundle.Members.Intersect(ids).IsEmpty() {
			bundleIDs = append(bundleIDs, bundle.ID)
		}
	}
	return bundleIDs, err
}

// ListExpirableBundles returns the retired bundles that can no longer help any of their members.
func (s *Station) ListExpirableBundles(news News) (ids []manifest.FileID) {
	bundles, conditions := s.backlog.ListBundles(), s.members.bundling.Load()
	if conditions == nil || !slices.ContainsFunc(bundles, func(bundle backlog.Bundle) bool { return !bundle.IsOffered }) {
		return nil
	}
	var protected custody.IDSetBuilder
	for _, bundle := range bundles {
		if bundle.IsOffered && news.IsProtected(bundle.Header) {
			protected.AddSet(bundle.Members)
		}
	}
	pending, held := s.backlog.GetPendingIDs(), s.backlog.GetHeldIDs() // before the sources, to which members move
	unprotected, elsewhere := pending.Subtract(protected.Build()), pending.Union(s.history.CollectIDs())
	for _, bundle := range bundles {
		isHeld := !bundle.Members.Intersect(held).IsEmpty() // Its signature is the only evidence of that.
		if bundle.IsOffered || isHeld || bundle.ID.Epoch != s.epoch && (news.IsCatchingUp || news.HasUnheardRelays) {
			continue
		}
		hasLost, hasUnprotected := s.classifySingles(bundle.Members.Subtract(elsewhere), news)
		isUseful := !conditions.IsBaseIncapable && !conditions.isOversize(bundle) && news.MayArrive(bundle.Header)
		if !hasLost && (!isUseful || !hasUnprotected && bundle.Members.Intersect(unprotected).IsEmpty()) {
			s.options.Logger.Debug("expiring a retired bundle", "bundle_id", bundle.ID, "is_useful", isUseful)
			ids = append(ids, bundle.ID)
		}
	}
	return ids
}

// classifySingles examines unsettled files that have left the backlog. One that the store does not know counts as lost.
func (s *Station) classifySingles(ids custody.IDSet, news News) (hasLost, hasUnprotected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range ids.All() {
		switch src := s.findSource(id); {
		case src == nil:
			hasLost = hasLost || !s.history.Contains(id) && !s.options.HasExpiry(id) && !s.options.IsDelivered(id)
		case src.isUnsettled():
			hasLost, hasUnprotected = hasLost || src.getLoss() != nil, hasUnprotected || !news.IsProtected(src.Header)
		}
	}
	return hasLost, hasUnprotected
}

// scrubMembers is scrubSources for the backlog. The sources of a damaged batch are scrubbed next.
func (s *Station) scrubMembers(ctx context.Context) error {
	damaged, err := s.backlog.Scrub(ctx, scrubBytesPerCall, scrubInterval)
	if m := &s.maintenance; !damaged.IsEmpty() {
		m.scrubQueue, m.scrubOffset = append(slices.Collect(damaged.All()), m.scrubQueue...), 0
	}
	return err
}
