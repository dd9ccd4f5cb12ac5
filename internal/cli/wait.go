package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
)

func newWaitCommand() *cobra.Command {
	var (
		condition string
		timeout   config.Duration
	)
	command := &cobra.Command{
		Use:   "wait --until CONDITION",
		Short: "Block until a node is ready, a contact is done, or no file is pending",
		Long: `Block until a condition holds. While the node is not running, keep trying.

  ready         the node serves requests
  contact-done  a peer is connected, neither side has more that is worth sending,
                and everything received is on disk
  delivered     every file in the node's store has been acked or expired

Exit codes: 0 the condition holds, 1 timeout or failure, 2 invalid usage.`,
		Example: "  courier wait -d truck-1 --until contact-done --timeout 10m",
		Args:    cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			ctx := command.Context()
			if timeout.Duration > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeoutCause(ctx, timeout.Duration, fmt.Errorf("timed out after %s waiting for %s", timeout, condition))
				defer cancel()
			}
			return client.Wait(ctx, api.Condition(condition))
		}),
	}
	addNodeDirectoryFlag(command)
	addChoiceFlag(command, &condition, "until", "the `CONDITION`", api.ConditionReady, api.ConditionContactDone, api.ConditionDelivered)
	cobra.CheckErr(command.MarkFlagRequired("until"))
	command.Flags().Var(&timeout, "timeout", "fail after this long, such as 90s or 2d; 0s waits indefinitely")
	return command
}
