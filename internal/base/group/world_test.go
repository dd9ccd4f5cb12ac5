package group_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"courier/internal/base/group"
	"courier/internal/base/group/logfile"
)

// stepsPerTick makes a step 25 ms.
const stepsPerTick = 4

type link struct{ from, to group.MemberID }

type packet struct {
	group.Message
	runCount, arrivalStep int
}

// world is a group with its network and its stations, and checks the promises after every step.
type world struct {
	t                *testing.T
	random           *rand.Rand
	retainedLogBytes uint64
	repairRate       int
	counts           map[string]int
	trace            []string

	step     int
	machines []*machine // by ID, from 1

	packets                   []packet
	isBlocked                 map[link]bool
	newestRunCounts           map[link]int
	lossPercent, maxDelayStep int

	isProducing, isDivergenceExpected bool
	versionCount                      version
	pending                           []version
	// rows is the one history. Every machine must apply a prefix of it.
	rows    []row
	hasRow  map[version]bool
	leaders map[uint64]group.MemberID
	votes   map[ballot]group.MemberID
}

func newWorld(t *testing.T, seed uint64) *world {
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its timeouts from there.
	random := rand.New(rand.NewPCG(seed, 0))
	w := &world{
		t: t, random: random, retainedLogBytes: 300 << random.IntN(10), repairRate: 2 + random.IntN(20), counts: map[string]int{},
		isBlocked: map[link]bool{}, newestRunCounts: map[link]int{}, isProducing: true, hasRow: map[version]bool{}, leaders: map[uint64]group.MemberID{},
		votes: map[ballot]group.MemberID{},
	}
	first := w.addMachine()
	w.requireSuccess(logfile.Create(first.disk.files, logPath, group.NewLog(first.describe(), 0)))
	first.start()
	return w
}

func (w *world) addMachine() *machine {
	m := &machine{world: w, id: group.MemberID(len(w.machines) + 1), disk: newDisk()}
	if leader := w.findLeader(); leader != nil {
		m.peers = []group.MemberID{leader.id}
	}
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) describe() group.Member {
	return group.Member{ID: m.id, Name: fmt.Sprint("member-", m.id), Address: fmt.Sprint("127.0.0.1:", 7420+m.id)}
}

func (w *world) failf(format string, arguments ...any) {
	w.t.Helper()
	for _, m := range w.machines {
		w.t.Logf("member %d: is_running=%t is_destroyed=%t row_count=%d %v", m.id, m.isRunning(), m.isDestroyed, len(m.rows), m.status)
	}
	w.t.Log(strings.Join(w.trace, "; "))
	w.t.Fatalf("step %d: %s", w.step, fmt.Sprintf(format, arguments...))
}

func (w *world) requireSuccess(err error) {
	if err != nil {
		w.t.Helper()
		w.failf("%v", err)
	}
}

func (w *world) sendMessage(message group.Message, runCount int) {
	for isFirst := true; isFirst || w.random.IntN(100) < w.lossPercent; isFirst = false {
		if w.random.IntN(100) >= w.lossPercent && !w.isBlocked[link{message.From, message.To}] {
			w.packets = append(w.packets, packet{message, runCount, w.step + 1 + w.random.IntN(w.maxDelayStep+1)})
		}
	}
}

// findSource returns the machine id if m can fetch from it.
func (w *world) findSource(m *machine, id group.MemberID) *machine {
	if source := w.machines[id-1]; source.isRunning() && !w.isBlocked[link{m.id, id}] && !w.isBlocked[link{id, m.id}] {
		return source
	}
	return nil
}

// findLeader returns the running leader with the highest term.
func (w *world) findLeader() (leader *machine) {
	for _, m := range w.machines {
		if m.isRunning() && m.status.LeadingTerm > 0 && (leader == nil || m.status.LeadingTerm > leader.status.LeadingTerm) {
			leader = m
		}
	}
	return leader
}

func (w *world) runStep() {
	w.step++
	packets := w.packets
	w.packets = nil
	for _, p := range packets {
		m, l := w.machines[p.To-1], link{p.From, p.To}
		if p.arrivalStep > w.step || m.isPaused && w.random.IntN(200) > 0 {
			w.packets = append(w.packets, p)
		} else if m.isRunning() && p.runCount >= w.newestRunCounts[l] {
			w.newestRunCounts[l] = p.runCount
			if err := m.replica.Step(p.Message); w.isDivergenceExpected && errors.Is(err, group.ErrDiverged) {
				m.crash()
			} else {
				w.requireSuccess(err)
			}
		}
	}
	if w.isProducing && len(w.pending) < 20 && w.random.IntN(2*stepsPerTick) == 0 {
		w.versionCount++
		w.pending = append(w.pending, w.versionCount)
	}
	for _, m := range w.machines {
		if !m.isRunning() {
			continue
		}
		w.pending = slices.DeleteFunc(w.pending, func(v version) bool { return w.random.IntN(2) == 0 && m.offerVersion(v) && w.recordAck(v) })
		if w.random.IntN(stepsPerTick) == 0 { // The clocks drift.
			m.runTick()
		} else {
			m.flush()
		}
	}
}

func (w *world) runUntil(description string, timeoutTicks int, isDone func() bool) (tickCount int) {
	w.t.Helper()
	firstStep := w.step
	for ; !isDone(); w.runStep() {
		if w.step-firstStep > timeoutTicks*stepsPerTick {
			w.failf("no %s after %d ticks", description, timeoutTicks)
		}
	}
	return (w.step - firstStep) / stepsPerTick
}

func (w *world) runTicks(count int) {
	for range count * stepsPerTick {
		w.runStep()
	}
}

func (w *world) recordAck(v version) bool {
	if w.counts["acks"]++; !w.hasRow[v] {
		w.failf("version %d is acked, expected its row to be committed", v)
	}
	return true
}

func (w *world) checkRow(m *machine, r row) {
	if number := len(m.rows); number < len(w.rows) && w.rows[number] != r {
		w.failf("member %d applies %+v as row %d, expected %+v", m.id, r, number, w.rows[number])
	} else if number == len(w.rows) {
		if w.hasRow[r.version] {
			w.failf("member %d applies a second row for version %d", m.id, r.version)
		}
		w.rows, w.hasRow[r.version] = append(w.rows, r), true
	}
}

type ballot struct {
	voter group.MemberID
	term  uint64
}

// checkVote ignores a member's vote for itself, which is also how it abstains.
func (w *world) checkVote(m *machine, state group.State) {
	if key := (ballot{m.id, state.Term}); state.Vote != 0 && state.Vote != m.id {
		if earlier := w.votes[key]; earlier != 0 && earlier != state.Vote {
			w.failf("member %d votes for %d and %d in term %d", m.id, earlier, state.Vote, state.Term)
		}
		w.votes[key] = state.Vote
	}
}

func (w *world) checkStatus(m *machine) {
	if term := m.status.LeadingTerm; term != 0 {
		if other, isKnown := w.leaders[term]; isKnown && other != m.id {
			w.failf("members %d and %d lead in term %d", other, m.id, term)
		} else if !isKnown {
			w.counts["leaders"]++
		}
		w.leaders[term] = m.id
	}
	for _, member := range m.status.Members {
		if index := w.machines[member.ID-1].maxCompleteIndex; index < m.status.ReleaseIndex {
			w.failf("member %d releases the content of command %d, but member %d has had only %d", m.id, m.status.ReleaseIndex, member.ID, index)
		}
	}
}

// listMembers returns the machines of the leader's members, or nothing without a leader.
func (w *world) listMembers() (machines []*machine) {
	if leader := w.findLeader(); leader != nil {
		for _, member := range leader.status.Members {
			machines = append(machines, w.machines[member.ID-1])
		}
	}
	return machines
}

// isHealthy reports whether all members vote, and have every row and content up to that of version v.
func (w *world) isHealthy(v version) bool {
	leader, count := w.findLeader(), 1+slices.IndexFunc(w.rows, func(r row) bool { return r.version == v })
	return leader != nil && count > 0 && !slices.ContainsFunc(leader.status.Members, func(member group.MemberStatus) bool {
		m := w.machines[member.ID-1]
		return !member.IsVoter || !member.IsCaughtUp || !m.isRunning() || m.completeCount < count || !m.isVoter()
	})
}

func (m *machine) isVoter() bool {
	return slices.ContainsFunc(m.status.Members, func(member group.MemberStatus) bool { return member.ID == m.id && member.IsVoter && member.IsCaughtUp })
}

// changeMembers repeats the operator's command until the leader lists m, or no longer does.
func (w *world) changeMembers(m *machine, isAdded bool) (isDone bool) {
	leader := w.findLeader()
	if leader == nil {
		return false
	} else if slices.Contains(w.listMembers(), m) == isAdded {
		return true
	}
	if isAdded {
		_ = leader.replica.AddMember(m.describe())
	} else {
		_ = leader.replica.RemoveMember(m.id)
	}
	return false
}

// growGroup adds members to a running base.
func (w *world) growGroup(memberCount int) {
	for len(w.machines) < memberCount {
		m := w.addMachine()
		m.start()
		w.runUntil("new member", 100, func() bool { return w.changeMembers(m, true) })
	}
	for range 2 { // The second version is from after the last promotion.
		v := w.versionCount + 1
		w.runUntil("healthy group", 300, func() bool { return w.isHealthy(v) })
	}
}

// waitForAck returns the ticks until a version from after this call is acked.
func (w *world) waitForAck(timeoutTicks int) int {
	w.t.Helper()
	w.versionCount++
	v := w.versionCount
	w.pending = append(w.pending, v)
	return w.runUntil("ack", timeoutTicks, func() bool { return !slices.Contains(w.pending, v) })
}

func (w *world) isolate(m *machine, isOutgoing, isIncoming bool) {
	for _, other := range w.machines {
		w.isBlocked[link{m.id, other.id}], w.isBlocked[link{other.id, m.id}] = isOutgoing, isIncoming
	}
}

func (w *world) heal() {
	clear(w.isBlocked)
	w.lossPercent, w.maxDelayStep = 0, 0
	for _, m := range w.machines {
		m.isPaused, m.isFull = false, false
		m.start()
	}
}

// requireConvergence checks that every version is acked, and that every member has its row and its content.
func (w *world) requireConvergence() {
	w.t.Helper()
	w.heal()
	w.waitForAck(1000)
	w.isProducing = false
	w.runUntil("convergence", 1000, func() bool { return len(w.pending) == 0 && w.isHealthy(w.rows[len(w.rows)-1].version) })
	if len(w.rows) != int(w.versionCount) {
		w.failf("%d rows, expected one for each of %d versions", len(w.rows), w.versionCount)
	}
}
