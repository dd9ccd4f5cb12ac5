package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"courier/internal/storage/vfs"
)

// pushDirectoryName has an empty file for each sequence number that a push has used.
const pushDirectoryName = "pushes"

// pushTimestampFileName has the timestamp of the newest push, in decimal.
const pushTimestampFileName = "push-timestamp"

// ReservePushSequence durably takes a sequence number above lastKnown and above all that were taken
// before. Counting both here and at the base survives a restore of either.
func (f *Fleet) ReservePushSequence(lastKnown uint32) (uint32, error) {
	directory := filepath.Join(f.directory, pushDirectoryName)
	if err := vfs.MkdirAllSynced(vfs.OS, directory, 0o700); err != nil {
		return 0, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return 0, err
	}
	sequence := uint64(lastKnown)
	for _, entry := range entries {
		if used, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			sequence = max(sequence, used)
		}
	}
	for sequence++; sequence <= math.MaxUint32; sequence++ {
		file, err := os.OpenFile(filepath.Join(directory, strconv.FormatUint(sequence, 10)), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
		if err == nil {
			return uint32(sequence), errors.Join(file.Close(), vfs.OS.SyncDirectory(directory))
		}
		if !errors.Is(err, fs.ErrExist) { // which means that a concurrent push has taken the number
			return 0, err
		}
	}
	return 0, fmt.Errorf("no sequence number is left in %s", directory)
}

// ReservePushTimestamp durably takes a timestamp of at least minTimestamp, above all that were taken before.
func (f *Fleet) ReservePushTimestamp(minTimestamp int64) (int64, error) {
	lock, err := lockFleetDirectory(f.directory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	path := filepath.Join(f.directory, pushTimestampFileName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	timestamp := minTimestamp
	if last, err := strconv.ParseInt(string(content), 10, 48); err == nil {
		timestamp = max(timestamp, last+1)
	}
	return timestamp, vfs.WriteFileAtomic(vfs.OS, path, strconv.AppendInt(nil, timestamp, 10), 0o600)
}
