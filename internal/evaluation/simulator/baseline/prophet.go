package baseline

import (
	"math"

	"courier/internal/fleet"
	"courier/internal/scheduler"
)

// The constants of RFC 6693.
const (
	firstEncounterPredictability = 0.5
	firstEncounterThreshold      = 0.1
	maxEncounterGain             = 0.7
	maxPredictability            = 0.99
)

// prophet is PRoPHET (RFC 6693): it copies files to relays whose delivery predictability for the base
// is at least its own. Copying on equality, as The ONE does, avoids idle links before any node has one.
type prophet struct {
	*epidemic
	peers                                  map[fleet.NodeID]*prophet
	halfLifeSeconds, intervalSeconds, beta float64

	predictabilities map[fleet.NodeID]float64
	metAt            map[fleet.NodeID]fleet.Time
	agedAt           fleet.Time
}

func newProphetFactory(v Variant) scheduler.PolicyFactory {
	peers := map[fleet.NodeID]*prophet{}
	return newFactory(func(state *nodeState[replica]) rules {
		peers[state.id] = &prophet{
			epidemic:         newEpidemic(v, state),
			peers:            peers,
			halfLifeSeconds:  v.getSeconds("half_life_hours"),
			intervalSeconds:  v.getSeconds("interval_hours"),
			beta:             v.getNumber("beta"),
			predictabilities: map[fleet.NodeID]float64{},
			metAt:            map[fleet.NodeID]fleet.Time{},
		}
		return peers[state.id]
	})
}

func (p *prophet) beginContact(c *scheduler.Contact) scheduler.RankFunc {
	p.recordEncounter(p.peers[c.Peer().ID], c.Now())
	return p.epidemic.beginContact(c)
}

func (p *prophet) isNextHop(c *scheduler.Contact) bool {
	base := c.Scheduler().BaseID()
	return p.peers[c.Peer().ID].predictabilities[base] >= p.predictabilities[base]
}

func (p *prophet) recordEncounter(peer *prophet, now fleet.Time) {
	p.agePredictabilities(now)
	peer.agePredictabilities(now)
	direct := p.predictabilities[peer.id]
	if direct < firstEncounterThreshold {
		direct = firstEncounterPredictability
	} else {
		direct += (maxPredictability - direct) * maxEncounterGain * min(float64(max(now-p.metAt[peer.id], 0))/p.intervalSeconds, 1)
	}
	p.predictabilities[peer.id], p.metAt[peer.id] = direct, now
	for id, onward := range peer.predictabilities {
		if id != p.id {
			p.predictabilities[id] = max(p.predictabilities[id], direct*onward*p.beta)
		}
	}
}

func (p *prophet) agePredictabilities(now fleet.Time) {
	if now <= p.agedAt {
		return
	}
	factor := math.Exp2(-float64(now-p.agedAt) / p.halfLifeSeconds)
	for id := range p.predictabilities {
		p.predictabilities[id] *= factor
	}
	p.agedAt = now
}
