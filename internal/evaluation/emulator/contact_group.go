package emulator

import (
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"courier/internal/evaluation/scenario"
)

// contactGroup plays a [contactGroupPlan]. The nodes that it has borrowed share its clock.
type contactGroup struct {
	*emulation
	future     contactGroupPlan // what has not started
	nowSeconds float64
	sessions   []*session
	windows    []*window
	silenced   []*connection // cut, but not yet noticed by the daemons
}

// window is a contact of the scenario whose scheduled start has passed, and that has not ended.
type window struct {
	// Contact is scheduled as stays have changed it.
	scenario.Contact
	scheduled           scenario.Contact
	hasBegun, hasStayed bool
	connection          *connection // nil while an end is down
}

func (e *emulation) playContactGroup(ctx context.Context, plan *contactGroupPlan) (err error) {
	p := &contactGroup{emulation: e, future: *plan, nowSeconds: plan.sessions[0].startSeconds}
	defer func() { err = errors.Join(err, p.closeLinks()) }()
	for !math.IsInf(p.nowSeconds, 1) {
		if err := p.borrowNodes(ctx); err != nil {
			return err
		}
		if err := p.timeline.runWork(ctx, func() error { return p.playStep(ctx) }); err != nil {
			return err
		}
	}
	return nil
}

// borrowNodes waits for the nodes whose sessions start now. They may still be in other contact groups,
// but only at earlier times, so contact groups cannot wait for each other in a cycle.
func (p *contactGroup) borrowNodes(ctx context.Context) error {
	for _, held := range p.sessions {
		p.timeline.setPosition(held.nodeIndex, p.nowSeconds)
	}
	for len(p.future.sessions) > 0 && p.future.sessions[0].startSeconds <= p.nowSeconds {
		next := p.future.sessions[0]
		if err := p.timeline.waitForSignal(ctx, next.ready); err != nil {
			return err
		}
		p.sessions, p.future.sessions = append(p.sessions, next), p.future.sessions[1:]
	}
	return p.timeline.checkRunning(ctx)
}

// playStep applies all that is due now, plays one slice, and moves nowSeconds to the next step.
func (p *contactGroup) playStep(ctx context.Context) error {
	if err := p.prolongWindows(ctx); err != nil {
		return err
	}
	p.cutLinks()
	p.updateBasePresence()
	var advances errgroup.Group
	for _, held := range p.sessions {
		advances.Go(func() error { return p.nodes[held.nodeIndex].advanceTo(ctx, p.nowSeconds) })
	}
	if err := advances.Wait(); err != nil {
		return err
	}
	for len(p.future.contacts) > 0 && p.future.contacts[0].StartSeconds <= p.nowSeconds {
		p.windows, p.future.contacts = append(p.windows, &window{Contact: p.future.contacts[0], scheduled: p.future.contacts[0]}), p.future.contacts[1:]
	}
	p.delayWindows()
	for _, phase := range []func(context.Context) error{p.disconnectSilenced, p.releaseNodes, p.openLinks} {
		if err := phase(ctx); err != nil {
			return err
		}
	}

	boundarySeconds := p.getNextBoundarySeconds()
	connections := p.listConnections()
	if len(connections) == 0 {
		p.nowSeconds = min(boundarySeconds, max(p.nowSeconds+maxSliceSeconds, p.getNextOfferSeconds()))
		return nil
	}
	endSeconds := min(boundarySeconds, p.nowSeconds+p.getSliceSeconds())
	isIdle, err := p.playSlice(ctx, connections, p.nowSeconds, endSeconds)
	p.nowSeconds = endSeconds
	if isIdle {
		p.nowSeconds = min(boundarySeconds, max(endSeconds, p.getNextOfferSeconds()))
	}
	return err
}

// cutLinks silences the links whose contact ends now, or one of whose ends is about to be stopped.
func (p *contactGroup) cutLinks() {
	for _, w := range p.windows {
		if w.EndSeconds <= p.nowSeconds ||
			p.nodes[w.NodeA].faults.stopsNodeBy(p.nowSeconds) || p.nodes[w.NodeB].faults.stopsNodeBy(p.nowSeconds) {
			p.cutLink(w)
		}
	}
	p.windows = slices.DeleteFunc(p.windows, func(w *window) bool { return w.EndSeconds <= p.nowSeconds })
}

func (p *contactGroup) cutLink(w *window) {
	if w.connection != nil {
		w.connection.cut(p.nowSeconds)
		p.silenced, w.connection = append(p.silenced, w.connection), nil
	}
}

// disconnectSilenced ends the contacts whose silence has lasted long enough to be noticed, and
// those that a new link between the same nodes is about to replace.
func (p *contactGroup) disconnectSilenced(ctx context.Context) error {
	var disconnects errgroup.Group
	p.silenced = slices.DeleteFunc(p.silenced, func(c *connection) bool {
		isDue := c.cutSeconds+silenceSeconds <= p.nowSeconds ||
			slices.ContainsFunc(p.windows, func(w *window) bool { return w.Pair() == c.contact.Pair() && p.canOpen(w) })
		if isDue {
			disconnects.Go(func() error { return c.disconnect(ctx) })
		}
		return isDue
	})
	return disconnects.Wait()
}

// releaseNodes returns the nodes whose sessions end now to their own goroutines. They leave together,
// so that none collects what the base delivers in a later contact group.
func (p *contactGroup) releaseNodes(ctx context.Context) error {
	var ended []*session
	var recordings errgroup.Group
	p.sessions = slices.DeleteFunc(p.sessions, func(held *session) bool {
		if held.endSeconds > p.nowSeconds {
			return false
		}
		ended = append(ended, held)
		recordings.Go(func() error {
			n := p.nodes[held.nodeIndex]
			return n.recordState(ctx, n.inventorySeconds+p.InventoryIntervalSeconds <= p.nowSeconds)
		})
		return true
	})
	err := recordings.Wait()
	p.updateBasePresence()
	for _, held := range ended {
		p.nodes[held.nodeIndex].sharesContactGroupWithBase = false
		close(held.released)
	}
	return err
}

func (p *contactGroup) updateBasePresence() {
	hasBase := slices.ContainsFunc(p.sessions, func(held *session) bool { return p.nodes[held.nodeIndex].Role == scenario.RoleBase })
	for _, held := range p.sessions {
		p.nodes[held.nodeIndex].sharesContactGroupWithBase = hasBase
	}
}

func (p *contactGroup) canOpen(w *window) bool {
	return w.hasBegun && w.connection == nil && p.nodes[w.NodeA].isUp() && p.nodes[w.NodeB].isUp()
}

func (p *contactGroup) openLinks(ctx context.Context) (err error) {
	for _, w := range p.windows {
		if p.canOpen(w) {
			if w.connection, err = p.openConnection(ctx, w.Contact, p.nowSeconds); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *contactGroup) listConnections() []*connection {
	var connections []*connection
	for _, w := range p.windows {
		if w.connection != nil {
			connections = append(connections, w.connection)
		}
	}
	return connections
}

// closeLinks releases the links of a contact group that stops early.
func (p *contactGroup) closeLinks() (err error) {
	for _, w := range p.windows {
		p.cutLink(w)
	}
	for _, c := range p.silenced {
		err = errors.Join(err, c.close())
	}
	return err
}

// getNextBoundarySeconds returns the next time at which a link or a node changes, or +Inf.
func (p *contactGroup) getNextBoundarySeconds() float64 {
	seconds := math.Inf(1)
	if len(p.future.contacts) > 0 {
		seconds = p.future.contacts[0].StartSeconds
	}
	for _, w := range p.windows {
		if seconds = min(seconds, w.EndSeconds); w.StartSeconds > p.nowSeconds {
			seconds = min(seconds, w.StartSeconds)
		}
	}
	for _, c := range p.silenced {
		seconds = min(seconds, c.cutSeconds+silenceSeconds)
	}
	for _, held := range p.sessions {
		seconds = min(seconds, held.endSeconds, p.nodes[held.nodeIndex].faults.getNextSeconds())
	}
	return seconds
}

func (p *contactGroup) getNextOfferSeconds() float64 {
	seconds := math.Inf(1)
	for _, held := range p.sessions {
		n := p.nodes[held.nodeIndex]
		seconds = min(seconds, n.offers.getNextSeconds(), n.instrument.getNextSeconds(scenario.IncrementSeconds))
	}
	return seconds
}

func (p *contactGroup) getSliceSeconds() float64 {
	seconds := maxSliceSeconds
	for _, w := range p.windows {
		seconds = min(seconds, (w.EndSeconds-w.StartSeconds)/minSlicesPerContact)
	}
	return max(seconds, minSliceSeconds)
}
