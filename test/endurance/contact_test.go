package endurance

import (
	"time"

	"courier/internal/cli/clitest"
)

const (
	// The limits of a relay's travel time between the station and the base.
	minLegHours, maxLegHours = 4, 14
	// One in meetingOdds hours has a contact between two relays, and one in cutOdds contacts is cut early.
	meetingOdds, cutOdds = 6, 6
	maxCutDelay          = 20 * time.Millisecond
)

func (d *deployment) runDueContacts() {
	for _, relay := range d.relays {
		if d.now.Before(relay.arrivesAt) {
			continue
		}
		if !relay.isBoundForBase {
			d.runContact(relay, d.station)
		} else if d.runContact(relay, d.base) {
			relay.lastBaseVisitAt = d.now
		}
		relay.isBoundForBase = !relay.isBoundForBase
		relay.arrivesAt = d.now.Add(drawHours(d.contactRandom, minLegHours, maxLegHours))
	}
	if d.contactRandom.IntN(meetingOdds) == 0 {
		indexes := d.contactRandom.Perm(len(d.relays))
		d.runContact(d.relays[indexes[0]], d.relays[indexes[1]])
	}
}

// runContact reports whether the contact lasted until it was done. Like discovery, it dials again if a node restarts.
func (d *deployment) runContact(relay, peer *computer) (isDone bool) {
	isCut := d.contactRandom.IntN(cutOdds) == 0
	cutDelay := time.Duration(d.contactRandom.Int64N(int64(maxCutDelay)))
	clitest.WaitUntil(d, relay.Name+" has had its contact with "+peer.Name, func() bool {
		relayStatus, peerStatus := d.getStatus(relay), d.getStatus(peer)
		switch {
		case hasRelease(relayStatus.Version, undiscoverableRelease) || hasRelease(peerStatus.Version, undiscoverableRelease):
			d.counts["contacts that a faulty binary prevented"]++
		case len(relayStatus.Contacts) == 0 && relay.Run("connect", peerStatus.ListenAddress).ExitCode != 0:
			return false
		case isCut:
			time.Sleep(cutDelay)
			d.counts["contacts cut"]++
		case relay.Run("wait", "--until", "contact-done", "--timeout", "3s").ExitCode != 0:
			return false
		default:
			isDone = true
			d.counts["contacts done"]++
		}
		return true
	})
	// These calls fail only at a node that is restarting, which ends its contacts too.
	_ = relay.Client.Disconnect(d.Context(), peer.Name)
	_ = peer.Client.Disconnect(d.Context(), relay.Name)
	return isDone
}
