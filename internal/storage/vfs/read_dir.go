package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
)

// entriesPerProgress is at most what one getdents call of package os returns, even with the longest names.
const entriesPerProgress = 28

// ReadDirWithProgress is [FS.ReadDir]. On [OS] it calls reportProgress whenever entries have arrived.
func ReadDirWithProgress(fileSystem FS, path string, reportProgress func()) (entries []fs.DirEntry, err error) {
	if fileSystem != OS {
		return fileSystem.ReadDir(path)
	}
	directory, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for err == nil {
		var batch []fs.DirEntry
		batch, err = directory.ReadDir(entriesPerProgress)
		entries = append(entries, batch...)
		reportProgress()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return widenEntries(entries, path), err
}
