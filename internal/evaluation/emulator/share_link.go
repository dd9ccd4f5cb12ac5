package emulator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/evaluation/emulator/part"
	"courier/internal/evaluation/scenario"
)

const (
	// redialInterval is how often, in real time, a link without a connection is dialed.
	redialInterval = 50 * time.Millisecond
	// contactQueryTimeout bounds the request for a contact's counters, which a paused daemon does not answer.
	contactQueryTimeout = 2 * time.Second
)

// linkPlan is a contact whose NodeA dials and runs on this machine. That machine alone shapes and cuts the link.
type linkPlan struct {
	scenario.Contact
	closeSeconds float64 // when the silence after the cut ends
}

// planLinks returns this machine's links by start. A relay dials a station and either dials the base, which keeps the
// proxies off the busiest machines.
func (s *share) planLinks() []*linkPlan {
	dialOrder := []scenario.Role{scenario.RoleRelay, scenario.RoleStation, scenario.RoleBase}
	getRank := func(nodeIndex int) int { return slices.Index(dialOrder, s.Scenario.Nodes[nodeIndex].Role) }
	var plans []*linkPlan
	previousPlans := map[[2]int]*linkPlan{}
	for _, contact := range s.Scenario.ListUsableContacts() {
		pair := contact.Pair()
		if contact.NodeA, contact.NodeB = pair[0], pair[1]; getRank(pair[0]) > getRank(pair[1]) {
			contact.NodeA, contact.NodeB = pair[1], pair[0]
		}
		if s.nodes[contact.NodeA] == nil || contact.EndSeconds <= s.resumedSeconds {
			continue
		}
		if previous := previousPlans[pair]; previous != nil {
			previous.closeSeconds = min(previous.closeSeconds, contact.StartSeconds)
		}
		previousPlans[pair] = &linkPlan{contact, min(contact.EndSeconds+silenceSeconds, s.plan.EndSeconds)}
		plans = append(plans, previousPlans[pair])
	}
	return plans
}

// playLink keeps the daemons connected until the contact or ctx ends, and records the traffic.
func (s *share) playLink(ctx context.Context, plan *linkPlan) error {
	dialer, peerName := s.nodes[plan.NodeA], s.Scenario.Nodes[plan.NodeB].Name
	listeners := []int{plan.NodeB}
	if plan.NodeB == s.baseIndexes[0] {
		listeners = s.baseIndexes
	}
	var dialCount atomic.Int64
	opened, err := s.Network.OpenLink(ctx, link.Spec{
		Nodes: [2]string{dialer.Name, peerName},
		GetListenAddress: func() string {
			listener := listeners[int(dialCount.Add(1)-1)%len(listeners)] // Each dial tries the next member of a base group.
			if len(s.Machines) == 0 {
				return s.nodes[listener].getListenAddress()
			}
			return s.slots[listener].GetAddress(s.Machines)
		},
		RealTime:       true,
		BytesPerSecond: plan.BytesPerSecond() * s.Speed,
		RoundTripTime:  convertSeconds(plan.RTTMilliseconds / 1000 / s.Speed),
		LossPercent:    plan.LossPercent,
	})
	if err != nil {
		return err
	}
	contact := audit.Contact{Peer: peerName, StartSeconds: float64(int64(s.getSeconds()))}
	s.addLag(part.Lag{LinkSeconds: s.measureDelay(plan.StartSeconds)})
	window, cancel := context.WithDeadline(ctx, s.getHostTime(plan.EndSeconds))
	defer cancel()
	var dials sync.WaitGroup
	if opened.Address() != "" {
		dials.Go(func() { contact.RedialCount = max(0, dialer.keepConnected(window, opened)-1) })
	}
	<-window.Done()
	opened.Silence()
	cutSeconds := s.getSeconds()
	s.addLag(part.Lag{LinkSeconds: s.measureDelay(plan.EndSeconds)})
	dials.Wait()

	connectionBytes := dialer.readContactCounters(ctx, &contact)
	s.waitUntil(ctx, plan.closeSeconds)
	err = opened.Close()
	state := opened.GetState()
	contact.LinkBytes = state.SentBytes[0] + state.SentBytes[1]
	if contact.RedialCount > 0 && connectionBytes > 0 { // The daemon has forgotten the earlier connections, so they get the last one's share.
		contact.PayloadBytes = int64(float64(contact.PayloadBytes) / float64(connectionBytes) * float64(contact.LinkBytes))
	}
	contact.PayloadBytes = min(contact.PayloadBytes, contact.LinkBytes)
	contact.AirtimeSeconds = float32(float64(contact.LinkBytes) / plan.BytesPerSecond())
	s.addEvent(audit.Event{TimeSeconds: cutSeconds, Node: dialer.Name, Contact: &contact})
	return err
}

// keepConnected dials across opened whenever it has no connection, until ctx ends. It is safe for concurrent use.
func (n *node) keepConnected(ctx context.Context, opened link.Link) (dialCount int) {
	for ctx.Err() == nil {
		if !opened.GetState().Connected {
			dialCount++
			_, _ = n.client.Connect(ctx, opened.Address()) // A failed dial is repeated, and counted in the contact's event.
		}
		select {
		case <-time.After(redialInterval * time.Duration(min(dialCount, 20))):
		case <-ctx.Done():
		}
	}
	return dialCount
}

// readContactCounters sets the payload of the last connection to contact.Peer, which includes what is still in the
// sender's socket, and whether it has work left. A contact that the daemon does not list has work left. It returns all bytes of
// that connection, and is safe for concurrent use.
func (n *node) readContactCounters(ctx context.Context, contact *audit.Contact) (connectionBytes int64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), contactQueryTimeout)
	defer cancel()
	contact.IsUnfinished = true
	listed, _ := n.client.GetContacts(ctx) // The node's own goroutine reports a daemon that has failed.
	for _, open := range listed {
		if open.Peer == contact.Peer {
			contact.PayloadBytes, contact.IsUnfinished = open.SentPayloadBytes+open.ReceivedPayloadBytes, !open.Done
			connectionBytes = open.SentBytes + open.ReceivedBytes
		}
	}
	return connectionBytes
}
