package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/format/display"
)

const maxListedInstruments = 12

func newStatusCommand() *cobra.Command {
	var isJSON, isBrief, isFleet bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a node's backlog, contacts and warnings",
		Long: `Show the state of the running node.

--brief prints a line that starts with "no contact", "transferring", "done", "blocked"
or "fault". Leaving during a transfer never loses data; the line says whether staying
helps, and why any files are left.

Exit codes: 0 shown, 1 the node is not running, 2 invalid usage.`,
		Example: `  courier status -d station
  courier status -d base --fleet
  watch courier status -d truck-1 --brief`,
		Args: cobra.NoArgs,
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, _ []string) error {
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			switch output := command.OutOrStdout(); {
			case isJSON:
				return printJSON(output, status)
			case isBrief:
				_, err := fmt.Fprintln(output, status.Departure.Message)
				return err
			case isFleet:
				return printFleet(output, status)
			default:
				return printStatus(output, status)
			}
		}),
	}
	addNodeDirectoryFlag(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	command.Flags().BoolVar(&isBrief, "brief", false, `print one line that answers "Can I drive off?"`)
	command.Flags().BoolVar(&isFleet, "fleet", false, "list the other nodes as last reported")
	command.MarkFlagsMutuallyExclusive("brief", "fleet")
	return command
}

func printStatus(output io.Writer, status api.Status) error {
	table := newTableWriter(output)
	printRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, "%s:\t%s\n", label, display.EscapeControl(fmt.Sprintf(format, arguments...)))
	}
	printRow("Node", "%s (%s), version %s, listening on %s", status.Name, status.Role, status.Version, status.ListenAddress)
	if group := status.Group; group != nil {
		for _, member := range group.Members {
			printRow("Member", "%s", group.DescribeMember(member))
		}
	}
	if status.IsWithoutBase {
		return printWarnings(table, status)
	}
	printRow("Contact", "%s", status.Departure.Message)
	if status.Trip != nil {
		printRow("Trip", "%s", status.Trip)
	}
	if status.StayCreditSeconds != nil {
		printRow("Stay budget", "%s left", display.FormatDuration(time.Duration(*status.StayCreditSeconds)*time.Second))
	}
	if status.Uplink != nil {
		printRow("Uplink", "%s", status.Uplink.Describe(status.Time))
	}
	for _, link := range status.Links {
		if !link.IsPeerOwned || len(status.Links) <= maxListedLinks {
			printRow("Link", "%s", formatLink(link))
		}
	}
	disk := formatDiskUse(status.UsedBytes, status.QuotaBytes)
	if status.IsLimitedByDisk {
		disk += " (free space limits the quota)"
	}
	if status.DaysUntilFull != nil {
		disk += fmt.Sprintf(", full in %s without acks", display.FormatDays(*status.DaysUntilFull))
	}
	printRow("Disk", "%s", disk)
	pending := formatFileTotal(status.PendingFiles, status.PendingBytes)
	if status.PieceCount > 0 && status.PendingFiles == 0 {
		pending = display.FormatCount(status.PieceCount, "piece") + " of growing files"
	} else if status.PieceCount > 0 {
		pending = display.FormatCount(status.PieceCount, "piece") + " of " + pending
	}
	if !status.OldestPendingAt.IsZero() {
		pending += ", the oldest accepted " + display.FormatAge(status.Time, status.OldestPendingAt)
	}
	if status.IsCounting {
		pending += " by the stations' own counts; the base is still reading its catalogue"
	}
	if news := status.DescribeNews(); news != "" {
		pending += "; " + news
	}
	printRow("Pending", "%s", pending)
	if status.UnnamedFiles > 0 {
		printRow("Also pending", "%s whose names have not arrived", formatFileTotal(status.UnnamedFiles, status.UnnamedBytes))
	}
	for _, total := range status.Waiting {
		printRow("Waiting", "%s: %s [%s]", formatFileTotal(total.FileCount, total.SizeBytes), total.GetMessage(), total.Reason)
	}
	if status.UnprotectedFiles > 0 {
		printRow("Unprotected", "%s", formatFileTotal(status.UnprotectedFiles, status.UnprotectedBytes))
	}
	if status.ExposedFiles > 0 {
		printRow("Exposed", "%s, accepted or only watched, would be lost with this disk", formatFileTotal(status.ExposedFiles, status.ExposedBytes))
	}
	if status.RetainedBytes > 0 {
		printRow("Retained", "%s that pending versions refer to", display.FormatBytes(status.RetainedBytes))
	}
	for _, watch := range status.Watches {
		printRow("Watching", "%s: %d changing, %d refused, %d failed, %d ignored",
			watch.Directory.Quote(), watch.ChangingFiles, watch.RefusedFiles, watch.FailedFiles, watch.IgnoredFiles)
	}
	instruments := status.Instruments
	if len(instruments) > maxListedInstruments {
		instruments = slices.SortedStableFunc(slices.Values(instruments), func(a, b api.Instrument) int { return a.NewestFileAt.Compare(b.NewestFileAt) })[:maxListedInstruments]
		printRow("Watched", "%d directories, of which these have been silent longest", len(status.Instruments))
	}
	for _, instrument := range instruments {
		printRow("Newest file", "%s/%s: %s", instrument.Station, api.Path(instrument.Prefix).Quote(), display.FormatAge(status.Time, instrument.NewestFileAt))
	}
	if status.RefusedFiles > 0 {
		printRow("Refused", "%s, the oldest from %s", display.FormatCount(status.RefusedFiles, "file"), display.FormatAge(status.Time, status.OldestRefusedAt))
	}
	printRow("Delivered", "%s", formatFileTotal(status.DeliveredFiles, status.DeliveredBytes))
	if status.UnarchivedFiles > 0 {
		printRow("To archive", "%s", display.FormatCount(status.UnarchivedFiles, "delivered file"))
	}
	if status.Upload != nil {
		printRow("Upload", "%s", status.Upload.Describe())
	}
	if status.MissingJournal != "" {
		printRow("Output disk", "%s", status.MissingJournal)
	}
	if status.SavedBytes > 0 {
		printRow("Saved", "%s that need not travel", display.FormatBytes(status.SavedBytes))
	}
	if status.ExpiredFiles > 0 {
		printRow("Expired", "%s", display.FormatCount(status.ExpiredFiles, "file"))
	}
	if applied := status.Applied.Describe(); applied != "" {
		printRow("Applied", "%s", applied)
	}
	for _, push := range status.Pushes {
		printRow("Push", "%s", formatPush(push))
	}
	printRow("Fleet", "%s known; --fleet lists them", display.FormatCount(len(status.Fleet), "other node"))
	if status.StatusURL != "" {
		printRow("Status page", "%s", status.StatusURL)
	}
	if status.DriverURL != "" {
		printRow("Driver's page", "%s", status.DriverURL)
	}
	return printWarnings(table, status)
}

func printWarnings(table *tabwriter.Writer, status api.Status) error {
	for _, group := range status.GroupWarnings() {
		printWarningGroup(table, group)
	}
	return table.Flush()
}

func printWarningGroup(table io.Writer, group api.WarningGroup) {
	prefix := strings.ToUpper(string(group.Severity)) + ":\t"
	if group.Remedy != "" {
		fmt.Fprintln(table, prefix+group.Remedy)
		prefix = "\t- "
	}
	for _, warning := range group.Warnings {
		fmt.Fprintf(table, "%s%s [%s]\n", prefix, display.EscapeControl(warning.Message), warning.Code)
	}
}

func printFleet(output io.Writer, status api.Status) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "NAME\tROLE\tSTATE\tLAST SEEN\tDISK\tVERSION\tNOTES")
	for _, member := range status.Fleet {
		disk, notes := "-", member.WarningCodes
		if !member.ReportedAt.IsZero() {
			disk = formatDiskUse(member.UsedBytes, member.QuotaBytes)
		}
		if member.HeldFiles > 0 {
			notes = append(notes, "pieces of "+display.FormatCount(member.HeldFiles, "pending file"))
		}
		if member.NeededFiles > 0 {
			notes = append(notes, fmt.Sprintf("needed for %s, last at %s", display.FormatCount(member.NeededFiles, "file"), member.LastPeer))
		}
		if applied := member.Applied.Describe(); applied != "" {
			notes = append(notes, "pushes: "+display.EscapeControl(applied))
		}
		if backlog := member.Backlog; backlog != nil {
			notes = append(notes, fmt.Sprintf("%d pending, %d unprotected, %d refused", backlog.PendingFiles, backlog.UnprotectedFiles, backlog.RefusedFiles))
		}
		if delivery := member.Delivery; delivery != nil && delivery.MedianLatencySeconds > 0 {
			notes = append(notes, "median latency "+display.FormatDuration(time.Duration(delivery.MedianLatencySeconds)*time.Second))
		}
		fmt.Fprintln(table, strings.Join([]string{
			member.Name, member.Role, string(member.State), display.FormatAge(status.Time, member.LastSeenAt),
			disk, cmp.Or(member.Version, "-"), strings.Join(notes, ", "),
		}, "\t"))
	}
	return cmp.Or(table.Flush(), printPushHistory(output, status.PushHistory))
}

func formatDiskUse(usedBytes, quotaBytes int64) string {
	return display.FormatBytes(usedBytes) + " of " + display.FormatBytes(quotaBytes)
}

// formatFileTotal omits a size of 0, which is what a relay knows of delivered files.
func formatFileTotal(fileCount int, sizeBytes int64) string {
	if sizeBytes == 0 {
		return display.FormatCount(fileCount, "file")
	}
	return fmt.Sprintf("%s (%s)", display.FormatCount(fileCount, "file"), display.FormatBytes(sizeBytes))
}
