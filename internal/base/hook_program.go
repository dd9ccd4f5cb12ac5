package base

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"courier/internal/base/store/upload"
	"courier/internal/format/manifest"
	"courier/internal/monitor/hook"
	"courier/internal/storage/history"
)

// minUploadBytesPerSecond bounds the timeout of a hook that hangs, by the size of its file.
const minUploadBytesPerSecond = 4000

// timeoutKey has the ID of a delivered file, or the path of a growing one.
type timeoutKey struct {
	id   manifest.FileID
	path history.PathKey
}

// A hookProgram is the archiver that runs delivery_hook. It doubles a file's timeout whenever that expires, so that
// the upload of a large file is not killed for ever.
type hookProgram struct {
	command hook.Command
	slots   chan int // the free values of COURIER_SLOT

	mutex    sync.Mutex
	timeouts map[timeoutKey]time.Duration
}

func newHookProgram(command hook.Command, maxRunCount int) *hookProgram {
	slots := make(chan int, maxRunCount)
	for slot := range maxRunCount {
		slots <- slot
	}
	command.EndsWithParent = true // An orphaned run could overwrite or delete a newer version.
	return &hookProgram{command: command, slots: slots, timeouts: map[timeoutKey]time.Duration{}}
}

func (p *hookProgram) UploadFile(ctx context.Context, file upload.Notification, replacesGrowing bool) error {
	variables := file.ListVariables()
	variables["COURIER_IS_GROWING"] = "false"
	variables["COURIER_REPLACES_GROWING"] = strconv.FormatBool(replacesGrowing)
	return p.run(ctx, timeoutKey{id: file.ID}, file.SizeBytes, variables)
}

func (p *hookProgram) UploadGrowing(ctx context.Context, file upload.Notification) error {
	variables := file.ListVariables()
	variables["COURIER_IS_GROWING"] = "true"
	variables["COURIER_REPLACES_GROWING"] = "false"
	variables["COURIER_SHA256"] = ""
	return p.run(ctx, timeoutKey{path: file.PathKey()}, file.SizeBytes, variables)
}

// run waits for a free slot.
func (p *hookProgram) run(ctx context.Context, key timeoutKey, sizeBytes int64, variables map[string]string) error {
	slot := <-p.slots
	defer func() { p.slots <- slot }()
	variables["COURIER_SLOT"] = strconv.Itoa(slot)
	command := p.command
	p.mutex.Lock()
	command.Timeout = max(command.Timeout, p.timeouts[key])
	p.mutex.Unlock()
	err := command.Run(ctx, variables)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err == nil:
		delete(p.timeouts, key)
	case errors.Is(err, hook.ErrTimeout):
		maxTimeout := p.command.Timeout + time.Duration(sizeBytes/minUploadBytesPerSecond)*time.Second
		p.timeouts[key] = min(2*command.Timeout, maxTimeout)
	}
	return err
}
