package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"courier/internal/format/wire"
)

const (
	// maxInlineBytes limits a command that has its operations in the log, and maxSegmentBytes any other.
	maxInlineBytes  = 64 << 10
	maxSegmentBytes = 32 << 20
	// operationOverheadBytes exceeds the encoding of an operation without its names and its data.
	operationOverheadBytes = 96
	// A delivery waits up to maxGatherTime for the rest of its batch, unless that makes no progress in a few intervals.
	gatherInterval     = 500 * time.Microsecond
	maxIdleGatherCount = 6
	maxGatherTime      = 200 * time.Millisecond
)

// A submission is operations that are committed together.
type submission struct {
	operations []*operation
	intent     []byte
	// done, unless nil, is closed once err has the first refusal or the end of the term.
	done chan struct{}
	err  error
}

func (s *submission) countBytes() (sizeBytes int) {
	for _, o := range s.operations {
		sizeBytes += operationOverheadBytes + len(o.name) + len(o.other) + len(o.data)
	}
	return sizeBytes + len(s.intent)
}

// committer turns the submissions of a term into commands, in their order and one command at a time.
type committer struct {
	mutex sync.Mutex
	queue []*submission
	// isRunning is set while a goroutine takes from queue, or is about to.
	isRunning bool
	// intentBytes is the length of the intents that are still needed.
	intentBytes int64
	// expectedCount counts the deliveries that are being prepared.
	expectedCount int
}

// enqueue does not wait for s.
func (f *FS) enqueue(s *submission) {
	c := &f.committer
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
	return s.err
}

func (f *FS) runCommitter() {
	for {
		f.gatherDeliveries()
		batch, intentOffset := f.takeBatch()
		if len(batch) == 0 {
			return
		}
		refusals, err := f.commitBatch(batch, intentOffset)
		for _, s := range batch {
			if s.err = err; err == nil {
				s.err, refusals = errors.Join(refusals[:len(s.operations)]...), refusals[len(s.operations):]
			}
			if s.done != nil {
				close(s.done)
			} else {
				f.unawaitedCount.Add(-1)
			}
		}
	}
}

// gatherDeliveries lets the concurrent renames of a batch share one command.
func (f *FS) gatherDeliveries() {
	c, idleCount, queuedCount := &f.committer, 0, 0
	for end := time.Now().Add(maxGatherTime); idleCount < maxIdleGatherCount && time.Now().Before(end); time.Sleep(gatherInterval) {
		f.mutex.Lock()
		describedCount := len(f.descriptions)
		f.mutex.Unlock()
		c.mutex.Lock()
		isComplete := len(c.queue) == 0 || c.queue[0].intent == nil || c.expectedCount+describedCount == 0
		if idleCount++; c.expectedCount > 0 || len(c.queue) > queuedCount {
			idleCount, queuedCount = 0, len(c.queue)
		}
		c.mutex.Unlock()
		if isComplete {
			return
		}
	}
}

// takeBatch returns the first submissions that a crash may repeat together. It clears isRunning if there are none.
func (f *FS) takeBatch() (batch []*submission, intentOffset int64) {
	c, touched, sizeBytes := &f.committer, touchSet{}, 0
	c.mutex.Lock()
	defer c.mutex.Unlock()
	intentOffset = c.intentBytes
	for _, s := range c.queue {
		sizeBytes += s.countBytes()
		if len(batch) > 0 && (sizeBytes > maxSegmentBytes ||
			slices.ContainsFunc(s.operations, func(o *operation) bool { return touched.conflictsWith(f.layout, o) })) {
			break
		}
		for _, o := range s.operations {
			touched.add(f.layout, o)
		}
		batch, c.intentBytes = append(batch, s), c.intentBytes+int64(len(s.intent))
	}
	c.queue, c.isRunning = slices.Clone(c.queue[len(batch):]), len(batch) > 0
	return batch, intentOffset
}

// commitBatch ends the term after any error, because the callers cannot know what has happened.
func (f *FS) commitBatch(batch []*submission, intentOffset int64) (refusals []error, err error) {
	var operations []*operation
	var intents []byte
	for _, s := range batch {
		operations, intents = append(operations, s.operations...), append(intents, s.intent...)
	}
	if len(operations) == 0 {
		return nil, f.checkTerm()
	}
	if intentName := f.layout.findName(f.layout.IntentPath); len(intents) > 0 && intentOffset == 0 {
		operations = append(operations, &operation{kind: kindPut, name: intentName, mode: 0o600, sizeBytes: int64(len(intents)), data: intents})
	} else if len(intents) > 0 {
		operations = append(operations, &operation{kind: kindWrite, name: intentName, offset: intentOffset, data: intents})
	}
	c := command{kind: commandInline, id: f.allocateSerial(), body: wire.AppendList(nil, operations, appendOperation)}
	if err = f.checkTerm(); err == nil && (len(c.body) > maxInlineBytes || slices.ContainsFunc(operations, func(o *operation) bool { return o.content != serial{} })) {
		if err = f.mirror.saveSegment(c.id, c.body, operations); err == nil {
			c = describeSegment(c.id, c.body)
		}
	}
	if err != nil {
		f.mirror.removeStaged(f.layout.listStaged(operations))
	} else if err = f.mirror.syncSegment(c.id); err == nil {
		refusals, err = f.commitCommand(c)
	}
	if err != nil {
		f.endTerm(err)
		return nil, f.checkTerm()
	}
	return refusals, nil
}

// A waiter is the leader that has proposed a command.
type waiter struct {
	refusals chan<- []error
	endTerm  context.CancelCauseFunc
}

// commitCommand returns once this member has applied c, or the term has ended.
func (f *FS) commitCommand(c command) ([]error, error) {
	m, applied := f.mirror, make(chan []error, 1)
	m.mutex.Lock()
	m.waiters[c.id] = waiter{applied, f.endTerm}
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.waiters, c.id)
	}()
	var description []byte
	if c.hasContent() {
		description = c.encode()
	}
	if err := f.group.Propose(f.lifetime, c.encode(), description); err != nil {
		return nil, err
	}
	select {
	case refusals := <-applied:
		return refusals, nil
	case <-f.lifetime.Done():
		return nil, context.Cause(f.lifetime)
	}
}
