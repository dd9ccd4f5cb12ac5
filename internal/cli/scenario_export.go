package cli

import (
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/evaluation/scenario/exporter"
)

const defaultExportPeriod = 30 * 24 * time.Hour

func newScenarioExportCommand() *cobra.Command {
	var period api.Period
	command := &cobra.Command{
		Use:   "export [flags] OUTPUT_DIRECTORY",
		Short: "Write what a running base has logged as a scenario",
		Long: `Write the fleet's nodes, its logged contacts and the files that its stations accepted
into OUTPUT_DIRECTORY, which must be new or empty. 'courier compare' then names the
bottleneck of that period. Every approximation is reported. The scenario has the
files' sizes, but not their paths or content.

Exit codes: 0 written, 1 failure, 2 invalid usage.`,
		Example: "  courier scenario export -d base --since 14d fortnight\n  courier compare fortnight --policy utility",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			ctx := command.Context()
			status, err := client.GetStatus(ctx)
			if err != nil {
				return err
			}
			record := exporter.Record{Status: status}
			if record.Period, err = completePeriod(period, status.Time, defaultExportPeriod); err != nil {
				return err
			}
			if record.Contacts, err = fetchContactLog(ctx, client, record.Period); err != nil {
				return err
			}
			err = client.ListFiles(ctx, api.FileQuery{Since: record.Period.Since, Until: record.Period.Until}, func(file api.File) error {
				record.AddFile(file)
				return nil
			})
			if err != nil {
				return err
			}
			exported, notes, err := exporter.Export(record)
			if err != nil {
				return err
			}
			for _, note := range notes {
				command.PrintErrln("note:", note)
			}
			return saveScenario(command, exported, arguments[0])
		}),
	}
	addNodeDirectoryFlag(command)
	addPeriodFlags(command, &period, defaultExportPeriod)
	return command
}
