package diagnosis

import (
	"iter"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/scheduler"
)

// fileOverheadBytes exceeds what a receiver needs for a small file beyond its size.
const fileOverheadBytes = 64 << 10

// Direction is one direction of a contact that is done. It is a snapshot of immutable records, which
// both sides have after their gossip, so they reach the same result without a message.
type Direction struct {
	sender, receiver, base fleet.NodeID
	receiverState          custody.RelayState
	freeBytes              int64
	isBaseKnown            bool
	hasReceiverFault       bool
	settled                custody.IDSet
	holdersByChunk         map[custody.Chunk][]*custody.Record
	memberCounts           scheduler.MemberCounts
	isMissingByRelay       map[fleet.NodeID]bool
	// waiting has the markers that the base holds for their members, among other files of which it has no piece.
	waiting custody.IDSet
	// stationFiles and stationBytes describe the pending files if the sender is a station.
	stationFiles iter.Seq[manifest.FileID]
	stationBytes int64
	// claims tell the sizes of the oldest and the largest of those files, to within an eighth.
	claims []custody.Claim
}

// CaptureDirection takes time proportional to the chunks and bundles, not to the files. freeBytes is the free
// space of receiver.
func CaptureDirection(s *scheduler.Scheduler, sender, receiver fleet.NodeID, freeBytes int64) *Direction {
	ledger := s.Ledger()
	d := &Direction{
		sender: sender, receiver: receiver, base: s.BaseID(), receiverState: ledger.GetMark(receiver).State,
		freeBytes: freeBytes, isBaseKnown: ledger.GetProfile(s.BaseID()) != nil, settled: ledger.Settled(),
		holdersByChunk: map[custody.Chunk][]*custody.Record{}, isMissingByRelay: map[fleet.NodeID]bool{}, memberCounts: s.GetMemberCounts(),
	}
	d.hasReceiverFault = ledger.GetHealth(receiver).HasWarning("store_error")
	for chunk := range ledger.HeldChunks() {
		d.holdersByChunk[chunk] = ledger.ListHolders(chunk)
	}
	for id, profile := range ledger.Profiles() {
		if profile.Role == fleet.RoleStation && receiver == d.base {
			d.waiting = d.waiting.Union(ledger.GetStagedFiles(id))
		}
		d.isMissingByRelay[id] = id != d.base && s.IsMissing(id)
	}
	if health, profile := ledger.GetHealth(sender), ledger.GetProfile(sender); health != nil && health.Backlog != nil && profile != nil {
		d.stationFiles = ledger.IterateMentionedFiles(sender)
		// PendingBytes ignores compression, and UsedBytes includes the spool's parity.
		d.stationBytes = min(health.Backlog.PendingBytes, profile.Usage.UsedBytes)
	}
	if claims := ledger.GetClaims(sender); claims != nil {
		d.claims = claims.Files
	}
	return d
}

// remainder describes the files of which the sender has pieces that the receiver could use.
type remainder struct {
	fileCount int
	// exposedCount counts those that cannot be rebuilt without their station.
	exposedCount int
	// maxFileBytes estimates the space that the largest needs.
	maxFileBytes int64
}

// FindRemainingWork returns the zero value if the receiver has all that is worth sending to it. It
// does not read the ledger, so it needs no lock.
func (d *Direction) FindRemainingWork() api.RemainingWork {
	var left remainder
	if d.stationFiles != nil {
		left = d.measureStationRemainder()
	} else {
		left = d.measureRelayRemainder()
	}
	if !d.isBaseKnown {
		left.maxFileBytes *= 2 // until the base's quota is known, a file must leave its own size free
	}
	// An outline's size can be 6% too small.
	isFull := left.maxFileBytes+left.maxFileBytes/8+fileOverheadBytes > d.freeBytes
	work := api.RemainingWork{RemainingFiles: left.fileCount}
	switch {
	case left.fileCount == 0 && d.receiver == d.base:
		work = api.RemainingWork{ReasonCode: api.ReasonBaseBlocked, RemainingFiles: d.countCompleteAtBase()}
	case d.receiver == d.base && isFull:
		work.ReasonCode = api.ReasonBaseFull
	case d.receiver == d.base:
		work.ReasonCode = api.ReasonDeclined
	case d.receiverState == custody.RelayLost:
		work.ReasonCode = api.ReasonRelayLost
	case d.receiverState == custody.RelayRetired:
		work.ReasonCode = api.ReasonRelayRetired
	case isFull:
		work.ReasonCode = api.ReasonRelayFull
	case d.hasReceiverFault:
		work.ReasonCode = api.ReasonRelayFault
	default: // A further copy of a file that other relays carry is not work that is left.
		work = api.RemainingWork{ReasonCode: api.ReasonWithheld, RemainingFiles: left.exposedCount}
	}
	if work.RemainingFiles == 0 {
		return api.RemainingWork{}
	}
	return work
}

// fileCustody is where the pieces of one file are. outline is zero if no piece has left the station.
type fileCustody struct {
	outline             custody.Outline
	base                custody.Holding
	receiver, available piece.IndexSet
}

func (d *Direction) findCustody(id manifest.FileID) (file fileCustody) {
	chunk, offset := custody.LocateFile(id)
	for _, record := range d.holdersByChunk[chunk] {
		holding := record.Body.(*custody.Holdings).Find(offset)
		if holding.Indexes.IsEmpty() {
			continue
		}
		file.outline = holding.Outline
		if record.Author == d.base {
			file.base = holding
		}
		if record.Author == d.receiver {
			file.receiver = holding.Indexes
		}
		if !d.isMissingByRelay[record.Author] {
			file.available = file.available.Union(holding.Indexes)
		}
	}
	return file
}

// iterateSenderHoldings yields the sender's pieces of each unsettled file.
func (d *Direction) iterateSenderHoldings(yield func(manifest.FileID, piece.IndexSet) bool) {
	for chunk, records := range d.holdersByChunk {
		index := slices.IndexFunc(records, func(record *custody.Record) bool { return record.Author == d.sender })
		if index < 0 {
			continue
		}
		for holding := range records[index].Body.(*custody.Holdings).All() {
			if id := chunk.FileID(holding.Offset); !d.settled.Contains(id) && !yield(id, holding.Indexes) {
				return
			}
		}
	}
}

func (d *Direction) measureRelayRemainder() (left remainder) {
	for id, indexes := range d.iterateSenderHoldings {
		file := d.findCustody(id)
		useful := indexes.Subtract(file.receiver).Subtract(file.base.Indexes)
		if !useful.IsEmpty() && file.base.CountMissing(file.outline.K, file.receiver) > 0 {
			left.fileCount += d.memberCounts.CountFiles(id)
			left.maxFileBytes = max(left.maxFileBytes, int64(file.outline.SizeBytes()))
		}
	}
	return left
}

func (d *Direction) measureStationRemainder() (left remainder) {
	remainingBytes, payloadCount := d.stationBytes, 0
	for id := range custody.NewIDSet(slices.Collect(d.stationFiles)...).All() {
		file := d.findCustody(id)
		k, sizeBytes := max(file.outline.K, 1), int64(file.outline.SizeBytes())
		if file.base.CountMissing(k, file.receiver) <= 0 {
			remainingBytes -= sizeBytes
			continue
		}
		payloadCount++
		left.fileCount += d.memberCounts.CountFiles(id)
		left.maxFileBytes = max(left.maxFileBytes, sizeBytes)
		if file.base.CountMissing(k, file.available) > 0 {
			left.exposedCount += d.memberCounts.CountFiles(id)
		}
	}
	for _, claim := range d.claims {
		if file := d.findCustody(claim.ID); file.outline.K == 0 && !d.settled.Contains(claim.ID) {
			left.maxFileBytes = max(left.maxFileBytes, claim.SizeBytes-claim.SizeBytes/9)
		}
	}
	// The sizes of the other files that nobody holds are sealed. Their mean is a lower bound of the largest.
	left.maxFileBytes = max(left.maxFileBytes, remainingBytes/int64(max(payloadCount, 1)))
	return left
}

// countCompleteAtBase counts the sender's files that have no ack although the base needs no more pieces.
func (d *Direction) countCompleteAtBase() (count int) {
	var ids []manifest.FileID
	if d.stationFiles != nil {
		ids = slices.Collect(d.stationFiles)
	}
	for id := range d.iterateSenderHoldings {
		ids = append(ids, id)
	}
	for id := range custody.NewIDSet(ids...).Subtract(d.waiting).All() {
		if file := d.findCustody(id); file.base.CountMissing(max(file.outline.K, 1), piece.IndexSet{}) <= 0 {
			count += d.memberCounts.CountFiles(id)
		}
	}
	return count
}
