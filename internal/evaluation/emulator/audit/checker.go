package audit

import (
	"fmt"
	"maps"
	"slices"

	"courier/internal/evaluation/scenario"
)

// maxViolations limits the descriptions kept, since one bug can violate a promise for every file.
const maxViolations = 100

// Totals summarizes the events seen so far.
type Totals struct {
	AcceptedFiles int `json:"accepted_files"`
	RefusedOffers int `json:"refused_offers"`
	ContactCount  int `json:"contact_count"`
	RedialCount   int `json:"redial_count"`
	FaultCount    int `json:"fault_count"`
	// PiecesInFlight counts the pieces on relays.
	PiecesInFlight     int `json:"pieces_in_flight"`
	PeakPiecesInFlight int `json:"peak_pieces_in_flight"`
	// EmptiedNodes counts the nodes that ended with an ack for all that they had stored and with no
	// payload on disk.
	EmptiedNodes int `json:"emptied_nodes"`
}

type fileState struct {
	offered   File
	station   *nodeState
	delivered bool
	// trees has the bit of each base or member in whose output tree the file has appeared.
	trees uint64
	// deliveryIndex is the index of the event that delivered the file.
	deliveryIndex int
}

// withdrawal is a relay's loss of pieces of an ID that names no file.
type withdrawal struct {
	relay      string
	eventIndex int
}

type nodeState struct {
	scenario.Node
	status Status

	acceptedCount  int
	deliveredCount int                 // of this station's files
	sources        map[*fileState]bool // the files that this station must still hold
	pieceCounts    map[string]int      // the pieces that this relay must hold until they are delivered
	corrupted      bool                // the node may find and drop damaged data at any later time
	wasRolledBack  bool
	treeBit        uint64 // of a base or a member
	treeFileCount  int
	hasLostStore   bool
}

// Checker checks a history against the promises. It is not safe for concurrent use.
type Checker struct {
	nodes          map[string]*nodeState
	filesByPath    map[string]*fileState
	filesByID      map[string]*fileState
	withdrawals    map[string]withdrawal // the first of each carrier
	deliveredCount int
	totals         Totals

	current        Event
	eventIndex     int
	violations     []string
	violationCount int
}

// NewChecker returns a checker for the history of a fleet of nodes.
func NewChecker(nodes []scenario.Node) *Checker {
	c := &Checker{
		nodes:       map[string]*nodeState{},
		filesByPath: map[string]*fileState{},
		filesByID:   map[string]*fileState{},
		withdrawals: map[string]withdrawal{},
	}
	treeBit := uint64(1)
	for _, node := range nodes {
		c.nodes[node.Name] = &nodeState{Node: node, sources: map[*fileState]bool{}}
		if node.Role == scenario.RoleBase {
			c.nodes[node.Name].treeBit, treeBit = treeBit, treeBit<<1
		}
	}
	return c
}

// CheckEvent consumes the next event. Causes must precede their effects.
func (c *Checker) CheckEvent(event Event) {
	c.current = event
	c.eventIndex++
	node := c.nodes[event.Node]
	switch {
	case event.Offered != nil:
		c.filesByPath[event.Offered.Path] = &fileState{offered: *event.Offered, station: node}
	case event.Accepted != nil:
		c.checkAcceptance(node, *event.Accepted)
	case event.Refused != nil:
		c.totals.RefusedOffers++
	case event.Delivered != nil:
		c.checkDelivery(node, *event.Delivered)
	case event.Replica != nil:
		c.checkDelivery(node, *event.Replica)
	case event.FinalTree:
		c.checkTree(node)
	case event.Readable != nil && !event.Readable.IsIntact:
		c.addViolation("delivery", "the first %d bytes of the growing %q differ from those written", event.Readable.SizeBytes, event.Readable.Path)
	case event.Acked != nil:
		if file := c.filesByID[event.Acked.ID]; file != nil && !file.delivered && !node.corrupted {
			c.addViolation("retention", "the undelivered %q is no longer pending", file.offered.Path)
		}
	case event.Failure != nil:
		c.addViolation("availability", "%s", event.Failure.Message)
	case event.Contact != nil:
		c.totals.ContactCount++
		c.totals.RedialCount += event.Contact.RedialCount
	case event.Fault != nil:
		c.exemptFault(node, event.Fault.Kind)
	case event.Status != nil:
		c.checkStatus(node, *event.Status)
	case event.Inventory != nil:
		c.checkInventory(node, event.Inventory.PieceCounts)
	case event.Carriers != nil:
		c.checkCarriers(node, event.Carriers)
	case event.Disk != nil:
		c.checkDisk(node, event.Disk.PayloadBytes)
	}
}

// GetTotals returns the counts so far.
func (c *Checker) GetTotals() Totals { return c.totals }

// CountDeliveries returns the number of distinct offered files that have appeared at the base.
func (c *Checker) CountDeliveries() int { return c.deliveredCount }

// AwaitsAcks reports whether any surviving station lacks an ack for a file that it holds.
func (c *Checker) AwaitsAcks() bool {
	for _, node := range c.nodes {
		if node.Role == scenario.RoleStation && node.status.PendingFiles > 0 {
			return true
		}
	}
	return false
}

// ListViolations describes the broken promises. It never returns nil.
func (c *Checker) ListViolations() []string {
	violations := append([]string{}, c.violations...)
	if omittedCount := c.violationCount - len(violations); omittedCount > 0 {
		violations = append(violations, fmt.Sprintf("%d more violations", omittedCount))
	}
	return violations
}

func (c *Checker) addViolation(promise, format string, arguments ...any) {
	c.violationCount++
	if len(c.violations) < maxViolations {
		c.violations = append(c.violations, fmt.Sprintf("%s: %s at %.0f s: %s",
			promise, c.current.Node, c.current.TimeSeconds, fmt.Sprintf(format, arguments...)))
	}
}

func (c *Checker) checkAcceptance(station *nodeState, accepted File) {
	file := c.filesByPath[accepted.Path]
	c.checkContent("acceptance", accepted, file.offered)
	if other := c.filesByID[accepted.ID]; other != nil {
		c.addViolation("acceptance", "%q has the ID %s of %q", accepted.Path, accepted.ID, other.offered.Path)
	}
	c.filesByID[accepted.ID] = file
	c.totals.AcceptedFiles++
	station.acceptedCount++
	if !file.delivered {
		station.sources[file] = true
		station.status.PendingFiles++
	}
}

func (c *Checker) checkContent(promise string, actual, expected File) {
	if actual.SizeBytes != expected.SizeBytes || actual.SHA256 != expected.SHA256 {
		c.addViolation(promise, "%q has %d bytes with SHA-256 %s, expected %d bytes with SHA-256 %s",
			actual.Path, actual.SizeBytes, actual.SHA256, expected.SizeBytes, expected.SHA256)
	}
}

func (c *Checker) checkDelivery(base *nodeState, delivered File) {
	file := c.filesByPath[delivered.Path]
	if file == nil {
		c.addViolation("delivery", "%q is in the output tree but was never offered", delivered.Path)
		return
	}
	c.checkContent("delivery", delivered, file.offered)
	if delivered.ModTimeNanos != file.offered.ModTimeNanos {
		c.addViolation("delivery", "%q has the mtime %d ns, expected %d ns",
			delivered.Path, delivered.ModTimeNanos, file.offered.ModTimeNanos)
	}
	if file.trees&base.treeBit != 0 {
		c.addViolation("delivery", "%q was delivered again", delivered.Path)
		return
	}
	file.trees |= base.treeBit
	if base.treeFileCount++; file.delivered {
		return
	}
	file.delivered, file.deliveryIndex = true, c.eventIndex
	c.deliveredCount++
	file.station.deliveredCount++
	delete(file.station.sources, file)
}

// checkTree compares a member's tree with the deliveries that any member has reported. One that has lost its store cannot get the
// files that the emulator has taken from the other trees.
func (c *Checker) checkTree(member *nodeState) {
	expectedCount := 0
	for _, node := range c.nodes {
		if node.Role == scenario.RoleBase {
			expectedCount = max(expectedCount, node.status.DeliveredFiles)
		}
	}
	if member.treeFileCount < expectedCount && !member.hasLostStore {
		c.addViolation("replication", "%d of the %d delivered files have appeared in its tree", member.treeFileCount, expectedCount)
	}
}

// exemptFault releases a node from retaining what the fault took from it.
func (c *Checker) exemptFault(node *nodeState, kind scenario.FaultKind) {
	c.totals.FaultCount++
	switch kind {
	case scenario.FaultDestroy, scenario.FaultWipe, scenario.FaultRollback:
		clear(node.sources)
		node.hasLostStore = true
		node.pieceCounts, node.wasRolledBack = nil, node.wasRolledBack || kind == scenario.FaultRollback
		c.setStatus(node, Status{})
	case scenario.FaultCorrupt:
		node.corrupted = true
	default: // The other faults exempt nothing.
	}
}

func (c *Checker) setStatus(node *nodeState, status Status) {
	if node.Role == scenario.RoleRelay {
		c.totals.PiecesInFlight += status.PieceCount - node.status.PieceCount
		c.totals.PeakPiecesInFlight = max(c.totals.PeakPiecesInFlight, c.totals.PiecesInFlight)
	}
	node.status = status
}

// countFiles returns how many of the files whose acks node counts were accepted and delivered.
func (c *Checker) countFiles(node *nodeState) (acceptedCount, deliveredCount int) {
	if node.Role == scenario.RoleStation {
		return node.acceptedCount, node.deliveredCount
	}
	return c.totals.AcceptedFiles, c.deliveredCount
}

func (c *Checker) checkStatus(node *nodeState, status Status) {
	c.setStatus(node, status)
	if _, deliveredCount := c.countFiles(node); status.DeliveredFiles > deliveredCount {
		c.addViolation("delivery", "%d files are acked but only %d were delivered", status.DeliveredFiles, deliveredCount)
	}
	if status.PendingFiles < len(node.sources) && !node.corrupted {
		c.addViolation("retention", "%d files are pending, expected at least the %d undelivered ones",
			status.PendingFiles, len(node.sources))
	}
	if status.UsedBytes > node.DiskBytes {
		c.addViolation("quota", "%d bytes are used of a quota of %d", status.UsedBytes, node.DiskBytes)
	}
}

func (c *Checker) checkInventory(relay *nodeState, pieceCounts map[string]int) {
	for _, id := range slices.Sorted(maps.Keys(relay.pieceCounts)) {
		switch file := c.filesByID[id]; {
		case pieceCounts[id] >= relay.pieceCounts[id] || relay.corrupted:
		case file == nil && c.withdrawals[id].relay == "":
			c.withdrawals[id] = withdrawal{relay.Name, c.eventIndex}
		case file != nil && !file.delivered:
			c.addViolation("retention", "%d pieces of the undelivered %q remain of %d",
				pieceCounts[id], file.offered.Path, relay.pieceCounts[id])
		}
	}
	relay.pieceCounts = pieceCounts
}

// checkCarriers judges the earlier withdrawals. A station may expire a carrier that it has replaced, so only one that it still
// uses shows a violation, and only if the station cannot have forgotten that expiry.
func (c *Checker) checkCarriers(station *nodeState, carriers Carriers) {
	for _, id := range slices.Sorted(maps.Keys(carriers)) {
		w := c.withdrawals[id]
		for _, fileID := range carriers[id] {
			if file := c.filesByID[fileID]; w.relay != "" && file != nil && (!file.delivered || file.deliveryIndex > w.eventIndex) && !station.corrupted && !station.wasRolledBack {
				c.addViolation("retention", "%s dropped pieces of %s, which carried the undelivered %q", w.relay, id, file.offered.Path)
				break
			}
		}
		delete(c.withdrawals, id)
	}
}

func (c *Checker) checkDisk(node *nodeState, payloadBytes int64) {
	acceptedCount, _ := c.countFiles(node)
	switch {
	case (node.status.PendingFiles > 0 || node.status.UsedBytes > 0) && node.status.DeliveredFiles < acceptedCount:
		// It may lack the ack of a pending file, or of one of which it has only the prefix of a piece.
	case node.status.PendingFiles > 0 || payloadBytes > 0:
		c.addViolation("reclamation", "%d pending files and %d payload bytes remain on disk after their acks",
			node.status.PendingFiles, payloadBytes)
	default:
		c.totals.EmptiedNodes++
	}
}
