package base

import (
	"testing"
	"time"

	"courier/internal/base/store"
	"courier/internal/monitor/hook"
	"courier/internal/storage/history"
)

func TestHookTimeoutGrowsOnlyForALargeFile(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Millisecond
	for _, sizeBytes := range []int64{100, 4e9} {
		h := newDeliveryHook(hook.Command{Arguments: []string{"sleep", "0.2"}, Timeout: timeout})
		file := store.Notification{Entry: &history.Entry{SizeBytes: sizeBytes}}
		err := hook.ErrTimeout
		for attempt := 0; attempt < 10 && err != nil; attempt++ {
			err = h.announceFile(t.Context(), file)
		}
		if sizeBytes > minUploadBytesPerSecond && err != nil {
			t.Errorf("the hook for %d bytes still fails after 10 attempts: %v", sizeBytes, err)
		}
		if h.timeouts[timeoutKey{id: file.ID}] > timeout {
			t.Errorf("the timeout for %d bytes is %s, expected at most %s", sizeBytes, h.timeouts[timeoutKey{id: file.ID}], timeout)
		}
	}
}
