package vfs

import (
	"encoding/binary"
	"maps"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	closingEvents = unix.IN_CLOSE_WRITE | unix.IN_MOVED_TO
	writingEvents = unix.IN_CREATE | unix.IN_MODIFY
)

// inotifyMonitor watches the directories of its files, so that it follows a name from one inode to the next.
type inotifyMonitor struct {
	descriptor  int             // -1 while no file is monitored
	directories map[int]string  // by watch descriptor
	isClosed    map[string]bool // by path; has a key for each monitored file
}

func (osFS) MonitorCloses() CloseMonitor {
	return &inotifyMonitor{descriptor: -1, directories: map[int]string{}, isClosed: map[string]bool{}}
}

func (m *inotifyMonitor) WasClosed(path string) bool {
	if m.descriptor < 0 {
		descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return false
		}
		m.descriptor = descriptor
	}
	m.readEvents()
	wasClosed := m.isClosed[path]
	m.isClosed[path] = false
	// Every call adds the watch, because the directory may have been replaced.
	if watch, err := unix.InotifyAddWatch(m.descriptor, filepath.Dir(path), closingEvents|writingEvents|unix.IN_EXCL_UNLINK); err == nil {
		m.directories[watch] = filepath.Dir(path)
	}
	return wasClosed
}

// readEvents applies the events that are queued at the time of the call.
func (m *inotifyMonitor) readEvents() {
	queuedBytes, err := unix.IoctlGetUint32(m.descriptor, unix.TIOCINQ) // FIONREAD
	if err != nil || queuedBytes == 0 {
		return
	}
	queue := make([]byte, queuedBytes)
	readBytes, _ := unix.Read(m.descriptor, queue) // an error leaves the events queued
	for queue = queue[:max(readBytes, 0)]; len(queue) > 0; {
		var event unix.InotifyEvent
		headerBytes, _ := binary.Decode(queue, binary.NativeEndian, &event) // the kernel returns whole events
		name := unix.ByteSliceToString(queue[headerBytes:][:event.Len])
		queue = queue[headerBytes+int(event.Len):]
		path := filepath.Join(m.directories[int(event.Wd)], name)
		if _, isMonitored := m.isClosed[path]; isMonitored {
			m.isClosed[path] = event.Mask&closingEvents != 0
		}
		if event.Mask&unix.IN_Q_OVERFLOW != 0 {
			for path := range m.isClosed {
				m.isClosed[path] = false
			}
		}
	}
}

func (m *inotifyMonitor) Retain(isNeeded func(path string) bool) {
	maps.DeleteFunc(m.isClosed, func(path string, _ bool) bool { return !isNeeded(path) })
	if len(m.isClosed) == 0 {
		m.Close()
	}
}

func (m *inotifyMonitor) Close() error {
	if m.descriptor < 0 {
		return nil
	}
	err := unix.Close(m.descriptor)
	m.descriptor = -1
	clear(m.directories)
	return err
}
