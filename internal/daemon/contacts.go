package daemon

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// contactSet is the open contacts, and the traffic of those that have ended.
type contactSet struct {
	mutex sync.Mutex
	open  []*openContact
	ended api.Traffic
	// hasHungUp is set if the latest contact to end was done, and ended for that reason.
	hasHungUp bool
	changed   chan struct{} // nil while nobody waits

	partialBlocks *contact.PartialBlocks // nil before the first contact
}

// The memory for the blocks that the ends of contacts have cut: one for each station at the base.
const (
	basePartialBlockBytes  = 128 << 20
	fieldPartialBlockBytes = 8 << 20
)

func (s *contactSet) getPartialBlocks(role fleet.Role) *contact.PartialBlocks {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.partialBlocks == nil {
		maxBytes := fieldPartialBlockBytes
		if role == fleet.RoleBase {
			maxBytes = basePartialBlockBytes
		}
		s.partialBlocks = contact.NewPartialBlocks(maxBytes)
	}
	return s.partialBlocks
}

type openContact struct {
	*contact.Contact
	link      Link
	startedAt time.Time
	ended     chan struct{}
	// isReplaced is set, under the set's mutex, if a newer contact with the peer has started while this one waits for deliveries.
	isReplaced bool
	hasHungUp  bool
}

func (d *daemon) runContact(ctx context.Context, link Link) {
	d.monitor.PublishHealth()
	d.PrepareContact(ctx)
	c := &openContact{link: link, startedAt: d.Clock.Now(), ended: make(chan struct{})}
	options := contact.Options{
		Link:              link.Session,
		OnUnaffordable:    func(header manifest.Header) { d.links.unaffordable.Store(&unaffordableFile{header, link.Session}) },
		Version:           link.Version,
		HandshakeDuration: link.HandshakeDuration,
		PartialBlocks:     d.contacts.getPartialBlocks(d.identity.Role),
		OnRelease:         link.Release,
		Timeout:           d.Config.ContactTimeout.Duration,
		MinPieceBytes:     int64(d.Config.MinPieceBytes),
		Pushes:            d.pushes,
		OnDone:            d.contacts.notifyChange,
		IsPreparingFiles:  d.IsPreparingFiles,
		OnStoreError:      d.monitor.PublishHealth,
		GetAcceptance:     d.GetAcceptance,
	}
	if link.isLimited() {
		options.GetAcceptance = nil // A station that never stops accepting must still hang up.
	}
	c.Contact = contact.New(d.node, link.Peer, link.Conn, options)
	d.contacts.add(c)
	defer d.contacts.remove(c)
	defer d.FinishContact()
	d.Logger.Info("contact started", "peer", link.Peer.Name, "peer_role", link.Peer.Role)

	startUptime := d.Clock.Uptime()
	reason := c.Run(ctx)
	c.hasHungUp = errors.Is(reason, contact.ErrHungUp)
	d.recordRefusal(link.Peer, reason)
	status := c.GetStatus()
	d.Logger.Info("contact ended", "peer", link.Peer.Name, "duration_s", int((d.Clock.Uptime() - startUptime).Seconds()),
		"sent_bytes", status.SentBytes, "received_bytes", status.ReceivedBytes, "first_block_ms", status.FirstBlockDelay.Milliseconds(),
		"reason", reason)
}

func (c *openContact) describe() api.Contact {
	// A reader that the scheduler has yet to wake looks idle. The socket is asked first, because bytes move from it to the reader.
	hasUnreadBytes := c.link.HasUnreadBytes != nil && c.link.HasUnreadBytes()
	status := c.GetStatus()
	return api.Contact{
		Peer: c.link.Peer.Name, PeerRole: c.link.Peer.Role.String(), StartedAt: c.startedAt, IsLimited: c.link.isLimited(),
		Done: status.IsDone, Drained: status.IsDrained && !hasUnreadBytes, AwaitsReservation: status.AwaitsReservation,
		IsUnloaded: status.IsUnloaded, AckWaitSeconds: int64(status.AckWait.Seconds()),
		SentBytes: status.SentBytes, ReceivedBytes: status.ReceivedBytes,
		Traffic: api.Traffic{
			SentPayloadBytes:     status.SentPayloadBytes,
			ReceivedPayloadBytes: status.ReceivedPayloadBytes,
			SentControlBytes:     status.SentBytes - status.SentPayloadBytes,
			ReceivedControlBytes: status.ReceivedBytes - status.ReceivedPayloadBytes,
		},
	}
}

func addTraffic(total *api.Traffic, traffic api.Traffic) {
	total.SentPayloadBytes += traffic.SentPayloadBytes
	total.ReceivedPayloadBytes += traffic.ReceivedPayloadBytes
	total.SentControlBytes += traffic.SentControlBytes
	total.ReceivedControlBytes += traffic.ReceivedControlBytes
}

func (s *contactSet) add(c *openContact) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.open {
		other.isReplaced = other.isReplaced || other.link.Peer.ID == c.link.Peer.ID
	}
	s.open = append(s.open, c)
}

func (s *contactSet) remove(c *openContact) {
	s.mutex.Lock()
	s.open = slices.DeleteFunc(s.open, func(other *openContact) bool { return other == c })
	addTraffic(&s.ended, c.describe().Traffic)
	s.hasHungUp = c.hasHungUp
	s.mutex.Unlock()
	close(c.ended)
	s.notifyChange()
}

// list returns the open contacts, oldest first, and the traffic of all contacts so far.
func (s *contactSet) list() ([]api.Contact, api.Traffic) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	contacts, totals := make([]api.Contact, 0, len(s.open)), s.ended
	for _, c := range s.open {
		described := c.describe()
		if addTraffic(&totals, described.Traffic); !c.isReplaced {
			contacts = append(contacts, described)
		}
	}
	return contacts, totals
}

func (s *contactSet) find(peerName string) *openContact {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range slices.Backward(s.open) {
		if c.link.Peer.Name == peerName {
			return c
		}
	}
	return nil
}

func areAllDone(contacts []api.Contact) bool {
	return !slices.ContainsFunc(contacts, func(c api.Contact) bool { return !c.Done })
}

// hasLatestHungUp reports whether the latest contact has ended because it was done.
func (s *contactSet) hasLatestHungUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasHungUp
}

func (s *contactSet) isIdle() bool {
	contacts, _ := s.list()
	return areAllDone(contacts)
}

// watchChanges returns a channel that is closed when a contact next ends or is found done.
func (s *contactSet) watchChanges() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *contactSet) notifyChange() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (d *daemon) GetContacts(context.Context) ([]api.Contact, error) {
	contacts, _ := d.contacts.list()
	return contacts, nil
}

func (d *daemon) Connect(ctx context.Context, address string) (string, error) {
	peer, err := d.transport.Connect(ctx, address)
	if err != nil {
		return "", err
	}
	return peer.Name, nil
}

func (d *daemon) Disconnect(ctx context.Context, peerName string) error {
	c := d.contacts.find(peerName)
	if c == nil {
		return nil
	}
	// The contact reads what the kernel has buffered, then EOF. An error means that it is already closed.
	_ = c.link.CloseRead()
	select {
	case <-c.ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
