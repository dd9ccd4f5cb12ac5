package group_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"courier/internal/storage/vfs"
)

var (
	firstSeed  = flag.Uint64("seed", 0, "the seed of the first random history")
	trialCount = flag.Uint64("trials", 60, "the number of random histories")
)

const (
	faultTicks = 900
	// maxImageFaultTicks ends the other faults before a member with an old image trusts its disk.
	maxImageFaultTicks = 150
)

// An incident costs one member its disk, or adds one. The next incident waits until the group is healthy again.
type incident struct {
	// steps are the operator's remaining commands. Each is repeated until it returns true.
	steps []func() bool
	// probe is a version from after the last step.
	probe version
	// isPromoted follows the first probe. Earlier content may be on a majority of only the earlier voters.
	isPromoted bool
	// calmStep, unless 0, is the step from which there is no other fault.
	calmStep int
}

func (w *world) pickMachine() *machine {
	if leader := w.findLeader(); leader != nil && w.random.IntN(3) == 0 {
		return leader
	}
	alive := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.isDestroyed })
	return alive[w.random.IntN(len(alive))]
}

func (w *world) injectFault() {
	m := w.pickMachine()
	faults := []struct {
		name   string
		inject func()
	}{
		{"kills", m.crash},
		{"restarts", func() { m.crash(); m.start() }},
		{"pauses", func() { m.isPaused = m.replica != nil }},
		{"full disks", func() { m.isFull = true }},
		{"isolations", func() { w.isolate(m, true, true) }},
		{"one-way isolations", func() { isOutgoing := w.random.IntN(2) == 0; w.isolate(m, isOutgoing, !isOutgoing) }},
		{"cut links", func() { w.isBlocked[link{m.id, w.pickMachine().id}] = true }},
		{"bad networks", func() { w.lossPercent, w.maxDelayStep = w.random.IntN(30), w.random.IntN(15*stepsPerTick) }},
		{"bursts of ticks", func() {
			for count := w.random.IntN(25); count > 0 && m.isRunning(); count-- {
				m.runTick()
			}
		}},
		{"handovers", func() {
			if m.isRunning() {
				m.replica.TransferLeadership()
			}
		}},
		{"power cuts of all", func() {
			for _, m := range w.machines {
				m.crash()
			}
		}},
	}
	fault := faults[w.random.IntN(len(faults))]
	w.counts[fault.name]++
	fault.inject()
}

func (w *world) startIncident() *incident {
	members := w.listMembers()
	if len(members) == 0 {
		return nil
	}
	m, i := members[w.random.IntN(len(members))], &incident{}
	restart := func() bool { m.start(); return m.replica != nil }
	remove := func() bool { return w.changeMembers(m, false) }
	destroy := func() bool { m.crash(); m.isDestroyed = true; return true }
	var added *machine
	add := func() bool {
		if added == nil {
			added = w.addMachine()
			added.start()
		}
		return w.changeMembers(added, true)
	}
	var name string
	switch choice := w.random.IntN(9); {
	case choice == 0 && len(members) < 5, len(members) == 1:
		name, i.steps = "additions", []func() bool{add}
	case choice == 1:
		name, i.steps = "removals", []func() bool{remove, destroy}
	case choice == 2 && len(members) >= 3:
		destroy()
		name, i.steps = "replacements", [][]func() bool{{remove, add}, {add, remove}}[w.random.IntN(2)]
	case choice == 3:
		m.crash()
		content, err := vfs.ReadFile(m.disk.files, logPath)
		w.requireSuccess(err)
		content[w.random.IntN(len(content))] ^= 1
		w.requireSuccess(vfs.WriteFileAtomic(m.disk.files, logPath, content, 0o600))
		name, i.steps = "damaged logs", []func() bool{restart}
	case choice <= 5 || len(m.images) == 0:
		m.crash()
		name, m.disk, i.steps = "wipes", newDisk(), []func() bool{restart}
	default:
		m.crash()
		m.disk, m.isCopy, i.steps = m.images[w.random.IntN(len(m.images))].clone(), choice == 6, []func() bool{restart}
		if name = "restored copies"; !m.isCopy {
			name, i.calmStep = "restored images", w.step+maxImageFaultTicks*stepsPerTick
		}
	}
	w.counts[name]++
	w.trace = append(w.trace, fmt.Sprintf("step %d: %s at member %d of %d", w.step, name, m.id, len(members)))
	return i
}

// advanceIncident returns nil once i is over.
func (w *world) advanceIncident(i *incident) *incident {
	if len(i.steps) > 0 {
		if w.random.IntN(10) == 0 && i.steps[0]() {
			i.steps, i.probe = i.steps[1:], w.versionCount+1
		}
	} else if w.isHealthy(i.probe) {
		if i.isPromoted {
			return nil
		}
		i.isPromoted, i.probe = true, w.versionCount+1
	}
	return i
}

func runRandomHistory(w *world) {
	w.growGroup([]int{1, 2, 3, 3, 3, 3, 5}[w.random.IntN(7)])
	faultPeriod, healPeriod := (5+w.random.IntN(40))*stepsPerTick, (10+w.random.IntN(100))*stepsPerTick
	var current *incident
	for range faultTicks * stepsPerTick {
		isCalm := current != nil && current.calmStep != 0 && w.step > current.calmStep
		if isCalm || w.random.IntN(healPeriod) == 0 {
			w.heal()
		} else if w.random.IntN(faultPeriod) == 0 {
			w.injectFault()
		}
		if m := w.pickMachine(); w.random.IntN(10*stepsPerTick) == 0 {
			m.start()
			// An image from before the first addition is a base of its own.
			if !m.isCopy && len(m.status.Members) > 1 {
				m.images = append(m.images, m.disk.clone())
			}
		}
		if current != nil {
			current = w.advanceIncident(current)
		} else if w.random.IntN(30*stepsPerTick) == 0 {
			current = w.startIncident()
		}
		w.runStep()
	}
	w.heal()
	w.runUntil("end of the incident", 2000, func() bool {
		if current != nil {
			current = w.advanceIncident(current)
		}
		return current == nil && len(w.listMembers()) > 0
	})
	if members := w.listMembers(); len(members) >= 3 {
		// Any one machine may stay dead, also after a power cut of all.
		isPowerCut := w.random.IntN(2) == 0
		for index, deadIndex := 0, w.random.IntN(len(members)); index < len(members); index++ {
			if index == deadIndex || isPowerCut {
				members[index].crash()
			}
			if index != deadIndex {
				members[index].start()
			}
		}
		w.waitForAck(600)
	}
	w.requireConvergence()
}

func TestPromisesHoldInRandomHistories(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*trialCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			w := newWorld(t, seed)
			w.counts = counts
			runRandomHistory(w)
		})
	}
	t.Log(counts)
}
