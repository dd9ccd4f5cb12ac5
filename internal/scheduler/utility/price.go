package utility

import (
	"math"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

// prices are what a transfer must gain to be worth the link's energy and the peer's disk.
type prices struct {
	// link is a gain per byte. If it is 0, every file that the peer can use is sent.
	link float64
	// fullDisk is the share of a load's possible cost that a transfer to a full disk must remove.
	fullDisk float32
	// storedBytes is the forecast fill: what the peer holds, is planned to receive, and will load at a station.
	storedBytes float32
	quotaBytes  float32
}

func computePrices(c *scheduler.Contact, s *snapshot, model *forecast.Model) prices {
	node := c.Scheduler()
	if c.Peer().Role == fleet.RoleBase || node.Ledger().GetMark(node.Config().Self).State == custody.RelayRetired {
		return prices{}
	}
	p := prices{link: lateralPrice, fullDisk: fullDiskPrice, quotaBytes: float32(max(c.PeerUsage().QuotaBytes, 1))}
	if node.Config().Role == fleet.RoleStation {
		p.link = stationPrice
	} else if c.IsPeerCloser() {
		p.link = forwardPrice
	} else if model.MeetsStationAndBase(node.Config().Self) {
		p.link = carrierPrice
	}
	p.link *= computeRamp(model.CutShare(), idleCutShare, busyCutShare)
	if model.HistoryHours() < minHistoryHours || c.IsLivePath() {
		p.link = 0
	}
	if model.HistoryHours() < minDiskHistoryHours {
		p.fullDisk = 0
	}
	for _, m := range s.members {
		if m.holder == peerIndex {
			p.storedBytes += m.bytes
		}
	}
	if node.Config().Role == fleet.RoleRelay {
		p.storedBytes += forecastStationBytes(node, model, c.Peer())
	}
	return p
}

// getDiskShare returns the used share of the peer's quota, or 0 if its disk has no price.
func (p *prices) getDiskShare() float32 {
	if p.fullDisk == 0 {
		return 0
	}
	return p.storedBytes / p.quotaBytes
}

// getDiskPrice returns the gain per byte that l must have at the forecast fill of the peer's disk. It is
// relative to the cost of l, because a copy occupies the disk until its ack returns, however old it is.
func (p *prices) getDiskPrice(l *load) float32 {
	if p.getDiskShare() > 1 {
		return math.MaxFloat32
	}
	excessShare := max(p.getDiskShare()-freeDiskShare, 0) / (1 - freeDiskShare)
	return p.fullDisk * excessShare * l.computeCost(neverTick)
}
