package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"
)

func newConnectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "connect [flags] HOST:PORT",
		Short: "Start one contact with the node at an address",
		Long: `Make the running node dial HOST:PORT once, and print the peer's name after the
handshake. The contact continues in the background and is not redialed when it ends.

Exit codes: 0 connected, 1 unreachable or refused, 2 invalid usage.`,
		Example: "  courier connect -d truck-1 10.0.0.2:7420 && courier wait -d truck-1 --until contact-done",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if _, _, err := net.SplitHostPort(arguments[0]); err != nil {
				return usageError{err}
			}
			client, err := newClient(command)
			if err != nil {
				return err
			}
			peerName, err := client.Connect(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "connected to", peerName)
			return err
		},
	}
	addNodeDirectoryFlag(command)
	return command
}
