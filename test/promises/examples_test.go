package promises

import (
	"slices"
	"testing"
	"time"
)

// TestCheckerJudgesExampleHistories shows that every rule can fail, and where each excuse ends.
func TestCheckerJudgesExampleHistories(t *testing.T) {
	const late = 1000 // a StartIndex after every earlier event
	first := creationEvent{fileKey: fileKey{"north", "a", 1}, SHA256: "first"}
	second := creationEvent{fileKey: fileKey{"north", "a", 2}, SHA256: "second", Version: 1}
	watched := creationEvent{fileKey: fileKey{"north", "w", 3}, SHA256: "watched", IsWatched: true, IsRemovable: true}

	newLine := func(file creationEvent, id, state string, holders ...holder) fileLine {
		return fileLine{ID: id, Station: file.Station, Path: file.Path, ModifiedAt: time.Unix(0, file.ModTimeNanos), SHA256: file.SHA256, State: state, Holders: holders}
	}
	newSend := func(file creationEvent, id string) event {
		return sendEvent{StartIndex: late, Files: []fileKey{file.fileKey}, LossTolerance: 1, Lines: []fileLine{newLine(file, id, stateAccepted)}}
	}
	newRefusal := func(exitCode int) event {
		return sendEvent{Files: []fileKey{first.fileKey}, Lines: []fileLine{newLine(first, "", stateRefused)}, ExitCode: exitCode}
	}
	newAppearance := func(file creationEvent, inVersions bool, inode uint64) event {
		return appearanceEvent{file.Station, file.Path, file.ModTimeNanos, file.SHA256, inVersions, inode}
	}
	newDelivery := func(file creationEvent) event { return newAppearance(file, false, 1) }
	listStation := func(lines ...fileLine) event {
		return listingEvent{StartIndex: late, Node: "north", Role: roleStation, Lines: lines}
	}
	listRelay := func(name string, indexes ...int) event {
		return listingEvent{Node: name, Role: roleRelay, Lines: []fileLine{{ID: "1", State: stateAccepted, RequiredPieces: 2, PieceIndexes: indexes}}}
	}
	newFault := func(name string, kind faultKind) event { return faultEvent{Node: name, Kind: kind, FlippedBytes: 1} }
	accepted, delivered, wiped := newSend(first, "1"), newDelivery(first), newFault("north", faultWipe)
	beyondParity := faultEvent{Node: "north", Kind: faultCorrupt, ExceedsParity: true}
	indexDamage, unreadable := newFault("north", faultIndexDamage), listingEvent{StartIndex: late, Node: "north", Role: roleStation, HasUnreadableSpool: true}
	protected := listStation(newLine(first, "1", stateProtected, holder{"r1"}, holder{"r2"}))
	secondAccepted, secondProtected := newSend(second, "2"), listStation(newLine(second, "2", stateProtected, holder{"r1"}, holder{"r2"}))

	for name, test := range map[string]struct {
		events        []event // after the creation of first
		expectedRules []rule
	}{
		"delivered once":                   {[]event{accepted, listRelay("r1", 0, 1), delivered, listRelay("r1"), listStation()}, nil},
		"never delivered":                  {[]event{accepted}, []rule{ruleLost}},
		"acked before it appears":          {[]event{accepted, listStation(newLine(first, "1", stateDelivered)), delivered}, []rule{ruleLost, ruleRetention}},
		"ack never returns":                {[]event{accepted, delivered, listStation(newLine(first, "1", stateAccepted))}, []rule{ruleStalled}},
		"delivered twice":                  {[]event{accepted, delivered, delivered}, []rule{ruleDuplicate}},
		"wrong content":                    {[]event{accepted, appearanceEvent{Station: "north", Path: "a", ModTimeNanos: 1}, delivered}, []rule{ruleCorrupt}},
		"ID reused":                        {[]event{accepted, delivered, second, newSend(second, "1"), newDelivery(second)}, []rule{ruleAcceptance}},
		"retry creates an ID":              {[]event{accepted, newSend(first, "2"), delivered}, []rule{ruleAcceptance}},
		"retry after a wipe creates an ID": {[]event{accepted, wiped, newSend(first, "2"), delivered}, nil},
		"refused":                          {[]event{newRefusal(exitQuotaFull)}, nil},
		"refused with exit code 0":         {[]event{newRefusal(0)}, []rule{ruleQuota}},
		"refused but delivered":            {[]event{newRefusal(exitQuotaFull), delivered}, []rule{ruleQuota}},
		"quota exceeded":                   {[]event{listingEvent{UsedBytes: 2, QuotaBytes: 1}}, []rule{ruleQuota}},

		"crash drops the source":           {[]event{accepted, newFault("north", faultCrash), listStation(), delivered}, []rule{ruleRetention}},
		"one flipped byte is not healed":   {[]event{accepted, newFault("north", faultCorrupt), listStation(newLine(first, "1", stateSourceLost)), delivered}, []rule{ruleRetention}},
		"rollback drops an earlier source": {[]event{accepted, faultEvent{Node: "north", Kind: faultRollback, SnapshotIndex: 2}, listStation(), delivered}, []rule{ruleRetention}},
		"relay swaps a piece":              {[]event{accepted, listRelay("r1", 0), listRelay("r1", 1), delivered}, []rule{ruleRetention}},
		"a flipped byte costs one piece":   {[]event{accepted, listRelay("r1", 0, 1), newFault("r1", faultCorrupt), listRelay("r1", 1), delivered}, nil},
		"a flipped byte costs two pieces":  {[]event{accepted, listRelay("r1", 0, 1), newFault("r1", faultCorrupt), listRelay("r1"), delivered}, []rule{ruleRetention}},
		"expiry releases everything":       {[]event{accepted, listRelay("r1", 0), expiryEvent{[]string{"1"}}, listStation(), listRelay("r1")}, nil},

		"cleanup excuses no loss":          {[]event{accepted, protected, wiped, cleanupEvent{[]string{"1"}}}, []rule{ruleLost}},
		"spool and index both lose a name": {[]event{accepted, beyondParity, indexDamage, unreadable}, nil},
		"a name is lost without a warning": {[]event{accepted, beyondParity, indexDamage, listStation(), delivered}, []rule{ruleRetention}},
		"the index alone loses a name":     {[]event{accepted, indexDamage, unreadable, delivered}, []rule{ruleRetention}},
		"the spool alone loses a name":     {[]event{accepted, beyondParity, unreadable, delivered}, []rule{ruleRetention}},

		"wipe leaves one distinct piece":    {[]event{accepted, wiped, listRelay("r1", 0), listRelay("r2", 0)}, nil},
		"wipe leaves k distinct pieces":     {[]event{accepted, wiped, listRelay("r1", 0), listRelay("r2", 1)}, []rule{ruleLost, ruleStalled}},
		"protected, losses within":          {[]event{accepted, protected, wiped, newFault("r1", faultDestroy)}, []rule{ruleLost}},
		"protected, losses above tolerance": {[]event{accepted, protected, wiped, newFault("r1", faultDestroy), newFault("r2", faultWipe)}, nil},

		// The fault on r1 precedes the creation of second, whose loss tolerance is 1.
		"earlier theft, losses within tolerance": {[]event{newFault("r1", faultTheft), second, secondAccepted, secondProtected, wiped}, []rule{ruleLost}},
		"earlier theft, losses above tolerance":  {[]event{newFault("r1", faultTheft), second, secondAccepted, secondProtected, wiped, newFault("r2", faultDestroy)}, nil},
		"earlier wipe is not a loss":             {[]event{newFault("r1", faultWipe), second, secondAccepted, secondProtected, wiped, newFault("r2", faultDestroy)}, []rule{ruleLost}},

		"older version takes the path": {[]event{accepted, second, newSend(second, "2"), newDelivery(second), delivered}, []rule{ruleVersions}},
		"newest version is filed away": {[]event{accepted, newAppearance(first, true, 1)}, []rule{ruleVersions}},
		"superseded version is linked": {[]event{accepted, second, delivered, newAppearance(first, true, 1)}, nil},
		"superseded version is copied": {[]event{accepted, second, delivered, newAppearance(first, true, 2)}, []rule{ruleDuplicate}},
		"watched file is never taken":  {[]event{watched}, []rule{ruleLost}},
		"watched file removed early":   {[]event{watched, removalEvent{watched.fileKey}, newDelivery(watched)}, []rule{ruleRetention}},

		"relay knows a path": {[]event{listingEvent{Role: roleRelay, Lines: []fileLine{{ID: "1", Path: "a"}}}}, []rule{ruleTheft}},
		"intrusion succeeds": {[]event{intrusionEvent{"connect", 0}}, []rule{ruleTheft}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChecker()
			for _, e := range append([]event{first}, test.events...) {
				c.applyEvent(e)
			}
			_, violations := c.computeVerdict()
			var rules []rule
			for _, found := range violations {
				rules = append(rules, found.rule)
			}
			if slices.Sort(rules); !slices.Equal(rules, test.expectedRules) {
				t.Errorf("violations = %v, expected the rules %q", violations, test.expectedRules)
			}
		})
	}
}
