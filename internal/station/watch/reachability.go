package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

// minEmptyTime is how long a directory that has never had an entry is not reported, at least.
const minEmptyTime = 10 * time.Second

// A volume identifies what was mounted at a directory. Device numbers change between boots.
type volume struct {
	inode        uint64
	isMountPoint bool
}

// getVolume returns zero unless d is the root or a mount point.
func (d directory) getVolume() volume {
	if !d.isMountPoint && d.relativePath != "" {
		return volume{}
	}
	return volume{vfs.GetStamp(d.info).Inode, d.isMountPoint}
}

// checkMounted remembers the volume of the root and of each mount point while they have entries. It returns
// an error for an empty directory that has another volume now, or for a root that never had an entry.
// A former mount point may have placeholders, so it is an error until a file in it changes while it is unmounted.
func (s *scan) checkMounted(d directory, isEmpty, hasChanges bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known, current := s.volumes[d.relativePath], d.getVolume()
	wasUnmounted := s.unmounted[d.relativePath]
	delete(s.unmounted, d.relativePath)
	switch {
	case current == known:
	case known.isMountPoint && !d.isMountPoint && (!wasUnmounted || !hasChanges):
		s.unmounted[d.relativePath] = true
		return fmt.Errorf("%s is no longer a mount point, and has had no new file since", s.getSourcePath(d.relativePath))
	case !isEmpty:
		s.saveVolume(d.relativePath, current)
	case known != volume{}:
		return fmt.Errorf("%s is empty, and is not the directory that had the earlier files", s.getSourcePath(d.relativePath))
	case d.relativePath == "" && s.getTime() >= max(s.options.GetSettleTime(), minEmptyTime):
		return fmt.Errorf("%s has been empty since it was first watched", s.options.Directory)
	}
	return nil
}

// scanLink reports a symbolic link as a failure, unless its target is in the tree and is sent from there.
func (s *scan) scanLink(relativePath string) error {
	sourcePath := s.getSourcePath(relativePath)
	target, err := callWithTimeout(s.source, sourcePath, func() (string, error) { return os.Readlink(sourcePath) })
	if err != nil {
		return err
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(sourcePath), target)
	}
	if relativeTarget, err := filepath.Rel(s.options.Directory, target); err == nil && filepath.IsLocal(relativeTarget) {
		s.skipLeaf(relativePath, fleet.FileIgnored, "symbolic link within the watched directory")
	} else {
		s.skipLeaf(relativePath, fleet.FileFailed,
			fmt.Sprintf("symbolic link to %q, which is not sent: watch the target, mount it here, or ignore the link", target))
	}
	return nil
}
