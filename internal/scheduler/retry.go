package scheduler

// TakeRetry reports, once, that the peer should offer again what this node has declined, or what the
// peer has withheld because of its quota. The caller then sends its [PeerState] again. It calls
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

// noteQuota tells every peer when the quota has grown by an eighth, as when a full file system is cleared.
func (s *Scheduler) noteQuota(quotaBytes int64) {
	if s.minQuotaBytes = min(s.minQuotaBytes, quotaBytes); quotaBytes-s.minQuotaBytes > s.minQuotaBytes/8 {
		s.minQuotaBytes = quotaBytes
		for _, c := range s.contacts {
			c.AllowRetry()
		}
	}
}
