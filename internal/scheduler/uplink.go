package scheduler

import (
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
	m.busySeconds = m.getBusySeconds(now)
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
	if m := &s.uplink; s.HasUplinkBeenBusy(now) && m.sentBytes > 0 {
		rate := max(int64(m.sentBytes/m.getBusySeconds(now)), 1)
		if max(rate-uplink.BytesPerSecond, uplink.BytesPerSecond-rate) > uplink.BytesPerSecond/8 {
			uplink.BytesPerSecond = rate
		}
	}
	if published == nil || uplink != *published {
		s.ledger.Publish(&uplink)
	}
}
