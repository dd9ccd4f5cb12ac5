package promises

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"courier/internal/cli/clitest"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const (
	// silenceDuration exceeds the nodes' contact_timeout, so that they must notice a silent link themselves.
	silenceDuration = 4 * time.Second
	// A contact that is not done is cut after the short timeout during the faults, and after the long one later.
	shortContactTimeout = 2 * time.Second
	longContactTimeout  = 20 * time.Second
)

// linkFault strikes after one direction of a connection has carried offsetBytes. The zero value never strikes.
type linkFault struct {
	kind        rules.FaultKind
	direction   int // 0 from the dialer, 1 to it
	offsetBytes int64
}

// forwardConnection is a TCP proxy for the first connection to listener. It calls onFault when fault
// strikes, and returns when ctx or the connection ends. A silent connection outlasts ctx.
func forwardConnection(ctx context.Context, listener net.Listener, peer *node, fault linkFault, onFault func()) {
	dialer, err := listener.Accept()
	if err != nil {
		return
	}
	defer dialer.Close()
	address := peer.address.Load()
	if address == nil {
		return
	}
	acceptor, err := net.Dial("tcp", *address)
	if err != nil {
		return
	}
	defer acceptor.Close()

	ctx, endConnection := context.WithCancel(ctx)
	defer endConnection()
	var isSilent atomic.Bool
	ends := [2]net.Conn{dialer, acceptor}
	for direction, source := range ends {
		destination := ends[1-direction]
		go func() {
			defer endConnection()
			if fault.kind == "" || direction != fault.direction {
				_, _ = io.Copy(destination, source) // Either end may be killed.
			} else if _, err := io.CopyN(destination, source, fault.offsetBytes); err == nil && ctx.Err() == nil {
				isSilent.Store(fault.kind != rules.FaultCut)
				if fault.kind == rules.FaultSilence {
					_ = destination.SetReadDeadline(time.Now()) // Ends the copy in the other direction.
				}
				onFault()
			}
		}()
	}
	<-ctx.Done()
	if isSilent.Load() {
		time.Sleep(silenceDuration)
	}
}

// visitPeer runs one contact through a proxy, until it is done, fault strikes or timeout passes.
// It reports whether the contact was done. Either node may be down.
func (n *node) visitPeer(ctx context.Context, peer *node, fault linkFault, timeout time.Duration) (isDone bool) {
	listener, err := net.Listen("tcp", clitest.NewListenAddress())
	if err != nil {
		n.trial.abort(err)
		return false
	}
	defer listener.Close()
	contact, endContact := context.WithCancel(ctx)
	defer endContact()
	var hasStruck atomic.Bool
	go func() {
		defer endContact()
		forwardConnection(contact, listener, peer, fault, func() { hasStruck.Store(true); endContact() })
	}()
	isDone = n.runCommand(contact, "connect", listener.Addr().String()).err == nil &&
		n.runCommand(contact, "wait", "--until", "contact-done", "--timeout", timeout.String()).err == nil
	if hasStruck.Load() {
		n.trial.history.RecordEvent(rules.FaultEvent{Node: n.label + " to " + peer.label, Role: rules.RoleLink, Kind: fault.kind})
	}
	return isDone
}

// visitWithoutFault reports whether the contact became done. The node must have no other contact.
func (n *node) visitWithoutFault(ctx context.Context, peer *node) bool {
	startIndex := n.trial.history.GetLastIndex()
	isDone := n.visitPeer(ctx, peer, linkFault{}, longContactTimeout)
	if isDone && peer.role == rules.RoleBase {
		n.trial.history.RecordEvent(rules.ContactDoneEvent{StartIndex: startIndex, Relay: n.name})
	}
	return isDone
}

// visitRandomPeers makes contacts until ctx ends, with a pause of up to maxGap before each. Most have
// a link fault, which strikes if the contact carries enough bytes.
func (n *node) visitRandomPeers(ctx context.Context, peers []*node, maxGap time.Duration) {
	random := n.trial.newRandom(n.label, "contacts")
	for sleepUpTo(ctx, random, maxGap) == nil {
		fault := linkFault{
			kind:      workload.SelectOne(random, []rules.FaultKind{"", rules.FaultCut, rules.FaultCut, rules.FaultSilence, rules.FaultOneWaySilence}),
			direction: random.IntN(2),
			// The handshake takes about 2 kB in each direction, and the payload up to several MB.
			offsetBytes: random.Int64N(int64(workload.DrawLogUniform(random, 4096)) << 11),
		}
		if peer := workload.SelectOne(random, peers); peer != n && n.address.Load() != nil && peer.address.Load() != nil {
			n.visitPeer(ctx, peer, fault, shortContactTimeout)
		}
	}
}

// syncDisk runs "disk sync" with each host, in place of the daemon through which the trial lists the
// disk. With an unplugDelay, the first sync is killed after that time.
func (n *node) syncDisk(ctx context.Context, unplugDelay time.Duration, hosts ...*node) error {
	n.stopDaemon(syscall.SIGKILL)
	for index, host := range hosts {
		timeout := longContactTimeout
		if index == 0 && unplugDelay > 0 {
			timeout = unplugDelay
		}
		plugged, unplug := context.WithTimeout(ctx, timeout)
		if host.runCommand(plugged, "disk", "sync", n.directory).exitCode == -1 {
			n.recordFault(rules.FaultEvent{Kind: rules.FaultUnplug})
		}
		unplug()
	}
	return n.startDaemon(ctx)
}

// runContactRound takes every relay and disk to every station and then to the base, without faults.
// It reports whether every contact of a relay was done.
func (t *trial) runContactRound(ctx context.Context) bool {
	var isIncomplete atomic.Bool
	route := append(t.listNodes(rules.RoleStation), t.base)
	var group sync.WaitGroup
	for _, relay := range t.listNodes(rules.RoleRelay) {
		group.Go(func() {
			for _, peer := range route {
				if !relay.visitWithoutFault(ctx, peer) {
					isIncomplete.Store(true)
				}
			}
		})
	}
	for _, disk := range t.listNodes(rules.RoleDisk) {
		t.abortOnError(disk.syncDisk(ctx, 0, route...))
	}
	group.Wait()
	return !isIncomplete.Load()
}
