package link

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"sync"
	"sync/atomic"

	"courier/internal/evaluation/netlab"
)

// PacketNetwork runs each daemon in its own network namespace. A link is a pair of interfaces that
// exists for one contact, and the daemons find each other by multicast discovery. It supports only
// real-time links. The zero value is ready for use.
type PacketNetwork struct {
	mutex      sync.Mutex
	namespaces map[string]*netlab.Namespace
	linkCount  atomic.Uint64
}

func (n *PacketNetwork) ensureNamespace(name string) (*netlab.Namespace, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if namespace := n.namespaces[name]; namespace != nil {
		return namespace, nil
	}
	namespace, err := netlab.CreateNamespace()
	if err != nil {
		return nil, fmt.Errorf("packet-level links need Linux, and root or 'unshare --map-root-user': %w", err)
	}
	if n.namespaces == nil {
		n.namespaces = map[string]*netlab.Namespace{}
	}
	n.namespaces[name] = namespace
	return namespace, nil
}

// AttachNode implements [Network]. The daemon keeps its default listen address and discovery.
func (n *PacketNetwork) AttachNode(name, _ string, command *exec.Cmd) error {
	namespace, err := n.ensureNamespace(name)
	if err != nil {
		return err
	}
	return namespace.WrapCommand(command)
}

// DialNode implements [Network].
func (n *PacketNetwork) DialNode(ctx context.Context, name, address string) (net.Conn, error) {
	namespace, err := n.ensureNamespace(name)
	if err != nil {
		return nil, err
	}
	return namespace.DialContext(ctx, "tcp", address)
}

// OpenLink implements [Network].
func (n *PacketNetwork) OpenLink(_ context.Context, spec Spec) (_ Link, err error) {
	var ends [2]*netlab.Namespace
	for end, name := range spec.Nodes {
		if ends[end], err = n.ensureNamespace(name); err != nil {
			return nil, err
		}
	}
	opened, err := netlab.OpenLink(ends[0], ends[1], netlab.Conditions{
		BytesPerSecond: spec.BytesPerSecond, RoundTripTime: spec.RoundTripTime, LossPercent: spec.LossPercent, Seed: n.linkCount.Add(1),
	})
	if err != nil {
		return nil, err
	}
	return packetLink{opened}, nil
}

// Close releases the namespaces. The daemons must have exited.
func (n *PacketNetwork) Close() {
	for _, namespace := range n.namespaces {
		namespace.Close()
	}
}

type packetLink struct{ *netlab.Link }

func (packetLink) Address() string   { return "" }
func (packetLink) Grant(int64)       {}
func (l packetLink) Silence()        { l.SetSilent(true) }
func (l packetLink) GetState() State { return State{SentBytes: l.GetSentBytes()} }
