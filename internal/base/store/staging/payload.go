package staging

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"courier/internal/format/manifest"
	"courier/internal/storage/concurrency"
	"courier/internal/storage/vfs"
)

// The suffixes of the payloads.
const (
	DataSuffix = ".part"
	// EncodedSuffix replaces DataSuffix for the data pieces of a compressed file.
	EncodedSuffix = ".encoded"
	ParitySuffix  = ".parity"
)

const (
	// Mode is that of a payload until its delivery.
	Mode = 0o600
	// The kernel serializes creations in one directory, and further threads would spin on its lock.
	maxConcurrentCreations = 2
)

// A Payload is a file in the staging directory. It is open only while it is in use or has unsynced
// writes, so the number of staged files is not limited by descriptors. It is safe for concurrent use.
type Payload struct {
	fs            vfs.FS
	Path          string
	creationSlots concurrency.Semaphore // shared by the payloads of the directory
	isMember      bool

	mutex     sync.Mutex
	file      vfs.File
	userCount int
	// MayExist is false only if the file does not exist. The owner may access it while nothing uses the payload.
	MayExist bool
	isDirty  bool
	isClosed bool
}

// Directory is the staging directory.
type Directory struct {
	fs            vfs.FS
	path          string
	creationSlots concurrency.Semaphore
	shards        []shard
}

// NewDirectory does no I/O.
func NewDirectory(fileSystem vfs.FS, path string) *Directory {
	return &Directory{fileSystem, filepath.Clean(path), concurrency.NewSemaphore(maxConcurrentCreations), newShards(path)}
}

// NewPayload returns the payload of id with one of the suffixes. Its first write creates it.
func (d *Directory) NewPayload(id manifest.FileID, suffix string) Payload {
	return Payload{fs: d.fs, Path: d.path + string(filepath.Separator) + id.String() + suffix, creationSlots: d.creationSlots}
}

// Read calls operation with the file, which must exist.
func (p *Payload) Read(operation func(vfs.File) error) error { return p.useFile(false, operation) }

// Write calls operation with the file, which it creates if necessary.
func (p *Payload) Write(operation func(vfs.File) error) error { return p.useFile(true, operation) }

// WriteVolatile is Write, except that the file does not stay open until it is synced.
func (p *Payload) WriteVolatile(operation func(vfs.File) error) error {
	file, err := p.acquireFile(true)
	if err != nil {
		return err
	}
	defer p.releaseFile(false)
	return operation(file)
}

// Create returns the file, which must not exist. It stays open until [Payload.Release], and the caller syncs it.
func (p *Payload) Create(mode fs.FileMode) (file vfs.File, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return nil, fs.ErrClosed
	}
	p.creationSlots.Acquire()
	defer p.creationSlots.Release()
	p.MayExist = true
	if file, err = p.openPath(os.O_RDWR|os.O_CREATE|os.O_EXCL, mode); err == nil {
		p.file = file
		p.userCount++
	}
	return file, err
}

// Release follows a successful [Payload.Create].
func (p *Payload) Release() { p.releaseFile(false) }

func (p *Payload) useFile(isWrite bool, operation func(vfs.File) error) error {
	file, err := p.acquireFile(isWrite)
	if err != nil {
		return err
	}
	defer p.releaseFile(isWrite)
	return operation(file)
}

func (p *Payload) acquireFile(mayCreate bool) (vfs.File, error) {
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

func (p *Payload) openFile(mayCreate bool) (vfs.File, error) {
	if p.MayExist || !mayCreate {
		file, err := p.openWritable(0)
		if !mayCreate || !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	p.creationSlots.Acquire()
	defer p.creationSlots.Release()
	p.MayExist = true
	return p.openWritable(os.O_CREATE)
}

func (p *Payload) openWritable(flag int) (vfs.File, error) {
	file, err := p.openPath(os.O_RDWR|flag, Mode)
	if errors.Is(err, fs.ErrPermission) && p.fs.Chmod(p.Path, Mode) == nil {
		// An interrupted delivery had already set a read-only mode.
		return p.fs.OpenFile(p.Path, os.O_RDWR|flag, Mode)
	}
	return file, err
}

func (p *Payload) releaseFile(isWritten bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.userCount--
	p.isDirty = p.isDirty || isWritten
	p.closeIfUnused()
}

func (p *Payload) closeIfUnused() {
	if p.file != nil && p.userCount == 0 && (!p.isDirty || p.isClosed) {
		_ = p.file.Close() // its writes are synced or abandoned
		p.file = nil
	}
}

// Sync makes the completed writes durable. Calls must not overlap.
func (p *Payload) Sync() error { return p.SyncWith(vfs.File.Sync) }

// SyncWith is Sync with another implementation of the fsync.
func (p *Payload) SyncWith(sync func(vfs.File) error) error {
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
	return sync(file)
}

// TruncateFile durably sets the size of the file, which it creates if necessary.
func (p *Payload) TruncateFile(sizeBytes int64) error {
	return errors.Join(p.Write(func(file vfs.File) error { return file.Truncate(sizeBytes) }), p.Sync())
}

// MarkExisting precedes the creation of the file by a rename.
func (p *Payload) MarkExisting() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.MayExist = true
}

// Close makes every later read and write fail.
func (p *Payload) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.closeIfUnused()
}

// Remove deletes a payload that is not open.
func (p *Payload) Remove() error {
	if !p.MayExist {
		return nil
	}
	return vfs.RemoveIfExists(p.fs, p.Path)
}
