package store

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
)

func TestFailedReadsOfAContactDoNotPostponeTheCheckOfASuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pieces, isOutage := generatePieces(t, 2), false
		store := createStore(t, vfs.Inject(vfs.NewMemory(), func(op vfs.Op, path string) error {
			if isOutage && op == vfs.OpRead && strings.HasSuffix(path, ".pack") {
				return syscall.EIO
			}
			return nil
		}), testQuotaBytes, pieces...)
		isOutage = true
		checkCount := 0
		for range minBadSectorAge/time.Second + 1 {
			_ = store.comparePiece(pieces[0], 0) // as a contact would
			if store.recheckSuspects() != nil {
				checkCount++
			}
			time.Sleep(time.Second)
		}
		if expectedCount := int(minBadSectorAge / suspectRetryInterval); checkCount != expectedCount {
			t.Errorf("%d checks in %s, expected %d", checkCount, minBadSectorAge, expectedCount)
		}
	})
}
