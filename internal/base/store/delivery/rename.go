package delivery

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"syscall"

	"courier/internal/base/store/tree"
	"courier/internal/storage/history"
	"courier/internal/storage/vfs"
)

// prepareDestination creates the ancestors of d's destination and links the version that it
// supersedes into the versions directory. It adds the directories to sync to directories.
func (r *Registry) prepareDestination(d *Delivery, directories tree.DirectorySet) error {
	if err := r.tree.CheckPathLength(r.layout.GetDeliveryPath(&d.Entry).String()); err != nil {
		return err
	}
	if err := r.removeConflictingPaths(d); err != nil {
		return err
	}
	destination := r.layout.GetDeliveryPath(&d.Entry)
	if err := tree.WalkDirectories(destination.GetParent(), directories, r.tree.CreateDirectory); err != nil || d.superseded == nil {
		return err
	}
	archive := r.layout.GetVersionPath(d.superseded)
	if err := tree.WalkDirectories(archive.GetParent(), directories, r.tree.CreateDirectory); err != nil {
		return err
	}
	if d.superseded.ID == d.Entry.ID {
		d.superseded = cmp.Or(r.findLinkedOccupant(&d.Entry), d.superseded)
	}
	_ = r.tree.Confined.Link(destination.String(), r.layout.GetVersionPath(d.superseded).String()) // vacateDestination checks the result
	return nil
}

// publishFile renames a staged file to its destination. It replaces only bytes that exist elsewhere.
func (r *Registry) publishFile(d *Delivery, confined vfs.Tree) error {
	destination := r.layout.GetDeliveryPath(&d.Entry).String()
	if err := r.checkSource(d); err != nil {
		return err
	}
	mayReplace, err := r.vacateDestination(d, destination)
	if err != nil {
		return err
	}
	if mayReplace {
		err = confined.Rename(d.SourcePath, destination)
	} else {
		err = confined.RenameNoReplace(d.SourcePath, destination)
	}
	if err != nil && r.isRenamed(d, destination, err) {
		return nil
	}
	return err
}

// isRenamed reports whether a rename that failed with cause took effect. POSIX allows that after
// EIO, and NFS after any error, because it may send the request twice. The destination is no evidence, since an uplink
// may have taken the file. The source existed just before the rename, so its absence counts as it does at a start.
func (r *Registry) isRenamed(d *Delivery, destination string, cause error) bool {
	if _, err := r.fs.Lstat(d.SourcePath); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if errors.Is(cause, syscall.EIO) {
		return true
	}
	// An unmounted disk or a removed directory also explains the missing source. The caller reports cause.
	if _, err := r.fs.Lstat(r.layout.GetJournalPath()); err == nil && !d.Entry.IsRevision {
		return true
	}
	isCopy, _ := r.tree.HasContent(destination, &d.Entry, false)
	return isCopy
}

// vacateDestination reports whether the file at destination may be replaced. If it is a superseded
// version that could not be linked, it is moved instead and the path is briefly absent.
func (r *Registry) vacateDestination(d *Delivery, destination string) (mayReplace bool, err error) {
	if d.superseded == nil && d.Entry.Outcome == history.Delivered {
		return false, nil
	}
	occupant, err := r.fs.Lstat(destination)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if d.superseded == nil {
		// The name has the file's ID, so the file was delivered before the history was lost.
		return r.tree.HasContent(destination, &d.Entry, false)
	}
	archive := r.layout.GetVersionPath(d.superseded).String()
	if link, err := r.fs.Lstat(archive); err == nil && link.Size() == occupant.Size() && link.ModTime().Equal(occupant.ModTime()) {
		return true, nil
	}
	return false, r.tree.Confined.RenameNoReplace(destination, archive)
}

// syncOccupant makes the file at the path of entry durable. An operator may just have copied it there.
func (r *Registry) syncOccupant(entry *history.Entry) error {
	location, directories := r.layout.GetOutputPath(entry), tree.DirectorySet{}
	file, err := r.fs.OpenFile(location.String(), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close(), tree.WalkDirectories(location.GetParent(), directories, r.tree.CheckDirectory), r.tree.SyncDirectories(directories))
}
