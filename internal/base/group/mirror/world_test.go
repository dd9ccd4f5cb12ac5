package mirror_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"courier/internal/base/group"
	"courier/internal/base/group/mirror"
	"courier/internal/storage/vfs"
)

var layout = mirror.Layout{
	Areas: []mirror.Area{
		{Name: "store", Path: "/store", IsRequired: true, MayHaveOtherData: true},
		{Name: "basis", Path: "/work/basis"},
		{Name: "output", Path: "/work/output", IsContent: true, IsRequired: true, HasStateLinks: true},
		{Name: "versions", Path: "/work/versions", IsContent: true, HasUniqueNames: true},
		{Name: "growing", Path: "/work/growing", IsContent: true, HasStateLinks: true},
	},
	LocalPaths: []string{"/store/local"}, Directory: "/work/group", SetAsideDirectory: "/work/set-aside", IntentPath: "/store/intents",
}

// A world has three mirrors, and a log that commits a command as soon as one follower has its content.
type world struct {
	readDigests func(visit func([32]byte)) error
	t           *testing.T
	machines    []*machine
	leader      *machine
	term        uint64
	fs          *mirror.FS

	mutex sync.Mutex
	log   []group.Command
	// droppedIndex is the last command that the log has dropped.
	droppedIndex uint64
	// isPartitioned keeps the leader's commands from being committed.
	isPartitioned bool
}

type machine struct {
	*world
	id   group.MemberID
	disk *vfs.Memory
	// operationsUntilPowerLoss counts down while it is positive.
	operationsUntilPowerLoss atomic.Int64
	// beforeMutation, unless nil, is read at a start.
	beforeMutation func(r *run, op vfs.Op, path string)
	run            atomic.Pointer[run] // nil while the machine is off
	beforeRequest  func()
	// beforeAccess, unless nil, precedes each operation on the disk.
	beforeAccess atomic.Pointer[func(path string)]
	// isIsolated keeps commands and content from the machine.
	isIsolated atomic.Bool
}

type run struct {
	*mirror.Mirror
	lifetime context.Context
	stop     context.CancelFunc
	isKilled atomic.Bool
	// isSource is set once the directories have had every command in this run.
	isSource atomic.Bool
	// calls is held for reading by everything that uses the mirror.
	calls sync.RWMutex
}

func newDisk(t *testing.T) *vfs.Memory {
	disk := vfs.NewMemory()
	for _, path := range []string{"/store", "/work/output", "/work/staging"} {
		requireSuccess(t, vfs.MkdirAllSynced(disk, path, 0o755))
	}
	return disk
}

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, droppedIndex: mirror.FirstIndex}
	for id := range group.MemberID(3) {
		w.machines = append(w.machines, &machine{world: w, id: id + 1, disk: newDisk(t)})
	}
	w.leader = w.machines[0]
	requireSuccess(t, mirror.Found(w.leader.disk, layout, 0))
	t.Cleanup(func() {
		for _, m := range w.machines {
			m.cutPower(nil)
		}
	})
	for _, m := range w.machines {
		m.start()
	}
	w.waitUntilCurrent(w.machines...)
	w.elect(w.leader)
	return w
}

func (m *machine) start() {
	if m.run.Load() != nil {
		return
	}
	r := &run{}
	r.lifetime, r.stop = context.WithCancel(context.Background())
	remainingCount, beforeMutation := m.operationsUntilPowerLoss.Swap(0), m.beforeMutation
	disk := vfs.Inject(m.disk, func(op vfs.Op, path string) error {
		if beforeAccess := m.beforeAccess.Load(); beforeAccess != nil {
			(*beforeAccess)(path)
		}
		if beforeMutation != nil && op.IsMutation() {
			beforeMutation(r, op, path)
		}
		if runtime.Gosched(); op.IsMutation() && m.operationsUntilPowerLoss.Add(-1) == 0 {
			r.isKilled.Store(true)
			r.stop()
		}
		if r.isKilled.Load() {
			return syscall.ENODEV
		}
		return nil
	})
	var err error
	r.Mirror, err = mirror.Open(mirror.Options{FS: disk, Layout: layout, Peers: m, Logger: slog.New(slog.DiscardHandler), OnProgress: func() {}, ReadDigests: m.readDigests})
	requireSuccess(m.t, err)
	m.operationsUntilPowerLoss.Store(remainingCount)
	m.run.Store(r)
	for _, task := range []func(){func() { r.Run(r.lifetime) }, func() { m.followLog(r) }} {
		r.calls.RLock()
		go func() {
			defer r.calls.RUnlock()
			task()
		}()
	}
}

// cutPower tears the unsynced writes with random, or drops them.
func (m *machine) cutPower(random *rand.Rand) {
	if r := m.run.Swap(nil); r != nil {
		r.isKilled.Store(true)
		r.stop()
		r.calls.Lock()
		_ = r.Close() // The disk is gone.
		m.disk = m.disk.Crash(random)
	}
}

// use reports whether the machine is running, and has then called call.
func (m *machine) use(call func(*run)) bool {
	r := m.run.Load()
	if r == nil || r.isKilled.Load() || !r.calls.TryRLock() {
		return false
	}
	defer r.calls.RUnlock()
	call(r)
	return true
}

func (m *machine) getProgress() (progress mirror.Progress) {
	m.use(func(r *run) { progress = r.GetProgress() })
	return progress
}

func (m *machine) followLog(r *run) {
	for ; r.lifetime.Err() == nil; time.Sleep(time.Millisecond) {
		m.feedLog(r)
	}
}

func (m *machine) feedLog(r *run) {
	completeIndex := r.GetProgress().CompleteIndex
	for _, other := range m.machines {
		completeIndex = min(completeIndex, other.getProgress().CompleteIndex)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isIsolated.Load() {
		return
	}
	if r.Release(completeIndex, m.droppedIndex); r.GetProgress().DurableIndex < m.droppedIndex {
		r.RequestState(m.droppedIndex)
	} else {
		r.Enqueue(m.log[m.droppedIndex-mirror.FirstIndex:])
		r.isSource.CompareAndSwap(false, r.GetProgress().IsCurrent)
	}
}

func (m *machine) ListPeers() (peers []mirror.Peer) {
	for _, other := range m.machines {
		other.use(func(r *run) {
			if progress := r.GetProgress(); other != m {
				peers = append(peers, mirror.Peer{ID: other.id, CompleteIndex: progress.CompleteIndex, IsSource: r.isSource.Load()})
			}
		})
	}
	return peers
}

type pipeBody struct {
	*io.PipeReader
	cancel context.CancelFunc
}

func (b pipeBody) Close() error {
	b.cancel()
	return b.PipeReader.Close()
}

func (m *machine) Request(ctx context.Context, to group.MemberID, request []byte) (io.ReadCloser, error) {
	if m.beforeRequest != nil {
		m.beforeRequest()
	}
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { writer.CloseWithError(syscall.ECONNRESET) })
	go func() {
		var err error = syscall.ECONNREFUSED
		m.machines[to-1].use(func(r *run) {
			defer context.AfterFunc(r.lifetime, cancel)()
			err = r.Serve(ctx, request, writer, func() error { return nil })
		})
		writer.CloseWithError(err)
	}()
	return pipeBody{reader, cancel}, nil
}

// Propose implements [mirror.Group]. It starts a follower if none is running.
func (w *world) Propose(ctx context.Context, command, description []byte, _ bool) error {
	for isConfirmed := false; !isConfirmed; time.Sleep(10 * time.Microsecond) {
		w.mutex.Lock()
		isPartitioned := w.isPartitioned
		w.mutex.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		isConfirmed = !isPartitioned && slices.ContainsFunc(w.listFollowers(), func(m *machine) (hasContent bool) {
			return len(description) == 0 || !m.isIsolated.Load() && m.use(func(r *run) {
				err := r.FetchContent(r.lifetime, description)
				if hasContent = err == nil; errors.Is(err, mirror.ErrDamagedContent) {
					r.ReportDamage(ctx, w.leader.id, description)
				}
			}) && hasContent
		})
	}
	w.mutex.Lock()
	w.log = append(w.log, group.Command{Index: mirror.FirstIndex + 1 + uint64(len(w.log)), Data: command})
	w.mutex.Unlock()
	w.leader.use(w.leader.feedLog)
	return nil
}

func (w *world) GetFreeBytes() int64 { return 1 << 50 }

func (w *world) listFollowers() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == w.leader })
}

func (w *world) getLastIndex() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return mirror.FirstIndex + uint64(len(w.log))
}

func (w *world) waitUntilCurrent(machines ...*machine) {
	w.t.Helper()
	for _, m := range machines {
		waitUntil(w.t, "a member has every command", func() bool {
			progress := m.getProgress()
			return progress.IsCurrent && progress.CompleteIndex == w.getLastIndex()
		})
	}
}

func (w *world) elect(leader *machine) {
	w.waitUntilCurrent(leader)
	w.leader, w.term = leader, w.term+1
	r := leader.run.Load()
	w.fs = r.Lead(r.lifetime, w.term, w)
}

// dropLog drops the commands that the leader has made durable.
func (w *world) dropLog() {
	durableIndex := w.leader.getProgress().DurableIndex
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.droppedIndex = max(w.droppedIndex, durableIndex)
}

// walkFiles visits the regular files below root.
func walkFiles(disk vfs.FS, root string, visit func(path string, info fs.FileInfo)) {
	entries, _ := disk.ReadDir(root)
	for _, entry := range entries {
		if path := root + "/" + entry.Name(); entry.IsDir() {
			walkFiles(disk, path, visit)
		} else if info, err := entry.Info(); err == nil {
			visit(path, info)
		}
	}
}
