package transport

import (
	"testing"
	"time"

	"courier/internal/fleet"
	"courier/internal/identity"
)

func TestSimultaneousDialsKeepLowerIDsConnectionInEitherOrder(t *testing.T) {
	for self, peer := range map[fleet.NodeID]fleet.NodeID{1: 2, 2: 1} {
		for _, directions := range [][]bool{{true, false}, {false, true}} {
			table := newContactTable(self, 1)
			for _, isOutgoing := range directions {
				conn := &Conn{Peer: &identity.Certificate{ID: peer}, monitor: &silenceMonitor{}, startTime: time.Now()}
				if isOutgoing {
					conn.dialedAddress = "peer:7420"
				}
				_ = table.admit(t.Context(), &contact{conn: conn})
			}
			if isOutgoing := table.current[peer].conn.isOutgoing(); isOutgoing != (self < peer) {
				t.Errorf("node %d with the order %v kept the connection with isOutgoing = %t", self, directions, isOutgoing)
			}
		}
	}
}
