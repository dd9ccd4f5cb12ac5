package custody

import (
	"fmt"

	"courier/internal/fleet"
)

// MinPeerRelease is the oldest release with which a node has contacts.
const MinPeerRelease = "0.4.0"

// FindOutdatedRelease returns the software version of a run that has reported a release before [MinPeerRelease].
// A report of another run does not count, because the node may have been upgraded since.
func (l *Ledger) FindOutdatedRelease(node fleet.NodeID, epoch fleet.Epoch) (softwareVersion string, isOutdated bool) {
	health := l.GetHealth(node)
	if health == nil || l.authorByID[node].incarnation.Epoch != epoch {
		return "", false
	}
	var major, minor int
	_, err := fmt.Sscanf(health.SoftwareVersion, "%d.%d", &major, &minor)
	return health.SoftwareVersion, err == nil && major == 0 && minor < 4
}

// EncodeRefusal returns a record that makes an outdated release log the reason why it is refused. Those releases have no
// frame for text, but they log the invalid label of a health report.
func EncodeRefusal() []byte {
	return newRecord(0, Version{Counter: 1}, &Health{SoftwareVersion: "contact refused: upgrade this node to release " + MinPeerRelease + " or later"}, nil).Encode()
}
