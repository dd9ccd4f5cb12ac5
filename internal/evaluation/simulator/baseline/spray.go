package baseline

import (
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// spray is binary Spray and Wait (Spyropoulos, Psounis and Raghavendra, 2005): a holder with several
// tokens gives half of them away with each copy, and one with a single token waits for the base.
// The station gets its tokens again when no ack has come within the resend timeout.
type spray struct {
	*epidemic
	initialTokenCount uint16
	resendSeconds     float64
}

func newSprayFactory(v Variant) scheduler.PolicyFactory {
	return newFactory(func(state *nodeState[replica]) rules {
		return &spray{newEpidemic(v, state), uint16(v.getNumber("copies")), v.getSeconds("resend_hours")}
	})
}

func (s *spray) beginContact(c *scheduler.Contact) scheduler.RankFunc {
	rank := s.epidemic.beginContact(c)
	return func(c *scheduler.Contact, f *scheduler.File, demand scheduler.Demand) (scheduler.Proposal, bool) {
		if s.countTokens(c, f) < 2 {
			return scheduler.Proposal{}, false
		}
		return rank(c, f, demand)
	}
}

func (s *spray) countTokens(c *scheduler.Contact, f *scheduler.File) uint16 {
	state := s.getState(f)
	if s.isStation && (state.tokenCount == 0 || state.hasExpired(c.Now(), s.resendSeconds)) {
		return s.initialTokenCount
	}
	return state.tokenCount
}

func (s *spray) recordCopy(c *scheduler.Contact, f *scheduler.File, stored piece.IndexSet) {
	tokenCount, own, peer := s.countTokens(c, f), s.getState(f), s.getPeerState(c, f)
	peer.tokenCount = max(peer.tokenCount, tokenCount/2)
	if s.countCopy(c, f, stored) {
		own.tokenCount, own.sentAt = tokenCount-tokenCount/2, c.Now()
	}
}
