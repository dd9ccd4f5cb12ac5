package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

func TestRetryCreatesNoSecondFile(t *testing.T) {
	f := newFixture(t)
	first := f.acceptContent("a", []byte("one"))
	for _, step := range []struct {
		name    string
		prepare func()
	}{
		{"pending", func() {}},
		{"restarted", f.restartStation},
		{"delivered", func() { f.acknowledgeFiles(first) }},
		{"delivered and restarted", f.restartStation},
		{"quota full", func() { f.options.QuotaBytes = 1 }},
	} {
		step.prepare()
		if retry := f.acceptRequest(newRequest("a")); retry.ID != first.ID || !retry.IsDuplicate {
			t.Errorf("%s: retry = %+v, expected a duplicate of %s", step.name, retry, first.ID)
		}
	}
}

func TestNewVersionsAscend(t *testing.T) {
	f := newFixture(t)
	previous := f.acceptContent("a", []byte("one"))
	requireNewVersion := func(cause string, result Result) {
		if result.ID == previous.ID || result.IsDuplicate || result.Version <= previous.Version {
			t.Fatalf("%s: result = %+v, expected a version above %+v", cause, result, previous)
		}
		previous = result
	}
	requireNewVersion("other content with equal attributes", f.acceptContent("a", []byte("two")))

	f.options.Now = func() time.Time { return time.Unix(0, 0) }
	again := newRequest("a")
	again.Again = true
	requireNewVersion("Again, with the clock at 1970", f.acceptRequest(again))

	requireNoError(t, f.RemoveSettled(func(manifest.FileID) bool { return true }))
	f.requireState(previous.ID, fleet.FileExpired)
	requireNewVersion("expired", f.acceptRequest(newRequest("a")))

	emptied := newFixture(t)
	emptied.options.Now = func() time.Time { return testTime.Add(time.Minute) }
	requireNewVersion("emptied store", emptied.acceptContent("a", []byte("three")))

	emptied = newFixture(t)
	emptied.options.Now = f.options.Now
	requireNoError(t, errors.Join(writeSource(emptied.memory, "a", nil), emptied.memory.Chtimes(again.SourcePath, testTime.Add(time.Hour))))
	requireNewVersion("emptied store, with the clock at 1970 and a later file", emptied.acceptRequest(newRequest("a")))
}

func TestConcurrentRetriesCreateOneFilePerPath(t *testing.T) {
	const pathCount = 100
	f := newFixture(t)
	for i := range pathCount {
		requireNoError(t, writeSource(f.memory, fmt.Sprint(i), generateContent(fmt.Sprint(i), 5000)))
	}
	var group sync.WaitGroup
	for i := range 4 * pathCount {
		group.Go(func() {
			path := fmt.Sprint(i / 4)
			result, err := f.Accept(context.Background(), newRequest(path))
			if err := errors.Join(err, checkRebuild(f.Station, result.ID, uint8(i), generateContent(path, 5000))); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	if pending := f.GetStatistics().Pending; pending != (history.Total{FileCount: pathCount, SizeBytes: pathCount * 5000}) {
		t.Errorf("pending = %+v, expected %d files of 5000 bytes", pending, pathCount)
	}
}

func TestChangeDuringCopyIsRefused(t *testing.T) {
	request := newRequest("a")
	for name, changeFile := range map[string]func(vfs.File, int64) error{
		"append":    func(file vfs.File, size int64) error { return file.Truncate(size + 1) },
		"truncate":  func(file vfs.File, size int64) error { return file.Truncate(size / 2) },
		"overwrite": func(file vfs.File, _ int64) error { _, err := file.WriteAt([]byte{1}, 0); return err },
	} {
		for _, sizeBytes := range []int64{100, maxSmallFileBytes + 1} {
			f := newFixture(t)
			requireNoError(t, writeSource(f.memory, "a", make([]byte, sizeBytes)))
			file, err := f.memory.OpenFile(request.SourcePath, os.O_RDWR, 0)
			requireNoError(t, err)
			f.hook = func(op vfs.Op, _ string) error {
				if op == vfs.OpRead {
					return changeFile(file, sizeBytes)
				}
				return nil
			}
			if _, err := f.Accept(context.Background(), request); !errors.Is(err, ErrChanged) {
				t.Errorf("%s of %d bytes: error = %v, expected %v", name, sizeBytes, err, ErrChanged)
			}
			f.requireEmptyStore()
		}
	}
}

func TestFailedRequestStoresNothing(t *testing.T) {
	f := newFixture(t)
	f.inputs.MaxFileBytes = 2 * maxSmallFileBytes
	requireNoError(t, writeSource(f.memory, "limit", make([]byte, f.inputs.MaxFileBytes)))
	requireNoError(t, writeSource(f.memory, "above", make([]byte, f.inputs.MaxFileBytes+1)))
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, test := range []struct {
		request  Request
		expected error
	}{
		{newRequest("missing"), fs.ErrNotExist},
		{newRequest("above"), ErrTooLarge},
		{Request{SourcePath: "/input/limit", Path: "../limit"}, manifest.ErrInvalidPath},
		{Request{SourcePath: "/input/limit", Path: "limit", Progress: func(int64) { cancel() }}, context.Canceled},
	} {
		if _, err := f.Accept(ctx, test.request); !errors.Is(err, test.expected) {
			t.Errorf("Accept(%q) error = %v, expected %v", test.request.Path, err, test.expected)
		}
		f.requireEmptyStore()
	}
}

func TestQuotaKeepsTheUrgentShare(t *testing.T) {
	f := newFixture(t)
	f.options.QuotaBytes = 1000
	for i, step := range []struct {
		sizeBytes int
		priority  manifest.Priority
		expected  error
	}{
		{700, manifest.PriorityNormal, nil},
		{51, manifest.PriorityBulk, piece.ErrQuotaExceeded},
		{50, manifest.PriorityBulk, nil},
		{230, manifest.PriorityNormal, nil},
		{1, manifest.PriorityNormal, piece.ErrQuotaExceeded},
		{21, manifest.PriorityUrgent, piece.ErrQuotaExceeded},
		{20, manifest.PriorityUrgent, nil},
	} {
		request := newRequest(fmt.Sprint(i))
		request.Priority = step.priority
		requireNoError(t, writeSource(f.memory, request.Path, generateContent(request.Path, step.sizeBytes)))
		if _, err := f.Accept(context.Background(), request); !errors.Is(err, step.expected) {
			t.Errorf("%s file of %d bytes: error = %v, expected %v", step.priority, step.sizeBytes, err, step.expected)
		}
	}
	f.acknowledgeFiles(f.acceptRequest(newRequest("0")))
	f.acceptRequest(newRequest("1"))
	if usage := f.GetUsage(); usage != (piece.Usage{UsedBytes: 351, QuotaBytes: 1000}) {
		t.Errorf("GetUsage() = %+v, expected 351 of 1000 bytes", usage)
	}
}

func TestSpoolLeavesTheFreeSpaceReserve(t *testing.T) {
	const reserveBytes = 1 << 20
	f := newFixture(t)
	f.memory.SetCapacity(2 << 20)
	f.options.ReserveBytes = reserveBytes
	f.acceptContent("a", make([]byte, 100_000))
	request := newRequest("a")
	request.Again = true
	var err error
	for err == nil {
		_, err = f.Accept(context.Background(), request)
	}
	space, _ := f.memory.GetSpace(storeDirectory)
	if !errors.Is(err, piece.ErrQuotaExceeded) || space.FreeBytes < reserveBytes || space.FreeBytes > reserveBytes+200_000 {
		t.Errorf("error %v with %d free bytes, expected a refusal just above %d", err, space.FreeBytes, reserveBytes)
	}
}

func TestListFilesAndIntakeSurviveRestart(t *testing.T) {
	f := newFixture(t)
	results := f.acceptBatch(1000, "delivered", "expired", "overridden", "pending")
	f.acknowledgeFiles(results[0])
	requireNoError(t, f.RemoveSettled(func(id manifest.FileID) bool { return id != results[3].ID }))
	f.acknowledgeFiles(results[2])
	f.restartStation()

	var states []fleet.FileState
	requireNoError(t, f.ListFiles(context.Background(), history.Filter{}, func(file *File) error {
		states = append(states, file.State)
		return nil
	}))
	if expected := []fleet.FileState{fleet.FileDelivered, fleet.FileExpired, fleet.FileDelivered, fleet.FileAccepted}; !slices.Equal(states, expected) {
		t.Errorf("states = %v, expected %v", states, expected)
	}
	for _, step := range []struct{ elapsedDays, expectedRate int }{{0, 4000}, {4, 1000}, {8, 0}} {
		f.options.Now = func() time.Time { return testTime.AddDate(0, 0, step.elapsedDays) }
		if rate := f.GetStatistics().IntakeBytesPerDay; int(rate+0.5) != step.expectedRate {
			t.Errorf("intake after %d days = %g bytes a day, expected %d", step.elapsedDays, rate, step.expectedRate)
		}
	}
}

func TestSendThatRestoresALostCopyAlsoRaisesTheLossTolerance(t *testing.T) {
	f := newFixture(t)
	lost := f.acceptContent("a", []byte("content"))
	paths, _ := f.listPayloadFiles(spoolSuffix)
	requireNoError(t, f.memory.Remove(paths[0]))
	f.restartStation()
	request := newRequest("a")
	request.LossTolerance = 2
	if raised := f.acceptRequest(request); raised.LossTolerance != 2 || raised.Version <= lost.Version {
		t.Errorf("result = %+v, expected a later version with the loss tolerance 2", raised)
	}
	f.requireState(lost.ID, fleet.FileAccepted)
}

func TestAckVisitsOnlyItsOwnFiles(t *testing.T) {
	f := newFixture(t)
	results, askedCount := f.acceptBatch(10, "a", "b", "c"), 0
	f.node.acks.Store(results[1].ID, true)
	requireNoError(t, f.RemoveNewlySettled(custody.NewIDSet(results[1].ID), func(id manifest.FileID) bool {
		askedCount++
		return f.node.hasAck(id)
	}))
	f.requireState(results[1].ID, fleet.FileDelivered)
	if f.requireState(results[0].ID, fleet.FileAccepted); askedCount != 1 {
		t.Errorf("the ack of one file tested %d", askedCount)
	}
}
