package emulator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"courier/internal/api"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/evaluation/scenario"
)

// connection is a link between two running daemons, from its opening until they notice its cut.
type connection struct {
	contact                  scenario.Contact
	ends                     [2]*node
	link                     link.Link
	startSeconds, cutSeconds float64
	fractionBytes            float64 // capacity that was too small to grant

	dials     sync.WaitGroup
	isDialing atomic.Bool
	dialCount int
	// The daemons' counters restart with each dial.
	earlierPayloadBytes, payloadBytes int64
}

func (e *emulation) openConnection(ctx context.Context, contact scenario.Contact, nowSeconds float64) (*connection, error) {
	dialer, listener := e.nodes[contact.NodeA], e.nodes[contact.NodeB]
	opened, err := e.Network.OpenLink(ctx, link.Spec{
		Nodes: [2]string{dialer.Name, listener.Name}, GetListenAddress: listener.getListenAddress, BytesPerSecond: contact.BytesPerSecond(),
	})
	if err != nil {
		return nil, err
	}
	return &connection{contact: contact, ends: [2]*node{dialer, listener}, link: opened, startSeconds: nowSeconds}, nil
}

// beginSlice grants the slice's budget and, unless the daemons are connected, starts a dial. The
// handshake spends budget like any other traffic, so a dial may last for several slices.
func (c *connection) beginSlice(ctx context.Context, sliceSeconds float64) {
	var budgetBytes float64
	budgetBytes, c.fractionBytes = math.Modf(c.fractionBytes + sliceSeconds*c.contact.BytesPerSecond())
	c.link.Grant(int64(budgetBytes))
	if c.isDialing.Load() || c.link.GetState().Connected {
		return
	}
	c.dialCount++
	c.earlierPayloadBytes = c.payloadBytes
	c.isDialing.Store(true)
	c.dials.Go(func() {
		defer c.isDialing.Store(false)
		// A failed dial is repeated in the next slice, and counted in the contact's event.
		_, _ = c.ends[0].client.Connect(ctx, c.link.Address())
	})
}

// findContacts returns what each end reports about the other, or the zero value.
func (c *connection) findContacts(reports contactReports) (contacts [2]api.Contact) {
	for end, n := range c.ends {
		listed := reports[n]
		if index := slices.IndexFunc(listed, func(contact api.Contact) bool { return contact.Peer == c.ends[1-end].Name }); index >= 0 {
			contacts[end] = listed[index]
		}
	}
	return contacts
}

// isDone reports whether neither end has more to send, and each has read all that the other sent.
func (c *connection) isDone(reports contactReports) bool {
	contacts := c.findContacts(reports)
	return contacts[0].Done && contacts[0].SentBytes == contacts[1].ReceivedBytes &&
		contacts[1].Done && contacts[1].SentBytes == contacts[0].ReceivedBytes
}

// awaitsReservation reports whether the link is idle until another contact of one end has made progress.
func (c *connection) awaitsReservation(reports contactReports) bool {
	contacts := c.findContacts(reports)
	return (contacts[0].AwaitsReservation || contacts[1].AwaitsReservation) &&
		contacts[0].Drained && contacts[0].SentBytes == contacts[1].ReceivedBytes &&
		contacts[1].Drained && contacts[1].SentBytes == contacts[0].ReceivedBytes
}

// isSettled reports whether the connection can do no more in this slice: it is idle, it has failed,
// or its budget is spent and the receiver has processed what arrived.
func (c *connection) isSettled(reports contactReports) bool {
	isDialing, state := c.isDialing.Load(), c.link.GetState()
	if !state.Connected {
		return !isDialing
	}
	if state.Blocked == [2]bool{} {
		return c.isDone(reports) || c.awaitsReservation(reports)
	}
	for end, contact := range c.findContacts(reports) {
		if contact.Peer != "" && (!contact.Drained || state.InTransit[1-end]) && !state.Blocked[end] {
			return false
		}
	}
	return true
}

func (c *connection) describeStall(reports contactReports) string {
	return fmt.Sprintf("the contact of %s and %s at %.0f s is not done: link %+v, ends %+v",
		c.ends[0].Name, c.ends[1].Name, c.ends[0].nowSeconds, c.link.GetState(), c.findContacts(reports))
}

func (c *connection) countPayload(reports contactReports) {
	contacts := c.findContacts(reports)
	c.payloadBytes = max(c.payloadBytes, c.earlierPayloadBytes+contacts[0].ReceivedPayloadBytes+contacts[1].ReceivedPayloadBytes)
}

// cut silences the link and records its traffic.
func (c *connection) cut(nowSeconds float64) {
	c.link.Silence()
	c.cutSeconds = nowSeconds
	state := c.link.GetState()
	c.ends[0].setTime(nowSeconds)
	c.ends[0].recordEvent(audit.Event{Contact: &audit.Contact{
		Peer:         c.ends[1].Name,
		StartSeconds: c.startSeconds,
		LinkBytes:    state.SentBytes[0] + state.SentBytes[1],
		PayloadBytes: c.payloadBytes,
		RedialCount:  max(0, c.dialCount-1),
	}})
}

// disconnect stands in for the silence timeout of both daemons, and closes the link. A paused
// daemon finds its connection closed when it resumes.
func (c *connection) disconnect(ctx context.Context) error {
	var requests errgroup.Group
	for end, n := range c.ends {
		if n.isUp() {
			requests.Go(func() error {
				return n.callDaemon(ctx, "disconnect", func(ctx context.Context) error {
					return n.client.Disconnect(ctx, c.ends[1-end].Name)
				})
			})
		}
	}
	return errors.Join(requests.Wait(), c.close())
}

func (c *connection) close() error {
	err := c.link.Close()
	c.dials.Wait()
	return err
}
