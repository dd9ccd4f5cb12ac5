package delivery

import (
	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// NotifiedFileName names the set of files whose hook is not pending.
const NotifiedFileName = "notified"

// hookProgress is what package upload has reported.
type hookProgress struct {
	isRequired   bool          // a hook, now or later, must archive each file
	notified     custody.IDSet // the files whose hook is not pending
	uploaded     custody.IDSet // the files that the hook has archived, including those not yet reported as archived
	uploadCopies custody.IDSet
}

// RequireHook keeps every version until a hook has run for it.
func (r *Registry) RequireHook() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hook.isRequired = true
}

// SetNotified sets the result of [Registry.ListNotified].
func (r *Registry) SetNotified(ids custody.IDSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hook.notified = ids
}

// SetUploaded names the files that the hook has taken. It must be called while a file that the hook has moved is still pinned.
func (r *Registry) SetUploaded(ids custody.IDSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hook.uploaded = ids
}

// ChangeUploadCopies changes the set of files that have a copy in [tree.Layout.GetUploadingDirectory].
func (r *Registry) ChangeUploadCopies(added, removed custody.IDSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hook.uploadCopies = r.hook.uploadCopies.Union(added).Subtract(removed)
}

// HasUploadCopy reports whether id is in the set of [Registry.ChangeUploadCopies].
func (r *Registry) HasUploadCopy(id manifest.FileID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hook.uploadCopies.Contains(id)
}

// ListNotified returns the files whose hook is not pending.
func (r *Registry) ListNotified() custody.IDSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hook.notified
}

// ListUploaded returns the last argument of [Registry.SetUploaded].
func (r *Registry) ListUploaded() custody.IDSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hook.uploaded
}
