// Package disk lets a removable disk without a computer act as a relay.
//
// The disk holds an ordinary relay's node directory. [Sync] lends it a process for one contact with
// a node on this machine, so there is no second store format or protocol.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"courier/internal/api"
	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

const (
	pollInterval = 100 * time.Millisecond
	startTimeout = 10 * time.Second
	// storeFaultTimeout limits the wait for a check of a failing store. A bad sector is given up sooner.
	storeFaultTimeout = 2 * time.Minute
)

// Options configures [Sync].
type Options struct {
	// Directory is the relay's node directory on the disk.
	Directory string
	// Connect makes the node on this machine dial address. Its own listener may be on a radio that is down.
	Connect func(ctx context.Context, address string) (peerName string, err error)
	// MemberAddress replaces Connect on a member of a base group, whose leader may be on another machine. The disk dials it.
	MemberAddress string
	Logger        *slog.Logger
	// ReportProgress receives the disk's status during the contact.
	ReportProgress func(api.Status)
}

// Sync runs one complete contact and returns the disk's final status. When it returns, with or
// without an error, all that the disk received is fsynced and no file on it is open.
func Sync(ctx context.Context, options Options) (status api.Status, err error) {
	settings, err := inspectDisk(options.Directory)
	if err != nil {
		return status, err
	}
	ctx, stopRelay := context.WithCancel(ctx)
	defer stopRelay()
	err = daemon.Run(ctx, daemon.Options{
		Directory: options.Directory, Config: settings, FS: vfs.OS, Clock: clock.System, Logger: options.Logger,
		Control: func(ctx context.Context, relay api.Node) (err error) {
			defer stopRelay()
			status, err = runContact(ctx, relay, options)
			return err
		},
	})
	return status, err
}

// inspectDisk returns the settings for the relay in directory. The disk has been in other hands, so
// only its quota is taken from its courier.toml, which could also name a hook to run.
func inspectDisk(directory string) (config.Config, error) {
	settings := config.Default()
	settings.Listen, settings.Discovery, settings.StatusListen = "127.0.0.1:0", false, ""
	if err := checkFileTypes(directory); err != nil {
		return settings, err
	}
	self, err := identity.Load(directory)
	if err != nil {
		return settings, err
	}
	if self.Role != fleet.RoleRelay {
		return settings, fmt.Errorf("%q holds the %s %q, expected a relay", directory, self.Role, self.Name)
	}
	stored, err := config.Load(directory)
	settings.Quota = stored.Quota
	return settings, err
}

// checkFileTypes refuses symbolic links and special files, through which the relay would write
// outside the disk. The trailing separator lets directory itself be a link.
func checkFileTypes(directory string) error {
	return filepath.WalkDir(filepath.Clean(directory)+"/", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && entry.Name() == "lost+found": // readable only by root
			return fs.SkipDir
		case !entry.IsDir() && !entry.Type().IsRegular():
			return fmt.Errorf("%q is a symbolic link or a special file, which courier never creates", path)
		}
		return err
	})
}

// openContact returns once the relay lists the contact, or startTimeout after the node has begun it.
func openContact(ctx context.Context, relay api.Node, options Options) error {
	status, err := relay.GetStatus(ctx)
	if err == nil && options.MemberAddress != "" {
		_, err = relay.Connect(ctx, options.MemberAddress)
	} else if err == nil {
		_, err = options.Connect(ctx, status.ListenAddress)
	}
	for start := time.Now(); err == nil && len(status.Contacts) == 0 && time.Since(start) < startTimeout; {
		time.Sleep(time.Millisecond)
		status, err = relay.GetStatus(ctx)
	}
	return err
}

func runContact(ctx context.Context, relay api.Node, options Options) (api.Status, error) {
	if err := openContact(ctx, relay, options); err != nil {
		return api.Status{}, err
	}
	for lastHealthyAt, wasBusy := time.Now(), true; ; time.Sleep(pollInterval) {
		status, err := relay.GetStatus(ctx)
		if status.Departure.State != api.DepartureFault {
			lastHealthyAt = time.Now()
		}
		switch {
		case err != nil:
			return status, err
		case len(status.Contacts) == 0:
			return status, errors.New("the contact ended before it was done; what was copied is kept, so repeat the command")
		case status.Contacts[0].Done && (!wasBusy && !status.IsCheckingStore() || time.Since(lastHealthyAt) > storeFaultTimeout):
			return status, checkFinalStatus(status)
		}
		wasBusy = status.IsCheckingStore() || !status.Contacts[0].Done // the parts of one status are not simultaneous
		options.ReportProgress(status)
	}
}

// checkFinalStatus turns a fault into an error, because a contact is also done when the disk can
// store nothing.
func checkFinalStatus(status api.Status) error {
	for _, warning := range status.Warnings {
		if warning.Severity == api.SeverityFault {
			return errors.New(warning.Message)
		}
	}
	return nil
}
