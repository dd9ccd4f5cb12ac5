// Package diagnosis derives from a node's knowledge why a file is not delivered, and why a contact is
// done with work left. It does no I/O.
package diagnosis

import (
	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// File is an accepted file that is neither acked nor expired.
type File struct {
	// Header needs only ID, SizeBytes, AcceptedAt, Priority, K and LossTolerance.
	manifest.Header
	// MemberCount, unless it is 0, is the number of files that share this diagnosis. SizeBytes is then their total.
	MemberCount  int
	IsSourceLost bool
	// HasReference reports that the pieces alone do not rebuild the file.
	HasReference bool
	// IsBasisAssured reports that the other bytes are in Previous, or that the base has said it keeps them.
	IsBasisAssured bool
	// Previous is the unsettled file or increment that the base needs first. Only the station knows it.
	Previous *File
	// IsSealed reports that the node cannot open the manifest, so HasReference is unknown.
	IsSealed bool
	// IsBlocked reports that the base has enough pieces and cannot deliver.
	IsBlocked bool
	// IsStalled reports that the base has seen no progress despite contacts.
	IsStalled bool
}

// Result is the diagnosis of one [File].
type Result struct {
	Reason api.Reason
	// IsProtected is false for a delta, because an ack or an expiry of another file can free the bytes that it needs.
	IsProtected bool
	// IsExposed reports that the relays that are not missing cannot rebuild the file.
	IsExposed bool
	// Holders includes the missing relays.
	Holders []scheduler.Holder
	// NeededRelays are those missing relays that have pieces which the base and all others lack, if those have too few.
	NeededRelays   []fleet.NodeID
	BasePieceCount int
	// DistinctPieceCount counts the indexes at the base or on a relay that is not missing.
	DistinctPieceCount int
}

// Matches reports whether an accepted file with this result has the state and the reason of query.
func (r Result) Matches(query api.FileQuery) bool {
	state := fleet.FileAccepted
	if r.IsProtected {
		state = fleet.FileProtected
	}
	return (query.State == "" || query.State == state) && (query.ReasonCode == "" || query.ReasonCode == r.Reason)
}

// DiagnoseFile returns the state of file as of [scheduler.Scheduler.SetTime].
func DiagnoseFile(s *scheduler.Scheduler, file File, baseFreeBytes int64) Result {
	holders, base := s.ListPublishedHolders(file.ID), s.GetBaseHolding(file.ID)
	var available, published piece.IndexSet
	for _, holder := range holders {
		published = published.Union(holder.Indexes)
		if !s.IsMissing(holder.ID) {
			available = available.Union(holder.Indexes)
		}
	}
	missingAtBase := base.CountMissing(file.K, piece.IndexSet{})
	// A delta that waits at the base for nothing that is pending shows that the base may have lost its basis.
	lacksBytes := file.HasReference && (!file.IsBasisAssured || missingAtBase <= 0 && file.Previous == nil)
	result := Result{
		IsProtected: !file.IsSealed && !file.HasReference && s.IsProtected(file.Header),
		IsExposed:   lacksBytes || available.Len() < int(file.K), Holders: holders,
		BasePieceCount: base.Indexes.Len(), DistinctPieceCount: available.Union(base.Indexes).Len(),
	}
	for _, holder := range holders {
		if reachable := available.Union(base.Indexes); base.CountMissing(file.K, available) > 0 && !holder.Indexes.Subtract(reachable).IsEmpty() {
			result.NeededRelays = append(result.NeededRelays, holder.ID)
		}
	}
	switch {
	case file.IsBlocked:
		result.Reason = api.ReasonBaseBlocked
	case file.IsSourceLost && file.HasReference:
		result.Reason = api.ReasonSourceLost
	case missingAtBase <= 0 && file.HasReference:
		result.Reason = api.ReasonAwaitsContent
	case missingAtBase <= 0 && file.IsSealed && s.Ledger().GetStagedFiles(file.ID.Station).Contains(file.ID): // Other nodes know their markers.
		result.Reason = api.ReasonAwaitsMembers
	case missingAtBase <= 0:
		result.Reason = api.ReasonAtBase
	case file.IsSourceLost && base.CountMissing(file.K, available) > 0:
		result.Reason = api.ReasonSourceLost
	case file.SizeBytes/int64(max(file.K, 1))*int64(missingAtBase) >= baseFreeBytes:
		result.Reason = api.ReasonBaseFull
	case base.CountMissing(file.K, available) <= 0:
		result.Reason = api.ReasonInTransit
	case exceedsRelays(s, file.ID):
		result.Reason = api.ReasonRelaysTooSmall
	case base.CountMissing(file.K, published) <= 0:
		result.Reason = api.ReasonHoldersMissing
	case s.ExceedsLinkBudget(file.ID):
		result.Reason = api.ReasonLinkBudget
	case s.IsOverdue(file.ID.Station):
		result.Reason = api.ReasonStationOverdue
	default:
		result.Reason = api.ReasonAtStation
	}
	if file.Previous != nil && !result.IsExposed {
		result.IsExposed = DiagnoseFile(s, *file.Previous, baseFreeBytes).IsExposed
	}
	return result
}

// exceedsRelays is false except at the file's station, which decides whether to split a file.
func exceedsRelays(s *scheduler.Scheduler, id manifest.FileID) bool {
	source := s.FindFile(id)
	return source != nil && s.Config().Self == id.Station && s.FindObstacle(source, s.GetTime()) == scheduler.ObstacleRelaysTooSmall
}

// GetMemberState returns the state of a node whose key is not revoked.
func GetMemberState(s *scheduler.Scheduler, id fleet.NodeID, now fleet.Time) api.MemberState {
	s.SetTime(now)
	mark := s.Ledger().GetMark(id)
	isAwayOver := mark.State == custody.RelayAway && mark.Until <= now
	switch {
	case mark.State != custody.RelayActive && !isAwayOver:
		return api.MemberState(mark.State.String())
	case s.IsOverdue(id):
		return api.MemberOverdue
	default:
		return api.MemberActive
	}
}
