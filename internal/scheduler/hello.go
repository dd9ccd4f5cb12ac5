package scheduler

import (
	"math"

	"courier/internal/clock"
	"courier/internal/fleet"
	"courier/internal/format/piece"
)

// AcceptHello begins the contact with a peer whose hello carried peerClock. usage is the present disk
// use of this node. The caller has already sent its own hello, so the summary in it lacks the new visit.
func (s *Scheduler) AcceptHello(estimator *clock.Estimator, peer Peer, peerClock clock.Reading, usage piece.Usage) *Contact {
	if peer.Role == fleet.RoleRelay {
		peerClock.Quality = min(peerClock.Quality, clock.QualityDerived)
	}
	s.ledger.RenewConflictLimit()
	estimator.Adjust(peerClock)
	s.SetUsage(usage)
	return s.BeginContact(estimator.Read().Time, peer)
}

// NoRank is the quantized rank of a node that has no transfer with a positive rank.
const NoRank = math.MinInt32

// QuantizeRank returns the rank that a node announces to its peer. Ranks with the same binary exponent
// are equal, because exact ranks would cost a round trip each time the best transfer changes direction.
func QuantizeRank(rank float64) int32 {
	if rank <= 0 {
		return NoRank
	}
	return int32(math.Ilogb(rank))
}
