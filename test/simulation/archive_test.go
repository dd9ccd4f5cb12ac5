package simulation

import (
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

const (
	outputDirectory      = "/archive/output"
	versionsDirectory    = "/archive/versions"
	growingDirectory     = "/archive/growing"
	stagingDirectory     = "/archive/staging"
	deliveryLogDirectory = "/archive/delivery-log"
)

// archive observes what the base delivers, and is its uplink and its delivery hook. A file appears only
// once it would survive a power loss, so an ack that precedes an fsync violates a rule even without one.
// It is safe for concurrent use.
type archive struct {
	trial *trial

	mutex sync.Mutex
	seen  map[string]vfs.Stamp // what each path had when it last appeared
	// awaitsSync is set while a name may exist that is not durable, and hasSynced if the base's latest
	// mutation was an fsync.
	awaitsSync, hasSynced bool
	growingUploads        growingUploads
}

func newArchive(t *trial) *archive {
	return &archive{trial: t, seen: map[string]vfs.Stamp{}, growingUploads: growingUploads{linkedAt: map[string]time.Time{}}}
}

// observeBeforeMutation sees each delivery before the base can replace it.
func (a *archive) observeBeforeMutation(m *machine, op vfs.Op, path string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if m.memberKey != nil {
		m.observeMemberMutation(op, path)
	} else if a.awaitsSync && a.hasSynced {
		a.recordDeliveries()
	}
	a.hasSynced = op == vfs.OpSyncDirectory || op == vfs.OpSync
	if op == vfs.OpRename || op == vfs.OpLink {
		a.growingUploads.linkedAt[path] = time.Now()
		a.awaitsSync = a.awaitsSync || strings.HasPrefix(path, outputDirectory) || strings.HasPrefix(path, versionsDirectory)
	}
}

// observeDeliveries records every file that was delivered before the call.
func (a *archive) observeDeliveries() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordDeliveries()
}

func (a *archive) recordDeliveries() {
	if a.awaitsSync = false; a.trial.group != nil {
		for _, m := range a.trial.group.members {
			m.recordTree()
		}
		return
	}
	isDurable := func(path string, _ vfs.Stamp) bool {
		isDurable := a.trial.base.disk.IsDurable(path)
		a.awaitsSync = a.awaitsSync || !isDurable
		return isDurable
	}
	for _, root := range []string{outputDirectory, versionsDirectory} {
		a.visitNewFiles(root, isDurable, func(key rules.FileKey, inode uint64) {
			a.trial.recordEvent(rules.AppearanceEvent{FileKey: key, InVersions: root == versionsDirectory, Inode: inode})
		})
	}
}

// observeGrowingFiles skips the files that the base may be changing, because that takes several writes.
func (a *archive) observeGrowingFiles() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	base := a.trial.base
	isIdle := func(_ string, stamp vfs.Stamp) bool {
		// A member repeats its torn writes before it leads, as a single base does before it serves.
		return base.process != nil && !base.isFollower() && !base.mayHaveFailed() && min(base.Uptime(), time.Since(stamp.ChangeTime)) > time.Second/2
	}
	a.checkGrowingUploads()
	a.visitNewFiles(growingDirectory, isIdle, func(key rules.FileKey, _ uint64) { a.trial.recordEvent(rules.PrefixEvent{FileKey: key}) })
}

func (a *archive) visitNewFiles(root string, isReady func(string, vfs.Stamp) bool, visit func(key rules.FileKey, inode uint64)) {
	disk := a.trial.base.disk
	walkFiles(disk, root, func(path string, info fs.FileInfo) {
		stamp := vfs.GetStamp(info)
		if stamp == a.seen[path] || !isReady(path, stamp) {
			return
		}
		if content, err := vfs.ReadFile(disk, path); err == nil {
			a.seen[path] = stamp
			visit(rules.NewFileKey(strings.TrimPrefix(path, root+"/"), info.ModTime(), content), stamp.Inode)
		}
	})
}

// moveFiles is one run of a scheduled uplink, which takes most of the files in the output.
func (a *archive) moveFiles() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordDeliveries()
	m := a.trial.base
	if a.trial.group != nil {
		m = workload.SelectOne(a.trial.random, a.trial.group.members)
	}
	walkFiles(m.disk, outputDirectory, func(path string, info fs.FileInfo) {
		if stamp, isTaken := vfs.GetStamp(info), !a.trial.drawChance(4); isTaken && m.memberKey != nil {
			m.takeFile(path, stamp.Inode)
		} else if isTaken && stamp == a.seen[path] {
			a.removeFile(m.disk, path)
		}
	})
}

// removeFile also removes the directory if that becomes empty, which docs/base.md allows at any time.
func (a *archive) removeFile(disk vfs.FS, path string) {
	a.trial.trace.addEvent("the uplink takes %s", path)
	if disk.Remove(path) == nil && disk.SyncDirectory(filepath.Dir(path)) == nil && strings.HasPrefix(path, outputDirectory) {
		_ = disk.Remove(filepath.Dir(path)) // It fails unless the directory is empty.
	}
}

func (a *archive) runDeliveryHook(disk vfs.FS, variables map[string]string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.recordDeliveries()
	if variables["COURIER_IS_GROWING"] == "true" {
		a.uploadGrowingFile(disk, variables)
		return
	}
	event := rules.HookEvent{
		Station: variables["COURIER_STATION"], Path: variables["COURIER_PATH"], StatedSHA256: variables["COURIER_SHA256"], ID: variables["COURIER_FILE_ID"],
		IsCurrent: variables["COURIER_IS_CURRENT"] == "true", IsFinished: variables["COURIER_IS_FINISHED"] == "true",
	}
	destination := variables["COURIER_DESTINATION"]
	content, err := vfs.ReadFile(disk, destination)
	if err == nil {
		event.ActualSHA256 = workload.ComputeSHA256(content)
	}
	a.trial.recordEvent(event)
	if err == nil && a.trial.hasFeature(featureMovingHook) {
		a.removeFile(disk, destination)
	}
}
