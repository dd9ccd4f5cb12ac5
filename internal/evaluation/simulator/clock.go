package simulator

import (
	"time"

	"courier/internal/clock"
	"courier/internal/fleet"
)

// startTime is every wall clock's reading at scenario time 0: midnight UTC on 2027-01-01.
const startTime = 1_798_761_600

// hardwareClock is a node's [clock.Source].
type hardwareClock struct {
	node          *node
	offsetSeconds float64
}

func (c *hardwareClock) Now() time.Time {
	return time.Unix(int64(startTime+c.node.getSeconds()+c.offsetSeconds), 0)
}

func (c *hardwareClock) Uptime() time.Duration {
	return time.Duration(c.node.getSeconds()) * time.Second
}

func (n *node) getTime() fleet.Time { return n.clock.Read().Time }

// restartClock estimates the time as a daemon does when it starts.
func (n *node) restartClock() {
	var savedTime fleet.Time
	if profile := n.ledger.GetProfile(n.id); profile != nil {
		savedTime = profile.Time
	}
	n.clock = clock.NewEstimator(&n.hardwareClock, n.role, savedTime)
}

// powerOn applies the options that cut a relay's power between contacts.
func (n *node) powerOn() {
	options := &n.sim.options
	if n.role != fleet.RoleRelay || len(n.links) > 0 || !options.ResetRelayClocks && !options.RestartRelays {
		return
	}
	n.hardwareClock.offsetSeconds = -(startTime + n.getSeconds())
	if options.RestartRelays {
		n.start(n.listRecords())
	} else {
		n.restartClock()
	}
}
