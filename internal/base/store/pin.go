package store

import (
	"errors"
	"slices"
	"strings"
	"time"

	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// maxPinWait is how long a contact waits for a hook that defers one of its files.
const maxPinWait = 10 * time.Second

// A pin keeps the deliverer from moving or replacing the file that the hook is reading.
type pin struct {
	entry *history.Entry
	// Store.mutex guards the remaining fields.
	hasTimedOut bool
	isUploading bool // the hook has got the file, and may move it
}

// hasPath reports whether the pinned file is the latest delivery to its path. It accepts a nil pin.
func (p *pin) hasPath() bool {
	return p != nil && p.entry.Outcome == history.Delivered && !p.entry.IsSuperseded
}

func (s *Store) isPathPinned(key history.PathKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pin.hasPath() && s.pin.entry.PathKey() == key
}

// blocksDelivery accepts a nil pin.
func (p *pin) blocksDelivery(d *delivery) bool {
	needsPath := d.entry.Outcome == history.Delivered || d.entry.Outcome == history.Conflict // The hook's stub may cause the conflict.
	if !needsPath || !p.hasPath() {
		return false
	}
	isNested := strings.HasPrefix(p.entry.Path, d.entry.Path+"/") || strings.HasPrefix(d.entry.Path, p.entry.Path+"/")
	isInWay := isNested && p.entry.ID.Station == d.entry.ID.Station && (d.entry.Outcome == history.Conflict || d.obstacles.hasUnknownFile)
	return isInWay || p.entry.PathKey() == d.entry.PathKey() ||
		slices.ContainsFunc(d.obstacles.files, func(entry *history.Entry) bool { return entry.ID == p.entry.ID })
}

// usePinned calls use with the entry of a delivered file, which stays where [Store.LocateFile] says
// until use returns. Calls must not overlap.
func (s *Store) usePinned(id manifest.FileID, use func(*history.Entry) error) error {
	p, err := s.pinFile(id)
	if p == nil {
		return err
	}
	defer s.unpinFile()
	timer := time.AfterFunc(maxPinWait, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		p.hasTimedOut = true
		s.stateChanged.Broadcast()
	})
	defer timer.Stop()
	return use(p.entry)
}

// pinFile returns nil if the history lacks id.
func (s *Store) pinFile(id manifest.FileID) (*pin, error) {
	s.deliveryMutex.Lock()
	defer s.deliveryMutex.Unlock()
	if err := s.layout.checkMounted(s.fs); err != nil { // a hook takes a missing file for one that it has moved
		return nil, err
	}
	entry, err := s.history.GetEntry(id)
	if entry == nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := &pin{entry: entry}
	for _, file := range s.filesByState[stateRenamed] {
		if p.blocksDelivery(file.delivery) {
			return nil, errors.New("a newer version has the file's path and is not yet in the history")
		}
	}
	s.pin = p
	return p, nil
}

func (s *Store) unpinFile() {
	s.deliveryMutex.Lock() // A plan that was made during the run must still find the pin.
	defer s.deliveryMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pin = nil
	for _, file := range s.filesByState[stateDeferred] {
		s.setState(file, stateVerified)
	}
}
