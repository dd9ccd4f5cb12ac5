package recovery

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/node/lineage"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// prepareRestoredStore does what a backup needs before its first start.
func (r *recovery) prepareRestoredStore(nodeRole fleet.Role, settings config.Config) error {
	var lineageDirectories []string
	switch nodeRole {
	case fleet.RoleBase:
		unlock, err := daemon.LockWorkDirectory(r.Directory, settings)
		if err != nil {
			return err
		}
		defer unlock()
		lineageDirectories = base.BuildLayout(r.Directory, settings).ListHistoryDirectories()
	case fleet.RoleStation:
		lineageDirectories = []string{role.LocateStore(r.Directory, nodeRole)}
	}
	// On FAT, as in a disk image, nothing distinguishes a copy from its original.
	isRestored := r.IsDiskImage || slices.ContainsFunc(lineageDirectories, isOnFAT)
	watchedPaths := listInnerWatches(r.Directory, settings.Watches)
	hasSources := nodeRole == fleet.RoleStation && len(watchedPaths) > 0
	if hasSources {
		if isCopy := lineage.IsCopy(vfs.OS, lineageDirectories[0]); isCopy || isRestored {
			if err := r.salvageSources(watchedPaths, isCopy); err != nil {
				return err
			}
			isRestored = true // The new lineage is no copy, so a repeated command leaves the sources alone.
		}
	}
	for _, directory := range lineageDirectories {
		if isRestored && pathExists(directory) {
			if err := lineage.CreateRestored(vfs.OS, directory); err != nil {
				return err
			}
		}
	}
	runs, err := lineage.Open(vfs.OS, lineageDirectories, time.Now())
	if err != nil && r.SalvageDirectory == "" {
		return nil // recoverStore gets the same error, and has a step for it.
	} else if err != nil {
		return err
	}
	if runs.GetState().IsCatchingUp {
		r.printLine("found", "the store is a backup, a copy or a replacement; the fleet tells it what it lacks")
	}
	switch {
	case r.SalvageDirectory == "" || hasSources:
		return nil
	case nodeRole != fleet.RoleBase:
		return fmt.Errorf("--salvage applies to the base, and %q is a %s", r.Directory, nodeRole)
	}
	return r.salvageDirectories(settings, len(runs.GetState().Epochs) > 0)
}

// salvageDirectories replaces the backup's delivered files and delivery log with those in r.SalvageDirectory.
// hasRun states that the store in r.Directory may have deliveries which that log lacks.
func (r *recovery) salvageDirectories(settings config.Config, hasRun bool) error {
	if _, err := os.ReadDir(r.SalvageDirectory); err != nil {
		return fmt.Errorf("--salvage: %w", err)
	}
	self, err := identity.Load(r.Directory)
	if err != nil {
		return err
	}
	if other, err := identity.Load(r.SalvageDirectory); err == nil && other.GetFleetFingerprint() != self.GetFleetFingerprint() {
		return fmt.Errorf("--salvage %q belongs to fleet %s, expected %s", r.SalvageDirectory, other.GetFleetFingerprint(), self.GetFleetFingerprint())
	}
	type move struct{ source, destination string }
	var moves []move
	destinations := base.BuildLayout(r.Directory, settings).ListAckedDirectories()
	for index, source := range base.BuildLayout(r.SalvageDirectory, settings).ListAckedDirectories() {
		if pathExists(source) && source != destinations[index] && !isSameFile(source, destinations[index]) {
			moves = append(moves, move{source, destinations[index]})
			r.printLine("found", "%s has survived", source)
		}
	}
	switch {
	case len(moves) == 0:
		r.printLine("found", "%s has nothing to salvage", r.SalvageDirectory)
		return nil
	case hasRun:
		return fmt.Errorf("--salvage requires a backup that has not run since it was restored; if %q is such a disk image, add --disk-image", r.Directory)
	case !r.proposeStep(StepSalvage, "move those directories here, and keep the backup's under other names. "+
		"They must be from the base that ran last, or files can be delivered twice."):
		return ErrUnfinished
	}
	// Nothing proves that the surviving log is complete, so its lineage must not make the backup count as the original.
	for _, directory := range base.BuildLayout(r.SalvageDirectory, settings).ListHistoryDirectories() {
		if slices.ContainsFunc(moves, func(m move) bool { return m.source == directory }) {
			if err := lineage.CreateRestored(vfs.OS, directory); err != nil {
				return err
			}
		}
	}
	for _, move := range moves {
		if err := r.replaceDirectory(move.source, move.destination); err != nil {
			return err
		}
	}
	return nil
}

// replaceDirectory keeps an existing destination under another name. It restores that name if source
// cannot be renamed, as when it is on another file system.
func (r *recovery) replaceDirectory(source, destination string) error {
	if !pathExists(destination) {
		return r.movePath(source, destination)
	}
	replacedPath := destination + "." + formatReplacedName()
	if err := r.movePath(destination, replacedPath); err != nil {
		return err
	}
	if err := r.movePath(source, destination); err != nil {
		return errors.Join(err, r.movePath(replacedPath, destination))
	}
	return nil
}
