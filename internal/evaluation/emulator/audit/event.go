// Package audit defines the history of an emulation, which is what clients sent and saw, and
// checks it against courier's promises. It does no I/O.
package audit

import "courier/internal/evaluation/scenario"

// Event is one observation at one node. Exactly one of the fields after Node is set.
type Event struct {
	TimeSeconds float64 `json:"time_s"`
	Node        string  `json:"node"`

	Offered   *File      `json:"offered,omitempty"`   // as the emulator read it before its first offer
	Accepted  *File      `json:"accepted,omitempty"`  // as the station reported it
	Refused   *Refusal   `json:"refused,omitempty"`   // the file will be offered again
	Delivered *File      `json:"delivered,omitempty"` // as the emulator read it in the output tree
	Replica   *File      `json:"replica,omitempty"`   // a further Delivered event of the same file, in a base group
	Readable  *Prefix    `json:"readable,omitempty"`  // as the emulator read it in the growing tree
	Acked     *Ack       `json:"acked,omitempty"`     // only with a speed, and only for a sample of the files
	Failure   *Failure   `json:"failure,omitempty"`   // only with a speed; otherwise a failure ends the run
	Contact   *Contact   `json:"contact,omitempty"`   // recorded when the link is cut
	Fault     *Fault     `json:"fault,omitempty"`
	Recovery  *Fault     `json:"recovery,omitempty"` // the fault's duration has ended
	Status    *Status    `json:"status,omitempty"`
	Inventory *Inventory `json:"inventory,omitempty"`
	Carriers  Carriers   `json:"carriers,omitempty"`
	Disk      *Disk      `json:"disk,omitempty"` // follows the node's last Status
	// FinalTree says that a member of a base group has recorded all of its deliveries.
	FinalTree bool `json:"final_tree,omitempty"`
}

// GetOutputPath returns the path of a file of s in the base's output tree.
func GetOutputPath(s *scenario.Scenario, fileIndex int) string {
	file := s.Files[fileIndex]
	return s.Nodes[file.Station].Name + "/" + file.Path
}

// File identifies a file and its content.
type File struct {
	Path         string `json:"path"` // STATION/PATH
	ID           string `json:"id,omitempty"`
	SizeBytes    int64  `json:"size_bytes"`
	SHA256       string `json:"sha256"`
	ModTimeNanos int64  `json:"mtime_ns,omitempty"`
}

// Prefix is the start of a file that is still growing.
type Prefix struct {
	Path      string `json:"path"` // STATION/PATH
	SizeBytes int64  `json:"size_bytes"`
	// IsIntact reports that the bytes since the previous Prefix are those that were written at the station.
	IsIntact bool `json:"intact"`
}

// Ack says that the station no longer lists a file as pending.
type Ack struct {
	ID string `json:"id"`
}

// Failure is an exit of a daemon, or a failed request to it, that no fault explains.
type Failure struct {
	Message string `json:"message"`
}

// Refusal is an offer that the station did not accept.
type Refusal struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// Contact is the traffic of one link between the event's node and Peer.
type Contact struct {
	Peer         string  `json:"peer"`
	StartSeconds float64 `json:"start_s"`
	LinkBytes    int64   `json:"link_bytes"`
	PayloadBytes int64   `json:"payload_bytes"`
	// RedialCount counts the connections that failed while the link was up.
	RedialCount int `json:"redial_count,omitempty"`
	// AirtimeSeconds is the time that LinkBytes take at the link's rate, and IsUnfinished reports that the
	// daemons had more to send at the cut. Both are set only with a speed.
	AirtimeSeconds float32 `json:"airtime_s,omitempty"`
	IsUnfinished   bool    `json:"unfinished,omitempty"`
}

// Fault is an injected fault.
type Fault struct {
	Kind scenario.FaultKind `json:"kind"`
	// HitsLeader reports that the node was the leader of its base group.
	HitsLeader bool `json:"hits_leader,omitempty"`
}

// Status is what a node reported about itself.
type Status struct {
	UsedBytes      int64 `json:"used_bytes"`
	PieceCount     int   `json:"piece_count"`
	PendingFiles   int   `json:"pending_files"`
	DeliveredFiles int   `json:"delivered_files"`
	// SavedBytes is, at a station or the base, the part of its files that did not have to travel.
	SavedBytes int64 `json:"saved_bytes,omitempty"`
	// RSSBytes is what the kernel reported about the daemon, on Linux only.
	RSSBytes int64 `json:"rss_bytes,omitempty"`
}

// Inventory is what a relay reported to hold.
type Inventory struct {
	PieceCounts map[string]int `json:"piece_counts"` // by the ID of a file or a carrier
}

// Carriers is what a station reported to send in bundles and replacements. It maps the ID of each to those of the pending files in it.
type Carriers map[string][]string

// Disk is what the emulator found in a node's directory.
type Disk struct {
	PayloadBytes int64 `json:"payload_bytes"`
}
