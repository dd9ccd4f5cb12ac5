package utility

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
	"courier/internal/scheduler/forecast"
)

// offsetSet is a set of files of one chunk.
type offsetSet = piece.IndexSet

// cohort is files of one chunk that have the same priority, loss tolerance and holders. They are ranked
// together, by the pieces of their largest file.
type cohort struct {
	offsets offsetSet
	// files is this node's inventory of the chunk; nil if it has nothing of the cohort for the peer.
	files    *scheduler.ChunkFiles
	largest  uint8
	priority manifest.Priority
	ageHours float32
	members  []member
	// isNewestFirst is the order of the cohort's station. It counts the files of its backlog as new, and keeps
	// their true age in waitedHours.
	isNewestFirst, isBacklog bool
	waitedHours              float32
	// sequence orders the cohorts of such a station that have one rounded time of acceptance. It is 0 for other stations.
	sequence uint32

	// missingCount and missingBytes are what the base lacks.
	missingCount int
	missingBytes float32
	// demand is what the peer can use of this node's pieces.
	demand scheduler.Demand
	// holderCount is the number of relays besides the peer that have pieces.
	holderCount int
	// unmodelled has the files of the chunk of which a relay outside a partial model has pieces.
	unmodelled offsetSet
}

// getPrecedence orders cohorts in a queue. It is the age at which a normal file is as pressing.
func (c *cohort) getPrecedence() float32 {
	const bulkAgeFactor, bulkDelayHours = 0.6, 6
	hours := c.ageHours
	if c.isNewestFirst { // A new file is as pressing as a day-old one of another station.
		if hours = hoursPerDay * hoursPerDay / (hoursPerDay + c.waitedHours); c.isBacklog {
			hours -= hoursPerDay
		}
	}
	switch c.priority {
	case manifest.PriorityUrgent:
		return maxAgeHours + hours
	case manifest.PriorityBulk:
		return min(bulkAgeFactor*hours, hours) - bulkDelayHours
	}
	return hours
}

// getBytes returns the size of pieceCount pieces of every file.
func (c *cohort) getBytes(pieceCount int) float32 {
	return c.missingBytes * float32(pieceCount) / float32(c.missingCount)
}

// member is a node's part of a cohort, without the pieces that the base has.
type member struct {
	node  int32 // index into forecast.Model.Nodes
	count int
	// indexes are empty for the station, which can produce any.
	indexes piece.IndexSet
}

// snapshot is every unsettled file that a node knows of, grouped into cohorts.
type snapshot struct {
	cohorts        []cohort
	hasNewestFirst bool

	sorted []*cohort
	// members is the current one of memberBlocks, of which usedBlockCount are in use.
	members        []member
	memberBlocks   [][]member
	usedBlockCount int
	groups         []offsetSet
}

// snapshotPool lets the next plan reuse the memory of a snapshot, also on another node of a simulation.
var snapshotPool = sync.Pool{New: func() any { return new(snapshot) }}

func (p *policy) releaseSnapshot() {
	snapshotPool.Put(p.snapshot)
	p.snapshot, p.valuation.cohort = nil, nil
}

const (
	// A cohort that the peer cannot use is left out if it is this many times smaller than the maximum.
	negligibleDivisor = 16
	// Beyond maxSnapshotCohorts, chunks outside the inventory are left out: a relay can invent them.
	maxSnapshotCohorts = 1 << 15
	// Beyond maxExactCohorts, a chunk is not split by each holder. Holders with unrelated subsets would make a cohort, of up to 3 kB, of every file.
	maxExactCohorts = 1 << 13
	// memberBlockCount is the number of members that are allocated together.
	memberBlockCount = 1 << 10
	// A time of acceptance is wrong if it is over maxSkewHours ahead. Ages stop at maxAgeHours, so that one
	// which is decades behind does not exhaust the precision of costs.
	maxSkewHours = 24
	maxAgeHours  = 120 * 24
)

// chunkView is what is known about one chunk.
type chunkView struct {
	id     custody.Chunk
	files  *scheduler.ChunkFiles
	offers map[fleet.NodeID][]custody.Holding
}

type holderView struct {
	index    int32
	holdings *custody.Holdings
	// held is the first of its levels.
	held offsetSet
}

// fileClass is the files of a chunk that have the same settings.
type fileClass struct {
	priority      manifest.Priority
	lossTolerance uint8
	// acceptedDay separates files of very different ages, also when a clock was wrong.
	acceptedDay fleet.Time
	offsets     offsetSet
}

// cohortBuilder fills a snapshot, one chunk at a time.
type cohortBuilder struct {
	*snapshot
	contact  *scheduler.Contact
	model    *forecast.Model
	chunk    custody.Chunk
	order    custody.BacklogOrder
	maxBytes float32

	// offerable has this node's files that the peer may have a demand for.
	offerable  offsetSet
	unmodelled offsetSet
	files      *scheduler.ChunkFiles
	relays     []holderView
	classes    []fileClass
	base, peer *custody.Holdings
	outlines   [custody.ChunkSize]custody.Outline
}

// groupFiles replaces the snapshot with the view of contact c, in which unconfirmed transfers count as
// stored. A cohort of several files has at most maxBytes.
func (s *snapshot) groupFiles(c *scheduler.Contact, model *forecast.Model, maxBytes float32) {
	s.cohorts, s.members, s.usedBlockCount = s.cohorts[:0], nil, 0
	builder := cohortBuilder{snapshot: s, contact: c, model: model, maxBytes: maxBytes}
	for _, chunk := range listChunks(c.Scheduler(), !c.Scheduler().IsGateway()) {
		if chunk.files != nil || len(s.cohorts) < maxSnapshotCohorts {
			builder.addChunk(chunk)
		}
	}
	s.replaceFutureAges()
	s.applyBacklogOrders()
}

// reserveMembers makes room for count elements in s.members. Cohorts refer to the earlier ones, so append would keep each copy alive.
func (s *snapshot) reserveMembers(count int) {
	if cap(s.members)-len(s.members) >= count {
		return
	}
	if s.usedBlockCount == len(s.memberBlocks) {
		s.memberBlocks = append(s.memberBlocks, make([]member, 0, memberBlockCount))
	}
	s.members = s.memberBlocks[s.usedBlockCount]
	s.usedBlockCount++
}

func (s *snapshot) listCohorts() []*cohort {
	s.sorted = s.sorted[:0]
	for i := range s.cohorts {
		s.sorted = append(s.sorted, &s.cohorts[i])
	}
	return s.sorted
}

// listForQueueing returns the cohorts in the order in which those of equal rank are sent.
func (s *snapshot) listForQueueing() []*cohort {
	if s.hasNewestFirst {
		return s.sortByPrecedence()
	}
	return s.listCohorts()
}

// sortByPrecedence returns the cohorts, the most pressing first.
func (s *snapshot) sortByPrecedence() []*cohort {
	slices.SortFunc(s.listCohorts(), func(a, b *cohort) int {
		return cmp.Or(cmp.Compare(b.getPrecedence(), a.getPrecedence()), cmp.Compare(b.sequence, a.sequence))
	})
	return s.sorted
}

// countDemandBytes returns how much the peer can use of this node's pieces.
func (s *snapshot) countDemandBytes() (bytes float32) {
	for i := range s.cohorts {
		bytes += s.cohorts[i].getBytes(s.cohorts[i].demand.Count)
	}
	return bytes
}

// replaceFutureAges gives the age of the oldest cohort to those that were accepted under a clock that was
// ahead. Their true age is unknown, and as new files they would starve.
func (s *snapshot) replaceFutureAges() {
	var oldestHours float32
	for i := range s.cohorts {
		oldestHours = max(oldestHours, s.cohorts[i].ageHours)
	}
	for i := range s.cohorts {
		c := &s.cohorts[i]
		if c.ageHours < -maxSkewHours {
			c.ageHours = oldestHours
		}
		c.ageHours = max(c.ageHours, 0)
	}
}

// listChunks returns the chunks of the inventory in ascending order, and those of the ledger if includesOthers. A gateway
// omits them, because it hears of a large part of the fleet.
func listChunks(s *scheduler.Scheduler, includesOthers bool) []chunkView {
	var chunks []chunkView
	positions := map[custody.Chunk]int{}
	for id, files := range s.Chunks() {
		positions[id] = len(chunks)
		chunks = append(chunks, chunkView{id: id, files: files})
	}
	if includesOthers {
		for id := range s.Ledger().HeldChunks() {
			if _, isListed := positions[id]; !isListed {
				chunks = append(chunks, chunkView{id: id})
			}
		}
	}
	for peer, transfer := range s.Offers() {
		id, offset := custody.LocateFile(transfer.Header.ID)
		if position, isListed := positions[id]; isListed && chunks[position].files.Get(offset) != nil {
			chunk := &chunks[position]
			if chunk.offers == nil {
				chunk.offers = map[fleet.NodeID][]custody.Holding{}
			}
			chunk.offers[peer.ID] = append(chunk.offers[peer.ID], custody.Holding{
				Indexes: transfer.Indexes.TakeLowest(transfer.Count), Offset: offset, Outline: chunk.files.Get(offset).Outline(),
			})
		}
	}
	slices.SortFunc(chunks, func(a, b chunkView) int { return a.id.Compare(b.id) })
	return chunks
}

// loadHolders sets the holdings of the base, the peer and all relays that are not marked as lost.
func (b *cohortBuilder) loadHolders(chunk chunkView, settled offsetSet) {
	s := b.contact.Scheduler()
	b.relays, b.base, b.peer, b.unmodelled = b.relays[:0], nil, nil, offsetSet{}
	addHolder := func(id fleet.NodeID, holdings *custody.Holdings) {
		if holdings.Levels()[0].Subtract(settled).IsEmpty() {
			return
		}
		if id == b.contact.Peer().ID {
			b.peer = holdings
		}
		switch node, isKnown := b.model.FindNode(id); {
		case id == s.BaseID():
			b.base = holdings
		case s.Ledger().GetMark(id).State == custody.RelayLost:
		case isKnown:
			b.relays = append(b.relays, holderView{node, holdings, holdings.Levels()[0]})
		case b.model.IsPartial():
			b.unmodelled = b.unmodelled.Union(holdings.Levels()[0])
		}
	}
	for id, holdings := range s.Ledger().IterateHoldings(chunk.id) {
		if chunk.offers[id] == nil {
			addHolder(id, holdings)
		}
	}
	if chunk.offers != nil {
		for _, id := range slices.Sorted(maps.Keys(chunk.offers)) {
			addHolder(id, s.Ledger().GetHoldings(id, chunk.id).AddHoldings(chunk.offers[id]))
		}
	}
}

func (b *cohortBuilder) addChunk(chunk chunkView) {
	ledger := b.contact.Scheduler().Ledger()
	settled := ledger.Settled().SelectChunk(chunk.id)
	b.loadHolders(chunk, settled)
	b.files = chunk.files
	var own offsetSet
	b.classes = b.classes[:0]
	if chunk.files != nil {
		own = chunk.files.Offsets()
		for offset, f := range chunk.files.All() {
			b.ensureClass(*f).offsets.Add(offset)
			b.outlines[offset] = (*f).Outline()
		}
	}
	known := own.Union(settled)
	for _, relay := range b.relays {
		if unknown := relay.held.Subtract(known); !unknown.IsEmpty() {
			for offset := range unknown.All() {
				b.outlines[offset] = relay.holdings.GetOutline(offset)
			}
			known = known.Union(unknown)
		}
	}
	unsettled := known.Subtract(settled)
	if unsettled.IsEmpty() {
		return
	}

	b.chunk, b.order = chunk.id, ledger.GetBacklogOrder(chunk.id.Station)
	b.offerable = own
	if b.peer != nil && b.base == nil {
		b.offerable = own.Subtract(b.peer.Levels()[custody.LevelCount-1])
	} else if b.peer != nil {
		b.offerable = own.Subtract(b.peer.Levels()[custody.LevelCount-1].Subtract(b.base.Levels()[0]))
	}
	b.groups = append(b.groups[:0], unsettled)
	for _, class := range b.classes {
		b.splitGroups(class.offsets)
	}
	b.splitGroups(ledger.Expedited().SelectChunk(chunk.id))
	b.splitByLevels(b.base, unsettled)
	b.splitByRelays(unsettled)
	for _, group := range b.groups {
		b.addGroup(group, 0, custody.ChunkSize)
	}
}

func (b *cohortBuilder) ensureClass(f *scheduler.File) *fileClass {
	day := f.AcceptedAt / (24 * secondsPerHour)
	for i := range b.classes {
		if class := &b.classes[i]; class.priority == f.Priority && class.lossTolerance == f.LossTolerance && class.acceptedDay == day {
			return class
		}
	}
	b.classes = append(b.classes, fileClass{priority: f.Priority, lossTolerance: f.LossTolerance, acceptedDay: day})
	return &b.classes[len(b.classes)-1]
}

// splitByRelays separates the files with different holders. Beyond maxExactCohorts it examines only the pieces of this node and
// of the peer, and whether a third relay has a file complete. Later plans reach further, because they omit what the peer has got.
func (b *cohortBuilder) splitByRelays(unsettled offsetSet) {
	isCoarse := len(b.cohorts) >= maxExactCohorts
	var complete offsetSet
	for _, relay := range b.relays {
		if !isCoarse || relay.holdings == b.peer || b.model.Nodes[relay.index].ID == b.contact.Scheduler().Config().Self {
			b.splitByLevels(relay.holdings, unsettled)
		} else {
			complete = complete.Union(relay.holdings.Levels()[custody.LevelCount-1])
		}
	}
	b.splitGroups(complete)
}

func (b *cohortBuilder) splitByLevels(holdings *custody.Holdings, unsettled offsetSet) {
	if holdings == nil {
		return
	}
	previous := unsettled
	for _, level := range holdings.Levels() {
		if level = level.Intersect(unsettled); level.IsEmpty() {
			return
		}
		if level != previous {
			b.splitGroups(level)
		}
		previous = level
	}
}

// splitGroups divides every group that is partly in offsets.
func (b *cohortBuilder) splitGroups(offsets offsetSet) {
	for i, group := range b.groups {
		if inside, outside := group.Intersect(offsets), group.Subtract(offsets); !inside.IsEmpty() && !outside.IsEmpty() {
			b.groups[i] = inside
			b.groups = append(b.groups, outside)
		}
	}
}

// lowerOffsets[n] has the offsets below n.
var lowerOffsets = func() (sets [custody.ChunkSize]offsetSet) {
	for count := range sets {
		sets[count] = piece.NewIndexRange(0, count)
	}
	return sets
}()

// addGroup adds a group whose offsets are in [low, high). It halves that range while the group is too
// large, so all nodes cut at the same offsets and holdings do not fragment.
func (b *cohortBuilder) addGroup(group offsetSet, low, high int) {
	if group.IsEmpty() {
		return
	}
	var sizeBytes, largestBytes float32
	var largest uint8
	for offset := range group.All() {
		fileBytes := b.outlines[offset].SizeBytes()
		if sizeBytes += fileBytes; fileBytes > largestBytes {
			largest, largestBytes = offset, fileBytes
		}
	}
	if middle := (low + high) / 2; sizeBytes-largestBytes > b.maxBytes {
		b.addGroup(group.Intersect(lowerOffsets[middle]), low, middle)
		b.addGroup(group.Subtract(lowerOffsets[middle]), middle, high)
	} else if sizeBytes > b.maxBytes/negligibleDivisor || b.offerable.Contains(largest) {
		b.addCohort(cohort{offsets: group, largest: largest, priority: manifest.PriorityNormal, unmodelled: b.unmodelled}, sizeBytes)
	}
}

func (b *cohortBuilder) addCohort(c cohort, sizeBytes float32) {
	outline, base := b.outlines[c.largest], b.base.Find(c.largest)
	c.missingCount = max(base.CountMissing(outline.K, piece.IndexSet{}), 1)
	c.missingBytes = sizeBytes * float32(c.missingCount) / float32(max(outline.K, 1))
	c.ageHours = min(convertToHours(b.contact.Now()-outline.AcceptedAt()), maxAgeHours)

	b.reserveMembers(len(b.relays) + 1)
	firstMember := len(b.members)
	for i := range b.relays {
		relay := &b.relays[i]
		if !relay.held.Contains(c.largest) {
			continue
		}
		if relay.holdings != b.peer {
			c.holderCount++
		}
		if indexes := relay.holdings.FindIndexes(c.largest).Subtract(base.Indexes); !indexes.IsEmpty() {
			b.members = append(b.members, member{node: relay.index, count: min(indexes.Len(), c.missingCount), indexes: indexes})
		}
	}
	if b.order.IsNewestFirst {
		c.isNewestFirst, c.isBacklog, c.sequence = true, outline.AcceptedAt() < b.order.BacklogEnd, b.chunk.FileID(c.largest).Sequence
	}
	if node, isKnown := b.model.FindNode(b.chunk.Station); isKnown {
		b.members = append(b.members, member{node: node, count: c.missingCount})
	}
	c.members = b.members[firstMember:]

	if b.files != nil && b.files.Get(c.largest) != nil {
		c.files, c.priority = b.files, b.contact.Scheduler().GetPriority(b.files.Get(c.largest))
		c.demand = b.findDemand(&c)
	}
	b.cohorts = append(b.cohorts, c)
}

// findDemand returns the peer's demand for the largest file of c, or else for any other.
func (b *cohortBuilder) findDemand(c *cohort) scheduler.Demand {
	demand := b.contact.GetDemand(b.files.Get(c.largest))
	for offset := range c.offsets.Intersect(b.offerable).All() {
		if demand.Count > 0 {
			break
		}
		demand = b.contact.GetDemand(b.files.Get(offset))
	}
	return demand
}
