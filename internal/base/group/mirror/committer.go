package mirror

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"courier/internal/format/wire"
	"courier/internal/storage/concurrency"
)

const (
	// maxInlineBytes limits a command that has its operations in the log. Submissions share a command up to maxSharedBytes.
	maxInlineBytes = 64 << 10
	maxSharedBytes = 8 << 20
	// operationOverheadBytes exceeds the encoding of an operation without its names and its data.
	operationOverheadBytes = 128
	// maxCommandCount commands are between their proposal and their application.
	maxCommandCount = 4
)

// A submission is operations that are committed together.
type submission struct {
	operations []*operation
	intent     []byte
	// done, unless nil, is closed once the operations are applied and have their refusals, or else once err has the end of the term.
	done     chan struct{}
	refusals []error
	err      error
}

func countBytes(operations []*operation) (sizeBytes int) {
	for _, o := range operations {
		sizeBytes += operationOverheadBytes + len(o.name) + len(o.other) + len(o.data)
	}
	return sizeBytes
}

// committer turns the submissions of a term into commands, in their order.
type committer struct {
	slots concurrency.Semaphore
	// These are closed once the latest command is proposed, and has its results. Only the running goroutine accesses them.
	lastProposed, lastFinished chan struct{}

	mutex sync.Mutex
	queue []*submission
	// isRunning is set while a goroutine takes from queue, or is about to.
	isRunning bool
	// intentBytes is the length of the intents that are still needed.
	intentBytes int64
}

func newCommitter() *committer {
	done := make(chan struct{})
	close(done)
	return &committer{slots: concurrency.NewSemaphore(maxCommandCount), lastProposed: done, lastFinished: done}
}

// enqueue does not wait for s.
func (f *FS) enqueue(s *submission) {
	c := f.committer
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queue = append(c.queue, s); !c.isRunning {
		c.isRunning = true
		f.commits.Go(f.runCommitter)
	}
}

// submit returns once the operations, and all earlier ones, are committed and applied here.
func (f *FS) submit(operations ...*operation) error {
	s := &submission{operations: operations, done: make(chan struct{})}
	f.enqueue(s)
	<-s.done
	return cmp.Or(s.err, errors.Join(s.refusals...))
}

func (f *FS) runCommitter() {
	for c := f.committer; ; {
		c.slots.Acquire()
		batch, intentOffset := f.takeBatch()
		if len(batch) == 0 {
			c.slots.Release()
			return
		}
		id, previousProposed, previousFinished := f.allocateSerial(), c.lastProposed, c.lastFinished
		proposed, finished := make(chan struct{}), make(chan struct{})
		c.lastProposed, c.lastFinished = proposed, finished
		f.commits.Go(func() {
			defer c.slots.Release()
			defer close(finished)
			waitForCommand := f.proposeBatch(id, batch, intentOffset, previousProposed)
			close(proposed)
			refusals, err := waitForCommand()
			<-previousFinished
			f.finishBatch(batch, refusals, err)
		})
	}
}

// finishBatch ends the term after any error, because the callers cannot know what has happened.
func (f *FS) finishBatch(batch []*submission, refusals []error, err error) {
	if err != nil {
		f.endTerm(err)
	}
	for _, s := range batch {
		if count := len(s.operations); err != nil || count == 0 {
			s.err = f.CheckTerm()
		} else {
			s.refusals, refusals = refusals[:count], refusals[count:]
		}
		if s.done != nil {
			close(s.done)
		} else {
			f.countUnawaited(s.operations[0], -1)
		}
	}
}

// takeBatch returns the first submissions that a crash may repeat together. It clears isRunning if there are none.
func (f *FS) takeBatch() (batch []*submission, intentOffset int64) {
	c, touched, sizeBytes := f.committer, touchSet{}, 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	intentOffset = c.intentBytes
	for _, s := range c.queue {
		sizeBytes += countBytes(s.operations) + int(countBlobBytes(s.operations))
		if len(batch) > 0 && (sizeBytes > maxSharedBytes ||
			slices.ContainsFunc(s.operations, func(o *operation) bool { return touched.conflictsWith(f.layout, o) })) {
			break
		}
		for _, o := range s.operations {
			touched.add(f.layout, o)
		}
		batch, c.intentBytes = append(batch, s), c.intentBytes+int64(len(s.intent))
	}
	c.queue, c.isRunning = slices.Delete(c.queue, 0, len(batch)), len(batch) > 0
	return batch, intentOffset
}

// proposeBatch saves its content at once, and proposes after previousProposed. It returns the function that waits for the result.
func (f *FS) proposeBatch(id serial, batch []*submission, intentOffset int64, previousProposed <-chan struct{}) func() ([]error, error) {
	var operations []*operation
	var intents []byte
	for _, s := range batch {
		operations, intents = append(operations, s.operations...), append(intents, s.intent...)
	}
	if len(operations) == 0 {
		<-previousProposed
		return func() ([]error, error) { return nil, nil }
	}
	if intentName := f.layout.findName(f.layout.IntentPath); len(intents) > 0 && intentOffset == 0 {
		operations = append(operations, &operation{kind: kindPut, name: intentName, mode: 0o600, sizeBytes: int64(len(intents)), data: intents})
	} else if len(intents) > 0 {
		operations = append(operations, &operation{kind: kindWrite, name: intentName, offset: intentOffset, data: intents})
	}
	c := command{kind: commandInline, id: id, body: wire.AppendList(make([]byte, 0, countBytes(operations)), operations, appendOperation)}
	err := f.CheckTerm()
	if err == nil && (len(c.body) > maxInlineBytes || slices.ContainsFunc(operations, func(o *operation) bool { return o.content != serial{} })) {
		err, c = f.mirror.saveOwnSegment(id, c.body, operations), describeSegment(id, c.body, operations)
	}
	<-previousProposed
	if err = cmp.Or(err, f.CheckTerm()); err != nil {
		f.endTerm(err) // No later command may be committed without this one.
		if c.kind == commandInline {
			f.mirror.removeStaged(f.layout.listStaged(operations))
		}
		return func() ([]error, error) { return nil, err }
	}
	return f.proposeCommand(c, operations)
}

// A waiter is the leader that has proposed a command.
type waiter struct {
	operations []*operation
	refusals   chan<- []error
	endTerm    context.CancelCauseFunc
}

// proposeCommand returns the function that waits until this member has applied c, or the term has ended.
func (f *FS) proposeCommand(c command, operations []*operation) func() ([]error, error) {
	m, applied := f.mirror, make(chan []error, 1)
	m.mutex.Lock()
	m.waiters[c.id] = waiter{operations, applied, f.endTerm}
	m.mutex.Unlock()
	var description []byte
	if c.hasContent() {
		description = c.encode()
	}
	if err := f.group.Propose(f.lifetime, c.encode(), description, c.kind != commandBarrier); err != nil {
		f.endTerm(err)
	}
	return func() ([]error, error) {
		select {
		case refusals := <-applied:
			return refusals, nil
		case <-f.lifetime.Done():
			m.mutex.Lock()
			defer m.mutex.Unlock()
			delete(m.waiters, c.id)
			return nil, f.CheckTerm()
		}
	}
}

func (f *FS) commitBarrier(c command) error {
	_, err := f.proposeCommand(c, nil)()
	return cmp.Or(err, f.CheckTerm())
}
