package vfs

import "syscall"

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
