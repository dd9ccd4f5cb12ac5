// Package idfile stores sets of file IDs in replicated files.
package idfile

import (
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

const idSetFormatVersion = 1

// A File stores a set of files that only grows, in one replica beside each replica of the history.
type File struct {
	fs    vfs.FS
	Paths []string
}

// Locate returns the file called name in each of directories.
func Locate(fileSystem vfs.FS, name string, directories ...string) File {
	file := File{fs: fileSystem}
	for _, directory := range directories {
		file.Paths = append(file.Paths, filepath.Join(directory, name))
	}
	return file
}

// LoadIDs returns the union of the intact replicas, and whether any replica exists.
func (f File) LoadIDs() (ids custody.IDSet, exists bool, err error) {
	for _, path := range f.Paths {
		encoded, err := vfs.ReadFile(f.fs, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil && !vfs.IsUnreadable(err) {
			return custody.IDSet{}, false, err
		}
		exists = true
		if replica, err := decodeIDSetFile(encoded); err == nil {
			ids = ids.Union(replica)
		}
	}
	return ids, exists, nil
}

// SaveIDs durably replaces every replica.
func (f File) SaveIDs(ids custody.IDSet) (err error) {
	for _, path := range f.Paths {
		err = errors.Join(err, vfs.WriteFileAtomic(f.fs, path, encodeIDSetFile(ids), 0o600))
	}
	return err
}

// RepairReplicas is SaveIDs for a result of LoadIDs. It does not keep a base with a full disk from starting.
func (f File) RepairReplicas(ids custody.IDSet) error {
	if err := f.SaveIDs(ids); !vfs.IsNoSpace(err) {
		return err
	}
	return nil
}

// A Set is the content of a File. It is safe for concurrent use.
type Set struct {
	atomic.Pointer[custody.IDSet]
	file       File
	writeMutex sync.Mutex
	isUnsaved  atomic.Bool
}

func (s *Set) OpenFile(file File) error {
	ids, exists, err := file.LoadIDs()
	s.file = file
	s.Store(&ids)
	if !exists {
		return err
	}
	return file.RepairReplicas(ids)
}

// AddEntries changes the set once the change is durable.
func (s *Set) AddEntries(entries []*history.Entry) error {
	return s.AddIDs(collectEntryIDs(entries))
}

// AddUnsaved changes the set without I/O. The change is durable after the next successful AddIDs or SaveChanges.
func (s *Set) AddUnsaved(entries []*history.Entry) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.Store(new(s.Load().Union(collectEntryIDs(entries))))
	s.isUnsaved.Store(true)
}

// SaveChanges does no I/O unless a change of AddUnsaved is pending.
func (s *Set) SaveChanges() error {
	if !s.isUnsaved.Load() {
		return nil
	}
	return s.AddIDs(custody.IDSet{})
}

func collectEntryIDs(entries []*history.Entry) custody.IDSet {
	var ids []manifest.FileID
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return custody.NewIDSet(ids...)
}

func (s *Set) AddIDs(added custody.IDSet) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	ids := s.Load().Union(added)
	if err := s.file.SaveIDs(ids); err != nil {
		return err
	}
	s.Store(&ids)
	s.isUnsaved.Store(false)
	return nil
}

func encodeIDSetFile(ids custody.IDSet) []byte {
	body := custody.AppendIDSet([]byte{idSetFormatVersion}, ids)
	return append(wire.AppendUint32(nil, piece.ComputeChecksum(body)), body...)
}

func decodeIDSetFile(encoded []byte) (custody.IDSet, error) {
	d := wire.NewDecoder(encoded)
	checksum, body := d.ReadUint32(), d.ReadRest()
	d = wire.NewDecoder(body)
	if checksum != piece.ComputeChecksum(body) {
		d.Failf("checksum mismatch")
	}
	if version := d.ReadUint8(); version != idSetFormatVersion {
		d.Failf("unsupported version %d", version)
	}
	ids := custody.ReadIDSet(d)
	return ids, d.Finish()
}
