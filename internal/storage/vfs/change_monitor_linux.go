package vfs

import (
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	changingEvents = unix.IN_CREATE | unix.IN_MODIFY | unix.IN_MOVED_TO
	readingEvents  = unix.IN_ACCESS | unix.IN_CLOSE_NOWRITE // A read through a mapping causes only the second.
	// The directory's copy of IN_CLOSE_WRITE keeps the kernel from merging the closes of two writers.
	writerEvents = unix.IN_CLOSE_WRITE | unix.IN_ATTRIB
	// changePollInterval keeps the reads of other files in the directory from filling the kernel's queue.
	changePollInterval = 50 * time.Millisecond
)

// A ChangeMonitor orders the changes and the reads of one path at a time. It keeps its inotify instance between
// two paths, because closing one takes milliseconds. The zero value is ready. It is not safe for concurrent use.
type ChangeMonitor struct {
	descriptor int
	isOpen     bool
	watch      int
	path       string
	stop       chan struct{} // nil unless a path is watched
	poller     sync.WaitGroup

	// isInodeChanged has the watch descriptor of each inode that the path has had. The watch of the
	// directory reports no access through another hard link.
	isInodeChanged map[int]bool
	original       originalFile

	evidence      ChangeEvidence
	hasLostEvents bool
}

// StartWatch begins to watch path, unless fileSystem is not that of the operating system or inotify fails.
func (m *ChangeMonitor) StartWatch(fileSystem FS, path string) {
	directory := filepath.Dir(path)
	info, err := fileSystem.Stat(directory)
	if err != nil {
		return
	}
	if _, isReal := info.Sys().(*syscall.Stat_t); !isReal {
		return
	}
	if !m.isOpen {
		if m.descriptor, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); err != nil {
			return
		}
		m.isOpen = true
	}
	m.readEvents() // those of the previous path
	if m.watch, err = unix.InotifyAddWatch(m.descriptor, directory, changingEvents|readingEvents|writerEvents|unix.IN_EXCL_UNLINK); err != nil {
		return
	}
	stop := make(chan struct{})
	m.path, m.stop, m.evidence, m.hasLostEvents = path, stop, ChangeUnknown, false
	m.isInodeChanged = map[int]bool{}
	m.original = openOriginal(path, m.watchInode(false))
	m.poller.Go(func() {
		for {
			select {
			case <-stop:
				return
			case <-time.After(changePollInterval):
				m.readEvents()
			}
		}
	})
}

// watchInode watches the inode that is at the path now, and returns the watch descriptor or -1.
func (m *ChangeMonitor) watchInode(isChanged bool) int {
	mask := uint32(unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_CLOSE_NOWRITE | unix.IN_DONT_FOLLOW)
	if isChanged { // The kernel does not merge the IN_ACCESS events of two watches, so an ordinary upload would fill its queue.
		mask |= readingEvents
	}
	watch, err := unix.InotifyAddWatch(m.descriptor, m.path, mask)
	if err != nil {
		m.hasLostEvents = m.hasLostEvents || !errors.Is(err, unix.ENOENT)
		return -1
	}
	m.isInodeChanged[watch] = isChanged
	return watch
}

// FinishWatch stops the watch and returns what has happened since StartWatch. If a process may have written to the
// file through a mapping, it calls hasContent with that file, which may have been deleted meanwhile.
func (m *ChangeMonitor) FinishWatch(hasContent func(io.ReaderAt) bool) ChangeEvidence {
	if m.stop == nil {
		return ChangeUnknown
	}
	writerErr := m.original.probeWriter() // A writer that closes the file after this probe causes an event.
	m.removeWatches()
	defer m.original.closeFile()
	switch {
	case m.evidence == ChangeRead:
		return ChangeRead
	case m.original.hasUnreportedChange(writerErr, m.hasLostEvents, hasContent):
		if m.original.isModified && !m.hasLostEvents && !errors.Is(writerErr, ErrHasWriter) {
			return ChangeUnverifiable
		}
		return ChangeRead
	case m.hasLostEvents:
		return ChangeUnknown
	}
	return m.evidence
}

// StopWatch discards the watch, if there is one.
func (m *ChangeMonitor) StopWatch() {
	if m.stop != nil {
		m.removeWatches()
		m.original.closeFile()
	}
}

func (m *ChangeMonitor) removeWatches() {
	close(m.stop)
	m.poller.Wait()
	m.stop = nil
	_, _ = unix.InotifyRmWatch(m.descriptor, uint32(m.watch)) // It fails if the directory was removed.
	m.readEvents()
	for watch := range m.isInodeChanged {
		_, _ = unix.InotifyRmWatch(m.descriptor, uint32(watch)) // It fails if the inode was deleted.
	}
	m.watch, m.isInodeChanged = -1, nil
}

// readEvents applies the events that are queued at the time of the call.
func (m *ChangeMonitor) readEvents() {
	queuedBytes, err := unix.IoctlGetUint32(m.descriptor, unix.TIOCINQ) // FIONREAD
	if err == nil && queuedBytes == 0 {
		return
	}
	queue := make([]byte, queuedBytes)
	readBytes, err := unix.Read(m.descriptor, queue)
	m.hasLostEvents = m.hasLostEvents || err != nil
	for queue = queue[:max(readBytes, 0)]; len(queue) > 0; {
		var event unix.InotifyEvent
		headerBytes, _ := binary.Decode(queue, binary.NativeEndian, &event) // the kernel returns whole events
		name := unix.ByteSliceToString(queue[headerBytes:][:event.Len])
		queue = queue[headerBytes+int(event.Len):]
		m.applyEvent(int(event.Wd), event.Mask, name)
	}
}

func (m *ChangeMonitor) applyEvent(watch int, mask uint32, name string) {
	isChanged, isInode := m.isInodeChanged[watch]
	isPath := watch == m.watch && name == filepath.Base(m.path)
	if watch == m.original.watch || isPath && mask&unix.IN_ATTRIB != 0 { // The inode also gets IN_ATTRIB at its deletion.
		m.original.applyEvent(mask)
	}
	switch {
	case mask&unix.IN_Q_OVERFLOW != 0:
		m.hasLostEvents = true
	case isInode && mask&unix.IN_MODIFY != 0:
		m.isInodeChanged[watch] = true
	case isChanged && mask&readingEvents != 0:
		m.evidence = ChangeRead
	case !isPath || mask&writerEvents != 0:
	case mask&changingEvents != 0:
		m.evidence = max(m.evidence, ChangeUnread)
		m.watchInode(true)
	case m.evidence == ChangeUnread:
		m.evidence = ChangeRead
	}
}

// Close releases the inotify instance.
func (m *ChangeMonitor) Close() error {
	if m.StopWatch(); !m.isOpen {
		return nil
	}
	m.isOpen = false
	return unix.Close(m.descriptor)
}
