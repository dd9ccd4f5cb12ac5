package base

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"courier/internal/base/store"
	"courier/internal/base/store/upload"
	"courier/internal/format/manifest"
	"courier/internal/monitor/hook"
	"courier/internal/storage/history"
)

// minUploadBytesPerSecond bounds the timeout of a hook that hangs, by the size of its file.
const minUploadBytesPerSecond = 4000

// maxGrowthDuration exceeds the time for which a file grows without a version, with the default max_delay.
const maxGrowthDuration = 48 * time.Hour

// timeoutKey has the ID of a delivered file, or the path of a growing one.
type timeoutKey struct {
	id   manifest.FileID
	path history.PathKey
}

// A deliveryHook runs the operator's program for one file of a path at a time. It doubles a file's timeout whenever
// that expires, so that the upload of a large file is not killed for ever.
type deliveryHook struct {
	command hook.Command
	// earlierGrowthEnd is the modification time up to which an earlier process or base may have announced a
	// file as growing.
	earlierGrowthEnd time.Time

	slots chan int // the free values of COURIER_SLOT

	mutex    sync.Mutex                        // guards the fields below, and is free while the program runs
	running  map[history.PathKey]chan struct{} // closed when the run for a path ends
	timeouts map[timeoutKey]time.Duration
	// announcedGrowth has the newest increment that the program has got of each path since its last delivery.
	announcedGrowth map[history.PathKey]manifest.FileID
}

func newDeliveryHook(command hook.Command, maxRunCount int) *deliveryHook {
	slots := make(chan int, maxRunCount)
	for slot := range maxRunCount {
		slots <- slot
	}
	return &deliveryHook{
		command: command, slots: slots, running: map[history.PathKey]chan struct{}{},
		timeouts: map[timeoutKey]time.Duration{}, announcedGrowth: map[history.PathKey]manifest.FileID{},
	}
}

// lockPath waits until no other run has path and a slot is free. It returns with h.mutex held.
func (h *deliveryHook) lockPath(path history.PathKey) (slot int, unlock func()) {
	slot = <-h.slots
	h.mutex.Lock()
	for other := h.running[path]; other != nil; other = h.running[path] {
		h.mutex.Unlock()
		<-other
		h.mutex.Lock()
	}
	h.running[path] = make(chan struct{})
	return slot, func() {
		close(h.running[path])
		delete(h.running, path)
		h.mutex.Unlock()
		h.slots <- slot
	}
}

func (h *deliveryHook) announceFile(ctx context.Context, file upload.Notification) error {
	slot, unlock := h.lockPath(file.PathKey())
	defer unlock()
	_, wasAnnounced := h.announcedGrowth[file.PathKey()]
	replacesGrowing := file.IsCurrent && (wasAnnounced || file.ModTime.Before(h.earlierGrowthEnd))
	variables := file.ListVariables()
	variables["COURIER_SLOT"] = strconv.Itoa(slot)
	variables["COURIER_IS_GROWING"] = "false"
	variables["COURIER_REPLACES_GROWING"] = strconv.FormatBool(replacesGrowing)
	err := h.runProgram(ctx, timeoutKey{id: file.ID}, file.SizeBytes, variables)
	if err == nil && replacesGrowing {
		delete(h.announcedGrowth, file.PathKey()) // If the path has newer bytes, the program gets them again.
	}
	return err
}

// announceGrowth runs the program for file, unless that has succeeded before or isGrowing returns false.
// No delivery of its path is announced between that call and the end of the program.
func (h *deliveryHook) announceGrowth(ctx context.Context, file store.GrowingFile, isGrowing func() bool) error {
	slot, unlock := h.lockPath(file.PathKey())
	defer unlock()
	if h.announcedGrowth[file.PathKey()] == file.ID || !isGrowing() {
		return nil
	}
	file.IsUnfinished = true
	variables := upload.Notification{Entry: &file.Entry, Destination: file.Location}.ListVariables()
	variables["COURIER_SLOT"] = strconv.Itoa(slot)
	variables["COURIER_IS_GROWING"] = "true"
	variables["COURIER_REPLACES_GROWING"] = "false"
	variables["COURIER_SHA256"] = ""
	h.announcedGrowth[file.PathKey()] = manifest.FileID{} // Even a run that fails may leave a copy.
	if err := h.runProgram(ctx, timeoutKey{path: file.PathKey()}, file.SizeBytes, variables); err != nil && isGrowing() {
		return err
	}
	h.announcedGrowth[file.PathKey()] = file.ID
	return nil
}

// runProgram requires h.mutex, and releases it meanwhile.
func (h *deliveryHook) runProgram(ctx context.Context, key timeoutKey, sizeBytes int64, variables map[string]string) error {
	command := h.command
	command.EndsWithParent = true // An orphaned run could overwrite or delete a newer version.
	command.Timeout = max(command.Timeout, h.timeouts[key])
	h.mutex.Unlock()
	err := command.Run(ctx, variables)
	h.mutex.Lock()
	switch {
	case err == nil:
		delete(h.timeouts, key)
	case errors.Is(err, hook.ErrTimeout):
		maxTimeout := h.command.Timeout + time.Duration(sizeBytes/minUploadBytesPerSecond)*time.Second
		h.timeouts[key] = min(2*command.Timeout, maxTimeout)
	}
	return err
}
