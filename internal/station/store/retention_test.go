package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/knownbug"
	"courier/internal/storage/vfs"
)

func TestCopyStaysUntilAStatementReleasesIt(t *testing.T) {
	f := newFixture(t)
	archival := custody.Archival{Sequence: 1, HasHook: true, IsRequired: true}
	f.options.GetArchival = func() custody.Archival { return archival }
	file := f.acceptContent("a", generateContent("a", 1000))
	f.acknowledgeFiles(file)
	f.runIdleMaintenance(1)
	f.node.acks.Clear()
	for _, step := range []struct {
		archival      custody.Archival
		expectedBytes int64
	}{
		{custody.Archival{}, 1000},
		{custody.Archival{Sequence: 1}, 1000},
		{custody.Archival{Sequence: 2, Archived: custody.NewIDSet(file.ID)}, 0},
	} {
		requireNoError(t, f.Close())
		archival = step.archival
		reopened, err := Open(f.options)
		requireNoError(t, err)
		f.Station = reopened
		if copyBytes := f.getCopyBytes(); copyBytes != step.expectedBytes {
			t.Fatalf("with %+v the copies have %d bytes, expected %d", archival, copyBytes, step.expectedBytes)
		}
	}
}

// storeKeptCopies fills 80% of a quota of 10 MB with kept copies.
func (f *fixture) storeKeptCopies() (files []Result) {
	f.options.QuotaBytes = 10e6
	f.requireArchival()
	for _, path := range []string{"a", "b"} {
		files = append(files, f.acceptContent(path, generateContent(path, 4e6)))
	}
	f.acknowledgeFiles(files...)
	return files
}

func TestCompressibleFileDropsNoCopy(t *testing.T) {
	f := newFixture(t)
	f.storeKeptCopies()
	f.acceptContent("zeros", make([]byte, 9e6))
	if count := f.GetStatistics().DroppedCopyCount; count != 0 {
		t.Errorf("DroppedCopyCount = %d, expected 0", count)
	}
}

func TestResendDropsNoCopy(t *testing.T) {
	f := newFixture(t)
	file := f.acceptContent("source", generateContent("source", 4e6))
	f.acknowledgeFiles(file)
	f.storeKeptCopies()
	_, err := f.Resend(t.Context(), file.ID, 0, func(manifest.FileID) bool { return false })
	requireNoError(t, err)
	f.runIdleMaintenance(1)
	if count := f.GetStatistics().DroppedCopyCount; count != 0 {
		t.Errorf("DroppedCopyCount = %d, expected 0", count)
	}
}

func TestCompactionResumesAfterRestart(t *testing.T) {
	f := newFixture(t)
	f.acknowledgeFiles(f.acceptBatch(1e6, "a", "b", "c", "d")[1:]...)
	f.restartStation()
	f.runIdleMaintenance(minIdleCalls)
	if _, sizeBytes := f.listPayloadFiles(spoolSuffix); sizeBytes > 2e6 {
		t.Errorf("the spool has %d bytes, expected at most 2 MB", sizeBytes)
	}
}

// requireArchival lets the base have a hook that archives nothing.
func (f *fixture) requireArchival() {
	f.options.GetArchival = func() custody.Archival { return custody.Archival{Sequence: 1, HasHook: true, IsRequired: true} }
}

// reopenStation is restartStation with the present options.
func (f *fixture) reopenStation() {
	f.t.Helper()
	requireNoError(f.t, f.Close())
	f.node.sources.Clear()
	reopened, err := Open(f.options)
	requireNoError(f.t, err)
	f.Station = reopened
}

func (f *fixture) requestResend(id manifest.FileID) (*File, error) {
	return f.Resend(f.t.Context(), id, 0, func(manifest.FileID) bool { return false })
}

// storeOnlyCopy delivers a file and deletes its source.
func (f *fixture) storeOnlyCopy(path string, sizeBytes int) manifest.FileID {
	f.requireArchival()
	file := f.acceptContent(path, generateContent(path, sizeBytes))
	f.acknowledgeFiles(file)
	requireNoError(f.t, f.memory.Remove(newRequest(path).SourcePath))
	return file.ID
}

func TestStatementWithoutHookFreesOnlyFilesThatTheLedgerHasAsAcked(t *testing.T) {
	f := newFixture(t)
	f.options.GetArchival = func() custody.Archival { return custody.Archival{} }
	file := f.acceptContent("a", generateContent("a", 1000))
	f.acknowledgeFiles(file)
	f.node.acks.Clear()
	f.options.GetArchival = func() custody.Archival { return custody.Archival{Sequence: 1} }
	f.reopenStation()
	if copyBytes := f.getCopyBytes(); copyBytes != 1000 {
		t.Errorf("without the ack the copies have %d bytes, expected 1000", copyBytes)
	}
	f.acknowledgeFiles(file)
	f.requireEmptyStore()
}

func TestExpiredResendKeepsTheSecondCopy(t *testing.T) {
	f := newFixture(t)
	id := f.storeOnlyCopy("a", 1000)
	for range 3 {
		resend, err := f.requestResend(id)
		requireNoError(t, err)
		requireNoError(t, checkRebuild(f.Station, resend.ID, 0, generateContent("a", 1000)))
		id = resend.ID
		f.node.expiries.Store(id, true)
		requireNoError(t, f.RemoveSettled(f.node.isSettled))
		f.reopenStation()
		if usedBytes := f.GetUsage().UsedBytes; usedBytes != 0 || f.getCopyBytes() != 1000 {
			t.Fatalf("%d bytes are used and %d are copies, expected 0 and 1000", usedBytes, f.getCopyBytes())
		}
	}
}

func TestResendNeedsNoDiskSpaceBesideItsCopy(t *testing.T) {
	f := newFixture(t)
	first, second := f.storeOnlyCopy("a", 5e6), f.storeOnlyCopy("b", 5e6)
	f.hook = func(_ vfs.Op, path string) error {
		if strings.HasSuffix(path, spoolSuffix+vfs.TemporarySuffix) {
			return syscall.ENOSPC
		}
		return nil
	}
	for path, id := range map[string]manifest.FileID{"a": first, "b": second} {
		resend, err := f.requestResend(id)
		requireNoError(t, err)
		requireNoError(t, checkRebuild(f.Station, resend.ID, 0, generateContent(path, 5e6)))
		f.reopenStation()
		requireNoError(t, checkRebuild(f.Station, resend.ID, 1, generateContent(path, 5e6)))
	}
	if usedBytes := f.GetUsage().UsedBytes; usedBytes != 10e6 || f.getCopyBytes() != 0 {
		t.Errorf("%d bytes are used and %d are copies, expected 10 MB and 0", usedBytes, f.getCopyBytes())
	}
}

func TestResendsStartAboveTheQuotaOneAtATime(t *testing.T) {
	f := newFixture(t)
	ids := []manifest.FileID{f.storeOnlyCopy("a", 4e6), f.storeOnlyCopy("b", 4e6), f.storeOnlyCopy("c", 4e6)}
	f.options.QuotaBytes = 10e6
	_, err := f.requestResend(ids[0])
	requireNoError(t, err)
	if _, err := f.requestResend(ids[1]); !errors.Is(err, piece.ErrQuotaExceeded) {
		t.Errorf("the second resend returned %v, expected ErrQuotaExceeded", err)
	}
}

func TestConcurrentCompressibleFilesAreNotRefused(t *testing.T) {
	f := newFixture(t)
	f.options.QuotaBytes = 10.3e6
	const fileCount = 8
	for index := range fileCount {
		requireNoError(t, writeSource(f.memory, fmt.Sprint(index), append(generateContent("a", 5e5), make([]byte, 45e5)...)))
	}
	firstCommitAt := time.Now().Add(3 * time.Second) // so that the acceptances overlap
	f.hook = func(op vfs.Op, path string) error {
		if op == vfs.OpSync && strings.Contains(path, spoolSuffix) {
			time.Sleep(time.Until(firstCommitAt))
		}
		return nil
	}
	var group sync.WaitGroup
	for index := range fileCount {
		group.Go(func() {
			if _, err := f.Accept(t.Context(), newRequest(fmt.Sprint(index))); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
}

// replaceAtFullStation has a full station replace the delta of a file whose payload exceeds its estimate.
func (f *fixture) replaceAtFullStation() {
	content := generateContent("a", 8e6)
	clear(content[1e5:4e6]) // The estimate does not sample the start.
	f.acknowledgeFiles(f.acceptContent("a", content))
	requireNoError(f.t, f.memory.Chtimes(newRequest("a").SourcePath, testTime.Add(time.Hour)))
	version := f.acceptRequest(newRequest("a"))
	f.options.QuotaBytes = f.totals.pendingBytes + f.totals.retainedBytes + 1000
	estimatedBytes, err := f.codec.EstimatePayloadBytes(bytes.NewReader(content), int64(len(content)))
	requireNoError(f.t, err)
	requireNoError(f.t, f.replaceVersion(f.t.Context(), f.sources.Get(version.ID)))
	if payloadBytes := f.findSource(version.ID).SizeBytes; payloadBytes <= estimatedBytes {
		f.t.Fatalf("the payload has %d bytes, expected more than the estimate of %d", payloadBytes, estimatedBytes)
	}
}

func TestReplacementExtendsItsReservationAboveTheQuota(t *testing.T) {
	newFixture(t).replaceAtFullStation()
}

func TestReplacementKeepsToTheQuota(t *testing.T) {
	knownbug.Expect(t, "E13", "exceed the quota")
	f := newFixture(t)
	f.replaceAtFullStation()
	if usedBytes := f.totals.pendingBytes + f.totals.retainedBytes; usedBytes > f.options.QuotaBytes {
		t.Errorf("%d bytes exceed the quota of %d", usedBytes, f.options.QuotaBytes)
	}
}

func TestCopySurvivesAnOutageOfTheDisk(t *testing.T) {
	f := newFixture(t)
	id := f.storeOnlyCopy("a", 1000)
	f.hook = func(op vfs.Op, path string) error {
		if op == vfs.OpRead && strings.HasSuffix(path, spoolSuffix) {
			return syscall.EIO
		}
		return nil
	}
	f.runIdleMaintenance(minIdleCalls + 1)
	f.hook = nil
	f.runIdleMaintenance(retryIntervalCalls)
	_, err := f.requestResend(id)
	requireNoError(t, err)
}

func TestPendingResendDoesNotSuspendTheDiskReserve(t *testing.T) {
	f := newFixture(t)
	f.storeOnlyCopy("large", 5e6)
	_, err := f.requestResend(f.storeOnlyCopy("small", 1000))
	requireNoError(t, err)
	space, err := f.memory.GetSpace(storeDirectory)
	requireNoError(t, err)
	f.options.ReserveBytes = space.FreeBytes + 2e6
	f.runIdleMaintenance(1)
	if copyBytes := f.getCopyBytes(); copyBytes != 0 {
		t.Errorf("the copies have %d bytes, expected 0", copyBytes)
	}
}

func TestResendsFromSourcesDropCopiesThatAreNotRequested(t *testing.T) {
	f := newFixture(t)
	files := []Result{f.acceptContent("x", generateContent("x", 3e6)), f.acceptContent("y", generateContent("y", 3e6))}
	f.acknowledgeFiles(files...)
	f.storeKeptCopies()
	f.options.IsResendRequested = func(id manifest.FileID) bool { return id == files[0].ID || id == files[1].ID }
	for _, file := range files {
		_, err := f.requestResend(file.ID)
		requireNoError(t, err)
	}
}

func TestSlowAcceptanceDoesNotBlockAFileThatNeedsTheSpaceOfACopy(t *testing.T) {
	f := newFixture(t)
	f.storeKeptCopies()
	f.reservedBytes = 1e6
	requireNoError(t, writeSource(f.memory, "frame", generateContent("frame", 3e6)))
	ctx, cancel := context.WithTimeout(t.Context(), estimateDelay/2)
	defer cancel()
	_, err := f.Accept(ctx, newRequest("frame"))
	requireNoError(t, err)
}

func TestReleasedStationCanSealAResendThatSharesItsCopy(t *testing.T) {
	f := newFixture(t)
	file, err := f.GetFile(f.storeOnlyCopy("a", 1000))
	requireNoError(t, err)
	resend, err := f.resendInPlace(t.Context(), Request{Path: "a", ResendOf: file.ID}, &resendPlan{File: *file})
	requireNoError(t, err)
	f.reopenStation()
	// Release 0.3.0 reads every other manifest from the spool file, which has none for this source.
	if secret := f.sources.Get(resend.ID).secret; secret.Delta == nil || !secret.HasSuccessor {
		t.Errorf("the index has Delta=%v and HasSuccessor=%t, expected both", secret.Delta, secret.HasSuccessor)
	}
}

func TestRequestedCopyIsDroppedLast(t *testing.T) {
	f := newFixture(t)
	id := f.storeOnlyCopy("requested", 5e6)
	f.storeOnlyCopy("other", 5e6)
	f.options.IsResendRequested = func(other manifest.FileID) bool { return other == id }
	f.options.QuotaBytes = 12e6
	f.acceptContent("new", generateContent("new", 3e6))
	space, err := f.memory.GetSpace(storeDirectory)
	requireNoError(t, err)
	f.options.ReserveBytes = space.FreeBytes + 1000
	f.runIdleMaintenance(1)
	_, err = f.requestResend(id)
	requireNoError(t, err)
}

func TestExpiredFileDisplacesAFileWhoseSourceExists(t *testing.T) {
	f := newFixture(t)
	file := f.acceptContent("survey", []byte("1"))
	f.acknowledgeFiles(file)
	request := newRequest("survey")
	request.Path = "survey/part"
	f.node.expiries.Store(f.acceptRequest(request).ID, true)
	requireNoError(t, f.RemoveSettled(f.node.isSettled))
	resend, err := f.requestResend(file.ID)
	requireNoError(t, err)
	if f.sources.Get(resend.ID).secret.Again {
		t.Error("the resend has Again, although the expired file may hide a delivered one")
	}
}
