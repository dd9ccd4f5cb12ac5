package base

import (
	"context"
	"errors"
	"time"

	"courier/internal/base/store"
	"courier/internal/format/manifest"
	"courier/internal/monitor/hook"
)

// minUploadBytesPerSecond bounds the timeout of a hook that hangs, by the size of its file.
const minUploadBytesPerSecond = 4000

// A deliveryHook doubles a file's timeout whenever it expires, so that the upload of a large file is not
// killed for ever. Calls must not overlap.
type deliveryHook struct {
	command  hook.Command
	timeouts map[manifest.FileID]time.Duration
}

func newDeliveryHook(command hook.Command) *deliveryHook {
	return &deliveryHook{command, map[manifest.FileID]time.Duration{}}
}

func (h *deliveryHook) announceFile(ctx context.Context, file store.Notification) error {
	command := h.command
	command.Timeout = max(command.Timeout, h.timeouts[file.ID])
	err := command.Run(ctx, file.ListVariables())
	switch {
	case err == nil:
		delete(h.timeouts, file.ID)
	case errors.Is(err, hook.ErrTimeout):
		maxTimeout := h.command.Timeout + time.Duration(file.SizeBytes/minUploadBytesPerSecond)*time.Second
		h.timeouts[file.ID] = min(2*command.Timeout, maxTimeout)
	}
	return err
}
