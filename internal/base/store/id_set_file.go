package store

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

// An idSetFile stores a set of files that only grows, in one replica beside each replica of the history.
type idSetFile struct {
	fs    vfs.FS
	paths []string
}

func (s *Store) newIDSetFile(name string) idSetFile {
	return idSetFile{s.fs, []string{filepath.Join(s.layout.IndexDirectory, name), filepath.Join(s.layout.logDirectory(), name)}}
}

// loadIDs returns the union of the intact replicas, and whether any replica exists.
func (f idSetFile) loadIDs() (ids custody.IDSet, exists bool, err error) {
	for _, path := range f.paths {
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

// saveIDs durably replaces every replica.
func (f idSetFile) saveIDs(ids custody.IDSet) (err error) {
	for _, path := range f.paths {
		err = errors.Join(err, vfs.WriteFileAtomic(f.fs, path, encodeIDSetFile(ids), 0o600))
	}
	return err
}

// repairReplicas is saveIDs for a result of loadIDs. It does not keep a base with a full disk from starting.
func (f idSetFile) repairReplicas(ids custody.IDSet) error {
	if err := f.saveIDs(ids); !vfs.IsNoSpace(err) {
		return err
	}
	return nil
}

// A durableIDSet is the content of an idSetFile. It is safe for concurrent use.
type durableIDSet struct {
	atomic.Pointer[custody.IDSet]
	file       idSetFile
	writeMutex sync.Mutex
	isUnsaved  atomic.Bool
}

func (s *durableIDSet) openFile(file idSetFile) error {
	ids, exists, err := file.loadIDs()
	s.file = file
	s.Store(&ids)
	if !exists {
		return err
	}
	return file.repairReplicas(ids)
}

// addEntries changes the set once the change is durable.
func (s *durableIDSet) addEntries(entries []*history.Entry) error {
	return s.addIDs(collectEntryIDs(entries))
}

// addUnsaved changes the set without I/O. The change is durable after the next successful addIDs or saveChanges.
func (s *durableIDSet) addUnsaved(entries []*history.Entry) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.Store(new(s.Load().Union(collectEntryIDs(entries))))
	s.isUnsaved.Store(true)
}

// saveChanges does no I/O unless a change of addUnsaved is pending.
func (s *durableIDSet) saveChanges() error {
	if !s.isUnsaved.Load() {
		return nil
	}
	return s.addIDs(custody.IDSet{})
}

func collectEntryIDs(entries []*history.Entry) custody.IDSet {
	var ids []manifest.FileID
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return custody.NewIDSet(ids...)
}

func (s *durableIDSet) addIDs(added custody.IDSet) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	ids := s.Load().Union(added)
	if err := s.file.saveIDs(ids); err != nil {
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
