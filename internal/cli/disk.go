package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/cli/disk"
	"courier/internal/format/display"
)

const diskProgressInterval = 5 * time.Second

func newDiskCommand() *cobra.Command {
	sync := &cobra.Command{
		Use:   "sync DISK_DIRECTORY",
		Short: "Exchange pieces and acks between the running node and a disk",
		Long: `Run one complete contact between the running node and the relay that is enrolled in
DISK_DIRECTORY. At a station this loads the disk; at the base it delivers the files and
puts their ack on the disk. An interrupted sync loses nothing and can be repeated.

Enroll the disk once:
  courier init node DISK_DIRECTORY --fleet FLEET_DIRECTORY --name usb-1 --role relay --kind disk`,
		Example: "  courier disk sync /media/usb/courier -d /var/lib/courier/node",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return syncDisk(command, arguments[0]) },
	}
	addNodeDirectoryFlag(sync)
	command := &cobra.Command{Use: "disk", Short: "Use a bare USB disk as a relay"}
	command.AddCommand(sync)
	return command
}

func syncDisk(command *cobra.Command, directory string) error {
	client, err := newClient(command)
	if err != nil {
		return err
	}
	host, err := client.GetStatus(command.Context()) // before the disk is opened
	if err != nil {
		return err
	}
	var memberAddress string
	if host.IsWithoutBase {
		return errors.New(host.Departure.Message)
	} else if host.Group != nil {
		memberAddress = host.ListenAddress
	}
	lastReportTime := time.Now()
	status, err := disk.Sync(command.Context(), disk.Options{
		Directory:     directory,
		Connect:       client.Connect,
		MemberAddress: memberAddress,
		Logger:        slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		ReportProgress: func(status api.Status) {
			if time.Since(lastReportTime) >= diskProgressInterval {
				lastReportTime = time.Now()
				fmt.Fprintln(command.ErrOrStderr(), formatDiskTraffic(status), "so far")
			}
		},
	})
	if errors.Is(err, fs.ErrNotExist) {
		return addHint(err, "mount the disk, or enroll a new one as shown by 'courier disk sync --help'")
	} else if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%s; it carries %s of %s\n",
		formatDiskTraffic(status), display.FormatBytes(status.UsedBytes), display.FormatCount(status.PendingFiles, "file"))
	if status.Departure.State != api.DepartureBlocked {
		fmt.Fprintln(command.OutOrStdout(), "done: unmount the disk before unplugging it")
		return nil
	}
	fmt.Fprintf(command.OutOrStdout(), "%s\nunmount the disk before unplugging it\n", status.Departure.Message)
	// A base also blocks files that only wait for others, which is no failure of this sync.
	host, err = client.GetStatus(command.Context())
	if err == nil && host.Departure.State == api.DepartureFault {
		return fmt.Errorf("%s has a %s", host.Name, host.Departure.Message)
	}
	return err
}

func formatDiskTraffic(status api.Status) string {
	return fmt.Sprintf("%s received %s and sent %s", status.Name,
		display.FormatBytes(status.Totals.ReceivedPayloadBytes), display.FormatBytes(status.Totals.SentPayloadBytes))
}
