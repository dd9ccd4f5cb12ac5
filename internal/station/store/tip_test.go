package store

import (
	"os"
	"testing"

	"courier/internal/station/store/tips"
	"courier/internal/storage/vfs"
)

func TestOnlyATruncatedSourceResetsItsTip(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, writeSource(f.memory, "log", generateContent("log", 3*pageBytes)))
	request := newRequest("log")
	request.FS = f.memory
	requireNoError(t, f.AcceptIncrement(t.Context(), request))
	source, err := f.memory.OpenFile(request.SourcePath, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer source.Close()
	for _, step := range []struct{ sourceBytes, scannedBytes, expectedBytes int64 }{
		{3 * pageBytes, 3 * pageBytes, 3 * pageBytes},
		{3 * pageBytes, 2 * pageBytes, 3 * pageBytes}, // The scan preceded the increment.
		{pageBytes, pageBytes, 0},
	} {
		requireNoError(t, source.Truncate(step.sourceBytes))
		requireNoError(t, f.EndTruncatedChain(t.Context(), request, vfs.Stamp{SizeBytes: step.scannedBytes}, false))
		if actual := f.tips.ReadTip(tips.GetName("log")).SizeBytes; actual != step.expectedBytes {
			t.Errorf("the tip has %d bytes after the step %+v", actual, step)
		}
	}
}

func TestRenamedSourceLosesItsTipOnlyIfItIsTruncated(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, writeSource(f.memory, "log", generateContent("log", 3*pageBytes)))
	request := newRequest("log")
	request.FS = f.memory
	requireNoError(t, f.AcceptIncrement(t.Context(), request))
	inode := f.tips.ReadTip(tips.GetName("log")).Inode
	for _, sizeBytes := range []int64{3 * pageBytes, 2 * pageBytes} {
		requireNoError(t, f.EndTruncatedChain(t.Context(), newRequest("log.1"), vfs.Stamp{Inode: inode, SizeBytes: sizeBytes}, false))
		if hasTip := f.tips.FindName(inode) != ""; hasTip != (sizeBytes == 3*pageBytes) {
			t.Errorf("hasTip = %t at %d bytes", hasTip, sizeBytes)
		}
	}
}
