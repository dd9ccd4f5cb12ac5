package recovery

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"courier/internal/base"
	"courier/internal/base/group/member"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/node/lineage"
	"courier/internal/push"
	"courier/internal/storage/vfs"
)

// recoverMember reports whether a stopped base is a member of a group and stays one. It then needs nothing but its directories.
func (r *recovery) recoverMember(settings config.Config) (isMember bool, err error) {
	files, err := base.BuildGroupFiles(r.Directory, settings)
	keyPath := filepath.Join(r.Directory, identity.MemberFileName)
	if err != nil || !pathExists(keyPath) && !files.HasLog(vfs.OS) {
		return false, err
	}
	unlock, err := daemon.LockWorkDirectory(r.Directory, settings)
	if err != nil {
		return true, err
	}
	defer unlock()
	r.printLine("found", "this is a member of a base group. While a majority of that runs, it catches up by itself")
	if r.proposeStep(StepLeaveGroup, "only if the group has lost its majority for good: make this member a single, restored base. "+
		"The other members must stay off, and what only they have is lost.") {
		return false, r.leaveGroup(files, settings)
	} else if !pathExists(keyPath) {
		r.deferWork("%s is missing; restore it, or replace this member with 'courier group remove' and 'courier group add'", identity.MemberFileName)
		return true, ErrUnfinished
	}
	for _, area := range files.Areas {
		if !area.IsRequired || pathExists(area.Path) {
			continue
		}
		r.printLine("found", "a disk is new, emptied or not mounted: %s is missing", area.Path)
		if !r.proposeStep(StepNewStore, "create the missing directories, empty. If their disk is only unmounted, mount it instead.") {
			return true, ErrUnfinished
		}
		if err := daemon.InitializeStore(vfs.OS, r.Directory, fleet.RoleBase, settings, false); err != nil {
			return true, err
		}
		r.printLine("did", "created the store")
	}
	if r.IsDiskImage {
		err = files.Distrust(vfs.OS)
	}
	r.printLine("next", "give the node's user its directories and start the member; 'courier group status' shows its progress")
	return true, err
}

// leaveGroup moves the key last, so that a repeated command continues after an error.
func (r *recovery) leaveGroup(files member.Files, settings config.Config) error {
	isComplete, err := files.Replay(context.Background(), vfs.OS, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	} else if !isComplete {
		r.printLine("found", "this is a backup, or a member that had not caught up")
	}
	layout := base.BuildLayout(r.Directory, settings)
	for _, directory := range layout.ListHistoryDirectories() {
		if pathExists(directory) {
			err = errors.Join(err, lineage.CreateRestored(vfs.OS, directory))
		}
	}
	if err := errors.Join(err, push.AdoptGroupState(vfs.OS, r.Directory)); err != nil {
		return err
	}
	for _, path := range []string{files.Directory, files.LogDirectory, filepath.Join(r.Directory, member.FoundingFileName), filepath.Join(r.Directory, identity.MemberFileName)} {
		if pathExists(path) {
			if err := r.movePath(path, filepath.Join(filepath.Dir(path), formatReplacedName()+"-"+filepath.Base(path))); err != nil {
				return err
			}
		}
	}
	r.printLine("did", "left the base group")
	return nil
}
