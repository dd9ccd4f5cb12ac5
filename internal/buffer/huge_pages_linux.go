package buffer

import "golang.org/x/sys/unix"

// hugePageBytes is the size of a transparent huge page on amd64, and on arm64 with 4 KiB pages.
const hugePageBytes = 2 << 20

// adviseHugePages asks for huge pages under data, which should not have been touched yet. Direct I/O
// pins and maps every page of a buffer, and a disk request holds a limited number of pages, so it
// is twice as fast from huge ones (journal/pipeline-speed.md).
func adviseHugePages(data []byte) {
	start := getAddress(data) &^ (hugePageBytes - 1)
	end := (getAddress(data) + uintptr(len(data)) + hugePageBytes - 1) &^ (hugePageBytes - 1)
	// The advice changes no content. It fails on a kernel that has no huge pages.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
