package api

import "courier/internal/transport/link"

// ConnectLinkEndpoint is [Node.Connect] with limits. It is an endpoint of its own, so that an older daemon
// refuses the limits instead of ignoring them.
var ConnectLinkEndpoint = Endpoint[link.Options, string]{Name: "connect-link"}

// Link is the use of a link with limits.
type Link struct {
	// Address is empty if the peer has configured the link, and this node has never dialed it.
	Address string `json:"address,omitempty"`
	// Peer is empty until a node has answered at Address.
	Peer string `json:"peer,omitempty"`
	// IsPeerOwned reports that the peer has configured the link.
	IsPeerOwned bool   `json:"peer_owned,omitempty"`
	IsConnected bool   `json:"connected"`
	MinPriority string `json:"min_priority"`
	// MaxBytesPerDay is 0 without a budget.
	MaxBytesPerDay      int64 `json:"max_bytes_per_day,omitempty"`
	DialIntervalSeconds int64 `json:"dial_interval_s,omitempty"`
	// UsedBytes are those of the last 24 hours, in both directions and with all headers.
	UsedBytes int64 `json:"used_bytes"`
	// FileBytes is what files may still use. It is nil without a budget.
	FileBytes *int64 `json:"file_bytes_left,omitempty"`
}
