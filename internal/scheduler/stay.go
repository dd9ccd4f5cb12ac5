package scheduler

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
)

// A vehicle earns credit with its contact time, and spends it on stays. The less valuable a transfer is, the more
// credit must be left after a stay for it. The threshold therefore falls until the budget is in use, and needs no
// knowledge of other vehicles. journal/advised-stays.md has the effect of these values.
const (
	// MaxStaySeconds limits one stay, and minStaySeconds is the shortest that is advised.
	MaxStaySeconds, minStaySeconds = 1200, 30
	maxCreditSeconds               = 3600
	// signalMemorySeconds is how long a driver who has reported being ready is expected to report it again.
	signalMemorySeconds = 7 * 24 * 3600
	// A contact below minStopSeconds is a vehicle that passes, and no stop.
	minStopSeconds = 60
)

const (
	// A transfer with the quantized rank freeStayRank may use all credit. Each halving of the rank reserves reserveSeconds.
	freeStayRank   = -1
	reserveSeconds = 280
	// The rank of a transfer to the base is an age in hours. That of 8 hours is worth a gain of freeStayRank, and
	// a file below one hour counts as that old.
	deliveryRankOffset = freeStayRank - 3
)

// IsFixed reports whether a vehicle can prolong its contact with the peer by staying.
func (p Peer) IsFixed() bool {
	return p.Limit == nil && (p.Role != fleet.RoleRelay || fleet.IsFixedKind(p.Kind))
}

// stayState is the account of a vehicle, and its present stop at fixed nodes.
type stayState struct {
	creditSeconds float64
	// account is the published one, apart from its credit.
	account custody.StayAccount
	// updatedAt is the time up to which creditSeconds counts. It is 0 while there is no contact.
	updatedAt fleet.Time

	// stopSeconds is the length of the present stop so far, and readySeconds the length at which the driver would leave unadvised.
	stopSeconds, readySeconds float64
	// spentSeconds is what the present stop has cost.
	spentSeconds float64
	// isAdvised is true if the latest advice was to stay.
	isAdvised, isSignalled bool
}

// NotePeerRank reports the result of [QuantizeRank] for the peer's next offer.
func (c *Contact) NotePeerRank(rank int32) {
	if c.hasPeerOffer = rank != NoRank; c.hasPeerOffer {
		c.peerRank = rank
	}
}

// getPendingRank returns the quantized rank of the best transfer that the end of the contact would cut or prevent.
func (c *Contact) getPendingRank() int32 {
	rank := int32(NoRank)
	if c.hasPeerOffer || len(c.admitted) > 0 {
		rank = c.peerRank
	}
	if len(c.offered) > 0 {
		rank = max(rank, c.ownRank)
	}
	if c.peer.Role == fleet.RoleBase && rank != NoRank {
		return max(rank, 0) + deliveryRankOffset
	}
	return rank
}

// HasStayBudget reports whether this node advises stays.
func (s *Scheduler) HasStayBudget() bool {
	return s.config.StayShare > 0 && s.config.Role == fleet.RoleRelay
}

// IsAtStop reports whether this node has a contact with a fixed node.
func (s *Scheduler) IsAtStop() bool {
	return slices.ContainsFunc(s.contacts, func(c *Contact) bool { return c.peer.IsFixed() })
}

// AdviseStay returns for how many more seconds a driver who is ready to leave should stay, or 0 if leaving costs little or
// the budget is spent. The caller repeats it during a stay, because the time until the next call counts against the budget.
func (s *Scheduler) AdviseStay(now fleet.Time) (seconds int) {
	if !s.HasStayBudget() {
		return 0
	}
	s.updateStayAccount(now)
	stay, rank := &s.stay, int32(NoRank)
	for _, c := range s.contacts {
		if c.peer.IsFixed() {
			rank = max(rank, c.getPendingRank())
		}
	}
	remainingSeconds := min(stay.creditSeconds-reserveSeconds*max(float64(freeStayRank)-float64(rank), 0), MaxStaySeconds-stay.spentSeconds)
	// Once a stay has ended, only another signal starts a new one.
	hasEnded := !stay.isAdvised && stay.stopSeconds > stay.readySeconds
	if stay.isAdvised = !hasEnded && (remainingSeconds >= minStaySeconds || stay.isAdvised && remainingSeconds >= 1); !stay.isAdvised {
		return 0
	}
	return int(remainingSeconds)
}

// SignalReady reports that the driver would leave now, and returns the result of [Scheduler.AdviseStay]. Without a signal, a stay
// counts from the end of the vehicle's shortest stop.
func (s *Scheduler) SignalReady(now fleet.Time) (seconds int) {
	if !s.HasStayBudget() || !s.IsAtStop() {
		return 0
	}
	s.updateStayAccount(now)
	stay := &s.stay
	if !stay.isSignalled { // The driver has not been waiting so far.
		stay.creditSeconds, stay.spentSeconds = stay.creditSeconds+(1+s.config.StayShare)*stay.spentSeconds, 0
	}
	stay.readySeconds, stay.isSignalled, stay.account.SignalledAt = stay.stopSeconds, true, now
	return s.AdviseStay(now)
}

// GetStayCredit returns the seconds that are left of the budget for stays.
func (s *Scheduler) GetStayCredit() int { return int(max(s.stay.creditSeconds, 0)) }

// updateStayAccount counts the time since its last call. It precedes every change of the contacts.
func (s *Scheduler) updateStayAccount(now fleet.Time) {
	stay := &s.stay
	var seconds, spentSeconds float64
	if slices.ContainsFunc(s.contacts, func(c *Contact) bool { return !c.isLimited() }) {
		seconds = min(max(float64(now-stay.updatedAt), 0), maxCreditSeconds) // The clock can step.
	}
	if s.IsAtStop() {
		if stay.stopSeconds += seconds; stay.isAdvised {
			spentSeconds = min(max(stay.stopSeconds-stay.readySeconds, 0), seconds)
		}
	}
	stay.creditSeconds = min(stay.creditSeconds+s.config.StayShare*(seconds-spentSeconds)-spentSeconds, maxCreditSeconds)
	stay.spentSeconds, stay.updatedAt = stay.spentSeconds+spentSeconds, now
}

// beginStayContact precedes the addition of a contact with peer.
func (s *Scheduler) beginStayContact(now fleet.Time, peer Peer) {
	if !s.HasStayBudget() {
		return
	}
	if s.updateStayAccount(now); peer.IsFixed() && !s.IsAtStop() {
		if previous := s.findVisit(peer.ID); previous == nil || now > previous.End()+reconnectSeconds || s.stay.stopSeconds == 0 {
			s.stay = stayState{creditSeconds: s.stay.creditSeconds, account: s.stay.account, updatedAt: now}
			s.stay.readySeconds = s.estimateReadyTime(now)
		}
	}
}

// estimateReadyTime returns the seconds after which the driver is taken to be ready without a signal. Only the shortest
// stop keeps the budget: stays prolong the short stops, and would raise any other estimate without limit.
func (s *Scheduler) estimateReadyTime(now fleet.Time) float64 {
	account := &s.stay.account
	if account.SignalledAt != 0 && now-account.SignalledAt < signalMemorySeconds {
		return math.Inf(1)
	}
	return float64(max(account.ShortestStopSeconds, minStopSeconds))
}

// endStayContact precedes the removal of a contact.
func (s *Scheduler) endStayContact(now fleet.Time, peer Peer) {
	if !s.HasStayBudget() {
		return
	}
	s.updateStayAccount(now)
	stay := &s.stay
	if seconds := int(stay.stopSeconds - stay.spentSeconds); seconds >= minStopSeconds && peer.IsFixed() {
		stay.account.ShortestStopSeconds = min(cmp.Or(stay.account.ShortestStopSeconds, seconds), seconds)
	}
	stay.account.CreditSeconds = s.GetStayCredit()
	s.ledger.Publish(new(stay.account))
}

func (s *Scheduler) restoreStayAccount() {
	account := s.ledger.GetStayAccount(s.config.Self)
	s.stay = stayState{creditSeconds: min(float64(account.CreditSeconds), maxCreditSeconds), account: account}
}
