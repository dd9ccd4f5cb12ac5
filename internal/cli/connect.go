package cli

import (
	"cmp"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/format/display"
	"courier/internal/transport/link"
)

func newConnectCommand() *cobra.Command {
	var (
		minPriority    config.MinPriority
		maxBytesPerDay config.Size
		hangsUp        bool
	)
	command := &cobra.Command{
		Use:   "connect [flags] HOST:PORT",
		Short: "Start one contact with the node at an address",
		Long: `Make the running node dial HOST:PORT once, and print the peer's name after the
handshake. The contact continues in the background and is not redialed when it ends.

The flags are the limits of a [[link]]. All contacts to one address share their count
of bytes. If the address is a configured link, its limits apply too.

Exit codes: 0 connected, 1 unreachable, refused or over budget, 2 invalid usage.`,
		Example: `  courier connect -d truck-1 10.0.0.2:7420 && courier wait -d truck-1 --until contact-done
  courier connect -d station --min-priority urgent --max-bytes-per-day 50MB --hang-up base.example.org:7420`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, _, err := net.SplitHostPort(arguments[0]); err != nil {
				return usageError{err}
			}
			if err := config.ValidateBudget(maxBytesPerDay); err != nil && command.Flags().Changed("max-bytes-per-day") {
				return usageError{fmt.Errorf("--max-bytes-per-day: %w", err)}
			}
			client, err := newClient(command)
			if err != nil {
				return err
			}
			options := config.Link{Address: arguments[0], MinPriority: minPriority, MaxBytesPerDay: &maxBytesPerDay}.GetOptions()
			if hangsUp {
				options.DialInterval = time.Nanosecond // Nothing dials again.
			}
			var peerName string
			if options == (link.Options{Address: options.Address}) {
				peerName, err = client.Connect(command.Context(), options.Address)
			} else {
				peerName, err = api.ConnectLinkEndpoint.Call(command.Context(), client, options)
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "connected to", peerName)
			return err
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().Var(&minPriority, "min-priority", "carry only files of at least this priority: bulk, normal, urgent or none")
	command.Flags().Var(&maxBytesPerDay, "max-bytes-per-day", "limit the bytes to and from this address in any 24 hours")
	command.Flags().BoolVar(&hangsUp, "hang-up", false, "end the contact when it is done")
	return command
}

// maxListedLinks is the most links of peers that the text of the status lists. --json has all.
const maxListedLinks = 20

// formatLink returns a row of the status.
func formatLink(l api.Link) string {
	name := cmp.Or(l.Peer, l.Address)
	if l.IsPeerOwned {
		name = "of " + l.Peer
	} else if l.Peer != "" {
		name += " at " + l.Address
	}
	parts := []string{display.FormatBytes(l.UsedBytes) + " in 24 hours"}
	if l.FileBytes != nil {
		parts = []string{fmt.Sprintf("%s of %s in 24 hours", display.FormatBytes(l.UsedBytes), display.FormatBytes(l.MaxBytesPerDay))}
		if l.MinPriority != "none" {
			parts = append(parts, display.FormatBytes(*l.FileBytes)+" left for files")
		}
	}
	parts = append(parts, "min_priority "+l.MinPriority)
	if l.IsConnected {
		parts = append(parts, "connected")
	}
	return name + ": " + strings.Join(parts, ", ")
}
