package base

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"courier/internal/base/store"
	"courier/internal/base/store/upload"
	"courier/internal/format/manifest"
	"courier/internal/monitor/hook"
	"courier/internal/storage/history"
)

func TestOnlyTheFirstDeliveryAfterAGrowingFileReplacesIt(t *testing.T) {
	var values []string
	h := newDeliveryHook(newHookProgram(hook.Command{Arguments: []string{"upload"}, Timeout: time.Minute, Substitute: func(_ context.Context, _ []string, variables map[string]string) error {
		values = append(values, variables["COURIER_REPLACES_GROWING"])
		return nil
	}}, 1))
	entry := history.Entry{ID: manifest.FileID{Sequence: 1}, Path: "day", ModTime: time.Now()}
	delivery := upload.Notification{Entry: &entry, IsCurrent: true}
	err := errors.Join(h.announceGrowth(t.Context(), store.GrowingFile{Entry: entry}, func() bool { return true }),
		h.announceFile(t.Context(), delivery), h.announceFile(t.Context(), delivery))
	if expected := []string{"false", "true", "false"}; err != nil || !slices.Equal(values, expected) {
		t.Errorf("COURIER_REPLACES_GROWING = %v (error %v), expected %v", values, err, expected)
	}
}

func TestHookTimeoutGrowsOnlyForALargeFile(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Millisecond
	for _, sizeBytes := range []int64{100, 4e9} {
		h := newHookProgram(hook.Command{Arguments: []string{"sleep", "0.2"}, Timeout: timeout}, 1)
		file := upload.Notification{Entry: &history.Entry{SizeBytes: sizeBytes}}
		err := hook.ErrTimeout
		for attempt := 0; attempt < 10 && err != nil; attempt++ {
			err = h.UploadFile(t.Context(), file, false)
		}
		if sizeBytes > minUploadBytesPerSecond && err != nil {
			t.Errorf("the hook for %d bytes still fails after 10 attempts: %v", sizeBytes, err)
		}
		if h.timeouts[timeoutKey{id: file.ID}] > timeout {
			t.Errorf("the timeout for %d bytes is %s, expected at most %s", sizeBytes, h.timeouts[timeoutKey{id: file.ID}], timeout)
		}
	}
}
