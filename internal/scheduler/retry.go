package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// TakeRetry reports, once, that the peer should offer again what this node has declined, or what the
// peer has withheld for lack of space. The caller then sends its [PeerState] again. It calls
// TakeRetry after any change of the scheduler.
func (c *Contact) TakeRetry() bool {
	isRetryDue := c.isRetryDue
	c.isRetryDue = false
	return isRetryDue
}

// AllowRetry makes the next [Contact.TakeRetry] return true. The scheduler calls it when space or a
// reservation is freed. After a failed write the caller does, once its backoff has passed.
func (c *Contact) AllowRetry() { c.hasDeclined, c.isRetryDue = false, true }

// allowRetries calls [Contact.AllowRetry] on each contact but excluded that has declined an offer.
func (s *Scheduler) allowRetries(excluded *Contact) {
	for _, c := range s.contacts {
		if c != excluded && c.hasDeclined {
			c.AllowRetry()
		}
	}
}

// noteUsage invites the offers that the step from the previous usage to this one makes room for. Senders
// withhold what a relay has no room for, so a relay tells all of them. A quota that follows the free
// space of a file system changes constantly, and counts when it has added an eighth of the free space.
func (s *Scheduler) noteUsage(usage piece.Usage) {
	s.minQuotaBytes = min(s.minQuotaBytes, usage.QuotaBytes)
	if usage.FreeBytes() <= s.usage.FreeBytes() {
		return
	}
	s.allowRetries(nil)
	hasGrown := usage.QuotaBytes-s.minQuotaBytes > usage.FreeBytes()/8
	if s.config.Role == fleet.RoleRelay && (usage.UsedBytes < s.usage.UsedBytes || hasGrown) {
		s.minQuotaBytes = usage.QuotaBytes
		for _, c := range s.contacts {
			c.AllowRetry()
		}
	}
}
