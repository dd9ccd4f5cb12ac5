package store

import (
	"fmt"
	"os"
	"testing"

	"courier/internal/station/store/tips"
)

func TestRewrittenVersionDoesNotResetTheDelayBetweenRestarts(t *testing.T) {
	f := newFixture(t)
	sizeBytes := int64(200_000)
	requireNoError(t, writeSource(f.memory, "db", generateContent("db", int(sizeBytes))))
	request := newRequest("db")
	request.IsGrowing, request.IsUnfinished = true, true
	source, err := f.memory.OpenFile(request.SourcePath, os.O_WRONLY, 0)
	requireNoError(t, err)
	defer source.Close()
	for index, step := range []struct {
		overwrittenBytes    int
		isVersion, isStored bool
	}{
		{0, false, true},
		{20_000, false, true}, // the first restart
		{20_000, true, true},
		{20_000, false, true}, // The version keeps the overwritten bytes.
		{20_000, false, false},
		{0, true, true},
		{0, true, true}, // A version that only appends ends the delay.
		{0, false, true},
		{20_000, false, true},
	} {
		_, err := source.WriteAt(generateContent(fmt.Sprint(index), step.overwrittenBytes), 0)
		requireNoError(t, err)
		_, err = source.WriteAt([]byte{1}, sizeBytes)
		requireNoError(t, err)
		sizeBytes++
		if step.isVersion {
			f.acceptRequest(request)
		} else {
			requireNoError(t, f.AcceptIncrement(t.Context(), request))
		}
		if isStored := f.tips.ReadTip(tips.GetName("db")).SizeBytes == sizeBytes; isStored != step.isStored {
			t.Fatalf("step %d: isStored = %t, expected %t", index, isStored, step.isStored)
		}
	}
}
