package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	sqlitevfs "github.com/ncruces/go-sqlite3/vfs"

	"courier/internal/storage/vfs"
)

const (
	// mainName is what SQLite calls the main file. The real path would need escaping.
	mainName = "main"
	// maxMemoryBytes replaces the library's limit of 32 MB on 32-bit platforms. A log needs about 12 bytes for each page.
	maxMemoryBytes = 256 << 20
)

// ErrDamaged is wrapped by the error for a database that SQLite cannot open.
var ErrDamaged = errors.New("SQLite cannot open the database")

var recoveryCount atomic.Int64

// Apply returns the database as of its last commit. main has the content that the main file had during [Capture], and
// info describes it. The snapshot reads main for as long as it is open, and keeps the other pages in a file that
// it creates and at once removes at scratchPath. Errors of main are returned unchanged.
func (s *Sidecars) Apply(ctx context.Context, main io.ReaderAt, info fs.FileInfo, scratchFS vfs.FS, scratchPath string) (*Snapshot, error) {
	if s.log != nil {
		info = State{LogStamp: vfs.GetStamp(s.log.info)}.AdjustInfo(info)
	}
	snapshot := newSnapshot(main, info, scratchFS, scratchPath)
	files := &recoveryFS{ctx: ctx, sidecars: s, snapshot: snapshot}
	recoveryErr := files.runRecovery()
	if errors.Is(recoveryErr, sqlite3.CORRUPT) || errors.Is(recoveryErr, sqlite3.NOTADB) || errors.Is(recoveryErr, sqlite3.IOERR_DATA) {
		recoveryErr = fmt.Errorf("%w: %w", ErrDamaged, recoveryErr)
	}
	// A reused sidecar explains any other error. SQLite takes some failed reads for the end of a journal.
	if err := cmp.Or(s.log.checkHeader(), s.journal.checkHeader(), files.firstErr, recoveryErr); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// recoveryFS shows SQLite a crashed database. It writes only to snapshot.
type recoveryFS struct {
	ctx      context.Context
	sidecars *Sidecars
	snapshot *Snapshot
	firstErr error
}

func (r *recoveryFS) runRecovery() error {
	name := fmt.Sprintf("courier-snapshot-%d", recoveryCount.Add(1))
	sqlitevfs.Register(name, r)
	defer sqlitevfs.Unregister(name)
	// Exclusive locking keeps the index of the log on the heap.
	conn, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(r.ctx, maxMemoryBytes), "file:"+mainName+"?vfs="+name+"&_pragma=locking_mode(exclusive)")
	if err != nil {
		return err
	}
	defer conn.Close()
	// The first read rolls a journal back, or opens the log. This one needs no schema, which may name unknown extensions.
	if err := conn.Exec("PRAGMA schema_version"); err != nil {
		return err
	}
	frameCount, copiedCount, err := conn.WALCheckpoint("main", sqlite3.CHECKPOINT_PASSIVE)
	if err == nil && copiedCount != frameCount {
		return fmt.Errorf("the checkpoint of the snapshot copied %d of %d frames", copiedCount, frameCount)
	}
	return err
}

func (r *recoveryFS) findSidecar(name string) *sidecar {
	switch name {
	case mainName + logSuffix:
		return r.sidecars.log
	case mainName + journalSuffix:
		return r.sidecars.journal
	}
	return nil
}

// Open implements [sqlitevfs.VFS]. A file that was not captured is empty.
func (r *recoveryFS) Open(name string, flags sqlitevfs.OpenFlag) (sqlitevfs.File, sqlitevfs.OpenFlag, error) {
	file := &recoveryFile{fileSystem: r, content: readOnlyContent{io.NewSectionReader(nil, 0, 0)}}
	if name == mainName {
		file.content = r.snapshot.pages
	} else if captured := r.findSidecar(name); captured != nil {
		file.content = readOnlyContent{io.NewSectionReader(captured.content, 0, captured.info.Size())}
	}
	return file, flags, nil
}

// Access implements [sqlitevfs.VFS]. Any other name is the super-journal of a transaction on several databases, which
// is committed once that file is gone. A live writer may have deleted it since the capture.
func (r *recoveryFS) Access(name string, _ sqlitevfs.AccessFlag) (bool, error) {
	if databaseName, _ := CutSidecarSuffix(name); databaseName == mainName {
		return r.findSidecar(name) != nil, nil
	}
	_, err := r.sidecars.source.FS.Stat(name)
	return r.sidecars.hasWriter || !errors.Is(err, fs.ErrNotExist), nil
}

// Delete implements [sqlitevfs.VFS].
func (*recoveryFS) Delete(string, bool) error { return nil }

// FullPathname implements [sqlitevfs.VFS].
func (*recoveryFS) FullPathname(name string) (string, error) { return name, nil }

// recordError keeps err, which SQLite would reduce to a code.
func (r *recoveryFS) recordError(err error) error {
	if !errors.Is(err, io.EOF) {
		r.firstErr = cmp.Or(r.firstErr, err)
	}
	return err
}

type fileContent interface {
	io.ReaderAt
	io.WriterAt
	Size() int64
	Truncate(sizeBytes int64) error
}

// readOnlyContent discards the writes with which SQLite invalidates a sidecar that it has applied.
type readOnlyContent struct{ *io.SectionReader }

func (readOnlyContent) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (readOnlyContent) Truncate(int64) error                      { return nil }

// recoveryFile implements [sqlitevfs.File] for one connection, which needs neither locks nor durability.
type recoveryFile struct {
	fileSystem *recoveryFS
	content    fileContent
}

func (f *recoveryFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.fileSystem.ctx.Err(); err != nil {
		return 0, f.fileSystem.recordError(err)
	}
	readBytes, err := f.content.ReadAt(data, offset)
	return readBytes, f.fileSystem.recordError(err)
}

func (f *recoveryFile) WriteAt(data []byte, offset int64) (int, error) {
	writtenBytes, err := f.content.WriteAt(data, offset)
	return writtenBytes, f.fileSystem.recordError(err)
}

func (f *recoveryFile) Truncate(sizeBytes int64) error                      { return f.content.Truncate(sizeBytes) }
func (f *recoveryFile) Size() (int64, error)                                { return f.content.Size(), nil }
func (*recoveryFile) Close() error                                          { return nil }
func (*recoveryFile) Sync(sqlitevfs.SyncFlag) error                         { return nil }
func (*recoveryFile) Lock(sqlitevfs.LockLevel) error                        { return nil }
func (*recoveryFile) Unlock(sqlitevfs.LockLevel) error                      { return nil }
func (*recoveryFile) CheckReservedLock() (bool, error)                      { return false, nil }
func (*recoveryFile) SectorSize() int                                       { return 0 }
func (*recoveryFile) DeviceCharacteristics() sqlitevfs.DeviceCharacteristic { return 0 }
