package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"courier/internal/transport/discovery"
)

const (
	// beaconTimeout is how long an address is dialed after its last beacon. A contact that has
	// started does not depend on beacons.
	beaconTimeout = 10 * time.Second
	// maxDiscoveredAddresses bounds the dialing that unauthenticated beacons can cause.
	maxDiscoveredAddresses = 1024
	maxPortsPerHost        = 8
	// ipv6DialDelay lets IPv4 win on a link that has both. Its shorter header carries 1.4% more payload.
	ipv6DialDelay = 100 * time.Millisecond
)

// discoveredAddress is an address that is being dialed because of its beacons.
type discoveredAddress struct {
	lastBeaconTime time.Time
	stopDialing    context.CancelFunc
}

// discoverPeers treats every address with recent beacons like a static peer, until the transport stops.
func (t *Transport) discoverPeers() {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	found := make(chan netip.AddrPort)
	tasks.Go(func() {
		discovery.Run(t.lifetime, discovery.Options{
			Fleet:         t.options.Identity.GetFleetFingerprint(),
			Instance:      uint64(t.instance),
			ListenAddress: t.listener.Addr().(*net.TCPAddr).AddrPort(),
			Found:         found,
			ReportError:   func(group string, err error) { t.failures.report("discovery failed", group, err) },
		})
	})
	addresses := map[netip.AddrPort]*discoveredAddress{}
	expiry := time.NewTicker(beaconTimeout / 2)
	defer expiry.Stop()
	for {
		select {
		case <-t.lifetime.Done():
			return
		case address := <-found:
			if known := addresses[address]; known != nil {
				known.lastBeaconTime = time.Now()
			} else if len(addresses) < maxDiscoveredAddresses && countPorts(addresses, address.Addr()) < maxPortsPerHost {
				ctx, stopDialing := context.WithCancel(t.lifetime)
				addresses[address] = &discoveredAddress{time.Now(), stopDialing}
				tasks.Go(func() { t.dialDiscovered(ctx, address) })
			}
		case <-expiry.C:
			for address, known := range addresses {
				if time.Since(known.lastBeaconTime) > beaconTimeout {
					known.stopDialing()
					delete(addresses, address)
				}
			}
		}
	}
}

func (t *Transport) dialDiscovered(ctx context.Context, address netip.AddrPort) {
	if address.Addr().Is6() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(ipv6DialDelay):
		}
	}
	t.redialAddress(ctx, address.String())
}

func countPorts(addresses map[netip.AddrPort]*discoveredAddress, host netip.Addr) (count int) {
	for address := range addresses {
		if address.Addr() == host {
			count++
		}
	}
	return count
}
