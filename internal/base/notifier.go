package base

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"courier/internal/custody"
	"courier/internal/history"
	"courier/internal/manifest"
	"courier/internal/piece"
	"courier/internal/vfs"
	"courier/internal/wire"
)

const (
	notifiedFormatVersion = 1
	// saveInterval bounds the notifications that a crash repeats.
	saveInterval         = time.Second
	minNotificationRetry = time.Second
	maxNotificationRetry = time.Minute
	// maxConsecutiveFailures ends a pass, so a broken hook does not run once for every pending file.
	maxConsecutiveFailures = 8
)

// Notifier announces each delivery at least once, also across restarts. It follows the history, so
// it never delays a delivery or an ack.
type Notifier struct {
	store    *Store
	notified custody.IDSet
	failed   custody.IDSet // wait until every other pending file has had an attempt
	isSaved  bool

	mutex        sync.Mutex
	pendingCount int64
	lastErr      error
}

func (l Layout) notifiedPath() string { return filepath.Join(l.logDirectory(), "notified") }

// OpenNotifier resumes notifications. If they were disabled, they start with the next delivery.
// A store has at most one notifier.
func (s *Store) OpenNotifier() (*Notifier, error) {
	n := &Notifier{store: s}
	encoded, err := vfs.ReadFile(s.fs, s.layout.notifiedPath())
	if errors.Is(err, fs.ErrNotExist) {
		n.notified = s.deliveredBeforeOpen
		return n, n.saveProgress()
	} else if err != nil {
		return nil, err
	}
	if n.notified, err = decodeNotified(encoded); err != nil {
		s.options.Logger.Warn("hook progress is damaged, every delivery will be announced again", "error", err)
	}
	n.isSaved = true
	return n, nil
}

// DisableNotifier forgets which deliveries are still to be announced.
func (s *Store) DisableNotifier() error { return vfs.RemoveIfExists(s.fs, s.layout.notifiedPath()) }

func encodeNotified(ids custody.IDSet) []byte {
	body := custody.AppendIDSet([]byte{notifiedFormatVersion}, ids)
	return append(wire.AppendUint32(nil, piece.ComputeChecksum(body)), body...)
}

func decodeNotified(encoded []byte) (custody.IDSet, error) {
	d := wire.NewDecoder(encoded)
	checksum, body := d.ReadUint32(), d.ReadRest()
	d = wire.NewDecoder(body)
	if checksum != piece.ComputeChecksum(body) {
		d.Failf("checksum mismatch")
	}
	if version := d.ReadUint8(); version != notifiedFormatVersion {
		d.Failf("unsupported version %d", version)
	}
	ids := custody.ReadIDSet(d)
	if err := d.Finish(); err != nil {
		return custody.IDSet{}, err
	}
	return ids, nil
}

func (n *Notifier) saveProgress() error {
	if n.isSaved {
		return nil
	}
	err := vfs.WriteFileAtomic(n.store.fs, n.store.layout.notifiedPath(), encodeNotified(n.notified), 0o600)
	n.isSaved = err == nil
	return err
}

// Run calls notify for one delivered file at a time until ctx ends. It retries failures with
// exponential backoff, and a file that always fails does not block the others.
func (n *Notifier) Run(ctx context.Context, notify func(context.Context, *history.Entry) error) {
	var retryDelay time.Duration
	var retry <-chan time.Time
	for {
		err := cmp.Or(n.notifyPending(ctx, notify), n.saveProgress())
		if ctx.Err() != nil {
			return
		}
		if n.updateStatus(err) == nil {
			retry, retryDelay = nil, 0
		} else if retry == nil {
			retryDelay = min(max(2*retryDelay, minNotificationRetry), maxNotificationRetry)
			retry = time.After(retryDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-n.store.deliveryEvents:
		case <-retry:
			retry = nil
			if n.findPending().Subtract(n.failed).IsEmpty() {
				n.failed = custody.IDSet{}
			}
		}
	}
}

func (n *Notifier) findPending() custody.IDSet {
	n.store.mutex.Lock()
	defer n.store.mutex.Unlock()
	return n.store.delivered.Subtract(n.notified)
}

func (n *Notifier) notifyPending(ctx context.Context, notify func(context.Context, *history.Entry) error) (lastErr error) {
	savedAt, failureCount := time.Now(), 0
	for id := range n.findPending().Subtract(n.failed).All() {
		if err := n.notifyFile(ctx, id, notify); err != nil {
			n.failed = n.failed.Union(custody.NewIDSet(id))
			if ctx.Err() != nil {
				break
			}
			lastErr = n.updateStatus(fmt.Errorf("file %s: %w", id, err))
			n.store.options.Logger.Warn("delivery hook failed", "file", id, "error", err)
			if failureCount++; failureCount == maxConsecutiveFailures {
				break
			}
			continue
		}
		n.notified, n.isSaved, failureCount = n.notified.Union(custody.NewIDSet(id)), false, 0
		if time.Since(savedAt) >= saveInterval {
			lastErr, savedAt = cmp.Or(n.saveProgress(), lastErr), time.Now()
		}
	}
	return lastErr
}

func (n *Notifier) notifyFile(ctx context.Context, id manifest.FileID, notify func(context.Context, *history.Entry) error) error {
	entry, err := n.store.history.GetEntry(id)
	if entry == nil || entry.Outcome == history.Duplicate {
		return err
	}
	return notify(ctx, entry)
}

// updateStatus keeps the latest error until nothing is pending, and returns it.
func (n *Notifier) updateStatus(err error) error {
	pendingCount := n.findPending().Len()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.pendingCount = pendingCount; err != nil || pendingCount == 0 {
		n.lastErr = err
	}
	return n.lastErr
}

// GetFailure returns the latest unresolved error, or nil, and the number of files then pending.
// It is safe for concurrent use.
func (n *Notifier) GetFailure() (pendingCount int64, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.pendingCount, n.lastErr
}
