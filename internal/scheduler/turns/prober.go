package turns

import (
	"math"
	"time"
)

// journal/turns.md has the effect of these values.
const (
	// A sample lasts until it has sampleBytes, which socket buffers cannot hide, within these durations.
	minSampleDuration, maxSampleDuration = 250 * time.Millisecond, 600 * time.Millisecond
	sampleBytes                          = 8 << 20
	// settleDuration separates a change from its sample. Peers need peerSettleDuration to start their own transfers.
	settleDuration, peerSettleDuration = 100 * time.Millisecond, 700 * time.Millisecond
	// These end a trial whose contacts have not started, or not stopped.
	maxRaiseSampleCount, maxLoweringSampleCount = 8, 40
	// A raise doubles the slots. It adds fastRaiseFactor times as many after one that has slowed no contact.
	fastRaiseFactor = 3
	// A change of the throughput below noiseShare counts as none.
	noiseShare = 0.1
	// Contacts that move less than negligibleShare of the node's bytes have not started, or have stopped.
	negligibleShare = 0.125
	// A throughput below stallShare of that at the last failed trial calls for another at once.
	stallShare = 0.7
	// Peers yield if the throughput is otherwise below peerHarmShare.
	peerHarmShare = 0.85
)

// setting is the variable of the trials.
type setting struct {
	// slotCount contacts run, and trialSlotCount more on trial.
	slotCount, trialSlotCount int
	arePeersYielding          bool
}

// movedBytes is the payload of all contacts, and of those on trial.
type movedBytes struct{ total, onTrial int64 }

// rates is a sample in bytes a second.
type rates struct{ total, onTrial float64 }

type trialOutcome uint8

const (
	trialPending trialOutcome = iota
	trialPassed
	trialFailed
)

// schedule spaces the trials of one kind, more widely after each failure.
type schedule struct {
	minDelay, maxDelay time.Duration
	delay, dueAt       time.Duration
}

func (s *schedule) restart(now time.Duration) { s.delay, s.dueAt = s.minDelay, now+s.minDelay }

func (s *schedule) postpone(now time.Duration) {
	s.delay = min(max(3*s.delay, s.minDelay), s.maxDelay)
	s.dueAt = now + s.delay
}

// prober finds the smallest number of slots that has the node's full throughput, and whether peers must yield. It
// compares a sample of the accepted setting with one of a changed setting.
type prober struct {
	options      Options
	minSlotCount int
	accepted     setting
	// trial is the zero value between trials.
	trial            setting
	trialSampleCount int
	// baselineRate is the bytes a second before the trial, and saturatedRate the most that the last trial has found.
	baselineRate, saturatedRate float64

	// hasStopped is set once a lowering has stopped enough of the baselineActiveCount contacts that were moving payload.
	hasStopped          bool
	baselineActiveCount int

	isSampling, isSettling bool
	sampleStart            time.Duration
	sample                 movedBytes

	// A failed raise costs only order, but a failed lowering idles links, so that is rarer.
	raises, lowerings, peerTrials schedule
	hasTriedPeers                 bool
	// bestYieldingRate is the best sample since the last trial of the peers, if they yield. One sample may have fallen on a pause.
	bestYieldingRate float64
}

func newProber(options Options) prober {
	return prober{
		options:    options,
		accepted:   setting{slotCount: options.MinSlotCount, arePeersYielding: options.AsksPeersToYield},
		raises:     schedule{minDelay: 3 * time.Second, maxDelay: 9 * time.Second},
		lowerings:  schedule{minDelay: time.Second, maxDelay: 2 * time.Minute},
		peerTrials: schedule{minDelay: 20 * time.Second, maxDelay: 2 * time.Minute},
	}
}

func (p *prober) isOnTrial() bool { return p.trial != setting{} }

func (p *prober) getSetting() setting {
	if p.isOnTrial() {
		return p.trial
	}
	return p.accepted
}

// setMemberCount forgets what was learned about more contacts.
func (p *prober) setMemberCount(memberCount int) {
	if memberCount <= 1 {
		*p = newProber(p.options)
	}
	p.minSlotCount = max(p.options.MinSlotCount, int(p.options.MinSlotShare*float64(memberCount)))
	p.accepted.slotCount = max(min(p.accepted.slotCount, memberCount), p.minSlotCount)
}

// advance adds the bytes that have moved under the previous assignment, whose summary is l.
func (p *prober) advance(now time.Duration, moved movedBytes, l load) trialOutcome {
	switch {
	case l.demandCount < 2:
		p.isSampling, p.trial = false, setting{}
		return trialPassed
	case !p.isSampling:
		if p.peerTrials.delay == 0 {
			p.peerTrials.restart(now)
		}
		p.startSample(now + settleDuration)
		return trialPending
	case now < p.sampleStart:
		return trialPending
	case p.isSettling: // The bytes of this update have moved before the sample.
		p.sampleStart, p.isSettling = now, false
		return trialPending
	}
	p.sample.total += moved.total
	p.sample.onTrial += moved.onTrial
	elapsed := now - p.sampleStart
	if elapsed < minSampleDuration || elapsed < maxSampleDuration && p.sample.total < sampleBytes && p.sample.total > 0 {
		return trialPending
	}
	r := rates{float64(p.sample.total) / elapsed.Seconds(), float64(p.sample.onTrial) / elapsed.Seconds()}
	p.sampleStart, p.sample = now, movedBytes{}
	p.trialSampleCount++
	switch {
	case !p.isOnTrial():
		if p.accepted.arePeersYielding {
			p.bestYieldingRate = max(p.bestYieldingRate, r.total)
		}
		p.startDueTrial(now, r.total, l)
	case p.trial.trialSlotCount > 0:
		return p.judgeRaise(now, r, l)
	case p.trial.slotCount < p.accepted.slotCount:
		p.judgeLowering(now, r, l)
	default:
		p.judgePeers(now, r.total)
	}
	return trialPending
}

func (p *prober) startSample(start time.Duration) {
	p.isSampling, p.isSettling, p.sampleStart, p.sample = true, true, start, movedBytes{}
}

func (p *prober) startTrial(sampleStart time.Duration, trial setting, baselineRate float64) {
	p.trial, p.trialSampleCount, p.baselineRate = trial, 0, baselineRate
	p.startSample(sampleStart)
}

func (p *prober) endTrial(now time.Duration) {
	p.trial = setting{}
	p.startSample(now + settleDuration)
}

func (p *prober) startDueTrial(now time.Duration, rate float64, l load) {
	trial, runningCount := p.accepted, min(int(math.Round(l.runningSlots)), p.accepted.slotCount)
	hasStalled := rate <= stallShare*p.saturatedRate
	hasDrained := l.runningSlots < float64(trial.slotCount)+1 // The contacts of a failed raise finish their transfers.
	// Without a waiting contact nothing shows that the links are shared, so the peers need not wait for their first trial.
	isPeerTrialDue := now >= p.peerTrials.dueAt || !p.hasTriedPeers && l.waitingCount == 0 || hasStalled && p.saturatedRate > 0 && !trial.arePeersYielding
	switch {
	case l.waitingCount > 0 && (now >= p.raises.dueAt && hasDrained || hasStalled):
		trial.trialSlotCount = trial.slotCount
		p.startTrial(now+settleDuration, trial, rate)
	case p.options.AsksPeersToYield && l.primarySlots > 0 && isPeerTrialDue:
		trial.arePeersYielding = !trial.arePeersYielding
		p.startTrial(now+peerSettleDuration, trial, rate)
	case runningCount > p.minSlotCount && now >= p.lowerings.dueAt:
		trial.slotCount = max((runningCount+1)/2, p.minSlotCount)
		p.baselineActiveCount, p.hasStopped = l.countActive(), false
		p.startTrial(now+settleDuration, trial, rate)
	}
}

// judgeRaise keeps the contacts on trial if their bytes add to the throughput, or are too few to delay the others.
func (p *prober) judgeRaise(now time.Duration, r rates, l load) trialOutcome {
	trialRate, gain := r.onTrial, r.total-p.baselineRate
	isNegligible := trialRate < negligibleShare*r.total*min(2*l.trialSlots/max(l.runningSlots, 1), 1)
	if isNegligible && p.trialSampleCount < maxRaiseSampleCount {
		return trialPending
	}
	if !isNegligible && gain < max(p.options.MinGainShare*trialRate, noiseShare*p.baselineRate) {
		p.saturatedRate = p.baselineRate
		p.raises.postpone(now)
		p.endTrial(now)
		return trialFailed
	}
	p.accepted.slotCount = min(p.accepted.slotCount+p.trial.trialSlotCount, max(l.demandCount, p.accepted.slotCount))
	p.raises.delay, p.raises.dueAt = 0, now
	p.lowerings.restart(now)
	if l.waitingCount == 0 {
		p.endTrial(now)
		return trialPassed
	}
	trial := p.accepted
	areLinksAlike := !isNegligible && trialRate < 2*fastRaiseFactor*p.baselineRate
	if trial.trialSlotCount = trial.slotCount; areLinksAlike && gain > (1-noiseShare)*trialRate {
		trial.trialSlotCount *= fastRaiseFactor
	}
	p.startTrial(now+settleDuration, trial, max(r.total, p.baselineRate))
	return trialPassed
}

// judgeLowering keeps fewer slots if they have about the same throughput. A contact without a turn first finishes the
// transfers that it need not abort.
func (p *prober) judgeLowering(now time.Duration, r rates, l load) {
	hasLost := r.total <= (1-noiseShare)*p.baselineRate || l.refusedCount == 0
	hadStopped := p.hasStopped
	p.hasStopped = l.countActive() <= (p.baselineActiveCount*2+2)/3 && l.countActive() < p.baselineActiveCount
	switch {
	case hasLost, !hadStopped && p.trialSampleCount >= maxLoweringSampleCount:
		p.lowerings.postpone(now)
		p.endTrial(now)
	case hadStopped && p.hasStopped:
		p.accepted.slotCount, p.saturatedRate = p.trial.slotCount, p.baselineRate
		p.raises.restart(now)
		p.endTrial(now)
	}
}

// judgePeers lets the peers copy among themselves if that does not slow this node. Its bottleneck may be its own disk.
func (p *prober) judgePeers(now time.Duration, rate float64) {
	yieldingRate, freeRate := max(p.baselineRate, p.bestYieldingRate), rate
	if p.trial.arePeersYielding {
		yieldingRate, freeRate = rate, p.baselineRate
	}
	p.hasTriedPeers, p.saturatedRate, p.bestYieldingRate = true, yieldingRate, 0
	if mustYield := freeRate < peerHarmShare*yieldingRate; mustYield != p.accepted.arePeersYielding {
		p.accepted.arePeersYielding = mustYield
		p.peerTrials.restart(now)
	} else {
		p.peerTrials.postpone(now)
	}
	p.endTrial(now)
}
