package delivery

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/storage/recordlog"
	"courier/internal/storage/vfs"
)

var stubLogFormat = recordlog.Format{Name: "stubs", Version: 1}

// A stubMarker records the stub of a file by the result of [Registry.computeStubChecksum].
type stubMarker struct {
	id       manifest.FileID
	checksum uint32
}

func compareStubMarkers(a, b stubMarker) int {
	return cmp.Or(a.id.Compare(b.id), cmp.Compare(a.checksum, b.checksum))
}

func (m stubMarker) encodeRecord() []byte {
	return wire.AppendUint32(manifest.AppendFileID(nil, m.id), m.checksum)
}

// A stubLog stores the markers beside each replica of the history, so that a backup has them.
// Only the notifier adds markers.
type stubLog struct {
	fs       vfs.FS
	replicas map[string]*recordlog.Log // by path; nil for one that must be written anew

	mutex   sync.Mutex
	markers []stubMarker // sorted
}

func (l *stubLog) openReplicas(fileSystem vfs.FS, layout tree.Layout) error {
	l.fs, l.replicas = fileSystem, map[string]*recordlog.Log{}
	markerCounts := map[string]int{}
	for _, directory := range layout.ListHistoryDirectories() {
		path := filepath.Join(directory, "stubs.log")
		log, _, err := recordlog.Open(fileSystem, path, stubLogFormat, func(_ int64, record []byte) error {
			d := wire.NewDecoder(record)
			l.markers = append(l.markers, stubMarker{manifest.ReadFileID(d), d.ReadUint32()})
			markerCounts[path]++
			return d.Finish()
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !vfs.IsUnreadable(err) {
			return err
		}
		l.replicas[path] = log
	}
	slices.SortFunc(l.markers, compareStubMarkers)
	l.markers = slices.Clone(slices.Compact(l.markers))
	for path := range l.replicas {
		if markerCounts[path] < len(l.markers) {
			_ = l.rewriteReplica(path) // The next marker and the next start try again.
		}
	}
	return nil
}

func (l *stubLog) rewriteReplica(path string) error {
	if log := l.replicas[path]; log != nil {
		_ = log.Close()
		l.replicas[path] = nil
	}
	err := recordlog.Write(l.fs, path, stubLogFormat, func(appendRecord recordlog.AppendFunc) error {
		for _, marker := range l.markers {
			if _, err := appendRecord(marker.encodeRecord()); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		l.replicas[path], _, err = recordlog.Open(l.fs, path, stubLogFormat, nil)
	}
	return err
}

// addMarker keeps marker after an error, and saves it with the next one.
func (l *stubLog) addMarker(marker stubMarker) (err error) {
	index, exists := slices.BinarySearchFunc(l.markers, marker, compareStubMarkers)
	if exists {
		return nil
	}
	l.mutex.Lock()
	l.markers = slices.Insert(l.markers, index, marker)
	l.mutex.Unlock()
	for path, log := range l.replicas {
		if log == nil {
			err = errors.Join(err, l.rewriteReplica(path))
			continue
		}
		_, appendErr := log.Append(marker.encodeRecord())
		err = errors.Join(err, appendErr, log.Sync())
	}
	return err
}

func (l *stubLog) listChecksums(id manifest.FileID) (checksums []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(l.markers, stubMarker{id: id}, compareStubMarkers)
	for ; index < len(l.markers) && l.markers[index].id == id; index++ {
		checksums = append(checksums, l.markers[index].checksum)
	}
	return checksums
}

func (l *stubLog) closeReplicas() (err error) {
	for _, log := range l.replicas {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}
