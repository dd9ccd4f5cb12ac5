package quota

import (
	"time"

	"courier/internal/format/manifest"
)

// WaiterTimeout ends the claim of a file that is no longer offered.
const WaiterTimeout = 2 * time.Minute

// PrioritiesByRank starts with the most urgent.
var PrioritiesByRank = []manifest.Priority{manifest.PriorityUrgent, manifest.PriorityNormal, manifest.PriorityBulk}

// An Offer is a file that asks for space.
type Offer struct {
	Path               string
	Priority           manifest.Priority
	ModTime, OfferedAt time.Time
}

// Waiters has the oldest refused file of each priority. Freed space is kept for it, or smaller files would take that space
// for ever. The zero value is empty. It is not safe for concurrent use.
type Waiters struct {
	byPriority [manifest.PriorityBulk + 1]*waiter
}

type waiter struct {
	Offer
	sizeBytes int64
}

// CountClaimedBytes returns the space that offer must leave to others.
func (w *Waiters) CountClaimedBytes(offer Offer) (claimedBytes int64) {
	for _, priority := range PrioritiesByRank {
		other := w.byPriority[priority]
		if other != nil && offer.OfferedAt.Sub(other.OfferedAt).Abs() > WaiterTimeout {
			w.byPriority[priority] = nil
		} else if other != nil && other.Path != offer.Path && (priority != offer.Priority || !offer.ModTime.Before(other.ModTime)) {
			claimedBytes += other.sizeBytes
		}
		if priority == offer.Priority {
			break
		}
	}
	return claimedBytes
}

// UpdateClaim ends the claim of offer. It then claims sizeBytes if offer is the oldest of its priority and mayClaim is true.
func (w *Waiters) UpdateClaim(offer Offer, sizeBytes int64, mayClaim func() bool) {
	slot := &w.byPriority[offer.Priority]
	if *slot != nil && (*slot).Path == offer.Path {
		*slot = nil
	}
	if (*slot == nil || offer.ModTime.Before((*slot).ModTime)) && mayClaim() {
		*slot = &waiter{offer, sizeBytes}
	}
}

// FindClaim returns what an earlier attempt on the same content has claimed.
func (w *Waiters) FindClaim(offer Offer) (sizeBytes int64, isFound bool) {
	if other := w.byPriority[offer.Priority]; other != nil && other.Path == offer.Path && other.ModTime.Equal(offer.ModTime) {
		return other.sizeBytes, true
	}
	return 0, false
}
