package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// fiemapRequest is FS_IOC_FIEMAP of linux/fs.h.
const fiemapRequest = 0xc020660b

// A singleExtentMap is struct fiemap of linux/fiemap.h, followed by one struct fiemap_extent.
type singleExtentMap struct {
	_, length            uint64
	_, _, extentCount, _ uint32
	_, physicalOffset    uint64
	_                    [5]uint64
}

func (f *osFile) findDeviceOffset() uint64 {
	extents := singleExtentMap{length: 1, extentCount: 1}
	_ = f.useDescriptor(func(descriptor int) error {
		// A failure leaves physicalOffset at 0.
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapRequest, uintptr(unsafe.Pointer(&extents)))
		return nil
	})
	return extents.physicalOffset
}
