package promises

import (
	"slices"
	"testing"
	"time"
)

// eventList is several events at one index.
type eventList []event

func (l eventList) applyTo(c *checker) {
	for _, e := range l {
		e.applyTo(c)
	}
}

// TestCheckerJudgesExampleHistories shows that every rule can fail, and where each excuse ends.
func TestCheckerJudgesExampleHistories(t *testing.T) {
	const late = 1000 // a StartIndex after every earlier event
	newFile := func(path string, seed uint64, removeWhen string) creationEvent {
		key := fileKey{"north", path, int64(seed), 100, computeSHA256(generateContent(seed, 100))}
		return creationEvent{fileKey: key, ContentSeed: seed, RemoveWhen: removeWhen}
	}
	first, second, reverted := newFile("a", 1, ""), newFile("a", 2, ""), newFile("a", 1, "")
	second.Version, reverted.Version = 1, 2
	watched, moved, kept := newFile("w", 3, removeDelivered), newFile("m", 4, removeAccepted), newFile("k", 5, removeNever)
	kept.IsWrittenInPlace = true
	prefix, wrongPrefix := kept, kept
	prefix.SizeBytes, prefix.SHA256 = 40, computeSHA256(generateContent(kept.ContentSeed, 100)[:40])
	wrongPrefix.SizeBytes = 40

	newLine := func(file creationEvent, id, state string, holders ...holder) fileLine {
		return fileLine{
			ID: id, Station: file.Station, Path: file.Path, ModifiedAt: time.Unix(0, file.ModTimeNanos), SizeBytes: file.SizeBytes,
			SHA256: file.SHA256, State: state, RequiredPieces: 2, Holders: holders,
		}
	}
	newSend := func(file creationEvent, id string) sendEvent {
		return sendEvent{late, sendOptions{LossTolerance: 1}, []creationEvent{file}, []fileLine{newLine(file, id, stateAccepted)}, 0}
	}
	newRefusal := func(exitCode int) event {
		return sendEvent{Files: []creationEvent{first}, Lines: []fileLine{newLine(first, "", stateRefused)}, ExitCode: exitCode}
	}
	newAppearance := func(file creationEvent, inVersions bool, inode uint64) event {
		return appearanceEvent{file.fileKey, inVersions, inode}
	}
	newHook := func(file creationEvent) event { return hookEvent{file.Station, file.Path, file.SHA256, file.SHA256} }
	newDelivery := func(file creationEvent) event { return eventList{newAppearance(file, false, 1), newHook(file)} }
	listStation := func(lines ...fileLine) event {
		return listingEvent{StartIndex: late, Node: "north", Role: roleStation, Lines: lines}
	}
	listRelay := func(name string, indexes ...int) event {
		return listingEvent{Node: name, Role: roleRelay, Lines: []fileLine{{ID: "1", State: stateAccepted, RequiredPieces: 2, PieceIndexes: indexes}}}
	}
	newFault := func(name string, kind faultKind) event { return faultEvent{Node: name, Kind: kind, FlippedBytes: 1} }
	accepted, delivered, wiped := newSend(first, "1"), newDelivery(first), newFault("north", faultWipe)
	beyondParity := faultEvent{Node: "north", Kind: faultCorrupt, ExceedsParity: true}
	indexDamage, unreadable := newFault("north", faultIndexDamage), listingEvent{StartIndex: late, Node: "north", Role: roleStation, WarningCodes: []string{"spool_unreadable"}}
	protected := listStation(newLine(first, "1", stateProtected, holder{"r1", 2}, holder{"r2", 2}))
	secondAccepted, secondProtected := newSend(second, "2"), listStation(newLine(second, "2", stateProtected, holder{"r1", 2}, holder{"r2", 2}))
	raised := newSend(first, "2")
	raised.LossTolerance = 2
	listBase := func(line fileLine) event {
		return listingEvent{Node: roleBase, Role: roleBase, Lines: []fileLine{line}}
	}
	restored, setBack := newFault(roleBase, faultRestore), faultEvent{Node: "north", Kind: faultClockSkew, ClockStep: -time.Hour}
	heldBack, acked := listBase(newLine(first, "1", stateAccepted)), listBase(newLine(first, "1", stateDelivered))
	revertAcked := eventList{reverted, newSend(reverted, "3"), listBase(newLine(reverted, "3", stateDelivered))}
	requested := eventList{resendEvent{kept.fileKey, false}, resendEvent{kept.fileKey, true}}
	newWaitingLine := func(file creationEvent) fileLine {
		line := newLine(file, "1", stateAccepted)
		line.PieceIndexes, line.ReasonCode = []int{0, 1}, "awaits_content"
		return line
	}
	newPush := func(name string) event {
		return eventList{pushEvent{name, roleStation, name, false}, pushEvent{name, roleStation, name, true}}
	}
	newArrival := func(name, pushName string) event { return inboxEvent{"north", roleStation, name, pushName} }
	newVerification := func(result, expected string, exitCode int) event {
		return verificationEvent{map[string]string{"a": result}, map[string]string{"a": expected}, exitCode}
	}

	hasFailed := map[rule]bool{}
	for name, test := range map[string]struct {
		events        []event // after the creation of first
		expectedRules []rule
	}{
		"delivered once":                   {[]event{accepted, listRelay("r1", 0, 1), delivered, listRelay("r1"), listStation()}, nil},
		"never delivered":                  {[]event{accepted}, []rule{ruleDelivery}},
		"acked before it appears":          {[]event{accepted, listStation(newLine(first, "1", stateDelivered)), delivered}, []rule{ruleAck, ruleSource}},
		"ack never returns":                {[]event{accepted, delivered, listStation(newLine(first, "1", stateAccepted))}, []rule{ruleRelease}},
		"delivered twice":                  {[]event{accepted, delivered, delivered}, []rule{ruleOnce}},
		"wrong content":                    {[]event{accepted, newAppearance(second, false, 1), delivered}, []rule{ruleIntact}},
		"ID reused":                        {[]event{accepted, delivered, second, newSend(second, "1"), newDelivery(second)}, []rule{ruleIdentity}},
		"retry creates an ID":              {[]event{accepted, newSend(first, "2"), delivered}, []rule{ruleRepeat}},
		"retry after a wipe creates an ID": {[]event{accepted, wiped, newSend(first, "2"), delivered}, nil},
		"refused":                          {[]event{newRefusal(exitQuotaFull)}, nil},
		"refused with exit code 0":         {[]event{newRefusal(0)}, []rule{ruleRefusal}},
		"refused but delivered":            {[]event{newRefusal(exitQuotaFull), delivered}, []rule{ruleRefusal}},
		"quota exceeded":                   {[]event{listingEvent{UsedBytes: 2, QuotaBytes: 1}}, []rule{ruleQuota}},

		"crash drops the source":           {[]event{accepted, newFault("north", faultCrash), listStation(), delivered}, []rule{ruleSource}},
		"one flipped byte is not healed":   {[]event{accepted, newFault("north", faultCorrupt), listStation(newLine(first, "1", stateSourceLost)), delivered}, []rule{ruleSource}},
		"rollback drops an earlier source": {[]event{accepted, faultEvent{Node: "north", Kind: faultRollback, SnapshotIndex: 2}, listStation(), delivered}, []rule{ruleSource}},
		"relay swaps a piece":              {[]event{accepted, listRelay("r1", 0), listRelay("r1", 1), delivered}, []rule{rulePiece}},
		"a flipped byte costs one piece":   {[]event{accepted, listRelay("r1", 0, 1), newFault("r1", faultCorrupt), listRelay("r1", 1), delivered}, nil},
		"a flipped byte costs two pieces":  {[]event{accepted, listRelay("r1", 0, 1), newFault("r1", faultCorrupt), listRelay("r1"), delivered}, []rule{rulePiece}},
		"expiry releases everything":       {[]event{accepted, listRelay("r1", 0), expiryEvent{IDs: []string{"1"}}, listStation(), listRelay("r1")}, nil},

		"cleanup excuses no loss":          {[]event{accepted, protected, wiped, expiryEvent{[]string{"1"}, true}}, []rule{ruleSurvival}},
		"spool and index both lose a name": {[]event{accepted, beyondParity, indexDamage, unreadable}, nil},
		"a name is lost without a warning": {[]event{accepted, beyondParity, indexDamage, listStation(), delivered}, []rule{ruleSource}},
		"the index alone loses a name":     {[]event{accepted, indexDamage, unreadable, delivered}, []rule{ruleSource}},
		"the spool alone loses a name":     {[]event{accepted, beyondParity, unreadable, delivered}, []rule{ruleSource}},

		"wipe leaves one distinct piece":       {[]event{accepted, wiped, listRelay("r1", 0), listRelay("r2", 0)}, nil},
		"an ordinary file cannot lack a basis": {[]event{accepted, wiped, listBase(newWaitingLine(first))}, []rule{ruleRelease, ruleDelivery}},
		"wipe leaves only a reference":         {[]event{moved, listStation(newLine(moved, "1", stateAccepted)), removalEvent{moved.fileKey, false}, wiped, listBase(newWaitingLine(moved))}, nil},
		"wipe leaves k distinct pieces":        {[]event{accepted, wiped, listRelay("r1", 0), listRelay("r2", 1)}, []rule{ruleRelease, ruleDelivery}},
		"protected, losses within":             {[]event{accepted, protected, wiped, newFault("r1", faultDestroy)}, []rule{ruleSurvival}},
		"protected, losses above tolerance":    {[]event{accepted, protected, wiped, newFault("r1", faultDestroy), newFault("r2", faultWipe)}, nil},

		// The fault on r1 precedes the creation of second, whose loss tolerance is 1.
		"earlier theft, losses within tolerance": {[]event{newFault("r1", faultTheft), second, secondAccepted, secondProtected, wiped}, []rule{ruleSurvival}},
		"earlier theft, losses above tolerance":  {[]event{newFault("r1", faultTheft), second, secondAccepted, secondProtected, wiped, newFault("r2", faultDestroy)}, nil},
		"earlier wipe is not a loss":             {[]event{newFault("r1", faultWipe), second, secondAccepted, secondProtected, wiped, newFault("r2", faultDestroy)}, []rule{ruleSurvival}},

		"older version takes the path": {[]event{accepted, second, newSend(second, "2"), newDelivery(second), delivered}, []rule{ruleOrder, ruleNewest}},
		"newest version is filed away": {[]event{accepted, newAppearance(first, true, 1), newHook(first)}, []rule{ruleNewest}},
		"superseded version is linked": {[]event{accepted, second, delivered, newAppearance(first, true, 1)}, nil},
		"superseded version is copied": {[]event{accepted, second, delivered, newAppearance(first, true, 2)}, []rule{ruleOnce}},
		"watched file is never taken":  {[]event{watched}, []rule{ruleDelivery}},
		"watched file removed early":   {[]event{watched, removalEvent{watched.fileKey, false}, newDelivery(watched)}, []rule{ruleRemoval}},

		"watched file removed while open":       {[]event{watched, newDelivery(watched), removalEvent{watched.fileKey, true}}, []rule{ruleRemoval}},
		"watched file is never removed":         {[]event{watched, newDelivery(watched)}, []rule{ruleRelease}},
		"removed on acceptance and delivered":   {[]event{moved, removalEvent{moved.fileKey, false}, newDelivery(moved)}, nil},
		"removed without acceptance":            {[]event{moved, removalEvent{moved.fileKey, false}}, []rule{ruleDelivery}},
		"prefix, then the whole file":           {[]event{kept, newDelivery(prefix), newDelivery(kept)}, nil},
		"whole file, then a prefix":             {[]event{kept, newDelivery(kept), newDelivery(prefix)}, []rule{ruleOrder, ruleNewest}},
		"growing/ has a prefix":                 {[]event{kept, prefixEvent{prefix.fileKey}, newDelivery(kept)}, nil},
		"growing/ has other content":            {[]event{kept, prefixEvent{wrongPrefix.fileKey}, newDelivery(kept)}, []rule{rulePrefix}},
		"acked prefix is within the whole file": {[]event{kept, newHook(prefix), newDelivery(kept), listBase(newLine(prefix, "1", stateDelivered))}, nil},
		"acked file is not within its prefix":   {[]event{kept, newDelivery(prefix), listBase(newLine(kept, "1", stateDelivered)), newDelivery(kept)}, []rule{ruleAck}},
		"only a prefix":                         {[]event{kept, newDelivery(prefix)}, []rule{ruleDelivery}},
		"prefix with other content":             {[]event{kept, newDelivery(wrongPrefix), newDelivery(kept)}, []rule{ruleIntact}},

		"higher tolerance creates an ID":          {[]event{accepted, raised, delivered}, nil},
		"reverted version takes the path":         {[]event{accepted, delivered, second, secondAccepted, newDelivery(second), revertAcked, delivered}, nil},
		"reverted version is discarded":           {[]event{accepted, delivered, second, secondAccepted, newDelivery(second), revertAcked}, []rule{ruleNewest}},
		"two wipes alone excuse no order":         {[]event{accepted, wiped, wiped, second, secondAccepted, newDelivery(second), delivered}, []rule{ruleOrder, ruleNewest}},
		"one wipe and a clock that was set back":  {[]event{accepted, wiped, setBack, second, secondAccepted, newDelivery(second), delivered}, []rule{ruleOrder, ruleNewest}},
		"two wipes and a clock that was set back": {[]event{accepted, wiped, wiped, setBack, second, secondAccepted, newDelivery(second), delivered}, nil},

		"restored base repeats a file":                 {[]event{accepted, delivered, restored, delivered}, []rule{ruleOnce}},
		"confirmed base repeats a file without an ack": {[]event{accepted, delivered, restored, heldBack, confirmationEvent{}, delivered}, nil},
		"confirmed base repeats a file with an ack":    {[]event{accepted, delivered, restored, acked, confirmationEvent{}, delivered}, []rule{ruleOnce}},

		"hook never runs":                 {[]event{accepted, newAppearance(first, false, 1)}, []rule{ruleHookRuns, ruleHookRuns}},
		"hook ends with an older version": {[]event{accepted, delivered, second, secondAccepted, newDelivery(second), newHook(first)}, []rule{ruleHookRuns}},
		"hook reads another version":      {[]event{accepted, delivered, hookEvent{"north", "a", first.SHA256, second.SHA256}}, []rule{ruleHookHash}},
		"request is ignored":              {[]event{kept, newDelivery(kept), requested}, []rule{ruleResend}},
		"request is served":               {[]event{kept, newDelivery(kept), requested, newDelivery(kept)}, nil},
		"request is served twice":         {[]event{kept, newDelivery(kept), requested, newDelivery(kept), newDelivery(kept)}, []rule{ruleOnce}},

		"protected by too few holders":           {[]event{accepted, listStation(newLine(first, "1", stateProtected, holder{"r1", 4})), delivered, listStation()}, []rule{ruleProtection}},
		"protected by a piece that no relay has": {[]event{accepted, protected, listRelay("r1", 0, 1), listRelay("r2", 2), auditEvent{}, delivered, listStation(), listRelay("r1"), listRelay("r2")}, []rule{ruleProtection}},
		"wait succeeds early":                    {[]event{accepted, waitEvent{StartIndex: late, Station: "north"}, delivered}, []rule{ruleWait}},
		"wait succeeds at an emptied station":    {[]event{waitEvent{Station: "north", IsIsolated: true}}, []rule{ruleWait}},
		"wait never succeeds":                    {[]event{waitEvent{Station: "north", ExitCode: exitFailure, IsFinal: true}}, []rule{ruleWait}},
		"done without the ack":                   {[]event{accepted, listRelay("r1", 0), delivered, acked, contactDoneEvent{late, "r1"}, listRelay("r1", 0), listRelay("r1")}, []rule{ruleDone}},
		"status hides a file":                    {[]event{listingEvent{Role: roleStation, ListedCounts: fileCounts{PendingFiles: 1}}}, []rule{ruleStatus}},
		"verify misses a change":                 {[]event{newVerification(resultIntact, resultChanged, exitFailure)}, []rule{ruleVerify}},
		"verify succeeds despite a change":       {[]event{newVerification(resultChanged, resultChanged, 0)}, []rule{ruleVerify}},

		"push arrives":                  {[]event{listStation(), newPush("p"), newArrival("p", "p"), newArrival(latestPushName, "p")}, nil},
		"push never arrives":            {[]event{listStation(), newPush("p")}, []rule{rulePushArrives}},
		"push is repeated after a wipe": {[]event{newPush("p"), newArrival("p", "p"), wiped, newArrival("p", "p")}, []rule{rulePushOnce}},
		"push is rolled back":           {[]event{newPush("p"), newPush("q"), newArrival(latestPushName, "q"), newArrival(latestPushName, "p")}, []rule{rulePushOnce}},

		"relay knows a path": {[]event{listingEvent{Role: roleRelay, Lines: []fileLine{{ID: "1", Path: "a"}}}}, []rule{ruleSecrecy}},
		"intrusion succeeds": {[]event{intrusionEvent{"connect", 0}}, []rule{ruleIntrusion}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChecker()
			for _, e := range append([]event{first}, test.events...) {
				c.applyEvent(e)
			}
			violations := c.computeVerdict().violations
			var rules []rule
			for _, found := range violations {
				rules = append(rules, found.rule)
				hasFailed[found.rule] = true
			}
			if slices.Sort(rules); !slices.Equal(rules, test.expectedRules) {
				t.Errorf("violations = %v, expected the rules %q", violations, test.expectedRules)
			}
		})
	}
	for _, r := range allRules {
		if !hasFailed[r] {
			t.Errorf("no example violates the rule %q", r)
		}
	}
}
