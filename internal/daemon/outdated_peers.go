package daemon

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"courier/internal/api"
	"courier/internal/contact"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/node"
)

// outdatedPeers has the peers that this run has refused for their release.
type outdatedPeers struct {
	mutex sync.Mutex
	peers map[fleet.NodeID]outdatedPeer
}

type outdatedPeer struct{ name, softwareVersion string }

// recordRefusal takes the reason for which a contact has ended.
func (d *daemon) recordRefusal(peer *identity.Certificate, reason error) {
	refusal, isRefused := errors.AsType[contact.OutdatedPeerError](reason)
	if !isRefused {
		return
	}
	d.outdated.mutex.Lock()
	defer d.outdated.mutex.Unlock()
	if d.outdated.peers == nil {
		d.outdated.peers = map[fleet.NodeID]outdatedPeer{}
	}
	d.outdated.peers[peer.ID] = outdatedPeer{peer.Name, refusal.SoftwareVersion}
}

// addOutdatedPeerWarning names the refused peers that have reported no other release since.
func (d *daemon) addOutdatedPeerWarning(status *api.Status) {
	d.outdated.mutex.Lock()
	peers := maps.Clone(d.outdated.peers)
	d.outdated.mutex.Unlock()
	var labels []string
	for id, peer := range peers {
		d.node.WithState(func(s *node.State) {
			if health := s.Ledger.GetHealth(id); health != nil && health.SoftwareVersion == peer.softwareVersion {
				labels = append(labels, peer.name+" ("+peer.softwareVersion+")")
			}
		})
	}
	if slices.Sort(labels); len(labels) > 0 {
		status.AddWarning("peer_outdated", "refused contacts with %s; upgrade to release %s or later", strings.Join(labels, ", "), custody.MinPeerRelease)
	}
}
