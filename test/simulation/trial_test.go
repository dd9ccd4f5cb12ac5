package simulation

import (
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"courier/internal/identity"
	"courier/internal/push/desired"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const day = 24 * time.Hour

// startTime is late enough for a clock that is years behind.
var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// A trial is one seeded history of one fleet. The nodes' goroutines use only the fields of the first group.
type trial struct {
	seed     uint64
	keys     fleetKeys
	features []feature
	trace    *trace
	history  *rules.History
	archive  *archive
	// skippedTime is how far all nodes' clocks have jumped ahead of the bubble's.
	skippedTime    atomic.Int64
	hookFailsUntil atomic.Pointer[time.Time]
	openContacts   sync.WaitGroup
	openLinks      sync.Map // by the names of both nodes

	random           *rand.Rand
	base             *machine
	group            *baseGroup // nil for a single base
	stations, relays []*machine
	clients
}

func newTrial(keys fleetKeys, seed uint64, features []feature) *trial {
	return &trial{
		seed: seed, keys: keys, features: features, random: rand.New(rand.NewPCG(seed, 0)),
		trace: &trace{seed: seed, printedLevel: *traceLevel, digest: xxhash.New()}, history: rules.NewHistory(nil, deniedExemptions...),
	}
}

// runInBubble creates the fleet, runs scenario, and judges the history.
func (t *trial) runInBubble(test *testing.T, scenario func(*trial)) rules.Verdict {
	runtime.GC()
	cryptotest.SetGlobalRandom(test, t.seed)
	synctest.Test(test, func(*testing.T) {
		seedRuntime(t.seed)
		time.Sleep(time.Until(startTime))
		t.trace.startedAt = time.Now()
		t.createFleet()
		scenario(t)
		if t.group != nil {
			t.group.compareMembers()
		}
		t.stopMachines()
		t.openContacts.Wait()
		time.Sleep(time.Minute) // for the timers of stopped nodes
	})
	if t.trace.printedLevel > 0 { // A system call inside the bubble could reorder goroutines.
		fmt.Print(t.trace.events.String())
	}
	return t.history.ComputeVerdict()
}

func (t *trial) createFleet() {
	t.archive = newArchive(t)
	t.desiredPushes = desired.Store{FS: vfs.NewMemory(), Directory: "/"}
	t.base = t.createMachine(t.keys.base)
	for index, self := range t.keys.stations {
		if index == 0 || t.hasFeature(featureTwoStations) {
			t.stations = append(t.stations, t.createMachine(self))
		}
	}
	for _, self := range t.keys.relays[:1+t.random.IntN(len(t.keys.relays))] {
		t.relays = append(t.relays, t.createMachine(self))
	}
	t.writeRoster()
	if t.hasFeature(featureBaseGroup) {
		t.createGroup()
	}
	for _, m := range t.listMachines() {
		m.recordListing()
		m.takeBackup()
	}
}

// writeRoster gives the base every certificate, as "courier init node" does.
func (t *trial) writeRoster() {
	if t.hasFeature(featureNoRoster) {
		return
	}
	var roster []byte
	for _, m := range t.listMachines() {
		roster = append(roster, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: m.DER})...)
	}
	t.base.writeFile(nodeDirectory+"/"+identity.RosterFileName, roster, time.Now())
}

func (t *trial) listMachines() []*machine {
	return slices.Concat([]*machine{t.base}, t.stations, t.relays)
}

func (t *trial) stopMachines() {
	machines := t.listMachines()
	if t.group != nil {
		machines = append(machines, t.group.members...)
	}
	for _, m := range machines {
		m.stopProcess()
	}
}

// A step is something that a client, an instrument or a fault does. It needs feature, unless that is empty.
type step struct {
	weight  int
	feature feature
	run     func()
}

func (t *trial) listSteps() []step {
	onOneOf := func(machines []*machine, action func(*machine)) func() {
		return func() { action(workload.SelectOne(t.random, machines)) }
	}
	all := t.listMachines()
	return []step{
		{24, "", t.startRandomContact},
		{6, "", t.makeRoundTrip},
		{10, "", onOneOf(t.stations, (*machine).sendRandomFiles)},
		{3, "", onOneOf(all, (*machine).recordListing)},
		{1, "", t.auditFleet},
		{1, "", onOneOf(t.stations, func(m *machine) { m.recordWait(rules.WaitEvent{}) })},
		{4, "", onOneOf(all, (*machine).takeBackup)},
		{8, featureWatch, onOneOf(t.stations, (*machine).writeWholeFile)},
		{6, featureGrowth, onOneOf(t.stations, (*machine).toggleGrowth)},
		{5, featureRewrite, onOneOf(t.stations, (*machine).rewriteFile)},
		{20, featureEdits, onOneOf(t.stations, (*machine).sendEdit)},
		{6, featureUplink, t.archive.moveFiles},
		{5, featureRequest, onOneOf(t.stations, (*machine).makeRequest)},
		{3, featurePush, t.makePush},
		{8, featureCrash, onOneOf(all, (*machine).scheduleCrash)},
		{4, featureFullDisk, onOneOf(all, (*machine).fillDisk)},
		{4, featureBitRot, onOneOf(all, (*machine).corruptPayload)},
		{1, featureBitRot, onOneOf(all, (*machine).damageIndex)},
		{3, featureWrongClock, onOneOf(all, (*machine).skewClock)},
		{2, featureHookFailure, t.failHook},
		{2, featureBlackout, t.injectBlackout},
		{3, featureRelayLoss, onOneOf(t.relays, (*machine).loseRandomState)},
		{2, featureStationLoss, onOneOf(t.stations, (*machine).loseRandomState)},
		{2, featureBaseRestore, t.base.loseRandomState},
		{2, featureBaseDiskLoss, t.takeLiveBackup},
		{2, featureBaseDiskLoss, t.loseBaseDisk},
		{3, featureBaseDiskLoss, func() { t.recoverBase(false) }},
		{2, featureHookRemoval, t.toggleHook},
		{2, featureNewRelay, onOneOf(t.relays, (*machine).replaceRelay)},
	}
}

// runRandomHistory runs random steps, and then lets the fleet finish its work without faults.
func (t *trial) runRandomHistory() {
	var choices []func()
	for _, s := range slices.Concat(t.listSteps(), t.listGroupSteps()) {
		if s.feature == "" || t.hasFeature(s.feature) {
			choices = append(choices, slices.Repeat([]func(){s.run}, s.weight)...)
		}
	}
	for _, station := range t.stations {
		if t.hasFeature(featureGrowth) { // A file travels as it grows only after the settle time.
			for range workload.DrawLogUniform(t.random, 6) {
				station.toggleGrowth()
			}
		}
	}
	for index := range *stepCount {
		workload.SelectOne(t.random, choices)()
		// After a short delay, the next step strikes while the nodes still work on this one.
		t.passTime(t.drawDuration(workload.SelectOne(t.random, []time.Duration{50 * time.Millisecond, 4 * time.Second})))
		if index%100 == 99 || t.group != nil && index%10 == 9 { // A group would reach maxHeapBytes.
			t.collectGarbage()
		}
	}
	t.endFaults()
	t.settleFleet()
}

// passTime lets the nodes and the instruments work.
func (t *trial) passTime(duration time.Duration) {
	if time.Sleep(duration); t.group != nil {
		t.group.maintainMembers()
	}
	t.archive.observeGrowingFiles()
	for _, m := range t.listMachines() {
		if m.isFull && time.Now().After(m.fullUntil) {
			m.freeDisk()
		}
		m.appendToGrowingFiles()
	}
}

// skipTime advances every clock at once. Nodes poll every second, so it would be slow to let days pass.
func (t *trial) skipTime(duration time.Duration) {
	t.trace.addEvent("all clocks advance by %s", duration)
	t.skippedTime.Add(int64(duration))
}

// collectGarbage bounds the memory of a long trial, at a moment when no goroutine can be reordered.
func (t *trial) collectGarbage() {
	synctest.Wait()
	runtime.GC()
	seedRuntime(t.random.Uint64())
}

func (t *trial) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + t.random.Int64N(int64(limit)))
}

func (t *trial) drawChance(oneIn int) bool { return t.random.IntN(oneIn) == 0 }

// addLatency delays a write. The stock runtime would stop the time while another goroutine waits for a mutex.
func addLatency(limit time.Duration) {
	if isRuntimeSeeded {
		time.Sleep(rand.N(limit))
	}
}

func (t *trial) recordEvent(event rules.Event) {
	t.trace.addEvent("event %d: %s", t.history.RecordEvent(event), rules.DescribeEvent(event))
}

// requireSuccess records a violation if an operation that no fault excuses has failed.
func (t *trial) requireSuccess(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		t.recordEvent(rules.FailureEvent{Description: err.Error()})
	}
}
