package endurance

import (
	"bytes"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// setUplink atomically points the delivery hook's destination at the remote, or at a regular file, below which rclone can create nothing.
func (d *deployment) setUplink(isAvailable bool) {
	target := d.getPath("outage")
	d.requireSuccess(os.WriteFile(target, nil, 0o600))
	if isAvailable {
		target = d.getPath("remote")
	}
	d.requireSuccess(os.Symlink(target, d.getPath("uplink.new")), os.Rename(d.getPath("uplink.new"), d.getPath("uplink")))
}

// hasCopy reports whether a file below directory has the content of r, under its name or that of an older version.
func hasCopy(directory string, r *recording) (isFound bool) {
	_ = filepath.WalkDir(directory, func(candidate string, _ fs.DirEntry, _ error) error { // Files move during the walk.
		if !isFound && strings.HasSuffix(candidate, path.Base(r.path)) {
			isFound = hasContent(candidate, r)
		}
		return nil
	})
	return isFound
}

func hasContent(path string, r *recording) bool {
	if info, err := os.Stat(path); err != nil || info.Size() != r.sizeBytes {
		return false
	}
	content, err := os.ReadFile(path)
	return err == nil && bytes.Equal(content, r.generateContent())
}

// isUploaded does not count the remote's growing/, whose files the hook overwrites and deletes.
func (d *deployment) isUploaded(r *recording) bool {
	r.isUploaded = r.isUploaded || hasContent(d.getPath("remote/files", stationName, r.path), r) || hasCopy(d.getPath("remote/versions"), r)
	return r.isUploaded
}

func (d *deployment) isAtBase(r *recording) bool {
	return hasContent(d.base.GetDeliveredPath(stationName, r.path), r) || hasCopy(filepath.Join(d.base.Directory, "versions"), r)
}

// isAvailable looks for r in the order in which it moves.
func (d *deployment) isAvailable(r *recording) bool {
	return r.isUploaded || d.isAtBase(r) || d.isUploaded(r)
}

func (d *deployment) listUploadBacklog() (backlog []*recording) {
	for _, r := range d.recordings {
		if !d.isUploaded(r) && d.isAtBase(r) {
			backlog = append(backlog, r)
		}
	}
	return backlog
}
