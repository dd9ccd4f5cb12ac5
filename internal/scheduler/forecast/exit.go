package forecast

import (
	"slices"

	"courier/internal/fleet"
)

// An Exit is a gateway or the base: a node from which a byte needs no further vehicle.
type Exit struct {
	Node int32
	// QueueBytes is that of a gateway's [Uplink].
	QueueBytes float32
	// Bytes is what it can deliver in the slot that ends at each horizon, and Availability the probability that it works then.
	Bytes, Availability Curve
}

// ExitVisits are a node's contacts with one [Exit]. An exit has one without contacts for itself.
type ExitVisits struct {
	// Exit is an index into Model.Exits.
	Exit int
	// Presence is the expected share of each slot that follows the first contact.
	Presence Curve
	// Bytes is the mean capacity of the contacts up to each horizon.
	Bytes Curve

	// sample is 1 more than the latest future that had a contact.
	sample int
}

// findExits sets Exits, which stays empty in a fleet without a gateway.
func (m *Model) findExits() {
	m.Exits = m.Exits[:0]
	if !slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Uplink != nil }) {
		return
	}
	// The newest report of any connected gateway has the acks of all.
	m.ackHours = m.Nodes[m.Base].reportHours
	for i := range m.Nodes {
		if u := m.Nodes[i].Uplink; u != nil && u.IsUp() {
			m.ackHours = max(m.ackHours, u.reportHours)
		}
	}
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if n.Uplink == nil && n.Role != fleet.RoleBase {
			continue
		}
		exit := Exit{Node: int32(i)}
		for k := range Horizons {
			startHours, endHours := m.getSlot(k)
			exit.Bytes[k], exit.Availability[k] = unlimitedRate, 1
			if u := n.Uplink; u != nil {
				if !u.IsUp() {
					elapsedHours := max((startHours+endHours)/2-u.reportHours, 0)
					exit.Availability[k] = elapsedHours / (elapsedHours + u.outageHours + medianOutageHours)
				}
				exit.Bytes[k], exit.QueueBytes = u.BytesPerHour*(endHours-startHours)*exit.Availability[k], u.QueueBytes
			}
		}
		n.exit, n.Reach.Exits, m.Exits = len(m.Exits), []ExitVisits{{Exit: len(m.Exits)}}, append(m.Exits, exit)
	}
}

// GetCongestion returns the part of all visits of exits that meets a long queue, from 0 to 1.
func (m *Model) GetCongestion() float32 {
	const longQueueHours = 10
	var congestion Mean
	for i := range m.Nodes {
		for _, visits := range m.Nodes[i].Reach.Exits {
			var share float32
			if u := m.Nodes[m.Exits[visits.Exit].Node].Uplink; u != nil {
				ratio := min(u.QueueBytes/u.BytesPerHour/longQueueHours, 1e6)
				share = ratio * ratio / (1 + ratio*ratio)
			}
			congestion.Add(share, visits.Presence[len(Horizons)-1])
		}
	}
	return congestion.Get(0)
}

// getSlot returns the period that ends at horizon k. The first begins at the newest acks.
func (m *Model) getSlot(k int) (startHours, endHours float32) {
	if k == 0 {
		return m.ackHours, 0
	}
	return m.Stretch * Horizons[k-1], m.Stretch * Horizons[k]
}

// addExitVisits includes the contacts of the future with the given number, from 1.
func (m *Model) addExitVisits(contacts []contact, sample int, weight float32) {
	if len(m.Exits) == 0 {
		return
	}
	for _, c := range contacts {
		sender, receiver := &m.Nodes[c.nodes[0]], &m.Nodes[c.nodes[1]]
		if receiver.Uplink == nil && receiver.Role != fleet.RoleBase || sender.Uplink != nil {
			continue
		}
		index := slices.IndexFunc(sender.Reach.Exits, func(v ExitVisits) bool { return v.Exit == receiver.exit })
		if index < 0 {
			index, sender.Reach.Exits = len(sender.Reach.Exits), append(sender.Reach.Exits, ExitVisits{Exit: receiver.exit})
		}
		visits := &sender.Reach.Exits[index]
		for k := range Horizons {
			startHours, endHours := m.getSlot(k)
			if c.hours > endHours {
				continue
			}
			if visits.Bytes[k] += weight * c.bytes; visits.sample == sample {
				continue
			}
			if c.hours <= startHours || receiver.Uplink == nil {
				visits.Presence[k] += weight
			} else {
				visits.Presence[k] += weight * (endHours - c.hours) / (endHours - startHours)
			}
		}
		visits.sample = sample
	}
}
