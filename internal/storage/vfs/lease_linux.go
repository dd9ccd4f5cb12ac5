package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The file system types that package unix does not name.
const (
	zfsMagic   = 0x2fc12fc1
	ubifsMagic = 0x24051905
	ntfs3Magic = 0x7366746e
)

// localFileSystems are the types whose writers are all processes of this kernel. On others, such as
// sshfs, the kernel may grant a lease while another machine writes the file.
var localFileSystems = []uint32{
	unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
	unix.NILFS_SUPER_MAGIC, unix.JFFS2_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.TMPFS_MAGIC,
	unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic, ubifsMagic, ntfs3Magic,
}

// setReadLease takes a lease that lasts until file is closed. The kernel announces a break with SIGIO,
// which a Go program ignores.
func setReadLease(file *os.File) error {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &stat); err != nil {
		return os.NewSyscallError("fstatfs", err)
	}
	if !slices.Contains(localFileSystems, uint32(stat.Type)) {
		return fmt.Errorf("other machines may write to a file system of type %#x", uint32(stat.Type))
	}
	var mappingErr error
	if stat.Type == unix.OVERLAYFS_SUPER_MAGIC {
		mappingErr = checkUnmapped(file) // before the lease, which must be brief
	}
	switch _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); {
	case errors.Is(err, unix.EAGAIN):
		return ErrHasWriter
	case errors.Is(err, unix.EACCES):
		return fmt.Errorf("user ID %d neither owns the file nor has CAP_LEASE", os.Getuid())
	default:
		return cmp.Or(os.NewSyscallError("fcntl F_SETLEASE", err), mappingErr)
	}
}

func (l osLease) IsIntact() bool {
	leaseType, err := unix.FcntlInt(l.Fd(), unix.F_GETLEASE, 0)
	return err == nil && leaseType == unix.F_RDLCK
}
