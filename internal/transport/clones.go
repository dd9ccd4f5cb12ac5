package transport

import (
	"slices"
	"sync"

	"courier/internal/fleet"
	"courier/internal/identity"
)

// instanceHistoryLength is how many of a key's most recent processes are remembered.
const instanceHistoryLength = 64

// cloneDetector finds keys that two machines use. A restart changes a node's instance ID for
// good, so the sequence A, B, A proves that two processes were running.
type cloneDetector struct {
	mutex     sync.Mutex
	instances map[fleet.NodeID][]instanceID // most recent last
	clones    map[fleet.NodeID]*identity.Certificate
}

// observeInstance records a connection and reports whether peer's key is known to be cloned.
func (d *cloneDetector) observeInstance(peer *identity.Certificate, instance instanceID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	history := d.instances[peer.ID]
	if index := slices.Index(history, instance); index < 0 {
		d.instances[peer.ID] = append(history[max(0, len(history)+1-instanceHistoryLength):], instance)
	} else if index < len(history)-1 {
		d.clones[peer.ID] = peer
	}
	clone := d.clones[peer.ID]
	return clone != nil && clone.PublicKey.Equal(peer.PublicKey)
}

func (d *cloneDetector) add(peer *identity.Certificate) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.clones[peer.ID] = peer
}

// ListClones returns the sorted names of the nodes whose key this transport has seen in use by two
// machines. A name is omitted once that key is revoked or superseded.
func (t *Transport) ListClones() []string {
	detector := t.contacts.clones
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	var names []string
	for _, clone := range detector.clones {
		if t.options.Keyring.CheckPeer(clone) == nil {
			names = append(names, clone.Name)
		}
	}
	slices.Sort(names)
	return names
}

func newCloneDetector() *cloneDetector {
	return &cloneDetector{instances: map[fleet.NodeID][]instanceID{}, clones: map[fleet.NodeID]*identity.Certificate{}}
}
