package delivery

import (
	"errors"
	"slices"
	"strings"
	"time"

	"courier/internal/base/store/tree"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
)

// maxPinWait is how long a contact waits for a hook that defers one of its files.
const maxPinWait = 10 * time.Second

// A pin keeps the deliverer from moving or replacing the file that the hook is reading.
type pin struct {
	entry *history.Entry
	// Registry.mutex guards the remaining fields.
	hasTimedOut bool
	isUploading bool // the hook has got the file, and may move it
}

// hasPath reports whether the pinned file is the latest delivery to its path.
func (p *pin) hasPath() bool {
	return p.entry.Outcome == history.Delivered && !p.entry.IsSuperseded
}

func (r *Registry) isPathPinned(key history.PathKey) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.pins, func(p *pin) bool { return p.hasPath() && p.entry.PathKey() == key })
}

func (p *pin) blocksDelivery(d *Delivery) bool {
	needsPath := d.Entry.Outcome == history.Delivered || d.Entry.Outcome == history.Conflict // The hook's stub may cause the conflict.
	if !needsPath || !p.hasPath() {
		return false
	}
	isNested := strings.HasPrefix(p.entry.Path, d.Entry.Path+"/") || strings.HasPrefix(d.Entry.Path, p.entry.Path+"/")
	isInWay := isNested && p.entry.ID.Station == d.Entry.ID.Station && (d.Entry.Outcome == history.Conflict || d.conflictingPaths.hasUnknownFile)
	return isInWay || p.entry.PathKey() == d.Entry.PathKey() ||
		slices.ContainsFunc(d.conflictingPaths.files, func(entry *history.Entry) bool { return entry.ID == p.entry.ID })
}

// UsePinned calls use with the entry of a delivered file, which stays where [Registry.LocateFile] says
// until use returns. Calls for one file must not overlap. path is that of the file, or zero.
func (r *Registry) UsePinned(id manifest.FileID, path history.PathKey, use func(*history.Entry) error) error {
	p, err := r.pinFile(id, path)
	if p == nil {
		return err
	}
	defer r.unpinFile(p)
	timer := time.AfterFunc(maxPinWait, func() {
		r.mutex.Lock()
		p.hasTimedOut = true
		r.mutex.Unlock()
		r.options.Staging.ResumeDeferred(false)
	})
	defer timer.Stop()
	return use(p.entry)
}

// pinFile returns nil if the history lacks id.
func (r *Registry) pinFile(id manifest.FileID, path history.PathKey) (*pin, error) {
	isBesideBatch, unlock := r.treeMutex.lockPath(path)
	defer unlock()
	if err := r.layout.CheckMounted(r.fs); err != nil { // a hook takes a missing file for one that it has moved
		return nil, err
	}
	entry, err := r.history.GetEntry(id)
	if entry == nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &pin{entry: entry}
	if !isBesideBatch && slices.ContainsFunc(r.renamed, p.blocksDelivery) {
		return nil, errors.New("a newer version has the file's path and is not yet in the history")
	}
	r.pins = append(r.pins, p)
	return p, nil
}

func (r *Registry) unpinFile(p *pin) {
	_, unlock := r.treeMutex.lockPath(p.entry.PathKey()) // A plan that was made during the run must still find the pin.
	defer unlock()
	r.mutex.Lock()
	r.pins = slices.DeleteFunc(r.pins, func(other *pin) bool { return other == p })
	r.mutex.Unlock()
	r.options.Staging.ResumeDeferred(true)
}

// IsBlocked reports whether d must wait for the hook, and if so whether a contact should stop waiting for it.
func (r *Registry) IsBlocked(d *Delivery) (isBlocked, hasTimedOut bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range r.pins {
		if p.blocksDelivery(d) {
			isBlocked, hasTimedOut = true, hasTimedOut || p.hasTimedOut
		}
	}
	return isBlocked, hasTimedOut
}

// MarkUploading records whether the hook has got the pinned file id, and may move it.
func (r *Registry) MarkUploading(id manifest.FileID, isUploading bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.findPin(id).isUploading = isUploading
}

// CheckCurrent reports whether the pinned file at location has its path. It returns [ErrUndecided] if an earlier base may have
// uploaded a newer version, as for a hook that was pending in a backup.
func (r *Registry) CheckCurrent(entry *history.Entry, location tree.Path) (isCurrent bool, err error) {
	isCurrent = location.Root == r.layout.OutputDirectory
	// No delivery displaces a file that has left its path, and that may have an upload copy.
	if isPresent, _ := r.tree.HasContent(location.String(), entry, false); isCurrent && !isPresent {
		isDisplaced, err := r.IsDisplaced(entry)
		if isDisplaced || err != nil {
			return false, err
		}
	}
	if !isCurrent {
		return false, nil
	}
	if mustWait, err := r.newPlanner().mustHookWait(entry); !mustWait || err != nil {
		return true, err
	}
	r.markUndecided(entry.ID, nil)
	return false, ErrUndecided
}

// findPin returns nil unless id is pinned. It requires mutex.
func (r *Registry) findPin(id manifest.FileID) *pin {
	if index := slices.IndexFunc(r.pins, func(p *pin) bool { return p.entry.ID == id }); index >= 0 {
		return r.pins[index]
	}
	return nil
}
