// Package scenario reads, writes and transforms scenarios, and defines the measures of a run.
//
// A scenario is a directory of CSV files that describe a fleet's nodes, contacts, offered
// files and faults; docs/formats/scenario.md specifies them. Only the emulator and the simulator read
// one. A node never does.
package scenario

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
)

// Lengths of time in seconds, the unit of every time in a scenario.
const (
	Minute = 60.0
	Hour   = 60 * Minute
	Day    = 24 * Hour

	// RetryIntervalSeconds is the period at which refused files are offered again, oldest first.
	RetryIntervalSeconds = 600.0
)

// Values of optional columns that are absent or empty.
const (
	DefaultRTTMilliseconds = 5.0
	DefaultLossTolerance   = 2
)

// Scenario is a validated scenario. All rows but Nodes are sorted by time and refer to
// nodes by their index in Nodes. Methods never modify a Scenario, except Sort.
type Scenario struct {
	Nodes    []Node
	Contacts []Contact
	Files    []File
	Faults   []Fault
	Group    Group
	// MeteredContacts are not in Contacts. Only the simulator plays them.
	MeteredContacts []MeteredContact
	// Plan and Trips are what operators can tell the nodes. Either may be wrong.
	Plan  []PlannedContact
	Trips []Trip
	// Stops are the calls at sites without a node, from which a comparison tells what one would gain there.
	Stops []Stop
}

// Role is the role column of nodes.csv.
type Role string

// The roles.
const (
	RoleStation Role = "station"
	RoleRelay   Role = "relay"
	RoleBase    Role = "base"
)

// Node is a row of nodes.csv.
type Node struct {
	Name      string
	Role      Role
	Kind      string
	DiskBytes int64
	Rates
}

// KindSatellite is the kind of a relay that moves, but cannot stay longer.
const KindSatellite = "satellite"

// IsFixed reports whether a vehicle can prolong a contact with n by staying.
func (n Node) IsFixed() bool { return n.Role != RoleRelay || fleet.IsFixedKind(n.Kind) }

// IsVehicle reports whether n is a relay that can stay longer at a stop.
func (n Node) IsVehicle() bool { return !n.IsFixed() && n.Kind != KindSatellite }

// Contact is a row of contacts.csv: a half-duplex link that is cut without warning at EndSeconds.
type Contact struct {
	StartSeconds    float64
	EndSeconds      float64
	NodeA, NodeB    int
	MbitPerSecond   float64
	RTTMilliseconds float64
	LossPercent     float64
}

// BytesPerSecond returns the link rate, which both directions share.
func (c Contact) BytesPerSecond() float64 { return c.MbitPerSecond * 1e6 / 8 }

// Pair returns the indexes of both ends, the lower first.
func (c Contact) Pair() [2]int { return [2]int{min(c.NodeA, c.NodeB), max(c.NodeA, c.NodeB)} }

// Content is the content column of files.csv.
type Content string

// The kinds of content.
const (
	ContentRandom Content = "random" // incompressible
	ContentTrace  Content = "trace"  // 32-bit samples of a random walk
)

// Priority is the priority column of files.csv.
type Priority string

// The priorities.
const (
	PriorityUrgent Priority = "urgent"
	PriorityNormal Priority = "normal"
	PriorityBulk   Priority = "bulk"
)

// File is a row of files.csv.
type File struct {
	TimeSeconds   float64
	Station       int
	Path          string
	SizeBytes     int64
	Content       Content
	Priority      Priority
	LossTolerance int
	// CompressionRatio is SizeBytes divided by the bytes that travel. Zero is the same as 1.
	CompressionRatio float64
	// GrowthSeconds is the period before TimeSeconds in which the file is appended to at a constant rate.
	GrowthSeconds float64
}

// FaultKind is the fault column of faults.csv.
type FaultKind string

// The eight faults.
const (
	FaultDestroy   FaultKind = "destroy"    // the node and its disk are gone permanently
	FaultCrash     FaultKind = "crash"      // killed; restarts after the duration
	FaultPause     FaultKind = "pause"      // stopped; continues after the duration
	FaultWipe      FaultKind = "wipe"       // killed; restarts with an empty store
	FaultRollback  FaultKind = "rollback"   // killed; restarts with the store of Value seconds earlier
	FaultCorrupt   FaultKind = "corrupt"    // Value bytes of stored payload are flipped
	FaultClockSkew FaultKind = "clock_skew" // the wall clock steps by Value seconds
	FaultDiskFull  FaultKind = "disk_full"  // writes fail with ENOSPC for the duration
)

// StopsNode reports whether the node is down after the fault, so that its contacts carry nothing.
func (k FaultKind) StopsNode() bool {
	return slices.Contains([]FaultKind{FaultDestroy, FaultCrash, FaultPause, FaultWipe, FaultRollback}, k)
}

// Fault is a row of faults.csv.
type Fault struct {
	TimeSeconds     float64
	Node            int
	Kind            FaultKind
	DurationSeconds float64
	Value           float64
}

// EndSeconds returns the time at which a run ends: the latest end of a contact.
func (s *Scenario) EndSeconds() float64 {
	endSeconds := 0.0
	for _, contact := range s.Contacts {
		endSeconds = max(endSeconds, contact.EndSeconds)
	}
	return endSeconds
}

// BaseIndex returns the index of the base in Nodes, or -1 if there is none.
func (s *Scenario) BaseIndex() int {
	return slices.IndexFunc(s.Nodes, func(node Node) bool { return node.Role == RoleBase })
}

// OfferedBytes returns the total size of Files.
func (s *Scenario) OfferedBytes() int64 {
	var totalBytes int64
	for _, file := range s.Files {
		totalBytes += file.SizeBytes
	}
	return totalBytes
}

// CountNodes returns the number of nodes that have role.
func (s *Scenario) CountNodes(role Role) int {
	nodeCount := 0
	for _, node := range s.Nodes {
		if node.Role == role {
			nodeCount++
		}
	}
	return nodeCount
}

// Sort orders all rows but Nodes by time, in place. Rows with equal times keep their order.
func (s *Scenario) Sort() {
	slices.SortStableFunc(s.Contacts, func(a, b Contact) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	slices.SortStableFunc(s.Files, func(a, b File) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
	sortPlan(s.Plan)
	sortMeteredContacts(s.MeteredContacts)
	slices.SortStableFunc(s.Stops, func(a, b Stop) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	slices.SortStableFunc(s.Trips, func(a, b Trip) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
	for _, faults := range [][]Fault{s.Faults, s.Group.Faults} {
		slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
	}
}
