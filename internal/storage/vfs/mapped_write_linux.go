package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// An originalFile is the inode that a watched path had at [ChangeMonitor.StartWatch]. It detects writes through a
// mapping, which cause no inotify event and need not change the stamp. A mapping keeps the file open for writing,
// so its process either causes IN_CLOSE_WRITE or still prevents a lease at the end of the watch.
type originalFile struct {
	file  *os.File // nil if the path was not a readable regular file
	info  fs.FileInfo
	watch int

	// isModified reports a write that inotify has seen, and hasNewAttributes a call such as utimensat.
	isModified, hasNewAttributes bool
	// isCloseExplained reports one of those events since the last IN_CLOSE_WRITE.
	isCloseExplained bool
	// hadSilentWriter reports an IN_CLOSE_WRITE without such an event.
	hadSilentWriter bool
}

func openOriginal(path string, watch int) originalFile {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return originalFile{watch: watch}
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		_ = file.Close()
		return originalFile{watch: watch}
	}
	return originalFile{file: file, info: info, watch: watch}
}

func (o *originalFile) applyEvent(mask uint32) {
	switch {
	case mask&unix.IN_MODIFY != 0:
		o.isModified, o.isCloseExplained = true, true
	case mask&unix.IN_ATTRIB != 0:
		o.hasNewAttributes, o.isCloseExplained = true, true
	case mask&unix.IN_CLOSE_WRITE != 0:
		o.hadSilentWriter = o.hadSilentWriter || !o.isCloseExplained || !o.isModified
		o.isCloseExplained = false
	}
}

// probeWriter returns nil if no process has the file open for writing, [ErrHasWriter] if one has, or else why that is unknown.
func (o *originalFile) probeWriter() error {
	if o.file == nil {
		return nil
	}
	err := setReadLease(o.file)
	_, _ = unix.FcntlInt(o.file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails if there is no lease.
	return err
}

// hasUnreportedChange takes the result of probeWriter. No event orders such a change and the reads of the file.
func (o *originalFile) hasUnreportedChange(writerErr error, hasLostEvents bool, hasContent func(io.ReaderAt) bool) bool {
	hasWriter := o.hadSilentWriter || errors.Is(writerErr, ErrHasWriter)
	mayHaveWriter := (writerErr != nil || hasLostEvents) && !o.isModified
	if o.file == nil || !hasWriter && !mayHaveWriter {
		return false
	}
	info, err := o.file.Stat()
	if err != nil || info.Size() != o.info.Size() {
		return true
	}
	wasRewritten := !o.hasNewAttributes && !info.ModTime().Equal(o.info.ModTime()) // The writer may have restored the bytes.
	return wasRewritten || !hasContent(o.file)
}

func (o *originalFile) closeFile() {
	if o.file != nil {
		_ = o.file.Close()
	}
	*o = originalFile{watch: -1}
}
