package scheduler

import (
	"cmp"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

const (
	// A rate is measured over minUplinkSeconds to maxUplinkSeconds of busy time.
	minUplinkSeconds, maxUplinkSeconds = 10, 2 * 3600
	// uplinkSliceSeconds is the link time of one offer, and of half of all open ones.
	uplinkSliceSeconds = 300
	// minSliceBytes is the size of the first offer. It doubles with each confirmation, up to uplinkSliceSeconds.
	minSliceBytes = 32 << 10
)

// uplinkMeter measures the rate of a gateway's link to the base.
type uplinkMeter struct {
	sentBytes, busySeconds float64
	// openBytes is the size of the transfers that were open after the last plan.
	openBytes float64
	// busySince is the time of the last plan after which a transfer was open, or 0.
	busySince fleet.Time
}

// IsGateway reports whether this node is a relay that is meant to have a permanent link to the base.
func (s *Scheduler) IsGateway() bool {
	return s.config.Role == fleet.RoleRelay && s.config.Kind == fleet.KindGateway
}

// IsUplink reports whether the contact is a gateway's link to the base.
func (c *Contact) IsUplink() bool {
	return c.peer.Role == fleet.RoleBase && !c.isLimited() && c.scheduler.IsGateway()
}

// measureUplink follows each plan on the uplink.
func (c *Contact) measureUplink(now fleet.Time) {
	m := &c.scheduler.uplink
	m.busySeconds, m.openBytes = m.getBusySeconds(now), float64(c.offeredBytes)
	if m.busySince = 0; len(c.offered) > 0 {
		m.busySince = now
	}
}

// getBusySeconds includes the time for which the present transfers have been open.
func (m *uplinkMeter) getBusySeconds(now fleet.Time) float64 {
	if m.busySince == 0 {
		return m.busySeconds
	}
	return m.busySeconds + float64(min(max(now-m.busySince, 0), maxUplinkSeconds))
}

// HasUplinkBeenBusy reports whether transfers have been open on the uplink for minUplinkSeconds in all, up to now.
func (s *Scheduler) HasUplinkBeenBusy(now fleet.Time) bool {
	return s.uplink.getBusySeconds(now) >= minUplinkSeconds
}

// HasUplinkConfirmation reports whether the base has confirmed a piece since this node started.
func (s *Scheduler) HasUplinkConfirmation() bool { return s.uplink.sentBytes > 0 }

// GetUplinkSlice returns the size of the next offer on the uplink, which is not positive if the open ones leave no room. The base
// reserves what it admits, so a slow uplink would otherwise keep files from a faster one. The size follows the meter,
// because the published rate lags behind the first confirmation.
func (c *Contact) GetUplinkSlice() int64 {
	m := &c.scheduler.uplink
	sliceBytes := m.sentBytes
	if seconds := m.getBusySeconds(c.now); seconds > 0 {
		sliceBytes *= min(uplinkSliceSeconds/seconds, 1)
	}
	sliceBytes += minSliceBytes
	return min(int64(sliceBytes), 2*int64(sliceBytes)-c.offeredBytes)
}

// noteSent counts a confirmed transfer.
func (m *uplinkMeter) noteSent(bytes int64) {
	if m.busySeconds > maxUplinkSeconds {
		m.sentBytes, m.busySeconds = m.sentBytes/2, m.busySeconds/2
	}
	m.sentBytes += float64(bytes)
}

// estimateRate returns the bytes per second of a link that has been busy. The first confirmation of a slow link can take
// hours. Until then the open transfers give an upper limit, which only lowers publishedRate. That is 0 if it is unknown.
func (m *uplinkMeter) estimateRate(now fleet.Time, publishedRate int64) int64 {
	rate := max(int64(cmp.Or(m.sentBytes, m.openBytes)/m.getBusySeconds(now)), 1)
	if m.sentBytes == 0 && (m.busySince == 0 || publishedRate > 0 && publishedRate < rate) {
		return publishedRate
	}
	return rate
}

// publishUplink publishes a gateway's link when it starts or ends, and when its rate has changed by an eighth.
func (s *Scheduler) publishUplink(now fleet.Time) {
	if !s.IsGateway() {
		return
	}
	var uplink custody.Uplink
	published := s.ledger.GetUplink(s.config.Self)
	if published != nil {
		uplink = *published
	}
	if isUp := slices.ContainsFunc(s.contacts, (*Contact).IsUplink); isUp != uplink.IsUp || published == nil {
		uplink.IsUp, uplink.ChangedAt, s.uplink.busySince = isUp, now, 0
	}
	if s.HasUplinkBeenBusy(now) {
		rate := s.uplink.estimateRate(now, uplink.BytesPerSecond)
		if max(rate-uplink.BytesPerSecond, uplink.BytesPerSecond-rate) > uplink.BytesPerSecond/8 {
			uplink.BytesPerSecond = rate
		}
	}
	if published == nil || uplink != *published {
		s.ledger.Publish(&uplink)
	}
}
