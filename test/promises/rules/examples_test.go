package rules

import (
	"slices"
	"testing"
	"time"

	"courier/test/promises/workload"
)

// eventList is several events at one index.
type eventList []Event

func (l eventList) applyTo(c *checker) {
	for _, e := range l {
		e.applyTo(c)
	}
}

// TestCheckerJudgesExampleHistories shows that every rule can fail, and where each excuse ends.
func TestCheckerJudgesExampleHistories(t *testing.T) {
	const late = 1000 // a StartIndex after every earlier event
	newFile := func(path string, seed uint64, removeWhen string) CreationEvent {
		key := FileKey{"north", path, int64(seed), 100, workload.ComputeSHA256(workload.GenerateContent(seed, 100))}
		return CreationEvent{FileKey: key, ContentSeed: seed, RemoveWhen: removeWhen}
	}
	first, second, reverted := newFile("a", 1, ""), newFile("a", 2, ""), newFile("a", 1, "")
	second.Version, reverted.Version = 1, 2
	watched, moved, kept := newFile("w", 3, RemoveDelivered), newFile("m", 4, RemoveAccepted), newFile("k", 5, RemoveNever)
	kept.IsWrittenInPlace = true
	prefix, wrongPrefix := kept, kept
	prefix.SizeBytes, prefix.SHA256 = 40, workload.ComputeSHA256(workload.GenerateContent(kept.ContentSeed, 100)[:40])
	wrongPrefix.SizeBytes = 40

	newLine := func(file CreationEvent, id, state string, holders ...Holder) FileLine {
		return FileLine{
			ID: id, Station: file.Station, Path: file.Path, ModifiedAt: time.Unix(0, file.ModTimeNanos), SizeBytes: file.SizeBytes,
			SHA256: file.SHA256, State: state, RequiredPieces: 2, Holders: holders,
		}
	}
	newSend := func(file CreationEvent, id string) SendEvent {
		return SendEvent{late, SendOptions{LossTolerance: 1}, []CreationEvent{file}, []FileLine{newLine(file, id, StateAccepted)}, 0}
	}
	newRefusal := func(exitCode int) Event {
		return SendEvent{Files: []CreationEvent{first}, Lines: []FileLine{newLine(first, "", StateRefused)}, ExitCode: exitCode}
	}
	newAppearance := func(file CreationEvent, inVersions bool, inode uint64) Event {
		return AppearanceEvent{file.FileKey, inVersions, inode}
	}
	newHook := func(file CreationEvent) Event {
		return HookEvent{Station: file.Station, Path: file.Path, StatedSHA256: file.SHA256, ActualSHA256: file.SHA256}
	}
	newDelivery := func(file CreationEvent) Event { return eventList{newAppearance(file, false, 1), newHook(file)} }
	listStation := func(lines ...FileLine) Event {
		return ListingEvent{StartIndex: late, Node: "north", Role: RoleStation, Lines: lines, ExposedFiles: len(lines)}
	}
	listRelay := func(name string, indexes ...int) Event {
		return ListingEvent{Node: name, Role: RoleRelay, Lines: []FileLine{{ID: "1", State: StateAccepted, RequiredPieces: 2, PieceIndexes: indexes}}}
	}
	newFault := func(name string, kind FaultKind) Event { return FaultEvent{Node: name, Kind: kind, FlippedBytes: 1} }
	accepted, delivered, wiped := newSend(first, "1"), newDelivery(first), newFault("north", FaultWipe)
	beyondParity := FaultEvent{Node: "north", Kind: FaultCorrupt, ExceedsParity: true}
	indexDamage, unreadable := newFault("north", FaultIndexDamage), ListingEvent{StartIndex: late, Node: "north", Role: RoleStation, WarningCodes: []string{"spool_unreadable"}}
	protected := listStation(newLine(first, "1", StateProtected, Holder{"r1", 2}, Holder{"r2", 2}))
	secondAccepted, secondProtected := newSend(second, "2"), listStation(newLine(second, "2", StateProtected, Holder{"r1", 2}, Holder{"r2", 2}))
	raised := newSend(first, "2")
	raised.LossTolerance = 2
	listBase := func(line FileLine) Event {
		return ListingEvent{Node: RoleBase, Role: RoleBase, Lines: []FileLine{line}}
	}
	restored, setBack := newFault(RoleBase, FaultRestore), FaultEvent{Node: "north", Kind: FaultClockSkew, ClockStep: -time.Hour}
	heldBack, acked := listBase(newLine(first, "1", StateAccepted)), listBase(newLine(first, "1", StateDelivered))
	unfinishedLine := newLine(first, "2", StateAccepted)
	unfinishedLine.Unfinished = true
	bothHeldBack := ListingEvent{Node: RoleBase, Role: RoleBase, Lines: []FileLine{newLine(first, "1", StateAccepted), unfinishedLine}}
	bothConfirmed := eventList{accepted, raised, delivered, delivered, restored, bothHeldBack, ConfirmationEvent{}}
	awaitsConfirmation := ListingEvent{Node: RoleBase, Role: RoleBase, WarningCodes: []string{"version_unconfirmed"}}
	acceptsVersions, forgottenSuccessor := ConfirmationEvent{AcceptsVersions: true}, eventList{accepted, second, secondAccepted, newDelivery(second), restored}
	writtenAfterLoss := eventList{newFault(RoleBase, FaultDiskLoss), newAppearance(first, false, 8), newHook(first), RecoveryEvent{IsFinished: true}}
	hookWithoutFile, stationGone := HookEvent{Station: "north", Path: first.Path, StatedSHA256: first.SHA256}, newFault("north", FaultAbandon)
	backlogLost := eventList{accepted, newAppearance(first, false, 7), newFault(RoleBase, FaultDiskLoss), hookWithoutFile}
	recovered, hadSpace := RecoveryEvent{[]string{"1"}, true, 0}, ListingEvent{Node: "north", Role: RoleStation, QuotaBytes: LargeQuotaBytes}
	lateUpload := HookEvent{Station: "north", Path: "1_a", StatedSHA256: first.SHA256, ActualSHA256: first.SHA256}
	revertAcked := eventList{reverted, newSend(reverted, "3"), listBase(newLine(reverted, "3", StateDelivered))}
	requested := eventList{ResendEvent{kept.FileKey, false}, ResendEvent{kept.FileKey, true}}
	baseWiped := newFault(RoleBase, FaultWipe)
	newWaitingLine := func(file CreationEvent) FileLine {
		line := newLine(file, "1", StateAccepted)
		line.PieceIndexes, line.ReasonCode = []int{0, 1}, "awaits_content"
		return line
	}
	newPush := func(name string) Event {
		return eventList{PushEvent{name, RoleStation, name, 0, false, false}, PushEvent{name, RoleStation, name, 0, false, true}}
	}
	newArrival := func(name, pushName string) Event { return InboxEvent{"north", RoleStation, name, pushName} }
	newVerification := func(result, expected string, exitCode int) Event {
		return VerificationEvent{map[string]string{"a": result}, map[string]string{"a": expected}, exitCode}
	}

	abandoned, truncated := prefix, kept
	abandoned.Path = "9f3a11c2-3fa9c01b22-1073741824-_k"
	truncated.Version, truncated.ContentSeed, truncated.SizeBytes, truncated.SHA256 = 1, 6, 0, workload.ComputeSHA256(nil)
	abandonment := eventList{kept, PrefixEvent{prefix.FileKey}, newFault("north", FaultAbandon)}
	filedAway := newAppearance(abandoned, true, 2)
	listChain := func(version FileLine) Event {
		return eventList{ListingEvent{Node: "north", Role: RoleStation, Lines: []FileLine{version}, Parts: []FileLine{{ID: "part"}}}, ChainEvent{"north", version.ID}}
	}
	settingPushed := eventList{PushEvent{"p", RoleStation, "p", 7, false, false}, PushEvent{"p", RoleStation, "p", 7, false, true}}
	inquired := listStation(newLine(first, "1", StateReconciling))
	inquiredWithSpace := ListingEvent{StartIndex: late, Node: "north", Role: RoleStation, QuotaBytes: LargeQuotaBytes, Lines: []FileLine{newLine(kept, "1", StateReconciling)}}
	pieceDropped := eventList{listRelay("r1", 0), listRelay("r1")}
	secondWithoutHook := eventList{accepted, second, secondAccepted, newAppearance(second, false, 1)}
	flipPush := func(node string) Event {
		return FaultEvent{Node: node, Kind: FaultCorrupt, FlippedPaths: []string{"/node/store/push/packs/1.pack"}}
	}
	baseFull := newFault(RoleBase, FaultDiskFull)
	ackReturned := listBase(FileLine{ID: "1", State: StateDelivered})
	northRestored := newFault("north", FaultRestore)
	bothPushed := []Event{listStation(), newPush("p"), newPush("q"), newArrival("p", "p"), newArrival("q", "q"), newArrival(LatestPushName, "q")}

	const bundleID, laterBundleID, improvementID = "1-2-1342177280", "1-2-1342177281", "1-2-1207959552"
	listMember := func(bundleID, replacementID string) Event {
		line := newLine(first, "1", StateAccepted)
		line.BundleID, line.ReplacementID, line.RequiredPieces = bundleID, replacementID, 2
		return listStation(line)
	}
	listCarrier := func(id string, indexes ...int) Event {
		return ListingEvent{Node: "r1", Role: RoleRelay, Lines: []FileLine{{ID: id, State: StateAccepted, RequiredPieces: 2, PieceIndexes: indexes}}}
	}
	offered, replaced := BundleEvent{bundleID, []string{"1"}}, BundleEvent{laterBundleID, []string{"1"}}
	bundled, released := eventList{accepted, listMember(bundleID, ""), listCarrier(bundleID, 0)}, eventList{listStation(), listRelay("r1")}
	bundleGivenUp := eventList{ExpiryEvent{IDs: []string{bundleID}, AreLost: true}, released}

	// The event of forgottenEdit is at index 4, after the snapshot that editForgotten restores.
	original, edited, restoredOriginal := newFile("r", 7, RemoveNever), newFile("r", 8, RemoveNever), newFile("r", 7, RemoveNever)
	edited.Version, restoredOriginal.Version = 1, 2
	forgottenEdit, editForgotten := eventList{edited, newDelivery(edited)}, FaultEvent{Node: RoleBase, Kind: FaultRestore, SnapshotIndex: 3}
	editRecorded := listBase(newLine(edited, "2", StateDelivered))

	hasFailed := map[Rule]bool{}
	for name, test := range map[string]struct {
		events        []Event // after the creation of first
		expectedRules []Rule
	}{
		"delivered once":                   {[]Event{accepted, listRelay("r1", 0, 1), delivered, listRelay("r1"), listStation()}, nil},
		"never delivered":                  {[]Event{accepted}, []Rule{ruleDelivery}},
		"acked before it appears":          {[]Event{accepted, listStation(newLine(first, "1", StateDelivered)), delivered}, []Rule{ruleAck, ruleSource}},
		"ack never returns":                {[]Event{accepted, delivered, listStation(newLine(first, "1", StateAccepted))}, []Rule{ruleRelease}},
		"delivered twice":                  {[]Event{accepted, delivered, delivered}, []Rule{ruleOnce}},
		"wrong content":                    {[]Event{accepted, newAppearance(second, false, 1), delivered}, []Rule{ruleIntact}},
		"ID reused":                        {[]Event{accepted, delivered, second, newSend(second, "1"), newDelivery(second)}, []Rule{ruleIdentity}},
		"retry creates an ID":              {[]Event{accepted, newSend(first, "2"), delivered}, []Rule{ruleRepeat}},
		"retry after a wipe creates an ID": {[]Event{accepted, wiped, newSend(first, "2"), delivered}, nil},
		"refused":                          {[]Event{newRefusal(ExitQuotaFull)}, nil},
		"refused with exit code 0":         {[]Event{newRefusal(0)}, []Rule{ruleRefusal}},
		"refused but delivered":            {[]Event{newRefusal(ExitQuotaFull), delivered}, []Rule{ruleRefusal}},
		"quota exceeded":                   {[]Event{ListingEvent{UsedBytes: 2, QuotaBytes: 1}}, []Rule{ruleQuota}},

		"crash drops the source":           {[]Event{accepted, newFault("north", FaultCrash), listStation(), delivered}, []Rule{ruleSource}},
		"one flipped byte is not healed":   {[]Event{accepted, newFault("north", FaultCorrupt), listStation(newLine(first, "1", StateSourceLost)), delivered}, []Rule{ruleSource}},
		"rollback drops an earlier source": {[]Event{accepted, FaultEvent{Node: "north", Kind: FaultRollback, SnapshotIndex: 2}, listStation(), delivered}, []Rule{ruleSource}},
		"relay swaps a piece":              {[]Event{accepted, listRelay("r1", 0), listRelay("r1", 1), delivered}, []Rule{rulePiece}},
		"a flipped byte costs one piece":   {[]Event{accepted, listRelay("r1", 0, 1), newFault("r1", FaultCorrupt), listRelay("r1", 1), delivered}, nil},
		"a flipped byte costs two pieces":  {[]Event{accepted, listRelay("r1", 0, 1), newFault("r1", FaultCorrupt), listRelay("r1"), delivered}, []Rule{rulePiece}},
		"expiry releases everything":       {[]Event{accepted, listRelay("r1", 0), ExpiryEvent{IDs: []string{"1"}}, listStation(), listRelay("r1")}, nil},

		"cleanup excuses no loss":          {[]Event{accepted, protected, wiped, ExpiryEvent{[]string{"1"}, true}}, []Rule{ruleSurvival}},
		"spool and index both lose a name": {[]Event{accepted, beyondParity, indexDamage, unreadable}, nil},
		"a name is lost without a warning": {[]Event{accepted, beyondParity, indexDamage, listStation(), delivered}, []Rule{ruleSource}},
		"the index alone loses a name":     {[]Event{accepted, indexDamage, unreadable, delivered}, []Rule{ruleSource}},
		"the spool alone loses a name":     {[]Event{accepted, beyondParity, unreadable, delivered}, []Rule{ruleSource}},

		"wipe leaves one distinct piece":       {[]Event{accepted, wiped, listRelay("r1", 0), listRelay("r2", 0)}, nil},
		"an ordinary file cannot lack a basis": {[]Event{accepted, wiped, listBase(newWaitingLine(first))}, []Rule{ruleRelease, ruleDelivery}},
		"wipe leaves only a reference":         {[]Event{moved, listStation(newLine(moved, "1", StateAccepted)), RemovalEvent{moved.FileKey, false}, wiped, listBase(newWaitingLine(moved))}, nil},
		"wipe leaves k distinct pieces":        {[]Event{accepted, wiped, listRelay("r1", 0), listRelay("r2", 1)}, []Rule{ruleRelease, ruleDelivery}},
		"protected, losses within":             {[]Event{accepted, protected, wiped, newFault("r1", FaultDestroy)}, []Rule{ruleSurvival}},
		"protected, losses above tolerance":    {[]Event{accepted, protected, wiped, newFault("r1", FaultDestroy), newFault("r2", FaultWipe)}, nil},

		// The fault on r1 precedes the creation of second, whose loss tolerance is 1.
		"earlier theft, losses within tolerance": {[]Event{newFault("r1", FaultTheft), second, secondAccepted, secondProtected, wiped}, []Rule{ruleSurvival}},
		"earlier theft, losses above tolerance":  {[]Event{newFault("r1", FaultTheft), second, secondAccepted, secondProtected, wiped, newFault("r2", FaultDestroy)}, nil},
		"earlier wipe is not a loss":             {[]Event{newFault("r1", FaultWipe), second, secondAccepted, secondProtected, wiped, newFault("r2", FaultDestroy)}, []Rule{ruleSurvival}},

		"older version takes the path":                   {[]Event{accepted, second, newSend(second, "2"), newDelivery(second), delivered}, []Rule{ruleOrder, ruleNewest}},
		"newest version is filed away":                   {[]Event{accepted, newAppearance(first, true, 1), newHook(first)}, []Rule{ruleNewest}},
		"superseded version is linked":                   {[]Event{accepted, second, delivered, newAppearance(first, true, 1)}, nil},
		"superseded version is copied":                   {[]Event{accepted, second, delivered, newAppearance(first, true, 2)}, []Rule{ruleOnce}},
		"requested repeat precedes the command's result": {[]Event{accepted, second, delivered, ResendEvent{FileKey: second.FileKey}, delivered, EarlierResendEvent{second.FileKey}}, nil},
		"repeat precedes the command":                    {[]Event{accepted, second, delivered, delivered, ResendEvent{FileKey: second.FileKey}, EarlierResendEvent{second.FileKey}}, []Rule{ruleOnce}},
		"watched file is never taken":                    {[]Event{watched}, []Rule{ruleDelivery}},
		"watched file removed early":                     {[]Event{watched, RemovalEvent{watched.FileKey, false}, newDelivery(watched)}, []Rule{ruleRemoval}},

		"watched file removed while open":       {[]Event{watched, newDelivery(watched), RemovalEvent{watched.FileKey, true}}, []Rule{ruleRemoval}},
		"watched file is never removed":         {[]Event{watched, newDelivery(watched)}, []Rule{ruleRelease}},
		"removed on acceptance and delivered":   {[]Event{moved, RemovalEvent{moved.FileKey, false}, newDelivery(moved)}, nil},
		"removed without acceptance":            {[]Event{moved, RemovalEvent{moved.FileKey, false}}, []Rule{ruleDelivery}},
		"prefix, then the whole file":           {[]Event{kept, newDelivery(prefix), newDelivery(kept)}, nil},
		"whole file, then a prefix":             {[]Event{kept, newDelivery(kept), newDelivery(prefix)}, []Rule{ruleOrder, ruleNewest}},
		"growing/ has a prefix":                 {[]Event{kept, PrefixEvent{prefix.FileKey}, newDelivery(kept)}, nil},
		"growing/ has other content":            {[]Event{kept, PrefixEvent{wrongPrefix.FileKey}, newDelivery(kept)}, []Rule{rulePrefix}},
		"acked prefix is within the whole file": {[]Event{kept, newHook(prefix), newDelivery(kept), listBase(newLine(prefix, "1", StateDelivered))}, nil},
		"acked file is not within its prefix":   {[]Event{kept, newDelivery(prefix), listBase(newLine(kept, "1", StateDelivered)), newDelivery(kept)}, []Rule{ruleAck}},
		"only a prefix":                         {[]Event{kept, newDelivery(prefix)}, []Rule{ruleDelivery}},
		"prefix with other content":             {[]Event{kept, newDelivery(wrongPrefix), newDelivery(kept)}, []Rule{ruleIntact}},

		"higher tolerance creates an ID":          {[]Event{accepted, raised, delivered}, nil},
		"reverted version takes the path":         {[]Event{accepted, delivered, second, secondAccepted, newDelivery(second), revertAcked, delivered}, nil},
		"reverted version is discarded":           {[]Event{accepted, delivered, second, secondAccepted, newDelivery(second), revertAcked}, []Rule{ruleNewest}},
		"two wipes alone excuse no order":         {[]Event{accepted, wiped, wiped, second, secondAccepted, newDelivery(second), delivered}, []Rule{ruleOrder, ruleNewest}},
		"one wipe and a clock that was set back":  {[]Event{accepted, wiped, setBack, second, secondAccepted, newDelivery(second), delivered}, []Rule{ruleOrder, ruleNewest}},
		"two wipes and a clock that was set back": {[]Event{accepted, wiped, wiped, setBack, second, secondAccepted, newDelivery(second), delivered}, nil},

		"restored base repeats a file":                                {[]Event{accepted, delivered, restored, delivered}, []Rule{ruleOnce}},
		"confirmed base repeats a file without an ack":                {[]Event{accepted, delivered, restored, heldBack, ConfirmationEvent{}, delivered}, nil},
		"confirmed base repeats an unfinished and a finished version": {[]Event{bothConfirmed, delivered, delivered}, nil},
		"confirmed base repeats one of them twice":                    {[]Event{bothConfirmed, delivered, delivered, delivered}, []Rule{ruleOnce}},
		"resend of a lost file in versions/":                          {[]Event{accepted, newAppearance(first, true, 7), awaitsConfirmation, writtenAfterLoss}, []Rule{ruleOnce}},
		"resend of a lost file that had its path":                     {[]Event{accepted, delivered, awaitsConfirmation, writtenAfterLoss}, []Rule{ruleOnce}},
		"intact station needs no acceptance of versions":              {[]Event{accepted, delivered, restored, acked, acceptsVersions}, []Rule{ruleRecovery}},
		"accepted version replaces one that both ends have lost":      {[]Event{forgottenSuccessor, wiped, acceptsVersions, delivered}, nil},
		"older version replaces it without an acceptance":             {[]Event{forgottenSuccessor, wiped, ConfirmationEvent{}, delivered}, []Rule{ruleOrder, ruleNewest}},
		"confirmed base repeats a file with an ack":                   {[]Event{accepted, delivered, restored, acked, ConfirmationEvent{}, delivered}, []Rule{ruleOnce}},

		"hook never runs":                 {[]Event{accepted, newAppearance(first, false, 1)}, []Rule{ruleHookRuns, ruleHookRuns}},
		"hook ends with an older version": {[]Event{accepted, delivered, second, secondAccepted, newDelivery(second), newHook(first)}, []Rule{ruleHookRuns}},
		"hook reads another version":      {[]Event{accepted, delivered, HookEvent{Station: "north", Path: "a", StatedSHA256: first.SHA256, ActualSHA256: second.SHA256}}, []Rule{ruleHookHash}},
		"request is ignored":              {[]Event{kept, newDelivery(kept), requested}, []Rule{ruleResend}},
		"request is lost with the base":   {[]Event{kept, newDelivery(kept), requested, baseWiped}, nil},
		"request on a relay is lost":      {[]Event{kept, newDelivery(kept), requested, ContactDoneEvent{4, "r1"}, baseWiped}, []Rule{ruleResend}},
		"request is served":               {[]Event{kept, newDelivery(kept), requested, newDelivery(kept)}, nil},
		"request is served twice":         {[]Event{kept, newDelivery(kept), requested, newDelivery(kept), newDelivery(kept)}, []Rule{ruleOnce}},

		"protected by too few holders":           {[]Event{accepted, listStation(newLine(first, "1", StateProtected, Holder{"r1", 4})), delivered, listStation()}, []Rule{ruleProtection}},
		"protected by a wiped holder":            {[]Event{accepted, protected, listRelay("r1", 0, 1), newFault("r2", FaultWipe), AuditEvent{}, delivered, listStation(), listRelay("r1")}, nil},
		"a wiped holder excuses no other":        {[]Event{accepted, protected, listRelay("r1", 0), newFault("r2", FaultWipe), AuditEvent{}, delivered, listStation(), listRelay("r1")}, []Rule{ruleProtection}},
		"protected by a piece that no relay has": {[]Event{accepted, protected, listRelay("r1", 0, 1), listRelay("r2", 2), AuditEvent{}, delivered, listStation(), listRelay("r1"), listRelay("r2")}, []Rule{ruleProtection}},
		"wait succeeds early":                    {[]Event{accepted, WaitEvent{StartIndex: late, Station: "north"}, delivered}, []Rule{ruleWait}},
		"wait succeeds at an emptied station":    {[]Event{WaitEvent{Station: "north", IsIsolated: true}}, []Rule{ruleWait}},
		"wait never succeeds":                    {[]Event{WaitEvent{Station: "north", ExitCode: ExitFailure, IsFinal: true}}, []Rule{ruleWait}},
		"done without the ack":                   {[]Event{accepted, listRelay("r1", 0), delivered, acked, ContactDoneEvent{late, "r1"}, listRelay("r1", 0), listRelay("r1")}, []Rule{ruleDone}},
		"status hides a file":                    {[]Event{ListingEvent{Role: RoleStation, ListedCounts: FileCounts{PendingFiles: 1}}}, []Rule{ruleStatus}},
		"verify misses a change":                 {[]Event{newVerification(ResultIntact, ResultChanged, ExitFailure)}, []Rule{ruleVerify}},
		"verify succeeds despite a change":       {[]Event{newVerification(ResultChanged, ResultChanged, 0)}, []Rule{ruleVerify}},

		"push arrives":                  {[]Event{listStation(), newPush("p"), newArrival("p", "p"), newArrival(LatestPushName, "p")}, nil},
		"push is lost with the base":    {[]Event{listStation(), newPush("p"), ContactDoneEvent{2, "r1"}, baseWiped, ContactDoneEvent{5, "r1"}}, nil},
		"push on a relay is lost":       {[]Event{listStation(), newPush("p"), ContactDoneEvent{3, "r1"}, baseWiped}, []Rule{rulePushArrives}},
		"push is lost with its relay":   {[]Event{listStation(), newPush("p"), ContactDoneEvent{3, "r1"}, baseWiped, newFault("r1", FaultWipe)}, nil},
		"push never arrives":            {[]Event{listStation(), newPush("p")}, []Rule{rulePushArrives}},
		"push is repeated after a wipe": {[]Event{newPush("p"), newArrival("p", "p"), wiped, newArrival("p", "p")}, []Rule{rulePushOnce}},
		"push is rolled back":           {[]Event{newPush("p"), newPush("q"), newArrival(LatestPushName, "q"), newArrival(LatestPushName, "p")}, []Rule{rulePushOnce}},

		"restored node ends with an older push": {append(slices.Clip(bothPushed), northRestored, newArrival(LatestPushName, "p")), []Rule{rulePushNewest}},
		"restored node catches up":              {append(slices.Clip(bothPushed), northRestored, newArrival(LatestPushName, "p"), newArrival(LatestPushName, "q")), nil},
		"setting is applied":                    {[]Event{listStation(), settingPushed, SettingEvent{"north", 7}}, nil},
		"restore takes a setting back":          {[]Event{listStation(), settingPushed, SettingEvent{"north", 7}, northRestored, SettingEvent{"north", 1}}, []Rule{rulePushNewest}},

		"acked bytes vanish with the station":    {[]Event{abandonment}, []Rule{ruleAckedBytes}},
		"acked bytes vanish in a truncation":     {[]Event{kept, PrefixEvent{prefix.FileKey}, truncated, newDelivery(truncated)}, []Rule{ruleAckedBytes}},
		"abandoned file is filed away":           {[]Event{abandonment, filedAway, newHook(abandoned)}, nil},
		"abandoned file runs no hook":            {[]Event{abandonment, filedAway}, []Rule{ruleAckedBytes}},
		"abandoned file is announced as current": {[]Event{abandonment, filedAway, HookEvent{"north", abandoned.Path, prefix.SHA256, "", abandoned.Path, true, false}}, []Rule{ruleAckedBytes}},
		"replaced ID ends as expired":            {[]Event{accepted, delivered, listStation(newLine(first, "1", StateExpired))}, []Rule{ruleOutcome}},
		"lost file was not exposed":              {[]Event{accepted, ListingEvent{StartIndex: late, Node: "north", Role: RoleStation, Lines: []FileLine{newLine(first, "1", StateAccepted)}}, wiped}, []Rule{ruleExposure}},
		"a part is listed":                       {[]Event{listBase(FileLine{ID: abandoned.Path})}, []Rule{ruleRows}},
		"a version has two rows":                 {[]Event{accepted, listStation(newLine(first, "1", StateAccepted), newLine(first, "2", StateAccepted)), delivered, listStation()}, []Rule{ruleRows}},

		"restored base gives the path to an older version": {[]Event{accepted, second, secondAccepted, newDelivery(second), restored, delivered}, []Rule{ruleOrder, ruleNewest}},
		"restored base drops a reverted version":           {[]Event{accepted, delivered, second, secondAccepted, newDelivery(second), restored, revertAcked}, []Rule{ruleNewest}},
		"no hook for a file that is known only by its ID":  {[]Event{accepted, newAppearance(first, false, 1), restored, stationGone}, nil},
		"no hook for a file whose station has the row":     {[]Event{accepted, newAppearance(first, false, 1), restored}, []Rule{ruleHookRuns, ruleHookRuns}},
		"no hook for a forgotten file that is recorded":    {[]Event{accepted, newAppearance(first, false, 1), restored, acked}, []Rule{ruleHookRuns, ruleHookRuns}},

		"both ends forget the version before a revert": {[]Event{original, newDelivery(original), forgottenEdit, restoredOriginal, editForgotten, wiped}, nil},
		"only the base forgets that version":           {[]Event{original, newDelivery(original), forgottenEdit, restoredOriginal, editForgotten}, []Rule{ruleNewest}},
		"only the station forgets that version":        {[]Event{original, newDelivery(original), forgottenEdit, restoredOriginal, wiped}, []Rule{ruleNewest}},
		"the new store has seen the revert":            {[]Event{original, newDelivery(original), forgottenEdit, editForgotten, wiped, restoredOriginal}, []Rule{ruleNewest}},
		"the base regains the row of that version":     {[]Event{original, newDelivery(original), forgottenEdit, restoredOriginal, editForgotten, wiped, editRecorded}, []Rule{ruleNewest}},
		"the base has no delivery to repeat":           {[]Event{original, newDelivery(original), forgottenEdit, restoredOriginal, restored, wiped}, []Rule{ruleNewest}},

		"lost backlog returns":              {[]Event{backlogLost, recovered, delivered}, nil},
		"answer precedes end of recover":    {[]Event{backlogLost, delivered, RecoveryEvent{[]string{"1"}, true, 2}}, nil},
		"repeat precedes the request":       {[]Event{backlogLost, delivered, RecoveryEvent{[]string{"1"}, true, 3}}, []Rule{ruleOnce}},
		"lost backlog stays away":           {[]Event{backlogLost, recovered}, []Rule{ruleSecondCopy, ruleRemoteNewest}},
		"lost backlog returns as late":      {[]Event{backlogLost, recovered, lateUpload}, []Rule{ruleRemoteNewest}},
		"full station has dropped its copy": {[]Event{backlogLost, CopyDropEvent{"1"}, recovered}, nil},
		"empty station drops its copy":      {[]Event{backlogLost, hadSpace, CopyDropEvent{"1"}, recovered}, []Rule{ruleSource}},
		"recover never finishes":            {[]Event{backlogLost, RecoveryEvent{RequestedIDs: []string{"1"}}, delivered}, []Rule{ruleRecovery}},
		"base hides that it has no hook":    {[]Event{accepted, newAppearance(first, false, 1), acked, HookAbsenceEvent{}, newHook(first)}, []Rule{ruleHookWarning}},
		"new node lacks an earlier setting": {[]Event{settingPushed, listStation()}, []Rule{ruleConvergence}},
		"base shows outdated settings":      {[]Event{ReadbackEvent{Node: "north"}}, []Rule{ruleReadback}},

		"outdated inquiry loses a piece":     {[]Event{inquired, second, pieceDropped}, nil},
		"accepted inquiry loses a piece":     {[]Event{inquired, accepted, second, pieceDropped, delivered}, []Rule{rulePiece}},
		"inquiry for a revert loses a piece": {[]Event{second, reverted, inquired, pieceDropped}, []Rule{rulePiece}},
		"unreplaced inquiry loses a piece":   {[]Event{kept, pieceDropped, inquiredWithSpace, newDelivery(kept)}, []Rule{rulePiece}},

		"forgotten delivery into versions/ excuses no other hook": {[]Event{secondWithoutHook, newAppearance(first, true, 2), FaultEvent{Node: RoleBase, Kind: FaultRestore, SnapshotIndex: 2}, stationGone}, []Rule{ruleHookRuns, ruleHookRuns}},

		"second restore loses the returned ack": {[]Event{accepted, newAppearance(first, false, 1), restored, ackReturned, FaultEvent{Node: RoleBase, Kind: FaultRestore, SnapshotIndex: 4}, stationGone}, nil},
		"second restore loses the imported row": {[]Event{accepted, newAppearance(first, false, 1), restored, acked, FaultEvent{Node: RoleBase, Kind: FaultRestore, SnapshotIndex: 4}, stationGone}, nil},
		"second restore keeps the imported row": {[]Event{accepted, newAppearance(first, false, 1), restored, acked, FaultEvent{Node: RoleBase, Kind: FaultRestore, SnapshotIndex: 5}, stationGone}, []Rule{ruleHookRuns, ruleHookRuns}},
		"second restore keeps the returned ack": {[]Event{accepted, newAppearance(first, false, 1), restored, ackReturned, FaultEvent{Node: RoleBase, Kind: FaultRestore, SnapshotIndex: 5}, stationGone}, []Rule{ruleHookRuns}},

		"push is damaged on its relay":        {[]Event{listStation(), newPush("p"), flipPush("r1"), ContactDoneEvent{late, "r1"}, baseWiped}, nil},
		"relay was damaged before the push":   {[]Event{flipPush("r1"), listStation(), newPush("p"), ContactDoneEvent{late, "r1"}, baseWiped}, []Rule{rulePushArrives}},
		"full base cannot repair a push":      {[]Event{listStation(), newPush("p"), flipPush(RoleBase), baseFull, ContactDoneEvent{late, "r1"}, baseWiped}, nil},
		"base with space repairs a push":      {[]Event{listStation(), newPush("p"), flipPush(RoleBase), ContactDoneEvent{late, "r1"}, baseFull, baseWiped}, []Rule{rulePushArrives}},
		"full base hands over an intact push": {[]Event{listStation(), newPush("p"), baseFull, ContactDoneEvent{late, "r1"}, flipPush(RoleBase), baseWiped}, []Rule{rulePushArrives}},

		"increment is not expedited": {[]Event{listChain(FileLine{ID: "1", IsExpedited: true})}, []Rule{ruleChain}},
		"increment is not expired":   {[]Event{listChain(FileLine{ID: "1", State: StateExpired})}, []Rule{ruleChain}},

		"a part every 45 s": {[]Event{ListingEvent{Node: "r1", StatusCounts: FileCounts{PieceCount: 80}}, ParkingEvent{"r1", 1, time.Hour}}, []Rule{rulePartCount}},

		"bundle is freed after its member":  {[]Event{bundled, delivered, listCarrier(bundleID), released}, nil},
		"bundle loses a piece":              {[]Event{bundled, listCarrier(bundleID), delivered, released}, []Rule{rulePiece}},
		"replaced bundle is freed":          {[]Event{bundled, listMember(laterBundleID, ""), listCarrier(laterBundleID, 0), delivered, released}, nil},
		"logged bundle loses a piece":       {[]Event{accepted, offered, listCarrier(bundleID, 0), listRelay("r1"), delivered, released}, []Rule{rulePiece}},
		"retired bundle is dropped unasked": {[]Event{accepted, offered, listCarrier(bundleID, 0), replaced, listRelay("r1"), delivered, released}, []Rule{rulePiece}},
		"expired bundle is freed":           {[]Event{accepted, offered, listCarrier(bundleID, 0), replaced, BundleExpiryEvent{ID: bundleID}, listRelay("r1"), delivered, released}, nil},
		"bundle expires before its successor is protected": {[]Event{accepted, offered, replaced, BundleExpiryEvent{bundleID, true},
			listMember(laterBundleID, ""), listCarrier(laterBundleID, 0), AuditEvent{}, delivered, released}, []Rule{ruleProtection}},
		"a piece of a replaced bundle remains":  {[]Event{accepted, offered, replaced, delivered, acked, listStation(), listCarrier(bundleID, 0)}, []Rule{ruleRelease}},
		"later bundle loses a piece":            {[]Event{bundled, listMember(laterBundleID, ""), listCarrier(laterBundleID, 0), listRelay("r1"), delivered, released}, []Rule{rulePiece}},
		"improved payload loses a piece":        {[]Event{accepted, listMember("", improvementID), listCarrier(improvementID, 0), listRelay("r1"), delivered, released}, []Rule{rulePiece}},
		"done without the ack of the bundle":    {[]Event{bundled, delivered, acked, ContactDoneEvent{late, "r1"}, listCarrier(bundleID, 0), released}, []Rule{ruleDone}},
		"lost store has listed only one member": {[]Event{bundled, wiped, delivered, acked, ContactDoneEvent{late, "r1"}, listCarrier(bundleID, 0), released}, nil},
		"lost store has logged every member":    {[]Event{bundled, offered, wiped, delivered, acked, ContactDoneEvent{late, "r1"}, listCarrier(bundleID, 0), released}, []Rule{ruleDone}},
		"lost store has listed no member":       {[]Event{accepted, listCarrier(bundleID, 0), wiped, delivered, listCarrier(bundleID), bundleGivenUp}, nil},
		"unlisted bundle loses a piece":         {[]Event{accepted, listCarrier(bundleID, 0), wiped, listCarrier(bundleID), delivered, bundleGivenUp}, []Rule{rulePiece}},

		"daemon exits":       {[]Event{FailureEvent{"exit"}}, []Rule{ruleService}},
		"relay knows a path": {[]Event{ListingEvent{Role: RoleRelay, Lines: []FileLine{{ID: "1", Path: "a"}}}}, []Rule{ruleSecrecy}},
		"intrusion succeeds": {[]Event{IntrusionEvent{"connect", 0}}, []Rule{ruleIntrusion}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChecker()
			for _, e := range append([]Event{first}, test.events...) {
				c.applyEvent(e)
			}
			violations := c.computeVerdict().Violations
			var rules []Rule
			for _, found := range violations {
				rules = append(rules, found.Rule)
				hasFailed[found.Rule] = true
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
