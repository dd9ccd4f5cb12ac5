package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

func newConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm",
		Short: "Resume delivery at a base that has lost its history",
		Long: `A base that has lost both its delivery log and its index, or that replaces another, keeps
receiving pieces but delivers nothing, because it cannot tell which files it would deliver
twice. Relays bring the earlier acks back, so first let the relays that visited last call
again. After this command, a file whose ack has not come back may be delivered again.

Exit codes: 0 the base delivers, 1 failure, 2 invalid usage.`,
		Example: "  courier confirm -d base",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := newClient(command)
			if err != nil {
				return err
			}
			wasSuspended, err := api.ConfirmEndpoint.Call(command.Context(), client, api.Empty{})
			if err != nil {
				return err
			}
			message := "nothing to confirm: delivery is not suspended"
			if wasSuspended {
				message = "delivery resumed"
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), message)
			return err
		},
	}
	addNodeDirectoryFlag(command)
	return command
}
