package store

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

const (
	stagedMode = 0o600
	// The kernel serializes creations in one directory, and further threads would spin on its lock.
	maxConcurrentCreations = 2
)

// A payload is a file in the staging directory. It is open only while it is in use or has unsynced
// writes, so the number of staged files is not limited by descriptors. It is safe for concurrent use.
type payload struct {
	fs            vfs.FS
	path          string
	creationSlots concurrency.Semaphore // shared by the payloads of the directory

	mutex     sync.Mutex
	file      vfs.File
	userCount int
	mayExist  bool
	isDirty   bool
	isClosed  bool
}

func (s *Store) newPayload(id manifest.FileID, suffix string) payload {
	return payload{fs: s.fs, path: s.layout.stagedPath(id, suffix), creationSlots: s.creationSlots}
}

// read calls operation with the file, which must exist.
func (p *payload) read(operation func(vfs.File) error) error { return p.useFile(false, operation) }

// write calls operation with the file, which it creates if necessary.
func (p *payload) write(operation func(vfs.File) error) error { return p.useFile(true, operation) }

func (p *payload) useFile(isWrite bool, operation func(vfs.File) error) error {
	file, err := p.acquireFile(isWrite)
	if err != nil {
		return err
	}
	defer p.releaseFile(isWrite)
	return operation(file)
}

func (p *payload) acquireFile(mayCreate bool) (vfs.File, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return nil, fs.ErrClosed
	}
	if p.file == nil {
		file, err := p.openFile(mayCreate)
		if err != nil {
			return nil, err
		}
		p.file = file
	}
	p.userCount++
	return p.file, nil
}

func (p *payload) openFile(mayCreate bool) (vfs.File, error) {
	if p.mayExist || !mayCreate {
		file, err := p.openWritable(0)
		if !mayCreate || !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	p.creationSlots.Acquire()
	defer p.creationSlots.Release()
	p.mayExist = true
	return p.openWritable(os.O_CREATE)
}

func (p *payload) openWritable(flag int) (vfs.File, error) {
	file, err := p.fs.OpenFile(p.path, os.O_RDWR|flag, stagedMode)
	if errors.Is(err, fs.ErrPermission) && p.fs.Chmod(p.path, stagedMode) == nil {
		// An interrupted delivery had already set a read-only mode.
		return p.fs.OpenFile(p.path, os.O_RDWR|flag, stagedMode)
	}
	return file, err
}

func (p *payload) releaseFile(isWritten bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.userCount--
	p.isDirty = p.isDirty || isWritten
	p.closeIfUnused()
}

func (p *payload) closeIfUnused() {
	if p.file != nil && p.userCount == 0 && (!p.isDirty || p.isClosed) {
		_ = p.file.Close() // its writes are synced or abandoned
		p.file = nil
	}
}

// sync makes the completed writes durable. Calls must not overlap.
func (p *payload) sync() error {
	p.mutex.Lock()
	if !p.isDirty || p.isClosed {
		p.mutex.Unlock()
		return nil
	}
	file := p.file
	p.isDirty = false
	p.userCount++
	p.mutex.Unlock()
	defer p.releaseFile(false)
	return file.Sync()
}

// truncateFile durably sets the size of the file, which it creates if necessary.
func (p *payload) truncateFile(sizeBytes int64) error {
	return errors.Join(p.write(func(file vfs.File) error { return file.Truncate(sizeBytes) }), p.sync())
}

// markExisting precedes the creation of the file by a rename.
func (p *payload) markExisting() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.mayExist = true
}

// close makes every later read and write fail.
func (p *payload) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.closeIfUnused()
}

// remove deletes a payload that is not open.
func (p *payload) remove() error {
	if !p.mayExist {
		return nil
	}
	return vfs.RemoveIfExists(p.fs, p.path)
}
