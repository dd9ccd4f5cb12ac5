package custody

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
)

// A topic is the facts of one kind about node, or, if kind is 0, the feed of node about station.
type topic struct {
	kind          Kind
	node, station fleet.NodeID
}

func compareTopics(a, b topic) int {
	if x, y := uint64(a.kind)<<32|uint64(a.node), uint64(b.kind)<<32|uint64(b.node); x != y {
		return cmp.Compare(x, y)
	}
	return cmp.Compare(a.station, b.station)
}

// changeLog has the topics of the latest additions, so that a contact examines only those since its cursor.
type changeLog struct {
	// start is the cursor of topics[0]. It is positive, so the zero cursor precedes the log.
	start  uint64
	topics []topic
}

func (c *changeLog) getEnd() uint64 { return c.start + uint64(len(c.topics)) }

// logChange keeps as many changes as the ledger has facts and authors. A cursor that has left the log therefore costs
// a scan of the ledger only after that many changes.
func (l *Ledger) logChange(changed topic) {
	const minKeptCount = 64
	log := &l.changes
	if keptCount := max(minKeptCount, (len(l.facts)+len(l.authors))/2); len(log.topics) >= 2*keptCount {
		droppedCount := len(log.topics) - keptCount
		log.start, log.topics = log.start+uint64(droppedCount), slices.Delete(log.topics, 0, droppedCount)
	}
	log.topics = append(log.topics, changed)
}

// visitChanges calls visit for at least the topics that have changed since cursor and that concern peer, for some of them repeatedly.
func (l *Ledger) visitChanges(cursor uint64, peer *Summary, visit func(topic)) {
	if cursor >= l.changes.start {
		for _, changed := range l.changes.topics[cursor-l.changes.start:] {
			visit(changed)
		}
		return
	}
	if peer.exchange != nil && peer.exchange.receiverRole != fleet.RoleBase {
		l.visitScope(peer, visit)
		return
	}
	for _, record := range l.facts {
		visit(topic{kind: record.kind, node: record.subject})
	}
	for _, a := range l.authors {
		for _, f := range a.feeds {
			visit(topic{node: a.id, station: f.station})
		}
	}
}
