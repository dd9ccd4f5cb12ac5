package forecast

import (
	"math"

	"courier/internal/custody"
)

// journal/gateways.md has the effect of these values.
const (
	// queueShare is the part of a gateway's queue that precedes a byte on a [Path]. It is small, because other gateways
	// deliver most of the queue of a slow one. [ExitVisits] leave the queue to the caller.
	queueShare = 0.2
	// medianOutageHours is the median length of an outage that has just begun.
	medianOutageHours = 1
)

// Uplink is a gateway's link to the base: a queue with a rate and outages.
type Uplink struct {
	BytesPerHour float32
	// QueueBytes is all that the gateway stores, because it frees a file as soon as the base has it.
	QueueBytes float32

	// outageHours is how long the link had been down at the gateway's report, or -1 if it was up.
	outageHours float32
	// reportHours is that of the gateway, and upHours the time from which the link works in the present sample.
	// Neither is in active hours.
	reportHours, upHours float32
}

// newUplink returns the model of the link that n has published, or nil if published is nil.
func (m *Model) newUplink(n *Node, published *custody.Uplink) *Uplink {
	if published == nil {
		return nil
	}
	u := &Uplink{BytesPerHour: unlimitedRate, QueueBytes: float32(n.profile.Usage.UsedBytes), outageHours: -1, reportHours: n.reportHours}
	if published.BytesPerSecond > 0 { // Otherwise the link has never been busy for long enough.
		u.BytesPerHour = float32(published.BytesPerSecond) * secondsPerHour
	}
	if !published.IsUp {
		u.outageHours = min(max(n.reportHours-m.convertTime(published.ChangedAt+n.clockLag), 0), maxHistoryHours)
	}
	return u
}

// IsUp reports whether the link worked at the gateway's report.
func (u *Uplink) IsUp() bool { return u.outageHours < 0 }

// sampleUplinks ends each outage at a quantile of its remaining time, which grows with the time that it has lasted.
// It also gives each gateway the capacity of its link.
func (m *Model) sampleUplinks(quantile float32, sample []sampledReach) {
	for i := range m.Nodes {
		u := m.Nodes[i].Uplink
		if u == nil {
			continue
		}
		if u.upHours = u.reportHours; u.outageHours >= 0 {
			u.upHours += (u.outageHours + medianOutageHours) * quantile / (1 - quantile)
		}
		m.addUplinkVisit(&sample[i], u, u.upHours, 0, math.MaxFloat32)
	}
}

// addUplinkVisit includes a contact at hours, which can put maxBytes behind queueBytes on an uplink.
func (m *Model) addUplinkVisit(r *sampledReach, u *Uplink, hours, queueBytes, maxBytes float32) {
	for k := range Horizons {
		if bytes := u.BytesPerHour*(m.Stretch*Horizons[k]-max(hours, u.upHours)) - queueBytes; bytes > 0 {
			r.directCount = max(r.directCount, len(Horizons)-k)
			r.intakeBytes, r.arrival[k] = 0, 1
			r.directBytes[k] += min(bytes, maxBytes)
		}
	}
}
