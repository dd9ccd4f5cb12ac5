package vfs

import (
	"encoding/binary"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	changingEvents = unix.IN_CREATE | unix.IN_MODIFY | unix.IN_MOVED_TO
	readingEvents  = unix.IN_ACCESS | unix.IN_CLOSE_NOWRITE // A read through a mapping causes only the second.
	// changePollInterval keeps the reads of other files in the directory from filling the kernel's queue.
	changePollInterval = 50 * time.Millisecond
)

// A ChangeMonitor orders the changes and the reads of one path at a time. It keeps its inotify instance between
// two paths, because closing one takes milliseconds. The zero value is ready. It is not safe for concurrent use.
type ChangeMonitor struct {
	descriptor int
	isOpen     bool
	watch      int
	name       string
	stop       chan struct{} // nil unless a path is watched
	poller     sync.WaitGroup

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
	if m.watch, err = unix.InotifyAddWatch(m.descriptor, directory, changingEvents|readingEvents|unix.IN_EXCL_UNLINK); err != nil {
		return
	}
	stop := make(chan struct{})
	m.name, m.stop, m.evidence, m.hasLostEvents = filepath.Base(path), stop, ChangeUnknown, false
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

// StopWatch returns what has happened since StartWatch. A second call returns [ChangeUnknown].
func (m *ChangeMonitor) StopWatch() ChangeEvidence {
	if m.stop == nil {
		return ChangeUnknown
	}
	close(m.stop)
	m.poller.Wait()
	m.stop = nil
	_, _ = unix.InotifyRmWatch(m.descriptor, uint32(m.watch)) // It fails if the directory was removed.
	m.readEvents()
	if m.hasLostEvents && m.evidence != ChangeRead {
		return ChangeUnknown
	}
	return m.evidence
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
		switch {
		case event.Mask&unix.IN_Q_OVERFLOW != 0:
			m.hasLostEvents = true
		case int(event.Wd) != m.watch || name != m.name:
		case event.Mask&changingEvents != 0:
			m.evidence = max(m.evidence, ChangeUnread)
		case m.evidence == ChangeUnread:
			m.evidence = ChangeRead
		}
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
