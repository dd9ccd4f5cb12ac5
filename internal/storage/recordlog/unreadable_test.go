package recordlog

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/storage/vfs"
	"courier/internal/storage/vfs/vfstest"
)

func TestUnreadablePagesAreDamageAndBriefErrorsAreNot(t *testing.T) {
	const recordCount, recordBytes = 100, 200
	const maxLostCount = pageBytes/recordBytes + 1
	failByte := func(offset int64) func(vfs.FS) vfs.FS {
		return func(inner vfs.FS) vfs.FS { return vfstest.AddUnreadableByte(inner, "/log", offset) }
	}
	failForTwoSeconds := func(inner vfs.FS) vfs.FS {
		start := time.Now()
		return vfs.Inject(inner, func(op vfs.Op, _ string) error {
			if op == vfs.OpRead && time.Since(start) <= 2*time.Second {
				return syscall.EIO
			}
			return nil
		})
	}
	for name, test := range map[string]struct {
		addFault  func(vfs.FS) vfs.FS
		isDamaged bool
	}{
		"header":       {failByte(0), true},
		"middle":       {failByte(10_000), true},
		"last marker":  {failByte(headerBytes + recordCount*(recordBytes+FrameBytes)), true},
		"brief errors": {failForTwoSeconds, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, format := vfs.NewMemory(), Format{"test", 1}
			err := Write(memory, "/log", format, func(appendRecord AppendFunc) (err error) {
				for i := 0; i < recordCount && err == nil; i++ {
					_, err = appendRecord(bytes.Repeat([]byte{byte(i)}, recordBytes))
				}
				return err
			})
			var openedCount, scannedCount int
			log, recovery, openErr := Open(test.addFault(memory), "/log", format, func(int64, []byte) error { openedCount++; return nil })
			if err := errors.Join(err, openErr); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			scanErr := log.Scan(func(int64, []byte) error { scannedCount++; return nil })
			lostCount := recordCount - openedCount
			if (recovery.DamagedBytes > 0) != test.isDamaged || (lostCount > 0) != test.isDamaged || lostCount > maxLostCount {
				t.Errorf("%s: %d records lost and %+v, expected damage: %t", name, lostCount, recovery, test.isDamaged)
			}
			if scannedCount != openedCount || errors.Is(scanErr, ErrDamaged) != test.isDamaged {
				t.Errorf("%s: Scan visited %d records and returned %v, expected %d", name, scannedCount, scanErr, openedCount)
			}
		})
	}
}
