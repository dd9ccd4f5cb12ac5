package promises

import (
	"fmt"
	"math"
	"slices"
)

// A rule is one checked consequence of a promise.
type rule string

const (
	ruleAcceptance rule = "P1 wrong acceptance"
	ruleQuota      rule = "P1 quota"
	ruleCorrupt    rule = "P2 corrupt"
	ruleDuplicate  rule = "P2 delivered twice"
	ruleLost       rule = "P3 lost"
	ruleStalled    rule = "P3 stalled"
	ruleRetention  rule = "P4 dropped early"
	ruleVersions   rule = "P5 version order"
	ruleTheft      rule = "P6 theft"
)

const defaultTolerance = 2

type violation struct {
	rule    rule
	message string
}

func newViolation(rule rule, format string, arguments ...any) violation {
	return violation{rule, fmt.Sprintf(format, arguments...)}
}

// fileState is what the history says about one version of a path.
type fileState struct {
	creationEvent
	creationIndex int
	lossTolerance int // the lowest of all attempts, since any of them may have been the accepted one
	ids           []*idState
	isAccepted    bool
	mayBeAccepted bool // a send did not refuse it
	// appearanceIndex is the first of the appearances, of which each directory may have one.
	appearanceIndex      int
	inOutput, inVersions *appearanceEvent
}

// idState is what the history says about a file ID. A file that is sent again after its station
// lost its store has several.
type idState struct {
	id   string
	file *fileState // nil until a station or the base names the file
	// heldIndex is the event since which the station must have the source, or 0.
	heldIndex   int
	isStoreLost bool // an injected fault may have taken the source
	isAcked     bool
	expiryIndex int
	isCleanedUp bool     // the expiry followed the loss
	protectedBy []holder // the holders when the station last called the file protected
}

type pieceID struct {
	id    *idState
	index int
}

// withdrawal is the disappearance of a piece from a node's listing. The verdict judges it, because
// the file of the ID may not be known yet.
type withdrawal struct {
	piece      pieceID
	eventIndex int
	// flippedBytes and emptiedIndex are those of the node at that event.
	flippedBytes, emptiedIndex int
}

type nodeState struct {
	role   string
	lines  map[string]fileLine // the latest listing, by ID
	held   map[string]*idState // the sources that a station must have
	losses []int               // the events at which the node lost all or part of its store
	// damageIndex is the latest fault that could take pieces.
	damageIndex int
	// emptiedIndex is the latest fault that took all payload. Each byte that was flipped since then
	// excuses the loss of one piece.
	emptiedIndex  int
	flippedBytes  int
	withdrawals   []withdrawal
	exceedsParity bool
	hasLostNames  bool // the index was damaged too, and it had the only other copy of a path
	freeBytes     int64
}

// hasLostStoreSince reports whether the node lost all or part of its store after the event at index.
func (n *nodeState) hasLostStoreSince(index int) bool {
	return len(n.losses) > 0 && n.losses[len(n.losses)-1] > index
}

type stationPath struct{ station, path string }

// checker judges a history, one event at a time.
type checker struct {
	index      int
	files      map[fileKey]*fileState
	byModTime  map[int64]*fileState
	versions   map[stationPath][]*fileState // oldest first
	ids        map[string]*idState
	nodes      map[string]*nodeState
	counts     counts
	violations []violation
}

func newChecker() *checker {
	return &checker{
		files: map[fileKey]*fileState{}, byModTime: map[int64]*fileState{}, versions: map[stationPath][]*fileState{},
		ids: map[string]*idState{}, nodes: map[string]*nodeState{}, counts: counts{},
	}
}

func (c *checker) applyEvent(e event) {
	c.index++
	e.applyTo(c)
}

func (c *checker) reportViolation(rule rule, format string, arguments ...any) {
	c.violations = append(c.violations, newViolation(rule, "event %d: %s", c.index, fmt.Sprintf(format, arguments...)))
}

func (c *checker) getNode(name string) *nodeState {
	if c.nodes[name] == nil {
		c.nodes[name] = &nodeState{held: map[string]*idState{}}
	}
	return c.nodes[name]
}

func (c *checker) getID(id string) *idState {
	if c.ids[id] == nil {
		c.ids[id] = &idState{id: id}
	}
	return c.ids[id]
}

func (c *checker) listNewerVersions(file *fileState) []*fileState {
	return c.versions[stationPath{file.Station, file.Path}][file.Version+1:]
}

func (e creationEvent) applyTo(c *checker) {
	file := &fileState{creationEvent: e, creationIndex: c.index, lossTolerance: defaultTolerance}
	path := stationPath{e.Station, e.Path}
	c.files[e.fileKey], c.byModTime[e.ModTimeNanos], c.versions[path] = file, file, append(c.versions[path], file)
}

// bindID checks that line describes the file of key, and that its ID names no other. It returns nil if not.
func (c *checker) bindID(key fileKey, line fileLine) *idState {
	file, id := c.files[key], c.getID(line.ID)
	switch {
	case file == nil || file.SHA256 != line.SHA256 || file.SizeBytes != line.SizeBytes:
		c.reportViolation(ruleAcceptance, "ID %s is %s with %d bytes and SHA-256 %s, which was not offered", line.ID, key, line.SizeBytes, line.SHA256)
		return nil
	case id.file == nil:
		id.file, file.ids = file, append(file.ids, id)
	case id.file != file:
		c.reportViolation(ruleAcceptance, "ID %s names both %s and %s", line.ID, id.file.fileKey, key)
		return nil
	}
	return id
}

// holdSource obliges the station to keep the source of id from now on.
func (c *checker) holdSource(station *nodeState, id *idState) {
	if station.held[id.id] == nil {
		station.held[id.id], id.heldIndex, id.isStoreLost = id, c.index, false
	}
}

func (e sendEvent) applyTo(c *checker) {
	lines, refusedCount, acceptedCount := map[string]fileLine{}, 0, 0
	for _, line := range e.Lines {
		lines[line.Path] = line
	}
	for _, key := range e.Files {
		file, line := c.files[key], lines[key.Path]
		file.lossTolerance = min(file.lossTolerance, e.LossTolerance)
		if line.State == stateRefused {
			refusedCount++
			continue
		}
		file.mayBeAccepted = true
		if line.ID != "" {
			c.checkAcceptance(file, line, e.StartIndex)
			acceptedCount++
		}
	}
	c.counts["refusals"] += refusedCount
	if e.ExitCode == 0 && acceptedCount < len(e.Files) || e.ExitCode == exitQuotaFull && refusedCount == 0 {
		c.reportViolation(ruleQuota, "send exited with %d after accepting %d and refusing %d of %d files", e.ExitCode, acceptedCount, refusedCount, len(e.Files))
	}
}

func (c *checker) checkAcceptance(file *fileState, line fileLine, startIndex int) {
	station, earlierIDs := c.getNode(file.Station), file.ids
	if file.isAccepted {
		c.counts["repeated sends"]++
	}
	file.isAccepted = true
	id := c.bindID(file.fileKey, line)
	if id == nil {
		return
	}
	isLive := func(earlier *idState) bool { return earlier != id && earlier.expiryIndex == 0 }
	if id.expiryIndex == 0 && slices.ContainsFunc(earlierIDs, isLive) && !station.hasLostStoreSince(file.creationIndex) {
		c.reportViolation(ruleAcceptance, "sending %s again created a second ID, %s", file.fileKey, id.id)
	}
	if !station.hasLostStoreSince(startIndex) {
		c.holdSource(station, id)
	} else if station.held[id.id] == nil {
		id.isStoreLost = true // unless the next listing shows it
	}
}

func (e listingEvent) applyTo(c *checker) {
	node, lines := c.getNode(e.Node), map[string]fileLine{}
	for _, line := range e.Lines {
		if line.ID == "" {
			continue
		}
		if line.State != stateDelivered {
			lines[line.ID] = line
		} else if id := c.bindID(line.getKey(), line); id != nil {
			id.isAcked, id.file.isAccepted = true, true
			if id.file.appearanceIndex == 0 {
				c.reportViolation(ruleLost, "%s lists %s as delivered, but %s has not appeared", e.Node, id.id, id.file.fileKey)
			}
		}
		if e.Role != roleStation && e.Role != roleBase && line.Path+line.SHA256 != "" {
			c.reportViolation(ruleTheft, "%s knows the path %q or the hash %q of %s", e.Node, line.Path, line.SHA256, line.ID)
		}
	}
	if e.UsedBytes > e.QuotaBytes {
		c.reportViolation(ruleQuota, "%s uses %d bytes of a quota of %d", e.Node, e.UsedBytes, e.QuotaBytes)
	}
	if e.Role == roleStation {
		c.checkSources(e, node, lines)
	} else {
		c.checkPieces(node, lines)
	}
	node.role, node.lines, node.freeBytes = e.Role, lines, e.QuotaBytes-e.UsedBytes
	c.counts["listings"]++
}

// checkSources compares a station's listing with the sources that it must have.
func (c *checker) checkSources(e listingEvent, station *nodeState, lines map[string]fileLine) {
	for _, id := range station.held {
		switch line := lines[id.id]; {
		case id.heldIndex > e.StartIndex || line.isPending():
		case line.State == stateSourceLost && line.Path == id.file.Path && station.exceedsParity:
		case station.hasLostNames && e.HasUnreadableSpool && line.Path == "":
			id.isStoreLost = true
			delete(station.held, id.id)
		default:
			if !id.isSettledBefore(c.index) {
				c.reportViolation(ruleRetention, "%s no longer has the source of %s, and lists it as %q", e.Node, id, line.State)
			}
			delete(station.held, id.id)
		}
	}
	station.hasLostNames = false // only the first listing after that fault
	for _, line := range lines {
		if !line.isPending() {
			continue
		}
		if id := c.bindID(line.getKey(), line); id != nil {
			id.file.isAccepted = true
			c.holdSource(station, id)
			if line.State == stateProtected {
				id.protectedBy = line.Holders
			}
		}
	}
}

// checkPieces compares the listing of a relay or the base with its previous one.
func (c *checker) checkPieces(node *nodeState, lines map[string]fileLine) {
	for _, previous := range node.lines {
		id := c.getID(previous.ID)
		for _, index := range previous.PieceIndexes {
			if !slices.Contains(lines[id.id].PieceIndexes, index) && !id.isSettledBefore(c.index) {
				node.withdrawals = append(node.withdrawals, withdrawal{pieceID{id, index}, c.index, node.flippedBytes, node.emptiedIndex})
			}
		}
		c.counts["pieces compared"] += len(previous.PieceIndexes)
	}
}

// isSettledBefore reports whether the file appeared, or its expiry was requested, before the event at index.
func (id *idState) isSettledBefore(index int) bool {
	isBefore := func(other int) bool { return other != 0 && other < index }
	return isBefore(id.expiryIndex) || id.file != nil && isBefore(id.file.appearanceIndex)
}

func (e appearanceEvent) applyTo(c *checker) {
	file := c.byModTime[e.ModTimeNanos]
	if file == nil || file.SHA256 != e.SHA256 || file.Station != e.Station || !e.InVersions && file.Path != e.Path {
		c.reportViolation(ruleCorrupt, "%+v is not a file that was offered", e)
		return
	}
	same, other := &file.inOutput, file.inVersions
	if e.InVersions {
		same, other = &file.inVersions, file.inOutput
	}
	// The base links a superseded version into versions/ before it replaces it, so the uplink can
	// see one delivery under both names.
	newerVersions := c.listNewerVersions(file)
	if *same != nil || other != nil && (other.Inode != e.Inode || len(c.versions[stationPath{file.Station, file.Path}]) == 1) {
		c.reportViolation(ruleDuplicate, "%s appeared at event %d and again as %+v", file.fileKey, file.appearanceIndex, e)
	}
	if *same = &e; file.appearanceIndex == 0 {
		file.appearanceIndex = c.index
	}
	// A station that has lost its store orders versions by its clock, which the faults also step.
	allVersions := c.versions[stationPath{file.Station, file.Path}]
	if len(allVersions) > 1 && c.getNode(file.Station).hasLostStoreSince(allVersions[0].creationIndex) {
		return
	}
	if e.InVersions && len(newerVersions) == 0 {
		c.reportViolation(ruleVersions, "%s is the newest version, but went to versions/", file.fileKey)
	}
	if !e.InVersions && slices.ContainsFunc(newerVersions, func(newer *fileState) bool { return newer.inOutput != nil }) {
		c.reportViolation(ruleVersions, "%s took the path after a newer version", file.fileKey)
	}
}

func (e removalEvent) applyTo(c *checker) {
	c.counts["watched sources removed"]++
	if file := c.files[e.fileKey]; !file.IsRemovable || file.appearanceIndex == 0 {
		c.reportViolation(ruleRetention, "the station removed the watched source %s", e.fileKey)
	}
}

func (e expiryEvent) applyTo(c *checker) {
	for _, text := range e.IDs {
		if id := c.getID(text); id.expiryIndex == 0 {
			id.expiryIndex = c.index
		}
	}
}

func (e cleanupEvent) applyTo(c *checker) {
	expiryEvent(e).applyTo(c)
	for _, text := range e.IDs {
		c.getID(text).isCleanedUp = true
	}
	c.counts["lost files expired to free the base"] += len(e.IDs)
}

func (e faultEvent) applyTo(c *checker) {
	c.counts[formatFaultCount(e.Role, e.Kind)]++
	if e.Role == roleLink {
		c.counts[countLinkFaults]++
		return
	}
	c.counts[countNodeFaults]++
	node := c.getNode(e.Node)
	switch e.Kind {
	case faultCorrupt:
		node.damageIndex = c.index
		node.flippedBytes += e.FlippedBytes
		node.exceedsParity = node.exceedsParity || e.ExceedsParity
	case faultIndexDamage:
		node.hasLostNames = node.exceedsParity
	case faultDestroy, faultTheft, faultWipe, faultRollback:
		node.damageIndex, node.lines = c.index, nil
		if e.Kind == faultTheft {
			node.damageIndex = math.MaxInt // what the thief collects before the revocation is lost too
		}
		node.losses = append(node.losses, c.index)
		// A rollback may restore damage, and the base stages pieces outside its store.
		if e.Kind != faultRollback && e.Role != roleBase {
			node.emptiedIndex, node.flippedBytes, node.exceedsParity = c.index, 0, false
		}
		for _, id := range node.held {
			if id.heldIndex > e.SnapshotIndex {
				id.isStoreLost = true
				delete(node.held, id.id)
			}
		}
	default: // No other fault excuses anything.
	}
}

func (e intrusionEvent) applyTo(c *checker) {
	c.counts["intrusions"]++
	if e.ExitCode != exitFailure {
		c.reportViolation(ruleTheft, "%s: exit code %d, expected %d", e.Description, e.ExitCode, exitFailure)
	}
}

func (e disclosureEvent) applyTo(c *checker) {
	c.reportViolation(ruleTheft, "%s contains a path or content in plain text", e.Path)
}
