package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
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

// A notifier follows the history and calls [Options.Notify].
type notifier struct {
	store    *Store
	notified custody.IDSet
	failed   custody.IDSet // wait until every other pending file has had an attempt
	isSaved  bool
}

func (l Layout) notifiedPath() string { return filepath.Join(l.logDirectory(), "notified") }

// startNotifier resumes notifications. If the previous run had none, they start with the next delivery.
func (s *Store) startNotifier() error {
	n := &notifier{store: s, notified: s.delivered}
	encoded, err := vfs.ReadFile(s.fs, s.layout.notifiedPath())
	switch n.isSaved = err == nil; {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case s.options.Notify == nil && n.isSaved:
		return s.fs.Remove(s.layout.notifiedPath())
	case s.options.Notify == nil:
		return nil
	case n.isSaved:
		if n.notified, err = decodeNotified(encoded); err != nil {
			s.options.Logger.Warn("hook progress is damaged, every delivery will be announced again", "error", err)
		}
	}
	if err := n.saveProgress(); err != nil {
		return err
	}
	s.notifierGroup.Go(func() { n.run(s.lifetime) })
	return nil
}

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

func (n *notifier) saveProgress() error {
	if n.isSaved {
		return nil
	}
	err := vfs.WriteFileAtomic(n.store.fs, n.store.layout.notifiedPath(), encodeNotified(n.notified), 0o600)
	n.isSaved = err == nil
	return err
}

// run announces one delivered file at a time until ctx ends. It retries failures with
// exponential backoff, and a file that always fails does not block the others.
func (n *notifier) run(ctx context.Context) {
	var retryDelay time.Duration
	var retry <-chan time.Time
	for {
		err := cmp.Or(n.notifyPending(ctx), n.saveProgress())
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

func (n *notifier) findPending() custody.IDSet {
	n.store.mutex.Lock()
	defer n.store.mutex.Unlock()
	return n.store.delivered.Subtract(n.notified)
}

func (n *notifier) notifyPending(ctx context.Context) (lastErr error) {
	savedAt, failureCount := time.Now(), 0
	for id := range n.findPending().Subtract(n.failed).All() {
		if err := n.notifyFile(ctx, id); err != nil {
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

func (n *notifier) notifyFile(ctx context.Context, id manifest.FileID) error {
	entry, err := n.store.history.GetEntry(id)
	if entry == nil || entry.Outcome == history.Duplicate {
		return err
	}
	return n.store.options.Notify(ctx, entry)
}

// updateStatus keeps the latest error until nothing is pending, and returns it.
func (n *notifier) updateStatus(err error) error {
	pendingCount := n.findPending().Len()
	s := n.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unnotifiedCount = int(pendingCount); err != nil || pendingCount == 0 {
		s.notifyErr = err
	}
	return s.notifyErr
}
