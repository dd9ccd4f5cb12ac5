package vfs

import (
	"maps"
	"syscall"
)

// A memoryLease is broken by a writer, but does not make it wait.
type memoryLease struct {
	*memoryFile
	openedWriterCount int // of the inode, when the lease began
}

// AcquireLease implements [FS].
func (m *Memory) AcquireLease(path string) (lease Lease, err error) {
	err = m.accessEntry(OpOpen, path, false, func(_ directoryEntry, node *inode) error {
		switch {
		case node == nil:
			return syscall.ENOENT
		case node.openedWriterCount > node.closedWriterCount:
			return ErrHasWriter
		}
		node.referenceCount++
		lease = memoryLease{&memoryFile{memory: m, node: node, path: path}, node.openedWriterCount}
		return nil
	})
	return lease, err
}

func (l memoryLease) IsIntact() bool {
	l.memory.mutex.Lock()
	defer l.memory.mutex.Unlock()
	return l.node.openedWriterCount == l.openedWriterCount
}

// memoryMonitor takes a file for closed if it has no writer.
type memoryMonitor struct {
	memory      *Memory
	isMonitored map[string]bool
}

// MonitorCloses implements [FS].
func (m *Memory) MonitorCloses() CloseMonitor { return memoryMonitor{m, map[string]bool{}} }

func (m memoryMonitor) WasClosed(path string) bool {
	wasMonitored := m.isMonitored[path]
	m.isMonitored[path] = true
	lease, err := m.memory.AcquireLease(path)
	return err == nil && lease.Close() == nil && wasMonitored
}

func (m memoryMonitor) Retain(isNeeded func(path string) bool) {
	maps.DeleteFunc(m.isMonitored, func(path string, _ bool) bool { return !isNeeded(path) })
}

func (memoryMonitor) Close() error { return nil }
