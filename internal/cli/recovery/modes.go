package recovery

import (
	"errors"
	"io/fs"
	"os"

	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

// restrictModes repairs a node directory that was copied from a file system without permissions, which shows
// in a key that every user can read. It follows no symbolic link.
func (r *recovery) restrictModes() error {
	root, err := os.OpenRoot(r.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	key, err := root.Lstat(identity.FileName)
	if err != nil || !key.Mode().IsRegular() || key.Mode()&0o004 == 0 || isOnFAT(r.Directory) {
		return err
	}
	clearBits := func(path string, bits fs.FileMode) error {
		info, err := root.Lstat(path)
		if err == nil && info.Mode()&fs.ModeSymlink == 0 && info.Mode()&bits != 0 {
			return root.Chmod(path, info.Mode()&^bits)
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	if key.Mode()&0o002 != 0 {
		err = fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, clearBits(path, 0o022)) })
	}
	// The arguments of a hook in the settings can hold a password.
	if err := errors.Join(err, clearBits(daemon.StoreDirectoryName, 0o077), clearBits(config.FileName, 0o177), clearBits(identity.FileName, 0o177)); err != nil {
		return err
	}
	r.printLine("did", "made the key, the settings and the store private, because %s had mode %04o", identity.FileName, uint32(key.Mode().Perm()))
	return nil
}

func isOnFAT(path string) bool {
	space, err := vfs.OS.GetSpace(path)
	return err == nil && space.IsFAT
}
