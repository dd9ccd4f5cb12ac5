package utility

import (
	"maps"
	"slices"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// offsetSet is a set of files of one chunk.
type offsetSet = piece.IndexSet

// cohort is files of one chunk that have the same priority, loss tolerance and holders. They are ranked
// together, by the pieces of their largest file.
type cohort struct {
	offsets offsetSet
	// files is this node's inventory of the chunk; nil if it has nothing of the cohort for the peer.
	files    *[custody.ChunkSize]*scheduler.File
	largest  uint8
	priority manifest.Priority
	ageHours float32
	members  []member

	sizeBytes float32
	// missingBytes is what the base lacks.
	missingBytes float32
	// partialBytes is what the members with less than missingBytes hold together, without duplicates.
	partialBytes float32
	// demandBytes is what the peer can use of this node's pieces.
	demandBytes float32
	// isCompleting is true if the peer would then hold everything that the base lacks.
	isCompleting bool
}

// listFiles returns the files of c that are still in the inventory.
func (c *cohort) listFiles() []*scheduler.File {
	files := make([]*scheduler.File, 0, c.offsets.Len())
	for offset := range c.offsets.All() {
		if f := c.files[offset]; f != nil {
			files = append(files, f)
		}
	}
	return files
}

// member is a relay's part of a cohort, without the pieces that the base has.
type member struct {
	holder    int32 // index into snapshot.holders
	bytes     float32
	isPartial bool
}

// snapshot is every unsettled file that a node knows of, grouped into cohorts.
type snapshot struct {
	cohorts []cohort
	// holders are the relays that occur in cohorts. The peer is first.
	holders []fleet.NodeID
	// directiveCount is the scheduler's at the time of the snapshot.
	directiveCount int

	holderIndexes map[fleet.NodeID]int32
	members       []member
	groups        []offsetSet
}

const (
	peerIndex = 0
	// A cohort that the peer cannot use is left out if it is this many times smaller than the maximum.
	negligibleDivisor = 16
	// Beyond maxSnapshotCohorts, chunks outside the inventory are left out: a relay can invent them.
	maxSnapshotCohorts = 1 << 15
)

// chunkView is what is known about one chunk.
type chunkView struct {
	id     custody.Chunk
	files  *[custody.ChunkSize]*scheduler.File
	offers map[fleet.NodeID][]custody.Holding
}

type holderView struct {
	index    int32
	holdings *custody.Holdings
}

// fileClass is the files of a chunk that have the same settings.
type fileClass struct {
	priority      manifest.Priority
	lossTolerance uint8
	offsets       offsetSet
}

// cohortBuilder fills a snapshot, one chunk at a time.
type cohortBuilder struct {
	*snapshot
	contact  *scheduler.Contact
	maxBytes float32

	// offerable has this node's files that the peer may have a demand for.
	offerable  offsetSet
	files      *[custody.ChunkSize]*scheduler.File
	relays     []holderView
	classes    []fileClass
	base, peer *custody.Holdings
	outlines   [custody.ChunkSize]custody.Outline
}

// groupFiles replaces the snapshot with the view of contact c, in which unconfirmed transfers count as
// stored. A cohort of several files has at most maxBytes.
func (s *snapshot) groupFiles(c *scheduler.Contact, maxBytes float32) {
	s.cohorts, s.members, s.holders = s.cohorts[:0], s.members[:0], append(s.holders[:0], c.Peer().ID)
	s.holderIndexes = map[fleet.NodeID]int32{c.Peer().ID: peerIndex}
	s.directiveCount = c.Scheduler().DirectiveCount()
	if c.Scheduler().FileCount() == 0 {
		return
	}
	builder := cohortBuilder{snapshot: s, contact: c, maxBytes: maxBytes}
	for _, chunk := range listChunks(c.Scheduler()) {
		if chunk.files != nil || len(s.cohorts) < maxSnapshotCohorts {
			builder.addChunk(chunk)
		}
	}
}

// listChunks returns the chunks of the inventory and of the ledger, in ascending order.
func listChunks(s *scheduler.Scheduler) []chunkView {
	var chunks []chunkView
	positions := map[custody.Chunk]int{}
	for id, files := range s.Chunks() {
		positions[id] = len(chunks)
		chunks = append(chunks, chunkView{id: id, files: files})
	}
	for id := range s.Ledger().HeldChunks() {
		if _, isListed := positions[id]; !isListed {
			chunks = append(chunks, chunkView{id: id})
		}
	}
	for peer, transfer := range s.Offers() {
		id, offset := custody.LocateFile(transfer.Header.ID)
		if position, isListed := positions[id]; isListed && chunks[position].files[offset] != nil {
			chunk := &chunks[position]
			if chunk.offers == nil {
				chunk.offers = map[fleet.NodeID][]custody.Holding{}
			}
			chunk.offers[peer.ID] = append(chunk.offers[peer.ID], custody.Holding{
				Indexes: transfer.Indexes.TakeLowest(transfer.Count), Offset: offset, Outline: chunk.files[offset].Outline(),
			})
		}
	}
	slices.SortFunc(chunks, func(a, b chunkView) int { return manifest.FileID(a.id).Compare(manifest.FileID(b.id)) })
	return chunks
}

// loadHolders sets the holdings of the base, the peer and all relays that are not marked as lost.
func (b *cohortBuilder) loadHolders(chunk chunkView, settled offsetSet) {
	s := b.contact.Scheduler()
	b.relays, b.base, b.peer = b.relays[:0], nil, nil
	addHolder := func(id fleet.NodeID, holdings *custody.Holdings) {
		if holdings.Levels()[0].Subtract(settled).IsEmpty() {
			return
		}
		if id == b.contact.Peer().ID {
			b.peer = holdings
		}
		if id == s.BaseID() {
			b.base = holdings
		} else if s.Ledger().GetMark(id).State != custody.RelayLost {
			b.relays = append(b.relays, holderView{b.indexHolder(id), holdings})
		}
	}
	for _, record := range s.Ledger().ListHolders(chunk.id) {
		if chunk.offers[record.Author] == nil {
			addHolder(record.Author, record.Body.(*custody.Holdings))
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
		for offset, f := range chunk.files {
			if f != nil {
				own.Add(uint8(offset))
				b.ensureClass(f).offsets.Add(uint8(offset))
				b.outlines[offset] = f.Outline()
			}
		}
	}
	known := own.Union(settled)
	for _, relay := range b.relays {
		if unknown := relay.holdings.Levels()[0].Subtract(known); !unknown.IsEmpty() {
			for i := range relay.holdings.Files {
				if file := &relay.holdings.Files[i]; unknown.Contains(file.Offset) {
					b.outlines[file.Offset] = file.Outline
				}
			}
			known = known.Union(unknown)
		}
	}
	unsettled := known.Subtract(settled)
	if unsettled.IsEmpty() {
		return
	}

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
	for _, relay := range b.relays {
		b.splitByLevels(relay.holdings, unsettled)
	}
	for _, group := range b.groups {
		b.addGroup(group, 0, custody.ChunkSize)
	}
}

func (b *cohortBuilder) ensureClass(f *scheduler.File) *fileClass {
	for i := range b.classes {
		if class := &b.classes[i]; class.priority == f.Priority && class.lossTolerance == f.LossTolerance {
			return class
		}
	}
	b.classes = append(b.classes, fileClass{priority: f.Priority, lossTolerance: f.LossTolerance})
	return &b.classes[len(b.classes)-1]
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
		b.addCohort(cohort{offsets: group, largest: largest, sizeBytes: sizeBytes})
	}
}

func (b *cohortBuilder) addCohort(c cohort) {
	outline, base := b.outlines[c.largest], b.base.Find(c.largest)
	missingCount := max(base.CountMissing(outline.K, piece.IndexSet{}), 0)
	pieceBytes := c.sizeBytes / float32(max(outline.K, 1))
	c.missingBytes = pieceBytes * float32(missingCount)
	c.ageHours = max(float32(b.contact.Now()-outline.AcceptedAt())/secondsPerHour, 0)

	firstMember := len(b.members)
	var partial piece.IndexSet
	for _, relay := range b.relays {
		if !relay.holdings.Levels()[0].Contains(c.largest) {
			continue
		}
		count := missingCount
		if !relay.holdings.Levels()[custody.LevelCount-1].Contains(c.largest) || base.ExtraCount > 0 {
			indexes := relay.holdings.Find(c.largest).Indexes.Subtract(base.Indexes)
			if indexes.Len() < missingCount {
				count, partial = indexes.Len(), partial.Union(indexes)
			}
		}
		if count > 0 {
			b.members = append(b.members, member{relay.index, pieceBytes * float32(count), count < missingCount})
		}
	}
	c.members, c.partialBytes = b.members[firstMember:], pieceBytes*float32(partial.Len())

	if b.offerable.Contains(c.largest) {
		f := b.files[c.largest]
		covered := base.Indexes.Union(b.peer.Find(c.largest).Indexes)
		uncoveredCount := base.CountMissing(f.K, covered)
		demandCount := min(uncoveredCount, f.Indexes.Subtract(covered).Len())
		c.isCompleting = demandCount == uncoveredCount
		c.files, c.priority, c.demandBytes = b.files, b.contact.Scheduler().GetPriority(f), pieceBytes*float32(max(demandCount, 0))
	}
	b.cohorts = append(b.cohorts, c)
}

func (s *snapshot) indexHolder(id fleet.NodeID) int32 {
	index, isIndexed := s.holderIndexes[id]
	if !isIndexed {
		index = int32(len(s.holders))
		s.holderIndexes[id], s.holders = index, append(s.holders, id)
	}
	return index
}
