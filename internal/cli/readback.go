package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/format/display"
	"courier/internal/push/bundle"
)

func newConfigShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show [flags] NODE",
		Short: "At the base, show the settings that a node has reported",
		Long: `Print the platform and the settings with which NODE ran when it last reported, including its
flags. Keys that have their default value are omitted.

Exit codes: 0 shown, 1 no report has arrived, 2 invalid usage.`,
		Example: "  courier config show -d base volcano",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, names []string) error {
			reports, err := api.SettingsEndpoint.Call(command.Context(), client, names)
			if err != nil {
				return err
			}
			report, isKnown := reports[names[0]]
			if !isKnown {
				return fmt.Errorf("no settings of a node named %q have reached the base", names[0])
			}
			return printRemoteText(command.OutOrStdout(), fmt.Sprintf("# platform %q\n%s", report.Platform, report.Document))
		}),
	}
	addNodeDirectoryFlag(command)
	return command
}

func newLogCommand() *cobra.Command {
	var isRequest bool
	command := &cobra.Command{
		Use:   "log [flags] NODE",
		Short: "Fetch a node's recent log",
		Long: `Print the newest log of NODE that has reached the base. With --request, ask NODE for the
last 64 KiB of its log, which arrive after one round trip. Only the base can read them.

Exit codes: 0 shown or requested, 1 failure, 2 invalid usage.`,
		Example: `  courier log -d base --fleet fleet --request volcano
  courier log -d base volcano`,
		Args: cobra.ExactArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, names []string) error {
			if isRequest {
				plan, err := planPush(command, client, names)
				if err != nil {
					return err
				}
				return plan.sendContent(pushContent{kind: bundle.KindLog, label: "log request", fill: func(*bundle.Writer) error { return nil }})
			}
			log, err := api.LogEndpoint.Call(command.Context(), client, names[0])
			if err != nil {
				return err
			}
			return printRemoteText(command.OutOrStdout(), string(log))
		}),
	}
	addNodeDirectoryFlag(command)
	addFleetDirectoryFlag(command)
	command.Flags().BoolVar(&isRequest, "request", false, "ask for a new log; needs --fleet")
	return command
}

// printRemoteText prints lines from another node, which must not control the terminal.
func printRemoteText(output io.Writer, text string) error {
	for line := range strings.Lines(text) {
		if _, err := fmt.Fprintln(output, display.EscapeControl(strings.TrimSuffix(line, "\n"))); err != nil {
			return err
		}
	}
	return nil
}

// getReportedSettings returns the reports of the recipients by their names.
func (p *pushPlan) getReportedSettings() (map[string]api.ReportedSettings, error) {
	var names []string
	for _, recipient := range p.recipients {
		names = append(names, recipient.Name)
	}
	return api.SettingsEndpoint.Call(p.command.Context(), p.client, names)
}

// printDifferences prints what patch changes in the reported settings of the recipients, once for all that agree.
func (p *pushPlan) printDifferences(output io.Writer, patch []byte) error {
	reports, err := p.getReportedSettings()
	if err != nil {
		return err
	}
	var differences []string
	namesByDifference := map[string][]string{}
	for _, recipient := range p.recipients {
		difference := "  no settings have been reported\n"
		if report, isKnown := reports[recipient.Name]; isKnown {
			if difference, err = config.DescribePatch(report.Document, patch); err != nil {
				difference = fmt.Sprintf("  likely to be refused: %v\n", err)
			}
		}
		if namesByDifference[difference] == nil {
			differences = append(differences, difference)
		}
		namesByDifference[difference] = append(namesByDifference[difference], recipient.Name)
	}
	for _, difference := range differences {
		if err := printRemoteText(output, formatNodeNames(namesByDifference[difference])+":\n"+difference); err != nil {
			return err
		}
	}
	return nil
}
