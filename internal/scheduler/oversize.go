package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// maxOversizeSeconds is the age from which relays copy an oversize file whatever the hints say about
// its holders and their paths, because those can be wrong.
const maxOversizeSeconds = 30 * 24 * 3600

// selectPermitted returns the indexes of f that the peer may be offered without risking a deadlock.
//
// An oversize file exceeds the peer's quota, so it needs the disks of several relays at once, and a
// second such file or a duplicate index on one of them can block it for good. Large files therefore
// take the disks in the order of their acceptance, and each index moves only towards the base.
func (c *Contact) selectPermitted(f *File) piece.IndexSet {
	switch {
	case c.scheduler.mustAwaitBaseSpace(f):
		return piece.IndexSet{}
	case !c.isOversize(f):
		return f.Indexes
	case c.scheduler.inventory.hasOlderFile(f, c.mayNeedPeerDisk):
		return piece.IndexSet{}
	case c.scheduler.config.Role == fleet.RoleStation:
		return f.Indexes
	case c.now-f.AcceptedAt > maxOversizeSeconds:
		if unforwarded := c.selectUnforwarded(f).Intersect(c.GetDemand(f).Indexes); !unforwarded.IsEmpty() {
			return unforwarded
		}
		return f.Indexes
	case c.IsPeerCloser() || !c.scheduler.isInService(c.scheduler.config.Self):
		return c.selectUnforwarded(f)
	}
	return piece.IndexSet{}
}

// mayNeedPeerDisk reports whether f can still take more of the peer's disk than the reserve. Otherwise
// no file waits for f, which may never be settled.
func (c *Contact) mayNeedPeerDisk(f *File) bool {
	quotaBytes := c.peerUsage.QuotaBytes
	return f.SizeBytes > quotaBytes/reserveDivisor && canCarry(quotaBytes, f) && !c.isPresumedLost(f)
}

// canCarry reports whether an empty relay with quotaBytes admits a piece of f.
func canCarry(quotaBytes int64, f *File) bool {
	return estimateFileBytes(f.Header) <= quotaBytes ||
		estimatePieceBytes(f.Header, TypicalManifestBytes) <= quotaBytes-quotaBytes/reserveDivisor
}

// isPresumedLost reports whether fewer than k indexes of f are known to exist after maxOversizeSeconds,
// as when its station has lost the source.
func (c *Contact) isPresumedLost(f *File) bool {
	if c.now-f.AcceptedAt <= maxOversizeSeconds {
		return false
	}
	indexes := f.Indexes.Union(c.scheduler.GetBaseHolding(f.ID).Indexes)
	for holder := range c.scheduler.Holders(f.ID) {
		indexes = indexes.Union(holder.Indexes)
	}
	return indexes.Len() < int(f.K)
}

func (c *Contact) isOversize(f *File) bool {
	pieceBytes, quotaBytes := estimatePieceBytes(f.Header, manifest.MaxEncodedBytes), c.peerUsage.QuotaBytes
	return c.peer.Role == fleet.RoleRelay && int64(f.K)*pieceBytes > quotaBytes &&
		int64(c.scheduler.countMissingAtBase(f))*pieceBytes > quotaBytes
}

// IsPeerCloser reports whether the peer has a shorter known path to the base than this node.
func (c *Contact) IsPeerCloser() bool {
	s := c.scheduler
	own, peer := s.GetHopCount(s.config.Self), s.GetHopCount(c.peer.ID)
	return peer > 0 && (own == 0 || peer < own)
}

// selectUnforwarded returns this relay's indexes of f that are on no other relay which is as close to
// the base as the peer.
func (c *Contact) selectUnforwarded(f *File) piece.IndexSet {
	s, indexes := c.scheduler, f.Indexes
	for holder := range s.Holders(f.ID) {
		hopCount := s.GetHopCount(holder.ID)
		if holder.ID != s.config.Self && hopCount > 0 && hopCount <= s.GetHopCount(c.peer.ID) {
			indexes = indexes.Subtract(holder.Indexes)
		}
	}
	return indexes
}
