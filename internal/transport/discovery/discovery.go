// Package discovery finds the nodes of a fleet on the local links by UDP multicast beacons.
//
// It uses IPv4 and IPv6 side by side. IPv6 link-local addresses need no DHCP server, so two nodes
// find each other on a link that nobody configured. Beacons are unauthenticated hints.
package discovery

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// Port is the UDP port of both multicast groups.
	Port = 47474
	// beaconInterval leaves time for a lost beacon and a handshake within 2 s of a link coming up.
	beaconInterval   = 700 * time.Millisecond
	maxDatagramBytes = 512
)

var groups = []netip.AddrPort{
	netip.AddrPortFrom(netip.MustParseAddr("239.255.74.74"), Port),
	netip.AddrPortFrom(netip.MustParseAddr("ff12::7474"), Port),
}

// Options configures [Run].
type Options struct {
	// Fleet is the fleet's fingerprint. Beacons of other fleets are ignored.
	Fleet [8]byte
	// Instance is a random number by which the process recognizes its own beacons.
	Instance uint64
	// ListenAddress is the announced TCP listener. If its host is not a wildcard, discovery uses
	// only the interface and the IP version of that host.
	ListenAddress netip.AddrPort
	// Found receives the sender's listener address for every beacon of another process.
	Found chan<- netip.AddrPort
	// ReportError receives each failure to use a multicast group.
	ReportError func(group string, err error)
}

// Run sends and receives beacons on every multicast interface, including those that appear later,
// until ctx is canceled. For a loopback listener it opens no socket and returns at once.
func Run(ctx context.Context, options Options) {
	host := options.ListenAddress.Addr().Unmap().WithZone("")
	if host.IsLoopback() {
		return
	}
	var tasks sync.WaitGroup
	for _, group := range groups {
		if host.IsUnspecified() || host.Is4() == group.Addr().Is4() {
			tasks.Go(func() { serveGroup(ctx, options, group, host) })
		}
	}
	tasks.Wait()
}

// serveGroup sends a beacon to group every beaconInterval and runs the group's receiver.
func serveGroup(ctx context.Context, options Options, group netip.AddrPort, host netip.Addr) {
	socket, err := openGroupSocket(group, host)
	if err != nil {
		options.ReportError(group.String(), err)
		return
	}
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer socket.Close()
	receiver.Go(func() { receiveBeacons(ctx, options, socket) })

	datagram := beacon{beaconMagic, options.Fleet, options.Instance, options.ListenAddress.Port()}.encode()
	ticker := time.NewTicker(beaconInterval)
	defer ticker.Stop()
	for {
		interfaces, err := listInterfaces(host)
		if err == nil {
			err = socket.setInterfaces(interfaces)
		}
		if err != nil {
			options.ReportError(group.String(), err)
		}
		socket.sendDatagram(datagram)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// receiveBeacons forwards the fleet's beacons to options.Found until socket is closed.
func receiveBeacons(ctx context.Context, options Options, socket *groupSocket) {
	buffer := make([]byte, maxDatagramBytes)
	for {
		sizeBytes, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			options.ReportError(socket.group.String(), err)
			time.Sleep(beaconInterval)
			continue
		}
		received, ok := decodeBeacon(buffer[:sizeBytes])
		if !ok || received.Fleet != options.Fleet || received.Instance == options.Instance {
			continue
		}
		select {
		case options.Found <- netip.AddrPortFrom(source.Addr().Unmap(), received.Port):
		case <-ctx.Done():
		}
	}
}

// listInterfaces returns the multicast interfaces that are up and have host, unless host is a wildcard.
func listInterfaces(host netip.Addr) ([]net.Interface, error) {
	all, err := net.Interfaces()
	if err != nil {
		return nil, fmt.Errorf("list network interfaces: %w", err)
	}
	var usable []net.Interface
	for _, candidate := range all {
		const required = net.FlagUp | net.FlagMulticast
		if candidate.Flags&(required|net.FlagLoopback) == required && (host.IsUnspecified() || hasAddress(candidate, host)) {
			usable = append(usable, candidate)
		}
	}
	return usable, nil
}

func hasAddress(candidate net.Interface, host netip.Addr) bool {
	addresses, _ := candidate.Addrs() // an interface that was just removed has none
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.Equal(host.AsSlice()) {
			return true
		}
	}
	return false
}
