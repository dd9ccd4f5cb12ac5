package scheduler

import (
	"fmt"
	"slices"
	"strings"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
)

// MinPriority is the lowest priority of the files that a link carries. A greater value is stricter.
type MinPriority uint8

// The values are part of the wire format.
const (
	MinPriorityBulk MinPriority = iota
	MinPriorityNormal
	MinPriorityUrgent
	// MinPriorityNone permits no file.
	MinPriorityNone
)

func (m MinPriority) String() string { return [...]string{"bulk", "normal", "urgent", "none"}[m] }

// MarshalText implements [encoding.TextMarshaler].
func (m MinPriority) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler]. It ignores letter case.
func (m *MinPriority) UnmarshalText(text []byte) error {
	for value := range MinPriorityNone + 1 {
		if strings.EqualFold(strings.TrimSpace(string(text)), value.String()) {
			*m = value
			return nil
		}
	}
	return fmt.Errorf("unknown priority %q: expected bulk, normal, urgent or none", text)
}

func convertPriority(priority manifest.Priority) MinPriority {
	return [...]MinPriority{
		manifest.PriorityBulk: MinPriorityBulk, manifest.PriorityNormal: MinPriorityNormal, manifest.PriorityUrgent: MinPriorityUrgent,
	}[priority]
}

// Permits reports whether the link carries files of priority.
func (m MinPriority) Permits(priority manifest.Priority) bool { return convertPriority(priority) >= m }

// LinkLimit restricts the files of one contact. Such a contact is not a route: it is not recorded as a
// visit, the policy does not see it, and every file goes to relays as if it did not exist.
type LinkLimit struct {
	MinPriority MinPriority
	// CanAfford, unless nil, reports whether the link's budget covers count of the pieces with these indexes.
	CanAfford func(header manifest.Header, indexes piece.IndexSet, count int) bool
	// HasRoom, unless nil, reports whether the budget covers a small file that is not urgent.
	HasRoom func() bool
}

// ListIgnoredPriorities returns the priorities of the new files that no open contact would carry. Without a contact it returns none.
func (s *Scheduler) ListIgnoredPriorities() (ignored []manifest.Priority) {
	for _, priority := range []manifest.Priority{manifest.PriorityBulk, manifest.PriorityNormal, manifest.PriorityUrgent} {
		isCarrier := func(c *Contact) bool {
			limit := c.peer.Limit
			return limit == nil || limit.MinPriority.Permits(priority) && (priority == manifest.PriorityUrgent || limit.HasRoom == nil || limit.HasRoom())
		}
		if len(s.contacts) > 0 && !slices.ContainsFunc(s.contacts, isCarrier) {
			ignored = append(ignored, priority)
		}
	}
	return ignored
}

// isLimited reports whether the contact has a [LinkLimit].
func (c *Contact) isLimited() bool { return c.peer.Limit != nil }

// permitsFile reports whether the contact may carry a file. An expedited file counts as urgent.
func (c *Contact) permitsFile(header manifest.Header) bool {
	if !c.isLimited() || c.peer.Limit.MinPriority.Permits(header.Priority) {
		return true
	}
	return c.peer.Limit.MinPriority.Permits(manifest.PriorityUrgent) && c.scheduler.ledger.Expedited().Contains(header.ID)
}

// rankLimited is the policy of every limited contact. It sends whole files towards the base: by
// priority, then those that no relay has, then the oldest. A part of a file would waste the budget.
func rankLimited(c *Contact, f *File, demand Demand) (Proposal, bool) {
	s := c.scheduler
	isTowardsBase := s.config.Role == fleet.RoleStation || c.peer.Role == fleet.RoleBase || c.IsPeerCloser()
	if !isTowardsBase || !c.permitsFile(f.Header) {
		return Proposal{}, false
	}
	if canAfford := c.peer.Limit.CanAfford; canAfford != nil && !canAfford(f.Header, demand.Indexes, demand.Count) {
		return Proposal{}, false
	}
	priority, ageSeconds := s.GetPriority(f), float64(max(c.now-f.AcceptedAt, 0))
	proposal := Proposal{File: f, Count: demand.Count, Reason: "limited-link"}
	proposal.Rank = 2 + 2*float64(convertPriority(priority)) + ageSeconds/(ageSeconds+1e6)
	for holder := range s.publishedHolders(f.ID) {
		if holder.ID != s.config.Self && holder.ID != c.peer.ID {
			proposal.Rank--
			break
		}
	}
	if priority == manifest.PriorityUrgent {
		proposal.Class = ClassUrgent
	}
	return proposal, true
}

// Links is what the scheduler asks of the node's links. The methods must be fast.
type Links interface {
	// ExceedsBudgets reports whether a link would carry a file, but none has the budget for its payload.
	ExceedsBudgets(priority manifest.Priority, payloadBytes int64) bool
	// CarriesUrgentFiles reports whether a link that is in use permits them.
	CarriesUrgentFiles() bool
}

// SetLinks must be called if the node may have links.
func (s *Scheduler) SetLinks(links Links) { s.links = links }

// HasUrgentLink is [Links.CarriesUrgentFiles].
func (s *Scheduler) HasUrgentLink() bool { return s.links != nil && s.links.CarriesUrgentFiles() }

// ExceedsLinkBudget reports whether a link would carry a file of the inventory if it had the budget.
func (s *Scheduler) ExceedsLinkBudget(id manifest.FileID) bool {
	f := s.inventory.find(id)
	return f != nil && s.links != nil && s.links.ExceedsBudgets(s.GetPriority(f), f.SizeBytes) && !s.IsOnLimitedLink(id)
}

// IsOnLimitedLink reports whether a contact with a [LinkLimit] is transferring a file.
func (s *Scheduler) IsOnLimitedLink(id manifest.FileID) bool {
	return slices.ContainsFunc(s.contacts, func(c *Contact) bool { return c.isLimited() && c.offered[id].Count > 0 })
}
