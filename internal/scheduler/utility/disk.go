package utility

import "math"

// peerDisk prices the space of the peer, which only an ack frees.
type peerDisk struct {
	// fullPrice is [parameters.fullDiskPrice].
	fullPrice  float32
	quotaBytes float32
	// heldBytes are the peer's pieces of unsettled files, and what has been proposed since the plan.
	heldBytes float32
	// pendingBytes is the size of all unsettled files, which compete for the space.
	pendingBytes float32
	// intakeBytes is what the peer will load at stations before it visits the base.
	intakeBytes float32
}

func (p *planner) measurePeerDisk() peerDisk {
	d := peerDisk{fullPrice: p.parameters.fullDiskPrice, quotaBytes: float32(max(p.contact.PeerUsage().QuotaBytes, 1))}
	for i := range p.snapshot.cohorts {
		c := &p.snapshot.cohorts[i]
		d.pendingBytes += c.missingBytes
		for j := range c.members {
			if holder := &c.members[j]; holder.node == p.valuation.peer {
				d.heldBytes += c.getBytes(holder.count)
			}
		}
	}
	return d
}

func (d *peerDisk) isHalfFull() bool { return d.heldBytes > d.quotaBytes/2 }

// hasSpareSpace reports whether addedBytes need no valuation, because they displace nothing.
func (d *peerDisk) hasSpareSpace(addedBytes float32) bool {
	return d.heldBytes+addedBytes <= d.quotaBytes/2 && d.computePrice(addedBytes) < negligiblePrice
}

// computePrice returns the least gain for which the peer gets a byte, once it has addedBytes more. The price
// is near zero for a disk that has room for every pending file and for its intake.
func (d *peerDisk) computePrice(addedBytes float32) float32 {
	const maxPressure = 16
	usedShare := min((d.heldBytes+d.intakeBytes+addedBytes)/d.quotaBytes, 1)
	pressure := min((d.pendingBytes+d.intakeBytes)/d.quotaBytes, maxPressure)
	return d.fullPrice * usedShare * usedShare * pressure * float32(math.Sqrt(float64(pressure)))
}
