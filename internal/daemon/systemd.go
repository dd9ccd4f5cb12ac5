package daemon

import (
	"context"
	"errors"
	"os"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"

	"courier/internal/api"
	"courier/internal/push"
)

// maxOpenTime limits suspendWatchdog.
const maxOpenTime = 2 * time.Hour

// notifySystemd implements Type=notify and WatchdogSec. Both notifications follow a successful
// request to the node's own API, so a node that is deadlocked gets restarted.
func (d *daemon) notifySystemd(ctx context.Context) {
	client := api.NewClient(d.Directory)
	if os.Getenv("NOTIFY_SOCKET") == "" || client.Wait(ctx, api.ConditionReady) != nil {
		return
	}
	d.sendSystemdState(systemd.SdNotifyReady)
	defer func() {
		if !errors.Is(context.Cause(ctx), push.ErrRestart) { // systemd would wait for the process to exit
			d.sendSystemdState(systemd.SdNotifyStopping)
		}
	}()

	timeout, err := systemd.SdWatchdogEnabled(false)
	if err != nil {
		d.Logger.Warn("systemd watchdog disabled", "error", err)
	}
	ticks := time.Tick(timeout / 4) // nil without a watchdog
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if status, err := client.GetStatus(ctx); err == nil {
				d.sendSystemdState(systemd.SdNotifyWatchdog + "\nSTATUS=" + status.Departure.Message)
			}
		}
	}
}

// startWatchdog reports readiness early, because systemd waits for that without a timeout. A start with
// pushed settings or a pushed binary that hangs is thus killed, and counts against the trial.
func (d *daemon) startWatchdog() { d.sendSystemdState(systemd.SdNotifyReady) }

// suspendWatchdog satisfies the watchdog until resume is called, or for maxOpenTime. A node that restarts
// inside its process cannot answer while it opens its store, and systemd has no separate timeout for that.
func suspendWatchdog() (resume func()) {
	timeout, _ := systemd.SdWatchdogEnabled(false) // notifySystemd logs the error.
	ctx, resume := context.WithTimeout(context.Background(), maxOpenTime)
	go func() {
		for ticks := time.Tick(timeout / 4); timeout > 0 && ctx.Err() == nil; {
			_, _ = systemd.SdNotify(false, systemd.SdNotifyWatchdog)
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	}()
	return resume
}

func (d *daemon) sendSystemdState(state string) {
	if _, err := systemd.SdNotify(false, state); err != nil {
		d.Logger.Warn("systemd notification failed", "error", err)
	}
}
