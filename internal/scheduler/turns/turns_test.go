package turns_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"courier/internal/scheduler/turns"
)

const megabyte = 1_000_000

// link is a contact with an endless demand.
type link struct {
	// rate is in megabytes a second. The links with isShared set also divide the node's sharedRate.
	rate                  float64
	isShared, isSecondary bool

	member     *turns.Member
	movedBytes int64
}

func (l *link) getDemand() turns.Demand {
	if l.isSecondary {
		return turns.Demand{SecondaryBytes: turns.SlotBytes, MovedBytes: l.movedBytes}
	}
	return turns.Demand{PrimaryBytes: turns.SlotBytes, MovedBytes: l.movedBytes}
}

func (l *link) isRunning() bool {
	turn := l.member.GetTurn()
	return turn.MayStartSecondary || turn.MayStartPrimary && !l.isSecondary
}

type model struct {
	links      []link
	sharedRate float64
	// peerShare of sharedRate is lost while the peers do not yield.
	peerShare float64
}

// run returns the mean rate of each link over two minutes, and the share of that time for which the peers yielded.
// Every rate varies by 20% from one update to the next.
func (m model) run() (rates []float64, yieldingShare float64) {
	const duration = 2 * time.Minute
	arbiter := turns.New(turns.Options{MinSlotCount: 1, MinGainShare: 0.5, AsksPeersToYield: true})
	for i := range m.links {
		m.links[i].member = arbiter.Join(m.links[i].getDemand, func() {})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for now := time.Duration(0); now < duration; now += turns.UpdateInterval {
		arbiter.Update(now)
		sharedRate, demandedRate := m.sharedRate*(1-m.peerShare), 0.0
		if m.links[0].member.GetTurn().PeerMustYield {
			sharedRate, yieldingShare = m.sharedRate, yieldingShare+turns.UpdateInterval.Seconds()/duration.Seconds()
		}
		for _, l := range m.links {
			if l.isShared && l.isRunning() {
				demandedRate += l.rate
			}
		}
		for i := range m.links {
			if l := &m.links[i]; l.isRunning() {
				rate := l.rate * (0.8 + 0.4*random.Float64())
				if l.isShared {
					rate *= min(sharedRate/demandedRate, 1)
				}
				l.movedBytes += int64(rate * megabyte * turns.UpdateInterval.Seconds())
			}
		}
	}
	for _, l := range m.links {
		rates = append(rates, float64(l.movedBytes)/megabyte/duration.Seconds())
	}
	return rates, yieldingShare
}

func repeatLink(l link, count int) (links []link) {
	for range count {
		links = append(links, l)
	}
	return links
}

func TestFirstLinkKeepsItsRateAndNoOtherIsIdledInVain(t *testing.T) {
	primary, secondary := link{rate: 50, isShared: true}, link{rate: 50, isShared: true, isSecondary: true}
	for name, test := range map[string]struct {
		model
		minFirstRate, minTotalRate float64
	}{
		"one radio":      {model{links: append([]link{primary}, repeatLink(secondary, 59)...), sharedRate: 50}, 47, 49},
		"separate links": {model{links: append([]link{{rate: 10}}, repeatLink(link{rate: 10, isSecondary: true}, 59)...)}, 9.8, 570},
		"slow links":     {model{links: repeatLink(link{rate: 0.1}, 4)}, 0.098, 0.38},
		"a disk that serves four links": {
			model{links: append([]link{primary}, repeatLink(secondary, 59)...), sharedRate: 200}, 45, 190,
		},
		"one of the waiting links is separate": {
			model{links: []link{primary, secondary, secondary, {rate: 50, isSecondary: true}}, sharedRate: 50}, 15, 80,
		},
		"the first link has stalled": {model{links: []link{{}, secondary, secondary}, sharedRate: 50}, 0, 48},
	} {
		t.Run(name, func(t *testing.T) {
			rates, _ := test.run()
			var totalRate float64
			for _, rate := range rates {
				totalRate += rate
			}
			if rates[0] < test.minFirstRate || totalRate < test.minTotalRate {
				t.Errorf("the first link has %.3f of %.3f MB/s, expected at least %g of %g", rates[0], totalRate, test.minFirstRate, test.minTotalRate)
			}
		})
	}
}

func TestPeersYieldOnlyIfTheirCopiesSlowTheNode(t *testing.T) {
	for name, test := range map[string]struct {
		model
		minShare, maxShare float64
	}{
		"they use the node's radio":      {model{links: repeatLink(link{rate: 50, isShared: true}, 4), sharedRate: 50, peerShare: 0.7}, 0.95, 1.01},
		"the node's disk is its limit":   {model{links: repeatLink(link{rate: 50, isShared: true}, 4), sharedRate: 50}, 0, 0.25},
		"nothing is shared":              {model{links: repeatLink(link{rate: 50}, 4)}, 0, 0.05},
		"the node has only later copies": {model{links: repeatLink(link{rate: 50, isShared: true, isSecondary: true}, 4), sharedRate: 50, peerShare: 0.7}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			if _, share := test.run(); share < test.minShare || share > test.maxShare {
				t.Errorf("the peers yielded for %.2f of the time, expected %g to %g", share, test.minShare, test.maxShare)
			}
		})
	}
}

func TestSmallDemandIsNotRefusedByATurnThatNoUpdateWillChange(t *testing.T) {
	arbiter := turns.New(turns.Options{MinSlotCount: 1})
	large, small := turns.Demand{PrimaryBytes: turns.SlotBytes}, turns.Demand{}
	arbiter.Join(func() turns.Demand { return large }, func() {})
	member := arbiter.Join(func() turns.Demand { return small }, func() {})
	if isContended := arbiter.Update(0); isContended || member.GetTurn().MayStartSecondary {
		t.Fatalf("contended = %t and turn = %+v, expected no further update and no turn", isContended, member.GetTurn())
	}
	large, small = turns.Demand{}, turns.Demand{SecondaryBytes: 1000}
	if !member.IsOutdated() {
		t.Fatal("the refusal is not outdated, so the contact would wait for ever")
	}
	if arbiter.Update(time.Second); !member.GetTurn().MayStartSecondary {
		t.Errorf("turn = %+v, expected one that permits the transfer", member.GetTurn())
	}
}

func TestSuspensionStopsOnlySecondaryTransfers(t *testing.T) {
	arbiter := turns.New(turns.Options{MinSlotCount: 2})
	first := arbiter.Join(func() turns.Demand { return turns.Demand{PrimaryBytes: turns.SlotBytes} }, func() {})
	later := arbiter.Join(func() turns.Demand {
		return turns.Demand{SecondaryBytes: turns.SlotBytes, StartedSecondaryBytes: turns.SlotBytes}
	}, func() {})
	for _, isSuspended := range []bool{true, false} {
		arbiter.SuspendSecondary(isSuspended)
		arbiter.Update(0)
		expected := turns.Turn{MayStartPrimary: true, MayStartSecondary: !isSuspended, MustAbort: isSuspended}
		if !first.GetTurn().MayStartPrimary || later.GetTurn() != expected {
			t.Errorf("isSuspended = %t: turns %+v and %+v, expected the second to be %+v", isSuspended, first.GetTurn(), later.GetTurn(), expected)
		}
	}
}
