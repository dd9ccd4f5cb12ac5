package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// entriesPerVisit is at most what one getdents call of package os returns, even with the longest names.
const entriesPerVisit = 28

// VisitDir passes the entries of [FS.ReadDir] to visit, in no particular order. On [OS] it does so as they arrive, and
// retains none.
func VisitDir(fileSystem FS, path string, visit func([]fs.DirEntry)) error {
	if fileSystem != OS {
		entries, err := fileSystem.ReadDir(path)
		visit(entries)
		return err
	}
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	for err == nil {
		var entries []fs.DirEntry
		entries, err = directory.ReadDir(entriesPerVisit)
		visit(widenEntries(entries, path))
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
