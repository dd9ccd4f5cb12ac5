package archive

import (
	"cmp"
	"errors"
	"os"
)

// CheckOverwrite writes the header of the reserve again. That fails on a full disk that copies on write, such as ZFS.
func (r *Reserve) CheckOverwrite() error {
	if !r.isAllocated {
		return nil
	}
	file, err := r.fileSystem.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(reserveHeader), 0)
	return errors.Join(cmp.Or(err, file.Sync()), file.Close())
}
