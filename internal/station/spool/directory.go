package spool

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"courier/internal/fleet"
	"courier/internal/storage/buffer"
	"courier/internal/storage/vfs"
)

// Directory names, creates and opens the spool files of one run of a station. It is safe for concurrent use.
type Directory struct {
	// Meter measures the writes of its files.
	Meter WriteMeter
	// WaitForTurn, unless nil, precedes each write of a full segment to a slow disk. Set it before the first file.
	WaitForTurn func() (endTurn func())
	// RepairedPageCount counts the pages that were rebuilt.
	RepairedPageCount atomic.Int64

	fileSystem vfs.FS
	path       string
	epoch      fleet.Epoch
	memory     *buffer.Account
	logger     *slog.Logger
	number     atomic.Int64 // of the newest file
}

// NewDirectory does no I/O. memory bounds the buffers of its writers.
func NewDirectory(fileSystem vfs.FS, path string, epoch fleet.Epoch, memory *buffer.Account, logger *slog.Logger) *Directory {
	return &Directory{fileSystem: fileSystem, path: path, epoch: epoch, memory: memory, logger: logger}
}

// GetPath returns the path of the file name, or of the directory if name is empty.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// CreateFile starts a file whose name ends in suffix and sorts after all existing ones. The epoch keeps an
// index record from ever describing a later file of the same name.
func (d *Directory) CreateFile(suffix string) (name string, _ *Writer, _ error) {
	name = fmt.Sprintf("%012d-%s%s", d.number.Add(1), d.epoch, suffix)
	writer, err := Create(d.fileSystem, d.GetPath(name))
	if err == nil {
		writer.SetMeter(&d.Meter)
		writer.SetMemory(d.memory)
		writer.waitForTurn = d.WaitForTurn
	}
	return name, writer, err
}

// NoteName makes later names sort after name. It precedes the first call of [Directory.CreateFile].
func (d *Directory) NoteName(name string) {
	numberText, _, _ := strings.Cut(name, "-")
	if number, err := strconv.ParseInt(numberText, 10, 64); err == nil {
		d.number.Store(max(number, d.number.Load()))
	}
}

// OpenFile returns a reader that counts and logs its repairs.
func (d *Directory) OpenFile(name string) (*Reader, error) {
	return Open(d.fileSystem, d.GetPath(name), func(path string, pageCount int, writeErr error) {
		d.RepairedPageCount.Add(int64(pageCount))
		d.logger.Warn("rebuilt damaged spool pages from parity", "spool", path, "page_count", pageCount, "write_error", writeErr)
	})
}

// RemoveFile succeeds if the file does not exist.
func (d *Directory) RemoveFile(name string) error {
	return vfs.RemoveIfExists(d.fileSystem, d.GetPath(name))
}

// Sync makes the creations and removals of files durable.
func (d *Directory) Sync() error { return d.fileSystem.SyncDirectory(d.path) }
