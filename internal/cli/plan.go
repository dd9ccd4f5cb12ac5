package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/evaluation/scenario/importer"
	"courier/internal/format/display"
)

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{Use: "plan", Short: "Tell the fleet which contacts to expect"}
	command.AddCommand(newPlanImportCommand(), newPlanListCommand(), newPlanClearCommand())
	return command
}

func newPlanImportCommand() *cobra.Command {
	var start string
	var names map[string]string
	var isJSON bool
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Import a timetable, or an ION or HDTN contact plan",
		Long: `Replace the plan that was imported at this node. It spreads through contacts, so import
it at the base, or at a station for the vehicles that call there. A plan is a hint: nodes
compare it with the contacts that happen, and ignore the parts that are often wrong.

FILE is an ION or HDTN contact plan, or a CSV file with the columns start_s, end_s,
node_a, node_b and mbit_s. Its times are seconds from --start, Unix times, or dates
such as 2027-03-01 14:30, in UTC unless they have an offset.`,
		Example: `  courier plan import -d base plan.csv --start 2027-03-01
  courier plan import -d base global.ionrc --name 1=volcano --name 2=ferry --name 4=kessock`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := importer.ImportPlan(arguments[0], names)
			if err != nil {
				return err
			}
			if plan.IsDated && command.Flags().Changed("start") {
				return newUsageError("--start does not apply to %s, whose times are dates", arguments[0])
			} else if plan.IsDated {
				start = time.Unix(0, 0).UTC().Format(time.RFC3339)
			}
			client, err := newClient(command)
			if err != nil {
				return err
			}
			response, err := api.ImportPlanEndpoint.Call(command.Context(), client, api.PlanRequest{Start: start, Contacts: plan.Contacts})
			if err != nil {
				return err
			}
			for _, note := range plan.Notes {
				fmt.Fprintln(command.ErrOrStderr(), "note:", note)
			}
			printPlanWarnings(command, response)
			if isJSON {
				return printJSON(command.OutOrStdout(), response)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "imported %s, from %s to %s\n", display.FormatCount(response.ContactCount, "contact"),
				response.StartsAt.Format(time.RFC3339), response.EndsAt.Format(time.RFC3339))
			return err
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().StringVar(&start, "start", "now", "`TIME` from which the plan's seconds count: a UTC date or time, or a duration from now")
	command.Flags().StringToStringVar(&names, "name", nil, "`NUMBER=NODE` names a node of an ION or HDTN plan; repeatable (default node-NUMBER)")
	command.Flags().Lookup("name").DefValue = "" // The help would add a second default, "[]".
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func printPlanWarnings(command *cobra.Command, response api.PlanResponse) {
	const maxNameCount = 10
	if names := response.UnknownNodes; len(names) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "warning: %s has not heard of %s of the plan, such as %s; their contacts count once they exist\n",
			response.ImportedBy, display.FormatCount(len(names), "node"), strings.Join(names[:min(len(names), maxNameCount)], ", "))
	}
	if response.EndsAt.Before(response.ImportedAt) {
		fmt.Fprintf(command.ErrOrStderr(), "warning: the plan ended before this node's time, %s, so it has no effect\n", response.ImportedAt.Format(time.RFC3339))
	}
}

func newPlanListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List the plans that a node knows, and how far it trusts them",
		Long: `NODE is where the plan was imported.
KEPT is how many of each node's latest planned calls at fixed nodes have happened.
TRUST is the share of the forecasts in which a node follows the plan.`,
		Example: "  courier plan list -d station",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := newClient(command)
			if err != nil {
				return err
			}
			plans, err := api.ListPlansEndpoint.Call(command.Context(), client, api.Empty{})
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(command.OutOrStdout(), append([]api.Plan{}, plans...))
			}
			rows := [][]string{{"NODE", "CONTACTS", "FROM", "TO", "KEPT", "TRUST"}}
			for _, plan := range plans {
				rows = append(rows, []string{
					plan.ImportedBy, fmt.Sprint(plan.ContactCount), plan.StartsAt.Format(time.RFC3339), plan.EndsAt.Format(time.RFC3339),
					fmt.Sprintf("%d of %d", plan.KeptCalls, plan.JudgedCalls), fmt.Sprintf("%.0f%%", 100*plan.Trust),
				})
			}
			return printRows(command, rows)
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func newPlanClearCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "clear",
		Short:   "Withdraw the plan that was imported at a node",
		Example: "  courier plan clear -d base",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			client, err := newClient(command)
			if err != nil {
				return err
			}
			response, err := api.ImportPlanEndpoint.Call(command.Context(), client, api.PlanRequest{Start: "now"})
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), "withdrew the plan of", response.ImportedBy)
			return err
		},
	}
	addNodeDirectoryFlag(command)
	return command
}
