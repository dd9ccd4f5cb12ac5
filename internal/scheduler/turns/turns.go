// Package turns decides which of a node's simultaneous contacts may move payload. It does no I/O.
//
// Contacts that share a radio, a disk or a CPU gain nothing by running together, and each delays the most valuable
// one. An [Arbiter] therefore orders them, and runs only as many as raise the node's throughput. Nothing tells a node
// what its links share, so it finds that number by trials. journal/turns.md has the alternatives.
package turns

import (
	"cmp"
	"slices"
	"time"
)

// SlotBytes is the demand from which a contact occupies a whole slot. A smaller demand occupies its share, so the
// next contact starts before the previous one has ended, and small transfers rarely wait.
const SlotBytes = 4 << 20

// UpdateInterval is how often the caller repeats [Arbiter.Update] while that returns true.
const UpdateInterval = 20 * time.Millisecond

// Demand is the payload that one contact has yet to move.
type Demand struct {
	// The PrimaryBytes of all contacts precede the SecondaryBytes of any.
	PrimaryBytes, SecondaryBytes int64
	// StartedBytes is the part of PrimaryBytes that moves without a further turn.
	StartedBytes int64
	// StartedSecondaryBytes is the same for SecondaryBytes, until [Turn.MustAbort].
	StartedSecondaryBytes int64
	// Order sorts the contacts within each of those classes. The lowest goes first.
	Order float64
	// IsExempt makes the contact occupy its slot without ever waiting.
	IsExempt bool
	// MovedBytes is the total payload of the contact so far.
	MovedBytes int64
}

// Turn is what one contact may do.
type Turn struct {
	MayStartPrimary, MayStartSecondary bool
	// MustAbort is set if the contact has only secondary transfers, and those delay a primary one.
	MustAbort bool
	// PeerMustYield asks the peer to suspend its secondary transfers on its other contacts.
	PeerMustYield bool
	// IsYielding is set while any peer asks that of this node.
	IsYielding bool
}

// admission says by which slot a contact runs. A greater value is the better one.
type admission uint8

const (
	admissionNone admission = iota
	admissionTrial
	admissionRegular
)

// Member is one contact of an [Arbiter].
type Member struct {
	arbiter   *Arbiter
	getDemand func() Demand
	onChange  func()

	demand             Demand
	primary, secondary admission
	turn               Turn
	// mustYield is the [Turn.PeerMustYield] that this contact's peer has sent.
	mustYield bool
	// failedTrialCount rotates the trials among the waiting contacts, because one of them may have a link of its own.
	failedTrialCount int
	isOnTrial        bool
}

// GetTurn returns the result of the latest [Arbiter.Update].
func (m *Member) GetTurn() Turn { return m.turn }

// HasSuccessor reports whether another contact waits for a slot.
func (m *Member) HasSuccessor() bool { return m.arbiter.load.waitingCount > 0 }

// SetYield reports the [Turn.PeerMustYield] of the contact's peer. The next [Arbiter.Update] applies it.
func (m *Member) SetYield(mustYield bool) { m.mustYield = mustYield }

// IsOutdated reports whether an [Arbiter.Update] must precede the contact's next transfer: its demand has grown, or
// it lacks a turn and no periodic update would give it one.
func (m *Member) IsOutdated() bool {
	const maxGrowth = 0.25
	if !m.turn.MayStartSecondary && !m.arbiter.load.isContended() {
		return true
	}
	demand := m.getDemand()
	return countSlots(demand.PrimaryBytes)-countSlots(m.demand.PrimaryBytes) >= maxGrowth ||
		countSlots(demand.SecondaryBytes)-countSlots(m.demand.SecondaryBytes) >= maxGrowth
}

func countSlots(byteCount int64) float64 { return min(float64(byteCount)/SlotBytes, 1) }

// getAdmission returns the admission of the bytes that the contact moves next.
func (m *Member) getAdmission() admission {
	if m.demand.SecondaryBytes > 0 && m.demand.PrimaryBytes == 0 {
		return m.secondary
	}
	return m.primary
}

func (m *Member) isWaiting() bool {
	return m.getAdmission() == admissionNone && m.demand.StartedBytes+m.demand.StartedSecondaryBytes == 0
}

func (m *Member) hasDemand() bool { return m.demand.PrimaryBytes+m.demand.SecondaryBytes > 0 }

// Options adapts an [Arbiter] to the role of its node.
type Options struct {
	// MinSlotCount contacts always run together, or MinSlotShare of all if that is more.
	MinSlotCount int
	MinSlotShare float64
	// MinGainShare is the share of further contacts' bytes that must add to the node's throughput for them to keep running.
	MinGainShare float64
	// AsksPeersToYield enables [Turn.PeerMustYield].
	AsksPeersToYield bool
}

// Arbiter assigns the turns of one node. It is not safe for concurrent use.
type Arbiter struct {
	prober prober
	// members is in the order of arrival, and sorted in the order of the latest assignment.
	members, sorted, selected []*Member
	load                      load
	isSuspended               bool
}

// load summarizes an assignment.
type load struct {
	// primarySlots is the demand for primary bytes, runningSlots what occupies the regular slots, and trialSlots the others.
	primarySlots, runningSlots, trialSlots float64
	// demandCount contacts have a demand, of which waitingCount move nothing for lack of a turn.
	demandCount, waitingCount int
	// refusedCount also includes those that only finish their started transfers.
	refusedCount int
}

func (l load) isContended() bool { return l.demandCount > 1 || l.refusedCount > 0 }

func (l load) countActive() int { return l.demandCount - l.waitingCount }

// New returns an arbiter without members.
func New(options Options) *Arbiter { return &Arbiter{prober: newProber(options)} }

// Join adds a contact. The arbiter calls getDemand in each update, and onChange if that has changed the contact's [Turn].
func (a *Arbiter) Join(getDemand func() Demand, onChange func()) *Member {
	m := &Member{arbiter: a, getDemand: getDemand, onChange: onChange, turn: Turn{MayStartPrimary: true, MayStartSecondary: true}}
	a.members = append(a.members, m)
	a.prober.setMemberCount(len(a.members))
	return m
}

// Leave removes a contact. The slots that only it has needed go too, because the next contacts may use other links.
func (a *Arbiter) Leave(m *Member) {
	a.members = slices.DeleteFunc(a.members, func(other *Member) bool { return other == m })
	a.prober.setMemberCount(len(a.members))
}

// SuspendSecondary stops all secondary transfers as a peer's [Turn.PeerMustYield] does, for work of the node itself. The next
// [Arbiter.Update] applies it.
func (a *Arbiter) SuspendSecondary(isSuspended bool) { a.isSuspended = isSuspended }

// IsSuspended returns the argument of [Arbiter.SuspendSecondary].
func (a *Arbiter) IsSuspended() bool { return a.isSuspended }

// Update measures the throughput and assigns the turns. now is monotonic. It reports whether contacts compete, in
// which case the caller repeats it after [UpdateInterval].
func (a *Arbiter) Update(now time.Duration) (isContended bool) {
	var moved movedBytes
	for _, m := range a.members {
		demand := m.getDemand()
		if moved.total += demand.MovedBytes - m.demand.MovedBytes; m.isOnTrial {
			moved.onTrial += demand.MovedBytes - m.demand.MovedBytes
		}
		m.demand = demand
	}
	if outcome := a.prober.advance(now, moved, a.load); outcome != trialPending {
		for _, m := range a.members {
			if m.isOnTrial && outcome == trialFailed {
				m.failedTrialCount++
			}
			m.isOnTrial = false
		}
	}
	a.assignTurns(a.prober.getSetting())
	return a.load.isContended()
}

// Assign is [Arbiter.Update] for a caller that knows what the trials would find. isSaturated reports whether some
// contacts together use all of a resource that the node's contacts share.
func (a *Arbiter) Assign(isSaturated func(running []*Member) bool) {
	for _, m := range a.members {
		m.demand = m.getDemand()
	}
	a.sortMembers()
	ordered := a.selectMembers((*Member).hasDemand)
	slices.SortStableFunc(ordered, func(x, y *Member) int {
		return cmp.Compare(min(y.demand.PrimaryBytes, 1), min(x.demand.PrimaryBytes, 1))
	})
	slotCount := a.prober.minSlotCount
	for slotCount <= len(ordered) && !isSaturated(ordered[:slotCount]) {
		slotCount++
	}
	a.assignTurns(setting{slotCount: slotCount})
}

func (a *Arbiter) sortMembers() {
	a.sorted = append(a.sorted[:0], a.members...)
	getSortKey := func(m *Member) int { // Among equals, a contact keeps its turn.
		if m.hasDemand() {
			return -int(m.getAdmission())
		}
		return 0
	}
	slices.SortStableFunc(a.sorted, func(x, y *Member) int {
		return cmp.Or(cmp.Compare(x.demand.Order, y.demand.Order), cmp.Compare(getSortKey(x), getSortKey(y)))
	})
}

// selectMembers keeps the order of the turns. Its next call overwrites the result.
func (a *Arbiter) selectMembers(isSelected func(*Member) bool) []*Member {
	a.selected = slices.DeleteFunc(append(a.selected[:0], a.sorted...), func(m *Member) bool { return !isSelected(m) })
	return a.selected
}

func (a *Arbiter) assignTurns(s setting) {
	a.sortMembers()
	a.load = load{}
	isYielding := false
	for _, m := range a.sorted {
		m.primary, m.secondary, isYielding = admissionNone, admissionNone, isYielding || m.mustYield
		a.load.primarySlots += countSlots(m.demand.PrimaryBytes)
	}
	mustYield := isYielding || a.isSuspended
	candidates := a.selectMembers(func(m *Member) bool { return !m.isOnTrial })
	a.load.runningSlots = fillSlots(candidates, admissionRegular, float64(s.slotCount), mustYield)
	if s.trialSlotCount > 0 {
		candidates = a.selectMembers(func(m *Member) bool {
			return m.isOnTrial || m.isWaiting()
		})
		slices.SortStableFunc(candidates, func(x, y *Member) int { return cmp.Compare(x.failedTrialCount, y.failedTrialCount) })
		a.load.trialSlots = fillSlots(candidates, admissionTrial, float64(s.trialSlotCount), mustYield)
	}

	for _, m := range a.sorted {
		if m.hasDemand() {
			a.load.demandCount++
			m.isOnTrial = m.isOnTrial || m.getAdmission() == admissionTrial
			if m.getAdmission() == admissionNone && (!mustYield || m.demand.PrimaryBytes > 0) {
				if a.load.refusedCount++; m.isWaiting() {
					a.load.waitingCount++
				}
			}
		}
	}
	hasPrimary := a.load.primarySlots > 0
	for _, m := range a.sorted {
		turn := Turn{
			MayStartPrimary:   m.primary != admissionNone,
			MayStartSecondary: m.secondary != admissionNone,
			MustAbort:         m.getAdmission() == admissionNone && m.demand.PrimaryBytes == 0 && (hasPrimary || mustYield),
			PeerMustYield:     s.arePeersYielding && hasPrimary && a.load.demandCount > 1,
			IsYielding:        isYielding,
		}
		if turn != m.turn {
			m.turn = turn
			m.onChange()
		}
	}
}

// fillSlots admits candidates, first for their primary demands, until slotCount slots are occupied. It returns the
// slots in use. Started primary transfers occupy theirs in any case, so a better contact waits for them to drain.
func fillSlots(candidates []*Member, level admission, slotCount float64, mustYield bool) (runningSlots float64) {
	for _, m := range candidates {
		runningSlots += countSlots(m.demand.StartedBytes)
	}
	var reservedSlots float64
	hasPrimary := slices.ContainsFunc(candidates, func(m *Member) bool { return m.demand.PrimaryBytes > 0 })
	for _, m := range candidates {
		startedSlots := countSlots(m.demand.StartedBytes)
		addedSlots := countSlots(m.demand.PrimaryBytes) - startedSlots
		if m.demand.IsExempt || runningSlots+reservedSlots-startedSlots < slotCount {
			m.primary = level
			runningSlots += addedSlots
		} else {
			reservedSlots += addedSlots
		}
	}
	// A secondary transfer without a turn is aborted only beside a primary one. Otherwise it occupies its slot too.
	countOwnSlots := func(m *Member) float64 { // A contact needs only one slot for both classes.
		if hasPrimary {
			return countSlots(m.demand.PrimaryBytes)
		}
		return countSlots(m.demand.StartedSecondaryBytes)
	}
	for _, m := range candidates {
		if !hasPrimary {
			runningSlots += countOwnSlots(m)
		}
	}
	for _, m := range candidates {
		ownSlots := countOwnSlots(m)
		addedSlots := countSlots(m.demand.PrimaryBytes+m.demand.SecondaryBytes) - ownSlots
		if m.primary != admissionNone && (m.demand.IsExempt || !mustYield && runningSlots+reservedSlots-ownSlots < slotCount) {
			m.secondary = level
			runningSlots += addedSlots
		} else {
			reservedSlots += addedSlots
		}
	}
	return runningSlots
}
