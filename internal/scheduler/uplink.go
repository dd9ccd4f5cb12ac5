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
	// firstSliceBytes doubles with each confirmation until the rate is known.
	firstSliceBytes = 1 << 20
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
	if m.busySince != 0 && now > m.busySince {
		m.busySeconds += min(float64(now-m.busySince), maxUplinkSeconds)
	}
	if m.busySince = 0; len(c.offered) > 0 {
		m.busySince = now
	}
}

// HasUplinkBeenBusy reports whether transfers have been open on the uplink for minUplinkSeconds in all, up to now.
func (s *Scheduler) HasUplinkBeenBusy(now fleet.Time) bool {
	seconds := s.uplink.busySeconds
	if s.uplink.busySince != 0 {
		seconds += float64(max(now-s.uplink.busySince, 0))
	}
	return seconds >= minUplinkSeconds
}

// GetUplinkSlice returns the size of an offer on the uplink, and whether the open offers leave room for another. The base
// reserves what it admits, so a slow uplink would otherwise keep files from a faster one.
func (c *Contact) GetUplinkSlice() (sliceBytes int64, hasRoom bool) {
	s := c.scheduler
	sliceBytes = firstSliceBytes + int64(s.uplink.sentBytes)
	if uplink := s.ledger.GetUplink(s.config.Self); uplink != nil && uplink.BytesPerSecond > 0 {
		sliceBytes = min(uplink.BytesPerSecond, 1<<40) * uplinkSliceSeconds
	}
	return sliceBytes, c.offeredBytes < 2*sliceBytes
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
	if m := &s.uplink; m.busySeconds >= minUplinkSeconds && m.sentBytes > 0 {
		rate := max(int64(m.sentBytes/m.busySeconds), 1)
		if max(rate-uplink.BytesPerSecond, uplink.BytesPerSecond-rate) > uplink.BytesPerSecond/8 {
			uplink.BytesPerSecond = rate
		}
	}
	if published == nil || uplink != *published {
		s.ledger.Publish(&uplink)
	}
}
