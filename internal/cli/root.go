// Package cli implements the courier command line, one file per command.
// Results go to standard output; progress, errors and hints go to standard error.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"courier/internal/daemon/version"
)

func init() { cobra.EnableCommandSorting = false }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "courier",
		Short: "Deliver files across networks that are never connected end to end",
		Long: `Courier moves files from field stations to a base, on relays that are only
intermittently connected and that may be lost. Each file arrives intact and once, except
as docs/promises.md describes, chiefly after a restore of the base.

Exit codes: 0 success, 1 failure, 2 invalid usage, 3 quota full.`,
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Set up and run nodes:",
		newInitCommand(),
		newRunCommand(),
		newConnectCommand(),
		newConfigCommand(),
		newRecoverCommand(),
	)
	addCommandGroup(root, "Send and track files:",
		newSendCommand(),
		newStatusCommand(),
		newFilesCommand(),
		newWaitCommand(),
		newExpireCommand(),
	)
	addCommandGroup(root, "Operate the base:",
		newRequestCommand(),
		newVerifyCommand(),
		newPruneCommand(),
		newChecksumsCommand(),
		newRewindCommand(),
		newEventsCommand(),
		newLegsCommand(),
		newConfirmCommand(),
		newBackupCommand(),
		newGroupCommand(),
		newAckCommand(),
	)
	addCommandGroup(root, "Manage the fleet:",
		newPushCommand(),
		newLogCommand(),
		newRelayCommand(),
		newTripCommand(),
		newStayCommand(),
		newPlanCommand(),
		newRevokeCommand(),
		newDiskCommand(),
	)
	addCommandGroup(root, "Emulate with real processes:",
		newDemoCommand(),
		newEmulateCommand(),
		newMergePartsCommand(),
	)
	addCommandGroup(root, "Plan with the simulator:",
		newScenarioCommand(),
		newSimulateCommand(),
		newCompareCommand(),
		newScorecardCommand(),
	)
	hideResearchOptions(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Execute runs the command line given by arguments and returns the exit code.
func Execute(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // Cobra replaces nil with os.Args.
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	hasStarted := false
	prepareCommands(root, &hasStarted)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !hasStarted {
		err = usageError{err}
	}
	printError(stderr, err)
	if hint := getHint(command, err); hint != "" {
		fmt.Fprintln(stderr, "hint:", hint)
	}
	return getExitCode(err)
}

// prepareCommands makes command and its descendants set hasStarted when their
// RunE begins: cobra's own errors, which precede that, are all usage errors.
// It also makes a command group reject an unknown subcommand, for which cobra
// would print the help and succeed.
func prepareCommands(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	} else if command.HasParent() && command.HasSubCommands() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		prepareCommands(child, hasStarted)
	}
}
