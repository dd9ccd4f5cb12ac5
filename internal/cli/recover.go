package cli

import (
	"bufio"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"courier/internal/cli/recovery"
	"courier/internal/identity"
)

func newRecoverCommand() *cobra.Command {
	var (
		options       recovery.Options
		approvedSteps []string
	)
	command := &cobra.Command{
		Use:   "recover",
		Short: "Find out what happened to a node, say what is lost, and repair it",
		Long: `Recover a node after a failed disk, a restored backup, a lost key or a move. A stopped node
is made ready to start. A running node is brought up to date with the fleet, which can take
a round trip, so repeat the command until it prints "done". It deletes no file.

It explains each step and asks before it takes it. Without a terminal, it takes only the
steps that --approve names:

  stopped node     new-key, salvage, new-store, replace-store, leave-group
  running station  reissue, expire
  running base     resume, resend, accept-versions, accept-history

Exit codes: 0 a stopped node can start or a running node needs nothing more,
1 failure or not finished, 2 invalid usage.`,
		Example: `  courier recover -d /var/lib/courier/node
  courier recover -d base --fleet fleet --name base --approve new-key`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for _, step := range approvedSteps {
				if !slices.Contains(recovery.Steps, recovery.Step(step)) {
					return newUsageError("--approve %q: expected one of %v", step, recovery.Steps)
				}
			}
			if options.Directory, err = getNodeDirectory(command); err != nil {
				return err
			}
			if command.Flags().Changed(fleetDirectoryFlag) {
				if options.Authority, err = openFleet(command); err != nil {
					return err
				}
			}
			options.Output = command.OutOrStdout()
			options.IsApproved = func(step recovery.Step) bool {
				return slices.Contains(approvedSteps, string(step)) || promptForApproval(command, step)
			}
			options.EnrollNode = func(enrollment identity.Enrollment) error {
				initNode := initNodeOptions{enrollment: enrollment, role: enrollment.Role.String()}
				return errors.Join(initNode.enrollNodes(command, options.Directory), chownEnrollment(options.Directory))
			}
			err = recovery.Run(command.Context(), options)
			if errors.Is(err, recovery.ErrUnfinished) {
				return addHint(err, `follow the lines that start with "next"`)
			}
			return err
		},
	}
	addNodeDirectoryFlag(command)
	addFleetDirectoryFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "with --fleet, the `NAME` of a node that has lost its key")
	flags.StringSliceVar(&approvedSteps, "approve", nil, "take these comma-separated `STEPS` without asking")
	flags.BoolVar(&options.IsDiskImage, "disk-image", false, "mark the store as restored, which a node cannot detect in a disk image")
	flags.StringVar(&options.SalvageDirectory, "salvage", "", "take the base's delivered files and their log, or a station's watched subdirectories, from the previous node `DIRECTORY`")
	flags.Var((*timeValue)(&options.Since), "since", "at the base, verify only files accepted at or after this date, time or age")
	flags.BoolVar(&options.IgnoresMissing, "ignore-missing", false, "at the base, assume that an uplink has moved the missing files")
	return command
}

// promptForApproval reports whether the operator types "yes" at a terminal before the command is interrupted.
func promptForApproval(command *cobra.Command, step recovery.Step) bool {
	// The explanation is on standard output, so the operator has seen it only if that is a terminal too.
	if !term.IsTerminal(int(os.Stdin.Fd())) || !term.IsTerminal(int(os.Stdout.Fd())) || command.Context().Err() != nil {
		return false
	}
	command.PrintErrf("Take the step %s? Type yes or no: ", step)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- answer
	}()
	select {
	case answer := <-answers:
		return strings.EqualFold(strings.TrimSpace(answer), "yes")
	case <-command.Context().Done():
		return false
	}
}
