package simulation

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"courier/internal/storage/vfs"
)

const (
	growingUploadInterval = 2 * time.Second
	maxGrowingUploadDelay = 5 * growingUploadInterval
)

// growingUploads is what the delivery hook has got of the growing files. The mutex of [archive] guards it.
type growingUploads struct {
	sizeByInode map[uint64]int64
	linkedAt    map[string]time.Time // by path; a link does not update the change time of a vfs.Memory
	// The base has been running as process, without a fault, since healthySince.
	process      *process
	healthySince time.Time
}

// uploadGrowingFile checks that a hook cannot take a growing file for a delivery.
func (a *archive) uploadGrowingFile(disk vfs.FS, variables map[string]string) {
	path := filepath.Join(growingDirectory, variables["COURIER_STATION"], variables["COURIER_SOURCE_PATH"])
	a.trial.trace.addEvent("the hook gets %s", path)
	if variables["COURIER_DESTINATION"] != path || variables["COURIER_IS_CURRENT"] != "false" || variables["COURIER_IS_FINISHED"] != "false" {
		a.trial.requireSuccess(fmt.Errorf("the hook gets the growing file %s with %v", path, variables))
	}
	if a.growingUploads.sizeByInode == nil {
		a.growingUploads.sizeByInode = map[uint64]int64{}
	}
	if info, err := disk.Stat(path); err == nil {
		a.growingUploads.sizeByInode[vfs.GetStamp(info).Inode] = info.Size()
	}
}

// checkGrowingUploads requires that a healthy base gives the hook all bytes within maxGrowingUploadDelay.
func (a *archive) checkGrowingUploads() {
	uploads, base := &a.growingUploads, a.trial.base
	if base.process == nil || base.process != uploads.process || base.mayHaveFailed() || !base.process.hasHook || base.isFollower() {
		uploads.process, uploads.healthySince = base.process, time.Now()
	}
	if end := a.trial.hookFailsUntil.Load(); end != nil && end.After(uploads.healthySince) {
		uploads.healthySince = *end
	}
	if g := a.trial.group; g != nil && g.recoveredAt.After(uploads.healthySince) {
		uploads.healthySince = g.recoveredAt
	}
	if !a.trial.hasFeature(featureGrowingHook) || time.Since(uploads.healthySince) < maxGrowingUploadDelay {
		return
	}
	walkFiles(base.disk, growingDirectory, func(path string, info fs.FileInfo) {
		stamp := vfs.GetStamp(info)
		age := min(time.Since(stamp.ChangeTime), time.Since(uploads.linkedAt[path]))
		if uploadedBytes := uploads.sizeByInode[stamp.Inode]; age > maxGrowingUploadDelay && uploadedBytes < info.Size() {
			a.trial.requireSuccess(fmt.Errorf("the hook has got %d of the %d bytes of %s", uploadedBytes, info.Size(), path))
		}
	})
}
