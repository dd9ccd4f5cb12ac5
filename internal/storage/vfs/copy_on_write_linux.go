package vfs

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// noCopyOnWriteFlag is FS_NOCOW_FL.
const noCopyOnWriteFlag = 0x00800000

// IsOnBtrfs reports whether file is on Btrfs.
func IsOnBtrfs(file io.Closer) (isBtrfs bool) {
	useBtrfsFlags(file, func(int, uint32) { isBtrfs = true })
	return isBtrfs
}

// IsCopyOnWrite reports whether file is on Btrfs, and needs free space for each overwrite.
func IsCopyOnWrite(file io.Closer) (isCopied bool) {
	useBtrfsFlags(file, func(_ int, flags uint32) { isCopied = flags&noCopyOnWriteFlag == 0 })
	return isCopied
}

// DisableCopyOnWrite makes Btrfs overwrite an empty file in place from now on, without checksums. A snapshot
// suspends that for one write. It does nothing on other file systems.
func DisableCopyOnWrite(file io.Closer) {
	useBtrfsFlags(file, func(descriptor int, flags uint32) {
		_ = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag)) // The file works without it.
	})
}

// useBtrfsFlags calls use with the inode flags of file, if that is on Btrfs.
func useBtrfsFlags(file io.Closer, use func(descriptor int, flags uint32)) {
	systemFile, ok := file.(syscall.Conn)
	if !ok {
		return
	}
	conn, err := systemFile.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Control(func(descriptor uintptr) { // It fails only on a closed file.
		var stat unix.Statfs_t
		if unix.Fstatfs(int(descriptor), &stat) != nil || uint32(stat.Type) != unix.BTRFS_SUPER_MAGIC {
			return
		}
		if flags, err := unix.IoctlGetUint32(int(descriptor), unix.FS_IOC_GETFLAGS); err == nil {
			use(int(descriptor), flags)
		}
	})
}
