package buffer

import (
	"sync"

	"golang.org/x/sys/unix"
)

// hugePageBytes is the size of a transparent huge page on amd64, and on arm64 with 4 KiB pages.
const hugePageBytes = 2 << 20

// advised has the address of every huge page whose advice has not been withdrawn.
var advised = struct {
	sync.Mutex
	pages map[uintptr]bool
}{pages: map[uintptr]bool{}}

// adviseHugePages asks for huge pages under data, which should not have been touched yet. Direct I/O
// pins and maps every page of a buffer, and a disk request holds a limited number of pages, so it
// is twice as fast from huge ones (journal/pipeline-speed.md).
func adviseHugePages(data []byte) {
	advised.Lock()
	defer advised.Unlock()
	end := getAddress(data) + uintptr(len(data))
	for page := getAddress(data) &^ (hugePageBytes - 1); page < end; page += hugePageBytes {
		advised.pages[page] = true
		advisePage(page, unix.MADV_HUGEPAGE)
	}
}

// withdrawHugePages ends all advice. It outlives the buffers, and the kernel would refill each
// released huge page in which one small page is in use.
func withdrawHugePages() {
	advised.Lock()
	defer advised.Unlock()
	for page := range advised.pages {
		advisePage(page, unix.MADV_NOHUGEPAGE)
	}
	clear(advised.pages)
}

// advisePage changes no content. It fails on a kernel that has no huge pages.
func advisePage(address, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, advice)
}
