package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/display"
)

// tableBlockRows bounds the rows that are buffered to align their columns.
const tableBlockRows = 1000

func newFilesCommand() *cobra.Command {
	var (
		query           api.FileQuery
		isJSON, isByDay bool
	)
	command := &cobra.Command{
		Use:   "files [flags] [PATTERN]",
		Short: "List files with their state, holders and expected arrival",
		Long: `List the files that the node knows. PATTERN is a file ID, a path, a directory or a
glob (*, ?, **); without a slash it matches a name at any depth. PIECES is the number
of distinct pieces known to have left the station, out of those that rebuild the file.
An undelivered file has the reason why it waits, and at the base an expected arrival
with an 80% interval. A relay knows no paths. Times are UTC.

Exit codes: 0 listed, 1 failure, 2 invalid usage.`,
		Example: `  courier files -d base '*.2027.005'
  courier files -d base --by-day
  courier files -d base --since 2027-01-05 --until 2027-01-06 --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			query.Pattern = getPatternArgument(arguments)
			if isByDay {
				return printDays(command, client, query, isJSON)
			}
			output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
			if isJSON {
				err := client.ListFiles(command.Context(), query, func(file api.File) error { return printJSON(output, file) })
				return errors.Join(err, output.Flush())
			}
			summary, err := printFileTable(command.Context(), client, query, output)
			if err := errors.Join(err, output.Flush()); err != nil {
				return err
			}
			command.PrintErrln(summary)
			return nil
		}),
	}
	addNodeDirectoryFlag(command)
	addFileQueryFlags(command, &query)
	command.Flags().StringVar((*string)(&query.ReasonCode), "reason", "", "only files that wait for this `REASON`, a code that 'courier status' prints")
	command.Flags().BoolVar(&query.IsStalled, "stalled", false, "only files without progress despite contacts; needs the base")
	command.Flags().BoolVar(&isByDay, "by-day", false, "count the files of each day instead of listing them")
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object per file or day")
	return command
}

// printFileTable prints the files that match query and returns their totals by state.
func printFileTable(ctx context.Context, client *api.Client, query api.FileQuery, output io.Writer) (summary string, err error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	table, rowCount, totalBytes, countByState := newTableWriter(output), 0, int64(0), map[fleet.FileState]int{}
	err = client.ListFiles(ctx, query, func(file api.File) error {
		if rowCount == 0 {
			fmt.Fprintln(table, "ID\tSTATE\tSIZE\tACCEPTED\tPIECES\tSTATION\tPATH")
		}
		rowCount++
		totalBytes += file.SizeBytes
		countByState[file.State]++
		fmt.Fprintln(table, formatFileRow(file, status.Time))
		if rowCount%tableBlockRows == 0 {
			return table.Flush()
		}
		return nil
	})
	summary = formatFileTotal(rowCount, totalBytes)
	for _, state := range api.ListedStates {
		if count := countByState[state]; count > 0 {
			summary += fmt.Sprintf(", %d %s", count, state)
		}
	}
	return summary, errors.Join(err, table.Flush())
}

func formatFileRow(file api.File, now time.Time) string {
	accepted, pieces := "-", "-"
	if !file.AcceptedAt.IsZero() {
		accepted = file.AcceptedAt.UTC().Format("2006-01-02T15:04")
	}
	if file.RequiredPieces > 0 {
		pieces = fmt.Sprintf("%d/%d", file.CountUsefulPieces(), file.RequiredPieces)
	}
	row := strings.Join([]string{
		cmp.Or(file.ID, "-"), string(file.State), display.FormatBytes(file.SizeBytes), accepted, pieces,
		cmp.Or(file.Station, "-"), cmp.Or(file.Path.Quote(), "-"),
	}, "\t")

	var details []string
	if file.Reason != "" {
		details = append(details, display.EscapeControl(file.Reason))
	}
	if !file.StalledSince.IsZero() {
		details = append(details, "no progress for "+display.FormatDuration(now.Sub(file.StalledSince)))
	}
	if file.Arrival != nil {
		details = append(details, file.Arrival.FormatWait(now))
	}
	if file.IsExpedited {
		details = append(details, "expedited")
	}
	if file.BasePieces > 0 {
		details = append(details, fmt.Sprintf("%d at the base", file.BasePieces))
	}
	for _, holder := range file.Holders {
		detail := fmt.Sprintf("%d on %s", holder.PieceCount, holder.Name)
		if !holder.ReportedAt.IsZero() {
			detail += " " + display.FormatAge(now, holder.ReportedAt)
		}
		if holder.State != api.MemberActive {
			detail += fmt.Sprintf(" [%s]", holder.State)
		}
		details = append(details, detail)
	}
	if len(details) > 0 {
		row += "  (" + strings.Join(details, "; ") + ")"
	}
	return row
}

func printDays(command *cobra.Command, client *api.Client, query api.FileQuery, isJSON bool) error {
	days, err := api.DaysEndpoint.Call(command.Context(), client, query)
	if err != nil {
		return err
	}
	if isJSON {
		for _, day := range days {
			if err := printJSON(command.OutOrStdout(), day); err != nil {
				return err
			}
		}
		return nil
	}
	table := newTableWriter(command.OutOrStdout())
	fmt.Fprintln(table, "DAY\tDELIVERED\tPENDING\tPROBLEMS")
	for _, day := range days {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\n", cmp.Or(day.Date, "unknown"),
			formatFileTotal(day.DeliveredFiles, day.DeliveredBytes), formatFileTotal(day.PendingFiles, day.PendingBytes), day.ProblemFiles)
	}
	return table.Flush()
}
