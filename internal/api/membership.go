package api

import "time"

// PublishEndpoint durably merges an encoded record that the client has signed with the fleet key. The
// key itself never reaches a daemon.
var PublishEndpoint = Endpoint[[]byte, Empty]{Name: "publish"}

// CertificatesEndpoint returns the DER of each certificate that the node knows for a name.
var CertificatesEndpoint = Endpoint[string, [][]byte]{Name: "certificates"}

// MarkRelayEndpoint durably publishes a mark. It needs a base or a station.
var MarkRelayEndpoint = Endpoint[RelayMark, Empty]{Name: "mark-relay"}

// RelayMark is an operator's statement about relays.
type RelayMark struct {
	Relays []string `json:"relays"`
	// State is active, away, lost or retired.
	State string `json:"state"`
	// Until is when relays that are away are expected back.
	Until time.Time `json:"until,omitzero"`
}
