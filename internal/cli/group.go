package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
)

const (
	// groupChangeTimeout covers an election, and a restart of the base within its process.
	groupChangeTimeout = time.Minute
	groupRetryInterval = 50 * time.Millisecond
)

func newGroupCommand() *cobra.Command {
	command := &cobra.Command{Use: "group", Short: "Run the base on several machines, so that it survives the loss of one"}
	command.AddCommand(newGroupAddCommand(), newGroupRemoveCommand(), newGroupStatusCommand())
	return command
}

func newGroupRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a member from the base group",
		Long: `Remove the member NAME, which may be running or dead. The leader hands over first. The
group refuses if the others would not have a majority that has caught up.

The removed machine still has the base's keys and files. Stop it, and wipe it before it
leaves your hands.`,
		Example: "  courier group remove -d base base-2",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			name := arguments[0]
			status, err := api.GroupStatusEndpoint.Call(command.Context(), client, api.Empty{})
			if err != nil {
				return err
			} else if !hasMember(status, name) {
				return fmt.Errorf("the base group has no member %q", name)
			}
			if err := repeatDuringElections(command.Context(), func(ctx context.Context) error {
				if status, err := api.GroupStatusEndpoint.Call(ctx, client, api.Empty{}); err == nil && (!hasMember(status, name) || name == status.Self && !status.IsMember) {
					return nil // The answer to an earlier attempt was lost.
				}
				_, err := api.GroupRemoveEndpoint.Call(ctx, client, name)
				return err
			}); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "removed %s from the base group\n", name)
			return err
		}),
	}
	addNodeDirectoryFlag(command)
	return command
}

func hasMember(status api.Group, name string) bool {
	return slices.ContainsFunc(status.Members, func(member api.GroupMember) bool { return member.Name == name })
}

// repeatDuringElections repeats call while the base stops or moves to another member, for up to groupChangeTimeout.
func repeatDuringElections(ctx context.Context, call func(context.Context) error) error {
	for deadline := time.Now().Add(groupChangeTimeout); ; time.Sleep(groupRetryInterval) {
		startTime := time.Now()
		err := call(ctx)
		// A member reports ErrNoLeader at once only if the leader has just changed.
		isTemporary := errors.Is(err, api.ErrNotRunning) && (!errors.Is(err, api.ErrNoLeader) || time.Since(startTime) < groupChangeTimeout/10)
		if !isTemporary || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
	}
}

func newGroupStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the leader of the base group, and how far each member has got",
		Long: `Show what one member knows of its group. It needs no leader. A single base is a group
of one.`,
		Example: "  courier group status -d base --json",
		Args:    cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			status, err := api.GroupStatusEndpoint.Call(command.Context(), client, api.Empty{})
			if err != nil {
				return err
			} else if isJSON {
				return printJSON(command.OutOrStdout(), status)
			}
			return printGroup(command.OutOrStdout(), status)
		}),
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	return command
}

func printGroup(output io.Writer, status api.Group) error {
	switch {
	case !status.IsMember && status.Leader != "":
		_, err := fmt.Fprintf(output, "%s is no member of the base group that %s leads\n", status.Self, status.Leader)
		return err
	case len(status.Members) == 0:
		_, err := fmt.Fprintf(output, "the base group has not reached %s yet\n", status.Self)
		return err
	case status.Leader == "":
		fmt.Fprintln(output, "the base group has no leader, and refuses contacts")
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "MEMBER\tADDRESS\tROLE\tSTATE\tLACKS\tVERSION")
	for _, member := range status.Members {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", member.Name, member.Address, status.DescribeRole(member), member.DescribeState(),
			member.DescribeLack(), member.Version)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, member := range status.Members {
		if member.Error != "" {
			fmt.Fprintf(output, "%s: %s\n", member.Name, member.Error)
		}
	}
	return nil
}
