package delivery

import (
	"errors"
	"os"
	"slices"

	"courier/internal/storage/history"
)

// A file in the versions directory is redundant if a newer delivery starts with its bytes.

const redundantFileName = "redundant"

// RetirePrefixes removes what a delivery has made redundant: the superseded version, and prefixes, which are
// abandoned files of the same chain.
func (r *Registry) RetirePrefixes(d *Delivery, prefixes []*history.Entry) {
	if d.mayDropSuperseded() && d.superseded.SHA256 != d.Entry.SHA256 {
		prefixes = append(prefixes, d.superseded)
	}
	if len(prefixes) == 0 {
		return
	}
	prefixes = slices.DeleteFunc(prefixes, func(old *history.Entry) bool { return !r.tree.StartsWith(r.LocateFile(&d.Entry), old) })
	r.RemoveRedundantVersions(prefixes...)
}

func (d *Delivery) mayDropSuperseded() bool {
	return d.superseded != nil && (d.HasReference || d.superseded.IsUnfinished)
}

// dropRepeatedVersions removes the superseded versions that batch repeats. It precedes their ack.
func (r *Registry) dropRepeatedVersions(batch []*Delivery) {
	var repeated []*history.Entry
	for _, d := range batch {
		if d.mayDropSuperseded() && d.superseded.SHA256 == d.Entry.SHA256 {
			repeated = append(repeated, d.superseded)
		}
	}
	r.RemoveRedundantVersions(repeated...)
}

// RemoveRedundantVersions adds to r.redundant, and removes those for which the hook has run.
func (r *Registry) RemoveRedundantVersions(added ...*history.Entry) {
	r.mutex.Lock()
	notified, needsHook := r.hook.notified, r.hook.isRequired
	r.mutex.Unlock()
	isAwaited := func(entry *history.Entry) bool { return needsHook && !notified.Contains(entry.ID) }
	var err error
	if slices.ContainsFunc(added, isAwaited) {
		err = r.redundant.AddEntries(added)
	}
	removed, earlier := slices.DeleteFunc(added, isAwaited), r.redundant.Load().Subtract(*r.pruned.Load())
	if needsHook {
		earlier = earlier.Intersect(notified)
	}
	for id := range earlier.All() {
		if entry, _ := r.history.GetEntry(id); entry != nil { // After an error the file stays.
			removed = append(removed, entry)
		}
	}
	removed = slices.DeleteFunc(removed, r.mayBeEdited)
	if err := errors.Join(err, r.removeVersions(removed, func(*history.Entry) error { return nil })); err != nil && len(added) > 0 {
		r.options.Logger.Warn("a prefix of a newer version stays in the versions directory", "error", err)
	}
}

// mayBeEdited reports whether the file of entry in the versions directory is unreadable or lacks its SHA-256.
// Such a file is not read again until the next start.
func (r *Registry) mayBeEdited(entry *history.Entry) bool {
	if _, isKnown := r.editedVersions.Load(entry.ID); isKnown {
		return true
	}
	if isIntact, err := r.tree.HasContent(r.layout.GetVersionPath(entry).String(), entry, true); isIntact || errors.Is(err, os.ErrNotExist) {
		return false
	}
	r.editedVersions.Store(entry.ID, true)
	return true
}
