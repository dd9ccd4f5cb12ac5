package store

import (
	"context"
	"slices"

	"courier/internal/format/manifest"
	"courier/internal/station/store/tips"
	"courier/internal/storage/vfs"
)

// A base that refuses an increment for lack of space may have no room for the whole file beside the increments that it
// has acked. It can still complete those in place, so the next version must refer to them.

// followsRewoundTip reports whether src is a version that may refer to an increment after its [manifest.BasisLease].
func (src *source) followsRewoundTip() bool {
	return src.isVersion() && src.hasPrevious() && !src.secret.Delta.Previous.IsFile() && src.secret.Delta.PartBytes == 0
}

// isRefusedForSpace reports whether src is an unusable increment whose predecessor is an increment that the base has.
func (news News) isRefusedForSpace(src *source) bool {
	if src.isVersion() || !src.hasPrevious() || !news.IsUnusable(src.ID) || news.LacksBasis == nil {
		return false
	}
	delta := src.secret.Delta
	return delta.IsChained && !delta.Previous.IsFile() && news.IsDelivered(delta.Previous) && !news.LacksBasis(delta.Basis)
}

// awaitsVersion reports whether the base will take the refused increment src together with a pending version, for
// which the relays have room. The caller holds s.mutex.
func (s *Station) awaitsVersion(src *source, news News) bool {
	if !news.isRefusedForSpace(src) {
		return false
	}
	version := s.findNextVersion(src)
	if version == nil || version.status != statusPending {
		return false
	}
	return !news.HasFullHolder(manifest.Header{ID: src.ID, SizeBytes: version.getContentBytes()}, version.getContentBytes())
}

// exceedsAllowance reports whether the base has said that it cannot guarantee another basis of sizeBytes.
func (s *Station) exceedsAllowance(sizeBytes int64) bool {
	report := s.options.GetBasisReport()
	return report.IsKnown && sizeBytes > report.AllowanceBytes
}

// rewindTips calls rewindTip for each increment in expired that the base has refused for lack of space.
func (s *Station) rewindTips(ctx context.Context, expired []manifest.FileID, news News) {
	for _, id := range expired {
		s.mutex.Lock()
		src := s.sources.Get(id)
		isRefused := src != nil && news.isRefusedForSpace(src)
		s.mutex.Unlock()
		if !isRefused {
			continue
		}
		if err := s.rewindTip(ctx, src); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("the next version of a file may travel whole", "path", src.secret.Path, "error", err)
		}
	}
}

// findLatestPath returns the path of the last increment that follows increment, which differs after a rename.
func (s *Station) findLatestPath(increment *source) (path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for src := increment; src != nil && !src.isVersion(); src = s.deltas.successors[src.ID] {
		path = src.secret.Path
	}
	return path
}

// rewindTip moves the tip of the chain of refused back to its predecessor, if only increments lie in between.
func (s *Station) rewindTip(ctx context.Context, refused *source) (err error) {
	for path := ""; err == nil && path != s.findLatestPath(refused); { // A rename may have moved the tip meanwhile.
		path = s.findLatestPath(refused)
		err = s.rewindTipOfPath(ctx, path, refused)
	}
	return err
}

func (s *Station) rewindTipOfPath(ctx context.Context, path string, refused *source) error {
	unlockPath, err := s.lockedPaths.Lock(ctx, path)
	if err != nil {
		return err
	}
	defer unlockPath()
	s.deltas.renameMutex.Lock()
	defer s.deltas.renameMutex.Unlock()
	name := tips.GetName(path)
	t := s.tips.ReadTip(name)
	if t == nil {
		return nil
	}
	var patches []manifest.Extent
	s.mutex.Lock()
	ids := s.listIncrements(t.ID)
	for _, id := range ids {
		patches = append(patches, s.sources.Get(id).secret.Delta.ListPatches()...)
	}
	s.mutex.Unlock()
	if !slices.Contains(ids, refused.ID) {
		return nil
	}
	t.ID, t.IncrementBytes = refused.secret.Delta.Previous, 0
	t.Hashes = t.SelectPrefix(refused.secret.Delta.KnownBytes, patches)
	return s.tips.WriteTip(name, t)
}

// isChainSuspended reports whether the input gets no increment, because its next version will refer to a rewound tip.
func (s *Station) isChainSuspended(a *acceptance) bool {
	t, inode := a.pathTip, vfs.GetStamp(a.Info).Inode
	if name := s.tips.FindName(inode); name != "" { // The file may have been renamed since.
		t = s.tips.ReadTip(name)
	}
	return t != nil && t.IsRewound() && t.Inode == inode && t.SizeBytes <= a.Info.Size() && s.exceedsAllowance(a.Info.Size())
}
