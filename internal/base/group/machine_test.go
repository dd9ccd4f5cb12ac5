package group_test

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"syscall"

	"courier/internal/base/group"
	"courier/internal/base/group/logfile"
	"courier/internal/storage/vfs"
)

const logPath = "/log"

// A version is a file that a station offers until it is acked. Its number is both its command and its content.
type version uint64

func (v version) encode() []byte { return binary.AppendUvarint(nil, uint64(v)) }

func decodeVersion(data []byte) version {
	number, _ := binary.Uvarint(data)
	return version(number)
}

type row struct {
	index   uint64
	version version
}

// disk is what a machine keeps in a power loss.
type disk struct {
	files *vfs.Memory
	rows  []row
	// contents has the last term in which each stored version was proposed.
	contents map[version]uint64
}

func newDisk() disk { return disk{files: vfs.NewMemory(), contents: map[version]uint64{}} }

func (d disk) clone() disk {
	return disk{d.files.Crash(nil), slices.Clone(d.rows), maps.Clone(d.contents)}
}

func (d disk) hasContent(v version) bool {
	_, isStored := d.contents[v]
	return isStored
}

// machine is the model of a host: it follows the package's contract, and nothing more.
type machine struct {
	*world
	id     group.MemberID
	peers  []group.MemberID
	disk   disk
	images []disk
	// isCopy makes the next start notice that its disk is a copy.
	isCopy, isPaused, isFull, isDestroyed bool
	isIgnoringRequests                    bool
	runCount                              int
	maxCompleteIndex                      uint64

	// A crash loses the remaining fields.
	replica       *group.Replica
	file          *logfile.File
	status        group.Status
	rows, queue   []row // queue waits for the rows that the log has dropped.
	isSource      bool
	hasRow        map[version]bool
	completeCount int
	proposedTerms map[version]uint64
	requests      []group.ContentRequest
	requiredIndex uint64
}

func getLastIndex(rows []row) uint64 {
	if len(rows) == 0 {
		return 0
	}
	return rows[len(rows)-1].index
}

func (m *machine) isRunning() bool { return m.replica != nil && !m.isPaused }

func (m *machine) start() {
	if m.replica != nil || m.isDestroyed {
		return
	}
	file, log, err := logfile.Open(vfs.Inject(m.disk.files, func(op vfs.Op, _ string) error {
		if m.isFull && op.NeedsSpace() {
			return syscall.ENOSPC
		}
		return nil
	}), logPath)
	if err == nil && m.isCopy {
		log.IsStale = true
		err = file.Save(group.LogChange{State: log.State, NeedsSync: true})
	}
	if m.isFull && vfs.IsNoSpace(err) {
		return
	}
	m.requireSuccess(err)
	m.file, m.isCopy, m.runCount = file, false, m.runCount+1
	m.rows, m.hasRow, m.completeCount, m.proposedTerms = nil, map[version]bool{}, 0, map[version]uint64{}
	for _, r := range m.disk.rows {
		m.applyRow(r)
	}
	options := group.Options{ID: m.id, Peers: m.peers, Nonce: m.random.Uint64(), RetainedLogBytes: m.retainedLogBytes}
	m.replica, err = group.NewReplica(options, log, m.getProgress())
	m.requireSuccess(err)
	m.flush()
}

func (m *machine) crash() {
	m.replica, m.status, m.requests, m.requiredIndex, m.isPaused = nil, group.Status{}, nil, 0, false
	m.queue, m.isSource = nil, false
	m.disk.files = m.disk.files.Crash(m.random)
}

func (m *machine) getSavedTerm() uint64 {
	_, log, err := logfile.Open(m.disk.files.Crash(nil), logPath)
	m.requireSuccess(err)
	return log.Term
}

func (m *machine) getProgress() group.Progress {
	for m.completeCount < len(m.rows) && m.disk.hasContent(m.rows[m.completeCount].version) {
		m.completeCount++
	}
	progress := group.Progress{DurableIndex: getLastIndex(m.disk.rows), CompleteIndex: getLastIndex(m.rows[:m.completeCount])}
	m.maxCompleteIndex = max(m.maxCompleteIndex, progress.CompleteIndex)
	return progress
}

func (m *machine) applyRow(r row) {
	if r.index > getLastIndex(m.rows) {
		m.checkRow(m, r)
		m.rows, m.hasRow[r.version] = append(m.rows, r), true
	}
}

func (m *machine) flush() {
	m.replica.ReportProgress(m.getProgress())
	output, err := m.replica.Flush(func(change group.LogChange) error {
		err := m.file.Save(change)
		if err == nil {
			m.checkVote(m, change.State)
		}
		return err
	})
	if m.isFull && vfs.IsNoSpace(err) {
		m.crash()
		return
	}
	m.requireSuccess(err)
	for _, command := range output.Commands {
		m.queue = append(m.queue, row{command.Index, decodeVersion(command.Data)})
	}
	for _, message := range output.Messages {
		m.sendMessage(message, m.runCount)
	}
	for _, request := range output.ContentRequests {
		if !slices.ContainsFunc(m.requests, func(r group.ContentRequest) bool { return r.Term == request.Term && r.Number == request.Number }) {
			m.requests = append(m.requests, request)
		}
	}
	m.requiredIndex = max(m.requiredIndex, output.RequiredIndex)
	earlierTerm := m.status.AppliedTerm
	if m.status = m.replica.GetStatus(); m.hasDroppedRows() {
		for _, r := range m.queue {
			m.applyRow(r)
		}
		m.queue, m.isSource = nil, m.isSource || m.status.Leader != 0 && m.status.HasCurrentCommit
		if m.status.AppliedTerm > earlierTerm {
			maps.DeleteFunc(m.disk.contents, func(v version, term uint64) bool { return !m.hasRow[v] && term < m.status.AppliedTerm })
		}
	} else {
		m.counts["flushes without the state of the log"]++
		m.requiredIndex = max(m.requiredIndex, m.status.DroppedIndex)
	}
	m.checkStatus(m)
}

func (m *machine) hasDroppedRows() bool { return getLastIndex(m.rows) >= m.status.DroppedIndex }

// offerVersion is a relay's contact. It reports whether the machine acks the version.
func (m *machine) offerVersion(v version) (isAcked bool) {
	term := m.status.LeadingTerm
	if term == 0 || m.isFull || !m.hasDroppedRows() {
		return false
	} else if m.hasRow[v] {
		return m.disk.hasContent(v)
	}
	if m.proposedTerms[v] != term {
		m.disk.contents[v] = max(m.disk.contents[v], term)
		if m.replica.Propose(v.encode(), v.encode()) == nil {
			m.proposedTerms[v] = term
		}
	}
	return false
}

// runTick also does some of the host's background work.
func (m *machine) runTick() {
	m.replica.Tick()
	if !m.isFull {
		m.requests = slices.DeleteFunc(m.requests, m.tryRequest)
		m.copyState()
		m.repairContent()
		if m.random.IntN(3) == 0 {
			m.disk.rows = slices.Clip(m.rows)
		}
	}
	m.flush()
}

func (m *machine) tryRequest(request group.ContentRequest) (isDone bool) {
	if m.isIgnoringRequests || m.random.IntN(2) == 0 {
		return false
	}
	if source, v := m.findSource(m, request.From), decodeVersion(request.Description); source != nil && source.disk.hasContent(v) {
		m.disk.contents[v] = max(m.disk.contents[v], request.Term)
		m.replica.ConfirmContent(request)
	}
	return true
}

func (m *machine) copyState() {
	if m.requiredIndex == 0 || m.random.IntN(4) > 0 {
		return
	}
	if source := m.findSource(m, m.machines[m.random.IntN(len(m.machines))].id); source != nil && source.isSource {
		for _, r := range source.rows {
			if r.index <= m.requiredIndex {
				m.applyRow(r)
			}
		}
		m.counts["state copies"]++
	}
	m.requiredIndex = 0
}

func (m *machine) repairContent() {
	if len(m.status.Members) == 0 {
		return
	}
	source, budget := m.findSource(m, m.status.Members[m.random.IntN(len(m.status.Members))].ID), m.repairRate
	for _, r := range m.rows[m.completeCount:] {
		if budget > 0 && source != nil && source.disk.hasContent(r.version) && !m.disk.hasContent(r.version) {
			m.disk.contents[r.version], budget = math.MaxUint64, budget-1
		}
	}
}
