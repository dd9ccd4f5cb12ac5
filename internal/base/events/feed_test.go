package events

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/vfs"
)

var replicaDirectories = []string{"/store", "/work"}

// A fakeBase has the durable state that a feed follows.
type fakeBase struct {
	*testing.T
	disk      *vfs.Memory
	feed      *Feed
	sets      Sets
	delivered []manifest.FileID // in commit order
	expected  []string
	// lacksNames and hasContact are those of the node.
	lacksNames, hasContact bool
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFakeBase(t *testing.T) *fakeBase {
	b := &fakeBase{T: t, disk: vfs.NewMemory()}
	for _, directory := range replicaDirectories {
		requireSuccess(t, vfs.MkdirAllSynced(b.disk, directory, 0o700))
	}
	b.restart(b.disk)
	return b
}

func isMarker(id manifest.FileID) bool { return id.Sequence%7 == 0 }

func (b *fakeBase) restart(fileSystem vfs.FS) {
	b.feed = New(Options{
		FS: fileSystem, Directories: replicaDirectories, Logger: slog.New(slog.DiscardHandler), segmentBytes: 200,
		GetSets: func() Sets { return b.sets }, Now: func() fleet.Time { return 1 },
		VisitDelivered: func(ids custody.IDSet, visit func(manifest.FileID, bool)) error {
			for _, id := range b.delivered {
				if ids.Contains(id) {
					visit(id, isMarker(id))
				}
			}
			return nil
		},
		NameExpired: func(ids custody.IDSet) map[manifest.FileID]string {
			paths := map[manifest.FileID]string{}
			for id := range ids.All() {
				if paths[id] = "path of " + id.String(); b.lacksNames {
					paths[id] = ""
				}
			}
			return paths
		},
		MayGetNames: func() bool { return b.hasContact },
	})
}

func formatEvent(event Event) string { return fmt.Sprint(event.Type, " ", event.ID, " ", event.Path) }

func (b *fakeBase) commit(eventType Type, id manifest.FileID) {
	event := Event{Type: eventType, ID: id}
	if eventType == Expired {
		event.Path = "path of " + id.String()
	}
	b.sets[eventType], b.expected = b.sets[eventType].Union(custody.NewIDSet(id)), append(b.expected, formatEvent(event))
	if eventType == Delivered {
		if b.delivered = append(b.delivered, id); isMarker(id) {
			b.expected = append(b.expected, formatEvent(Event{Type: SetCompleted, ID: id}))
		}
	}
}

// runSteps commits events of every type, with deliveries against the order of their IDs, and ignores errors of the feed.
func (b *fakeBase) runSteps(count int) {
	for range count {
		id := manifest.FileID{Station: 1, Epoch: 5, Sequence: uint32(1_000_000 - 3*len(b.expected))}
		b.commit(Delivered, id)
		b.commit(Delivered, manifest.FileID{Station: 1, Epoch: 5, Sequence: id.Sequence - 1})
		b.feed.Observe()
		b.commit(Expired, manifest.FileID{Station: 2, Epoch: 5, Sequence: id.Sequence})
		b.feed.Observe()
		b.commit(Archived, id)
		b.feed.Observe()
		_ = b.feed.Record()
	}
}

func (b *fakeBase) read(after Cursor) (events []Event, err error) {
	_, err = b.feed.Read(b.Context(), after, func(group []Event) error {
		events = append(events, group...)
		return nil
	})
	return events, err
}

func (b *fakeBase) mustRead(after Cursor) []Event {
	b.Helper()
	events, err := b.read(after)
	requireSuccess(b.T, err)
	return events
}

func formatEvents(events []Event) (lines []string) {
	for _, event := range events {
		lines = append(lines, formatEvent(event))
	}
	return lines
}

func (b *fakeBase) expectEachOnce(events []Event) {
	b.Helper()
	if actual, expected := slices.Sorted(slices.Values(formatEvents(events))), slices.Sorted(slices.Values(b.expected)); !slices.Equal(actual, expected) {
		b.Fatalf("the feed has %d events %q, expected %d: %q", len(actual), actual, len(expected), expected)
	}
}

func (b *fakeBase) expectEveryCursor(events []Event) {
	b.Helper()
	for index, event := range events {
		if rest := b.mustRead(event.Cursor); !slices.Equal(rest, events[index+1:]) {
			b.Fatalf("after %s the feed has %v, expected %v", event.Cursor, rest, events[index+1:])
		}
	}
}

func (b *fakeBase) listSegments(replicaIndex int) (paths []string) {
	starts, err := b.feed.replicas[replicaIndex].listSegments()
	requireSuccess(b.T, err)
	for _, start := range starts {
		paths = append(paths, b.feed.replicas[replicaIndex].locateSegment(start))
	}
	return paths
}

func (b *fakeBase) flipByte(path string, offset int) {
	content, err := vfs.ReadFile(b.disk, path)
	requireSuccess(b.T, err)
	content[offset%len(content)] ^= 0x10
	requireSuccess(b.T, vfs.WriteFileAtomic(b.disk, path, content, 0o600))
}

func TestEventsKeepTheirOrderAndEveryCursorResumes(t *testing.T) {
	b := newFakeBase(t)
	b.runSteps(12)
	events := b.mustRead(Cursor{})
	if actual := formatEvents(events); !slices.Equal(actual, b.expected) || len(b.listSegments(0)) < 3 {
		t.Fatalf("events are %q in %d segments, expected %q in at least 3", actual, len(b.listSegments(0)), b.expected)
	}
	b.restart(b.disk)
	b.expectEveryCursor(events)
}

func TestLargeBacklogIsSplitIntoBatches(t *testing.T) {
	b := newFakeBase(t)
	for sequence := range uint32(3 * maxBatchEvents) {
		b.commit(Delivered, manifest.FileID{Station: 1, Epoch: 1, Sequence: sequence})
	}
	events := b.mustRead(Cursor{})
	b.restart(b.disk)
	if rest := b.mustRead(events[maxBatchEvents+9].Cursor); !slices.Equal(formatEvents(rest), b.expected[maxBatchEvents+10:]) {
		t.Errorf("read %d events, expected the last %d in order", len(rest), len(b.expected)-maxBatchEvents-10)
	}
}

func TestFaultAtAnyOperationNeitherLosesNorRepeatsAnEvent(t *testing.T) {
	for _, isPowerLoss := range []bool{true, false} {
		for failingIndex, hasFailed := 0, true; hasFailed; failingIndex++ {
			b, operationCount := newFakeBase(t), 0
			var mutex sync.Mutex
			b.restart(vfs.Inject(b.disk, func(op vfs.Op, _ string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operationCount++; operationCount-1 == failingIndex || isPowerLoss && operationCount > failingIndex {
					return syscall.ENOSPC
				}
				return nil
			}))
			var consumed []Event
			var cursor Cursor
			for range 6 {
				b.runSteps(1)
				events, _ := b.read(cursor)
				if consumed = append(consumed, events...); len(consumed) > 0 {
					cursor = consumed[len(consumed)-1].Cursor
				}
			}
			hasFailed = operationCount > failingIndex
			b.disk = b.disk.Crash(rand.New(rand.NewPCG(1, uint64(failingIndex))))
			b.restart(b.disk)
			b.runSteps(1)
			b.expectEachOnce(append(consumed, b.mustRead(cursor)...))
		}
	}
}

func TestReplicasRepairEachOtherAndKeepTheCursors(t *testing.T) {
	for seed := range 40 {
		b := newFakeBase(t)
		b.runSteps(12)
		events := b.mustRead(Cursor{})
		for replicaIndex := range replicaDirectories { // Each repair must be complete before the other replica fails.
			for index, path := range b.listSegments(replicaIndex) {
				if (seed+index)%5 == 0 {
					requireSuccess(t, b.disk.Remove(path))
				} else if (seed+index)%2 == 0 {
					b.flipByte(path, 13*seed)
				}
			}
			b.restart(b.disk)
			if repaired := b.mustRead(Cursor{}); !slices.Equal(repaired, events) {
				t.Fatalf("seed %d: after damage to replica %d the events are %v, expected %v", seed, replicaIndex, repaired, events)
			}
		}
	}
}

func TestDamageToBothReplicasInvalidatesOnlyLaterCursors(t *testing.T) {
	b := newFakeBase(t)
	b.runSteps(12)
	events := b.mustRead(Cursor{})
	for replicaIndex := range replicaDirectories {
		requireSuccess(t, vfs.WriteFileAtomic(b.disk, b.listSegments(replicaIndex)[1], make([]byte, 300), 0o600))
	}
	b.restart(b.disk)
	b.expectEachOnce(append(events[:1:1], b.mustRead(events[0].Cursor)...))
	if _, err := b.read(events[len(events)-1].Cursor); !errors.Is(err, ErrInvalidCursor) {
		t.Errorf("reading after a lost event returned %v, expected ErrInvalidCursor", err)
	}
}

func TestRestoreInvalidatesExactlyTheLostCursors(t *testing.T) {
	b := newFakeBase(t)
	b.runSteps(5)
	keptCount, backup := len(b.mustRead(Cursor{})), b.disk.Crash(rand.New(rand.NewPCG(1, 1)))
	b.runSteps(5)
	events, original := b.mustRead(Cursor{}), b.disk
	b.disk = backup
	b.restart(backup)
	b.runSteps(10)
	for index, event := range events {
		if _, err := b.read(event.Cursor); errors.Is(err, ErrInvalidCursor) != (index >= keptCount) {
			t.Errorf("reading after event %d of which the backup has %d returned %v", index+1, keptCount, err)
		}
	}

	restored := b.mustRead(Cursor{})
	for _, path := range b.listSegments(1) {
		requireSuccess(t, backup.Remove(path))
	}
	for _, path := range (&fakeBase{T: t, feed: New(Options{FS: original, Directories: replicaDirectories})}).listSegments(1) {
		content, err := vfs.ReadFile(original, path)
		requireSuccess(t, errors.Join(err, vfs.WriteFileAtomic(backup, path, content, 0o600)))
	}
	b.restart(backup)
	if merged := b.mustRead(Cursor{}); !slices.Equal(merged, restored) {
		t.Errorf("with the disk from before the restore the events are %v, expected %v", merged, restored)
	}
}

func TestStartReadsOnlyTheLastSegmentAndWritesNothing(t *testing.T) {
	b := newFakeBase(t)
	b.runSteps(12)
	first := b.listSegments(0)[0]
	b.restart(vfs.Inject(b.disk, func(op vfs.Op, path string) error {
		if path == first || op.NeedsSpace() {
			return os.ErrPermission
		}
		return nil
	}))
	b.feed.Observe()
	requireSuccess(t, b.feed.Record())
}

func TestParseCursor(t *testing.T) {
	cursor := Cursor{42, 0xab}
	for text, expected := range map[string]*Cursor{
		"": {}, cursor.String(): &cursor, "\ufeff" + cursor.String() + "\r\n": &cursor,
		"42": nil, "42-ab": nil, "-1-00000000000000ab": nil, "yesterday": nil, cursor.String() + "0": nil,
	} {
		if actual, err := ParseCursor(text); (err != nil) != (expected == nil) || err == nil && actual != *expected {
			t.Errorf("ParseCursor(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
	}
}

func FuzzReadBatch(f *testing.F) {
	var builder batchBuilder
	builder.addExpiry(manifest.FileID{Station: 1, Epoch: 2, Sequence: 3}, "a")
	f.Add(builder.batches[0].encode()[1:])
	f.Fuzz(func(t *testing.T, record []byte) {
		d := wire.NewDecoder(record)
		if b := readBatch(d); d.Finish() == nil && len(slices.Collect(b.iterateEvents())) != b.countEvents() {
			t.Errorf("batch %+v does not have %d events", b, b.countEvents())
		}
	})
}

func TestExpiryWaitsForItsNameOnlyBrieflyAndDuringAContact(t *testing.T) {
	id := manifest.FileID{Station: 1, Epoch: 2, Sequence: 3}
	for name, test := range map[string]struct {
		endWait      func(*fakeBase)
		expectedPath string
	}{
		"name arrives": {func(b *fakeBase) { b.lacksNames = false }, "path of " + id.String()},
		"contact ends": {func(b *fakeBase) { b.hasContact = false }, ""},
		"timeout":      {func(*fakeBase) { time.Sleep(maxNameWait) }, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := newFakeBase(t)
			listPaths := func() (paths []string) {
				_, err := b.feed.Read(t.Context(), Cursor{}, func(group []Event) error {
					for _, event := range group {
						paths = append(paths, event.Path)
					}
					return nil
				})
				requireSuccess(t, err)
				return paths
			}
			b.lacksNames, b.hasContact, b.sets[Expired] = true, true, custody.NewIDSet(id)
			changed := b.feed.Observe()
			if paths := listPaths(); len(paths) > 0 {
				t.Fatalf("%s: the events have the paths %q during the contact, expected no event", name, paths)
			}
			<-changed // A follower tries again without another change.
			test.endWait(b)
			if paths := listPaths(); !slices.Equal(paths, []string{test.expectedPath}) {
				t.Errorf("%s: the events have the paths %q, expected only %q", name, paths, test.expectedPath)
			}
		})
	}
}
