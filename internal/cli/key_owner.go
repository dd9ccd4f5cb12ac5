package cli

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"courier/internal/config"
	"courier/internal/identity"
)

// chownEnrollment is chownToNode for the files of an enrollment.
func chownEnrollment(directory string) error {
	pushes, err := fs.Glob(os.DirFS(directory), "desired/*")
	return errors.Join(err, chownToNode(directory, append(pushes, "desired", config.FileName, identity.FileName)...))
}

// chownToNode gives the files with these relative names, which root has written, to the owner of the node directory. That user
// controls the directory, so no link may lead out of it.
func chownToNode(directory string, names ...string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	info, err := root.Stat(".")
	if err != nil || os.Geteuid() != 0 || info.Sys().(*syscall.Stat_t).Uid == 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	for _, name := range names {
		file, openErr := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if openErr != nil { // It is missing, or a link that root has not written.
			continue
		}
		if info, statErr := file.Stat(); statErr == nil && info.Sys().(*syscall.Stat_t).Uid == 0 && (info.IsDir() || info.Sys().(*syscall.Stat_t).Nlink == 1) {
			err = errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)))
		}
		err = errors.Join(err, file.Close())
	}
	return err
}
