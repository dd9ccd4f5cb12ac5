package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"time"

	"courier/internal/format/wire"
	"courier/internal/station/store/blockdiff"
	"courier/internal/storage/vfs"
)

// SQLite shows beside a database whether it is writing a transaction to it. Its file format documents the offsets.
const (
	sqliteMagic = "SQLite format 3\x00"

	journalMagic       = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"
	journalHeaderBytes = 28
	maxSQLitePageBytes = 64 << 10

	// The index of a write-ahead log counts the frames that checkpoints have copied, and those that they have begun to copy.
	copiedFramesOffset    = 96
	attemptedFramesOffset = 128

	commitPollInterval = 4 * time.Millisecond
	maxCommitPollCount = 100
)

var errInsideCommit = fmt.Errorf("%w: SQLite has written only a part of a transaction", ErrChanged)

// waitForCommit returns at an instant at which the input, an SQLite database, has no part of a transaction.
func (in *input) waitForCommit() error {
	for range maxCommitPollCount {
		// SQLite also reports a running checkpoint from a recovery until the next one, while the file does not change.
		if !in.differsFromJournal() && (!in.IsGrowing || !in.isCheckpointRunning()) {
			return nil
		}
		time.Sleep(commitPollInterval)
	}
	return errInsideCommit
}

// openSidecar returns the file whose name is that of the source plus suffix, or nil if that cannot be opened.
func (in *input) openSidecar(suffix string) vfs.File {
	if info, err := in.FS.Stat(in.SourcePath + suffix); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := in.FS.OpenFile(in.SourcePath+suffix, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	return file
}

// differsFromJournal reports whether a rollback may change the input. A journal gets its magic just before the first
// write to the database. With synchronous=OFF it has that, and no record count, from the start of the transaction.
func (in *input) differsFromJournal() bool {
	journal := in.openSidecar("-journal")
	if journal == nil {
		return false
	}
	defer journal.Close()
	header := make([]byte, journalHeaderBytes)
	if _, err := journal.ReadAt(header, 0); err != nil || !bytes.HasPrefix(header, []byte(journalMagic)) {
		return false
	}
	d := wire.NewDecoder(header[len(journalMagic):])
	recordCount, _, oldPageCount := d.ReadUint32(), d.ReadUint32(), int64(d.ReadUint32())
	offset, sizeBytes := int64(d.ReadUint32()), int64(d.ReadUint32())
	info, err := in.file.Stat()
	if err != nil || recordCount != math.MaxUint32 || sizeBytes < blockdiff.HeadBlockBytes || sizeBytes > maxSQLitePageBytes || info.Size() != oldPageCount*sizeBytes {
		return true
	}
	// A record is the number of a page, its old content and a checksum.
	for record, page := make([]byte, 4+sizeBytes+4), make([]byte, sizeBytes); ; offset += int64(len(record)) {
		if readBytes, _ := journal.ReadAt(record, offset); readBytes < len(record) {
			return false
		}
		pageOffset := (int64(binary.BigEndian.Uint32(record)) - 1) * sizeBytes
		if readBytes, _ := in.file.ReadAt(page, pageOffset); !bytes.Equal(page[:readBytes], record[4:][:sizeBytes]) {
			return true
		}
	}
}

func (in *input) isCheckpointRunning() bool {
	index := in.readLogIndex()
	return index.attemptedCount > index.copiedCount
}

// IsSQLiteDatabase reports whether path is readable and starts with SQLite's magic.
func IsSQLiteDatabase(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	magic := make([]byte, len(sqliteMagic))
	readBytes, _ := file.ReadAt(magic, 0)
	return string(magic[:readBytes]) == sqliteMagic
}
