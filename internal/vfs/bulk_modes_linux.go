package vfs

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The candidates for WriteBulkAt, selected by COURIER_BULK_MODE until they have been compared.
func init() {
	switch os.Getenv("COURIER_BULK_MODE") {
	case "writeback":
		writeBulk = writeWithWriteback
	case "dontcache":
		writeBulk = writeUncached
	case "direct":
		writeBulk = writeDirect
	case "direct-async":
		writeBulk, writesBehind = writeDirect, true
	case "writeback-async":
		writeBulk, writesBehind = writeWithWriteback, true
	}
}

func writeWithWriteback(f *osFile, data []byte, offset int64) (int, error) {
	count, err := f.WriteAt(data, offset)
	if err != nil {
		return count, err
	}
	return count, unix.SyncFileRange(int(f.Fd()), offset, int64(count), unix.SYNC_FILE_RANGE_WRITE)
}

func writeUncached(f *osFile, data []byte, offset int64) (int, error) {
	return unix.Pwritev2(int(f.Fd()), [][]byte{data}, offset, unix.RWF_DONTCACHE)
}

var directOpenMutex sync.Mutex

func writeDirect(f *osFile, data []byte, offset int64) (count int, err error) {
	start := int(-offset & (bulkAlignmentBytes - 1))
	end := start + (len(data)-start)&^(bulkAlignmentBytes-1)
	if end-start < 64<<10 || getMisalignment(data[start:]) != 0 {
		start, end = len(data), len(data)
	}
	directOpenMutex.Lock()
	if f.direct == nil {
		f.direct, err = os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", f.Fd()), os.O_WRONLY|unix.O_DIRECT, 0)
	}
	directOpenMutex.Unlock()
	// Cached writes exclude direct ones, whose invalidation of the cache fails on a dirty folio.
	writePart := func(file *os.File, lock sync.Locker, partEnd int) {
		if err == nil && count < partEnd {
			lock.Lock()
			defer lock.Unlock()
			var partBytes int
			partBytes, err = file.WriteAt(data[count:partEnd], offset+int64(count))
			count += partBytes
		}
	}
	writePart(f.File, &f.cacheMutex, start)
	writePart(f.direct, f.cacheMutex.RLocker(), end)
	writePart(f.File, &f.cacheMutex, len(data))
	return count, err
}
