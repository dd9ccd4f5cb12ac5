package base_test

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

func TestStatusCountsADeliveryWhoseRecordAwaitsSpace(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		var isFull atomic.Bool
		x.base.InjectFaults(func(op vfs.Op, path string) error {
			if isFull.Load() && op.IsMutation() && strings.HasSuffix(filepath.Dir(path), "delivery-log") {
				return syscall.ENOSPC
			}
			return nil
		})
		x.sendText("table", "A")
		x.fast.Visit(x.station)
		isFull.Store(true)
		defer isFull.Store(false)
		x.fast.Visit(x.base)
		listed := x.base.QueryFiles(api.FileQuery{State: fleet.FileDelivered})
		if count := role.GetStoreStatus(x.base).DeliveredFiles; count != 1 || len(listed) != 1 {
			t.Errorf("the base counts %d delivered files and lists %d, expected 1 and 1", count, len(listed))
		}
	})
}
