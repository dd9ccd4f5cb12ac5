package rules

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"courier/test/promises/workload"
)

// rank orders the states of a path: by version, and within a version by the length of the prefix.
type rank int64

const wholeFile = math.MaxInt32

func newRank(version, prefixBytes int) rank { return rank(version)<<32 | rank(prefixBytes) }

func (r rank) getVersion() int { return int(r >> 32) }

// pathState is what the history says about a path.
type pathState struct {
	versions []*fileState // as created, oldest first; a restored version occurs again
	appeared []*fileState // in the order of their first appearances
	// occupant is the file that last appeared in the output tree, as the state occupantRank.
	occupant        *fileState
	occupantRank    rank
	hookSHA256      string   // stated in the latest run of the hook with this COURIER_PATH
	remoteSHA256    string   // read in the latest such run that found its file
	announcedHashes []string // stated in any run for a version of the path

	// uploadedHashes are those that the hook has read, and missingHashes those of its runs that found no file.
	uploadedHashes, missingHashes []string
	newestIndex                   int  // of the creation of the newest version
	isRemoved                     bool // the station has deleted the newest version's source
}

func (p *pathState) getNewest() *fileState { return p.versions[len(p.versions)-1] }

// hasSeveralStates reports whether one delivery of the path can supersede another.
func (p *pathState) hasSeveralStates() bool {
	return len(p.versions) > 1 || p.versions[0].IsWrittenInPlace
}

// fileState is what the history says about a [FileKey].
type fileState struct {
	CreationEvent // the first with this key
	creationIndex int
	revertIndex   int // the latest creation, if there were several
	path          *pathState
	ranks         []rank // the states of the path that have this key, ascending
	ids           []*idState
	// lowestOptions are those of all sends that did not refuse the file, or nil if there was none.
	lowestOptions *SendOptions
	// wasRaised reports that a send had higher options than an earlier one, which may create a new ID.
	wasRaised  bool
	isAccepted bool
	wasRemoved bool

	appearanceIndex int // of the first delivery
	arrivalIndex    int // the latest delivery, or first ack of one of the IDs
	deliveries      []delivery
	// repeatCount is how many more deliveries than ranks an operator has asked for or permitted.
	repeatCount int
	resend      *resendRequest
	// isForgotten reports that the base was restored from a copy that may lack a delivery of the file.
	isForgotten bool
	// isUnrecorded reports that the base has not listed the file as delivered since it forgot it.
	isUnrecorded bool
	// hasUnrecordedID reports that the base has only the ack of one of the IDs.
	hasUnrecordedID bool
	// isAckLost reports that the base has not listed any of the IDs as delivered since then.
	isAckLost bool
	// ackReturnIndex and rowReturnIndex are the listings that last cleared isAckLost and isUnrecorded. The restore of an earlier
	// backup sets them again.
	ackReturnIndex, rowReturnIndex int
	// wasUnfinished reports that a node has listed the file as an unfinished version.
	wasUnfinished bool
	maxRowCount   int
}

func (f *fileState) countExpiries() (count int) {
	for _, id := range f.ids {
		if id.expiryIndex != 0 {
			count++
		}
	}
	return count
}

func (f *fileState) wasExpiredAfter(index int) bool {
	return slices.ContainsFunc(f.ids, func(id *idState) bool { return id.expiryIndex > index })
}

func (f *fileState) isRemovable() bool { return f.RemoveWhen != "" && f.RemoveWhen != RemoveNever }

func (f *fileState) startsWith(prefix FileKey) bool {
	return prefix.SizeBytes <= f.SizeBytes && workload.ComputeSHA256(f.getPrefix(prefix.SizeBytes)) == prefix.SHA256
}

// isWatchedNow reports whether the file is the current content of a watched path.
func (f *fileState) isWatchedNow() bool {
	return f.RemoveWhen != "" && f == f.path.getNewest() && !f.path.isRemoved
}

// idState is what the history says about a file ID. A file that is accepted again has several.
type idState struct {
	id   string
	file *fileState // nil until a station or the base names the file
	rank rank       // the lowest that the ID can stand for
	// lossTolerance is the lowest that the ID can have.
	lossTolerance int
	// members has the versions that a station has listed in this bundle or improved payload. carriers is the inverse.
	members, carriers []*idState
	// currentCarrier is the one in the station's last pending line, or nil.
	currentCarrier *idState
	// hasLoggedMembers reports a bundle with a [BundleEvent], and replacementIndex is that of its first [BundleExpiryEvent].
	hasLoggedMembers bool
	replacementIndex int
	// mayLackOwnAck reports a bundle whose leader may have stopped between the deliveries of its members and its own ack.
	mayLackOwnAck bool
	// protectingID is the payload on whose protection the station has relied when it expired a bundle of this member.
	protectingID *idState
	// payloadBytes is the size that relays list, or 0.
	payloadBytes int
	// heldIndex is the event since which the station must have the source, or 0.
	heldIndex           int
	isStoreLost         bool // an injected fault may have taken the source
	isAcked             bool
	baseAckIndex        int // the listing in which the base first called it delivered
	expiryIndex         int
	wasLostBeforeExpiry bool
	protectedBy         []Holder // the holders when the station last called the file protected
	// spreadIndex starts the latest audit in which spreadHolders met lossTolerance for the ID and all possible predecessors.
	spreadIndex   int
	spreadHolders map[string]bool
	// lostUndelivered reports that the station lost its store before the file had appeared.
	lostUndelivered bool
	// inquiredFile is the content for which the station has listed the ID as reconciling, or nil.
	inquiredFile *fileState
	inquiryIndex int // the first such listing
	// unreplacedIndex starts the latest listing in which a station with room for a replacement had none.
	unreplacedIndex int
	// lacksBasis reports that the base had enough pieces, but not the earlier content that they refer to.
	lacksBasis     bool
	requestIndexes []int // of each [RecoveryEvent] that showed a new request for a resend
	isCopyDropped  bool
}

func (id *idState) String() string { return id.id }

// isSettledBefore reports whether the file appeared, or its expiry was requested, before the event at index.
func (id *idState) isSettledBefore(index int) bool {
	isBefore := func(other int) bool { return other != 0 && other < index }
	// No listing shows the ack of a carrier, which follows those of its members.
	return len(id.members) > 0 && len(id.listUnsettledMembers(index)) == 0 || isBefore(id.expiryIndex) || id.file != nil && isBefore(id.file.appearanceIndex)
}

// nodeState is what the history says about a node.
type nodeState struct {
	listing ListingEvent        // the latest
	lines   map[string]FileLine // its lines that are not delivered, by ID
	held    map[string]*idState // the sources that a station must have
	// lossIndex is the latest of the losses, which took all or part of the store.
	lossIndex int
	losses    []storeLoss
	// damageIndex is the latest fault that could take pieces.
	damageIndex int
	// pushFlipIndexes has the latest [FaultCorrupt] in each of pushDirectories.
	pushFlipIndexes [len(pushDirectories)]int
	// restoreIndex is the latest [FaultRestore].
	restoreIndex int
	hadFullDisk  bool
	// fullDiskIndex is the first fault that filled the disk. No event marks its end.
	fullDiskIndex int
	// emptiedIndex is the latest fault that took all payload. Each byte that was flipped since then
	// excuses the loss of one piece.
	emptiedIndex  int
	flippedBytes  int
	withdrawals   []withdrawal
	exceedsParity bool
	hasLostNames  bool // the index was damaged too, and it had the only other copy of a path
	// clockSetBackIndex is the latest backward step of the node's clock.
	clockSetBackIndex int
	// doneIndex is the start of a relay's latest contact with the base that became done.
	doneIndex    int
	doneContacts []doneContact
	inbox        inboxState
}

// checker judges a history, one event at a time.
type checker struct {
	Verdict
	index       int
	files       map[FileKey]*fileState
	paths       map[pathKey]*pathState
	ids         map[string]*idState
	nodes       map[string]*nodeState
	offerCounts map[string]int        // by SHA-256
	pushes      map[string]*pushState // by SHA-256
	// prefixes were in growing/, and are not known to be kept yet. abandoned are in versions/.
	prefixes, abandoned                []*growthState
	lostPrefixes                       []*growthState // the prefixes before each [FaultDiskLoss]
	exposures                          []exposure
	hasAbandonedStation, hasRunRelease bool
	diskLossIndex                      int // the latest [FaultDiskLoss]
	acceptanceIndex                    int // the latest [ConfirmationEvent] with AcceptsVersions
	isRecovered                        bool
	isCleanedUp                        bool
}

func newChecker() *checker {
	return &checker{
		Verdict: Verdict{Counts: Counts{}}, offerCounts: map[string]int{}, pushes: map[string]*pushState{},
		files: map[FileKey]*fileState{}, paths: map[pathKey]*pathState{}, ids: map[string]*idState{}, nodes: map[string]*nodeState{},
	}
}

func (c *checker) applyEvent(e Event) {
	c.index++
	earlierCount := len(c.Violations)
	e.applyTo(c)
	for index := earlierCount; index < len(c.Violations); index++ {
		c.Violations[index].Message = fmt.Sprintf("event %d: %s", c.index, c.Violations[index].Message)
	}
}

func (c *checker) getNode(name string) *nodeState {
	if c.nodes[name] == nil {
		c.nodes[name] = &nodeState{held: map[string]*idState{}, inbox: newInboxState()}
	}
	return c.nodes[name]
}

func (c *checker) getID(id string) *idState {
	if c.ids[id] == nil {
		c.ids[id] = &idState{id: id}
	}
	return c.ids[id]
}

// hasStationLostStore reports whether the station of file lost all or part of its store after the file's creation.
func (c *checker) hasStationLostStore(file *fileState) bool {
	return c.getNode(file.Station).lossIndex > file.creationIndex
}

func (e CreationEvent) applyTo(c *checker) {
	key := newPathKey(e.Station, e.Path)
	if c.paths[key] == nil {
		c.paths[key] = &pathState{}
	}
	path := c.paths[key]
	if c.files[e.FileKey] == nil {
		c.files[e.FileKey] = &fileState{CreationEvent: e, creationIndex: c.index, path: path}
	} else {
		c.files[e.FileKey].revertIndex = c.index
	}
	file := c.files[e.FileKey]
	file.ranks = append(file.ranks, newRank(e.Version, wholeFile))
	path.versions = append(path.versions, file)
	path.isRemoved, path.newestIndex = false, c.index
	c.offerCounts[e.SHA256]++
}

func (e DeletionEvent) applyTo(c *checker) { c.files[e.FileKey].path.isRemoved = true }

// findFile returns the state of key, or nil if the path never had that content and modification time.
func (c *checker) findFile(key FileKey) *fileState {
	path := c.paths[newPathKey(key.Station, key.Path)]
	if path == nil {
		return c.findRecoveredFile(key)
	}
	if c.files[key] != nil || path.getNewest().Path != key.Path {
		return c.files[key]
	}
	for _, whole := range path.versions {
		if !whole.IsWrittenInPlace || !whole.startsWith(key) {
			continue
		}
		if c.files[key] == nil {
			c.files[key] = &fileState{CreationEvent: whole.CreationEvent, creationIndex: whole.creationIndex, path: path}
			c.files[key].FileKey = key
		}
		c.files[key].ranks = append(c.files[key].ranks, newRank(whole.Version, key.SizeBytes))
		slices.Sort(c.files[key].ranks)
	}
	return c.files[key]
}

// findRecoveredFile recognizes a source that the station had renamed for its removal, and could not
// rename back because a newer file had taken the path. It returns nil for any other key.
func (c *checker) findRecoveredFile(key FileKey) *fileState {
	originalKey := key
	originalKey.Path, _, _ = strings.Cut(key.Path, ".recovered-")
	original := c.files[originalKey]
	if original == nil || !original.isRemovable() {
		return nil
	}
	CreationEvent{FileKey: key, ContentSeed: original.ContentSeed, Content: original.Content, RemoveWhen: original.RemoveWhen}.applyTo(c)
	recovered := c.files[key]
	recovered.creationIndex, recovered.path.isRemoved = original.creationIndex, true // no instrument observes its source
	return recovered
}

func (e ExpiryEvent) applyTo(c *checker) {
	for _, text := range e.IDs {
		if id := c.getID(text); id.expiryIndex == 0 {
			id.expiryIndex, id.wasLostBeforeExpiry = c.index, e.AreLost
		}
	}
}

func (CleanupEvent) applyTo(c *checker) { c.isCleanedUp = true }

func (e ListingEvent) applyTo(c *checker) {
	node, lines := c.getNode(e.Node), map[string]FileLine{}
	for _, line := range e.Lines {
		if e.Role != RoleStation && e.Role != RoleBase {
			c.getID(line.ID).payloadBytes = line.SizeBytes
			c.checkRule(ruleSecrecy, line.Path+line.SHA256 == "", "%s knows the path %q or the hash %q of %s", e.Node, line.Path, line.SHA256, line.ID)
		}
		if line.Unfinished {
			if file := c.findFile(line.GetKey()); file != nil {
				file.wasUnfinished = true
			}
		}
		if line.State == StateDelivered {
			c.checkAck(e, line)
		} else if line.ID != "" {
			lines[line.ID] = line
			id := c.getID(line.ID)
			if e.Role == RoleStation && line.isPending() {
				c.recordCarrier(id, line)
			}
			id.lacksBasis = id.lacksBasis || e.Role == RoleBase && (c.isUnresolvedReference(line) || line.ReplacementID != "")
		}
	}
	if c.hasRunRelease = c.hasRunRelease || e.RunsRelease; !e.RunsRelease {
		c.checkRows(e)
	}
	c.Counts[formatRuleCount(ruleService)]++
	excessBytes := e.UsedBytes - e.QuotaBytes
	const maxExportBytes = 256 << 10 // for the histories of these checks
	mayHaveExport := e.Role == RoleRelay && c.getNode(RoleBase).lossIndex != 0 && excessBytes <= maxExportBytes
	exemption := cmp.Or(exemptionReplacementQuota.grantIf(excessBytes > 0 && excessBytes <= e.getReplacementBytes()), exemptionExportQuota.grantIf(mayHaveExport))
	c.checkRuleUnless(exemption, ruleQuota, excessBytes <= 0,
		"%s uses %d bytes of a quota of %d", e.Node, e.UsedBytes, e.QuotaBytes)
	if e.Role == RoleStation {
		c.checkSources(e, node, lines)
	} else {
		c.checkPieces(e, node, lines)
	}
	node.listing, node.lines = e, lines
	node.inbox.enrollmentIndex = cmp.Or(node.inbox.enrollmentIndex, c.index)
}

// getReplacementBytes returns the size of the largest version that a station has stored again. A full station
// could not do that within its quota, and so would never deliver it.
func (e ListingEvent) getReplacementBytes() (sizeBytes int64) {
	for _, line := range e.Lines {
		if e.Role == RoleStation && line.ReplacementID != "" {
			sizeBytes = max(sizeBytes, int64(line.SizeBytes))
		}
	}
	return sizeBytes
}

func (e IntrusionEvent) applyTo(c *checker) {
	c.checkRule(ruleIntrusion, e.ExitCode == ExitFailure, "%s: exit code %d, expected %d", e.Description, e.ExitCode, ExitFailure)
}

func (e DisclosureEvent) applyTo(c *checker) {
	c.checkRule(ruleSecrecy, false, "%s contains a path or content in plain text", e.Path)
}

func (e FailureEvent) applyTo(c *checker) { c.checkRule(ruleService, false, "%s", e.Description) }
