package demo

import (
	"fmt"
	"io"

	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
)

// Narrator prints a line for each step that moves the demo's files. Every number comes from the
// history, which must list a relay's pieces after each of its contacts.
type Narrator struct {
	output    io.Writer
	scenario  *scenario.Scenario
	fileCount int
	event     audit.Event

	files         map[string]*fileState // by path
	filesByID     map[string]*fileState
	acceptedBytes int64
	pieceCounts   map[string]map[string]int // by relay and file ID

	arrivalCount     int // files verified in the base's current contact
	verifiedCount    int
	stationStatus    audit.Status
	narratedAckCount int
	// memberLossSeconds is when a member of the base group was destroyed, until the next delivery. It is 0 otherwise.
	memberLossSeconds float64
}

type fileState struct {
	sha256          string
	isDelivered     bool
	hasLostPieces   bool
	unreplacedCount int // lost pieces that the station has not replaced
}

// NewNarrator returns a narrator for a result of [NewScenario].
func NewNarrator(output io.Writer, s *scenario.Scenario) *Narrator {
	return &Narrator{
		output:      output,
		scenario:    s,
		fileCount:   len(s.Files),
		files:       map[string]*fileState{},
		filesByID:   map[string]*fileState{},
		pieceCounts: map[string]map[string]int{},
	}
}

// NarrateEvent consumes the next event of the history.
func (n *Narrator) NarrateEvent(event audit.Event) {
	n.event = event
	switch {
	case event.Offered != nil:
		n.files[event.Offered.Path] = &fileState{sha256: event.Offered.SHA256}
	case event.Accepted != nil:
		n.filesByID[event.Accepted.ID] = n.files[event.Accepted.Path]
		n.acceptedBytes += event.Accepted.SizeBytes
		if len(n.filesByID) == n.fileCount {
			n.printLine("accept", "%s stored %s (%s)", StationName, formatFileCount(n.fileCount), display.FormatBytes(n.acceptedBytes))
		}
	case event.Delivered != nil:
		if file := n.files[event.Delivered.Path]; file != nil && !file.isDelivered && file.sha256 == event.Delivered.SHA256 {
			file.isDelivered = true
			n.narrateFailover()
			n.arrivalCount++
		}
	case event.Status != nil && event.Node == StationName:
		if n.stationStatus = *event.Status; n.stationStatus.PendingFiles == 0 {
			n.narrateDeliveries()
			n.narrateAcks() // The run ends before this contact does.
		}
	case event.Contact != nil:
		n.narrateDeliveries()
		n.narrateAcks()
	case event.Inventory != nil:
		n.narrateTransfer(event.Node, event.Inventory.PieceCounts)
	case event.Fault != nil && event.Node == BaseName:
		n.narrateMemberLoss()
	case event.Fault != nil:
		n.narrateLoss(event.Node)
	}
}

// findPeer returns the other end of the latest contact of a node that has started before the current event.
func (n *Narrator) findPeer(name string) (peer string) {
	nodes := n.scenario.Nodes
	for _, contact := range n.scenario.Contacts {
		if contact.StartSeconds >= n.event.TimeSeconds {
			break
		} else if nodes[contact.NodeA].Name == name {
			peer = nodes[contact.NodeB].Name
		} else if nodes[contact.NodeB].Name == name {
			peer = nodes[contact.NodeA].Name
		}
	}
	return peer
}

func (n *Narrator) narrateMemberLoss() {
	n.narrateDeliveries()
	role := "a member"
	if n.event.Fault.HitsLeader {
		role = "the leader"
	}
	n.printLine("LOSS", "%s, %s of the base group, destroyed in mid-contact after %d of %d deliveries", BaseName, role, n.verifiedCount, n.fileCount)
	n.memberLossSeconds = n.event.TimeSeconds
}

func (n *Narrator) narrateFailover() {
	if n.memberLossSeconds > 0 && n.event.TimeSeconds > n.memberLossSeconds {
		n.printLine("FAILOVER", "%s has a new file %.1f s of real time after the loss", n.event.Node, (n.event.TimeSeconds-n.memberLossSeconds)/GroupSpeed)
		n.memberLossSeconds = 0
	}
}

func (n *Narrator) narrateTransfer(relay string, pieceCounts map[string]int) {
	var pieceCount, fileCount, replacementCount int
	peer := n.findPeer(relay)
	for id, count := range pieceCounts {
		gainedCount, file := count-n.pieceCounts[relay][id], n.filesByID[id]
		if gainedCount <= 0 || file == nil {
			continue
		}
		pieceCount += gainedCount
		fileCount++
		if peer == StationName {
			replacementCount += min(gainedCount, file.unreplacedCount)
			file.unreplacedCount = max(0, file.unreplacedCount-gainedCount)
		}
	}
	n.pieceCounts[relay] = pieceCounts
	transfer := fmt.Sprintf("%s -> %s: %s of %s", peer, relay, formatPieceCount(pieceCount), formatFileCount(fileCount))
	switch {
	case replacementCount > 0:
		n.printLine("REPAIR", "%s, replacing %d lost", transfer, replacementCount)
	case pieceCount > 0 && peer == StationName:
		n.printLine("send", "%s", transfer)
	case pieceCount > 0:
		n.printLine("copy", "%s", transfer)
	}
}

func (n *Narrator) narrateLoss(relay string) {
	var pieceCount, fileCount int
	for id, count := range n.pieceCounts[relay] {
		if file := n.filesByID[id]; file != nil && !file.isDelivered {
			file.hasLostPieces = true
			file.unreplacedCount += count
			pieceCount += count
			fileCount++
		}
	}
	n.printLine("LOSS", "%s destroyed with %s of %s", relay, formatPieceCount(pieceCount), formatFileCount(fileCount))
}

func (n *Narrator) narrateDeliveries() {
	if n.arrivalCount == 0 {
		return
	}
	n.verifiedCount += n.arrivalCount
	route := "base group" // Its contacts overlap.
	if len(n.scenario.Group.OtherMembers) == 0 {
		route = n.findPeer(BaseName) + " -> " + BaseName
	}
	n.printLine("DELIVER", "%s: %s rebuilt, SHA-256 verified (%d/%d)", route, formatFileCount(n.arrivalCount), n.verifiedCount, n.fileCount)
	n.arrivalCount = 0
}

func (n *Narrator) narrateAcks() {
	if status := n.stationStatus; status.DeliveredFiles > n.narratedAckCount {
		n.printLine("ack", "%s has the acks for %d/%d files and still stores %s",
			StationName, status.DeliveredFiles, n.fileCount, display.FormatBytes(status.UsedBytes))
		n.narratedAckCount = status.DeliveredFiles
	}
}

// CountFilesDeliveredAfterLoss returns how many verified files had pieces on a destroyed relay.
func (n *Narrator) CountFilesDeliveredAfterLoss() (fileCount int) {
	for _, file := range n.files {
		if file.isDelivered && file.hasLostPieces {
			fileCount++
		}
	}
	return fileCount
}

func (n *Narrator) printLine(label, format string, arguments ...any) {
	minutes := int(n.event.TimeSeconds / scenario.Minute)
	fmt.Fprintf(n.output, "day %d %02d:%02d  %-8s %s\n",
		1+minutes/60/24, minutes/60%24, minutes%60, label, fmt.Sprintf(format, arguments...))
}

func formatFileCount(count int) string  { return display.FormatCount(count, "file") }
func formatPieceCount(count int) string { return display.FormatCount(count, "piece") }
