package scheduler

import (
	"math"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// peerSpace keeps a sender from offering its whole inventory to a full relay.
type peerSpace struct {
	// freeBytes is the free space of the latest [PeerState], less what was offered since and not declined.
	freeBytes int64
	// minWithheldBytes is the least space that a withheld file needs.
	minWithheldBytes int64
	// awaitsClaims is set when a change of some station's claims could release a file.
	awaitsClaims bool
}

func (t Transfer) estimateBytes(pieceCount int) int64 {
	return int64(pieceCount) * estimatePieceBytes(t.Header, 0)
}

func (c *Contact) getPeerQuota() int64 {
	return c.scheduler.getUsableQuota(c.peer.ID, c.peerUsage.QuotaBytes)
}

// GetUsableBytes returns how much of a relay's free space f may use. The rest is left for older files.
func (c *Contact) GetUsableBytes(f *File) int64 {
	s := c.scheduler
	profile := s.ledger.GetProfile(c.peer.ID)
	isShuttleVisit := s.config.Role == fleet.RoleStation && profile != nil && isShuttle(profile.Visits, s.config.Self)
	return c.space.freeBytes - s.getClaimedBytes(f.Header, c.peer.ID, c.getPeerQuota(), isShuttleVisit, c.now, c.countPeerBytes)
}

// countPeerBytes returns at least the space of the peer's pieces of a file, including those offered.
func (c *Contact) countPeerBytes(id manifest.FileID) int64 {
	pieceCount := c.scheduler.getHolding(c.peer.ID, id).Indexes.Len() + c.offered[id].Count
	if f := c.scheduler.inventory.find(id); f != nil {
		return int64(pieceCount) * f.estimatePieceBytes()
	}
	return int64(min(pieceCount, 1)) * c.peerUsage.QuotaBytes
}

// estimateStartBytes returns the least free space with which a relay starts a file.
func estimateStartBytes(header manifest.Header) int64 {
	return int64(header.K) * estimatePieceBytes(header, 0)
}

// withholdAllForSpace reports whether withholdForSpace would withhold every file that the peer has a use for. It examines
// chunks, so a full relay costs no plan of the whole backlog.
func (c *Contact) withholdAllForSpace() bool {
	s := c.scheduler
	if c.peer.Role != fleet.RoleRelay || len(c.prefixes)+len(c.offered) > 0 || len(s.inventory.chunks) == 0 {
		return false
	}
	minBytes := int64(math.MaxInt64)
	for _, chunk := range s.inventory.chunks {
		if minBytes = min(minBytes, chunk.minStartBytes); minBytes <= c.space.freeBytes || c.mayContinueFile(chunk.id) || chunk.id.FileID(0).IsExport() {
			return false
		}
	}
	if s.inventory.maxFileBytes > c.getPeerQuota()/2 { // A file that exceeds the quota is offered in any case.
		return false
	}
	c.space.minWithheldBytes = minBytes
	return true
}

// mayContinueFile reports whether the peer may need more pieces of a file in chunk that it has started, or that is split.
func (c *Contact) mayContinueFile(chunk custody.Chunk) bool {
	s := c.scheduler
	if claims := s.ledger.GetClaims(chunk.Station); claims != nil && claims.Split.State != custody.SplitNone {
		return true
	}
	held := s.ledger.GetHoldings(c.peer.ID, chunk)
	return held != nil && (held.Levels()[0] != held.Levels()[custody.LevelCount-1] || s.ledger.GetHoldings(s.baseID, chunk) != nil)
}

// withholdForSpace reports whether the peer is a relay that has no room to start f. If so, the
// contact plans again when the peer has announced enough. Nothing is withheld that the peer would admit.
func (c *Contact) withholdForSpace(f *File) bool {
	if c.peer.Role != fleet.RoleRelay || f.ID.IsExport() || f.getClaim().SizeBytes > c.getPeerQuota() || c.scheduler.getActiveSplit(f.ID, c.now) != nil {
		return false
	}
	sizeBytes, usableBytes := estimateStartBytes(f.Header), c.space.freeBytes
	if sizeBytes <= usableBytes && usableBytes-sizeBytes < c.scheduler.maxClaimBytes {
		usableBytes = c.GetUsableBytes(f)
	}
	lackingBytes := sizeBytes - usableBytes
	if isStarted := !c.GetPeerIndexes(f).IsEmpty() || !c.prefixes[f.ID].IsEmpty(); lackingBytes <= 0 || isStarted {
		return false
	}
	c.space.minWithheldBytes = min(c.space.minWithheldBytes, c.space.freeBytes+lackingBytes)
	c.space.awaitsClaims = c.space.awaitsClaims || usableBytes < c.space.freeBytes
	return true
}

// setPeerFreeBytes plans the withheld files again if one fits. Declined files stay declined: each
// refusal returns its space, so repeating them would never end.
func (c *Contact) setPeerFreeBytes(freeBytes int64) {
	if c.space.freeBytes = freeBytes; freeBytes >= c.space.minWithheldBytes {
		if c.space.minWithheldBytes = math.MaxInt64; c.hasPlan {
			c.planner.Reset()
		}
	}
}
