package cli

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/fleet"
)

const (
	// sendBatchSize keeps a request with the longest possible paths within the API's size limit.
	sendBatchSize = 4096
	// A request starts while sendOverlapSize files of earlier ones are unfinished, so that the station is never idle.
	sendOverlapSize = sendBatchSize
	// maxListedBatchCount limits the memory of the files that are listed and not yet sent to about 50 MB.
	maxListedBatchCount = 64
)

type sendFlags struct {
	api.SendOptions
	root          string
	lossTolerance int
	isJSON        bool
	isDryRun      bool
	isSet         bool
	markerName    string
}

func newSendCommand() *cobra.Command {
	flags := sendFlags{SendOptions: api.SendOptions{Priority: "normal"}}
	command := &cobra.Command{
		Use:   "send [flags] PATH...",
		Short: "Accept files at a station for delivery to the base",
		Long: `Store a copy of each file durably at the station, and print its ID and path.
Directories are sent recursively; symbolic links and special files inside them are
reported and skipped. Sources are never modified. A file that fails does not stop the
others, and repeating the command creates no second copy of an unchanged file.

With --set, the files of one directory are a data set. The base delivers and uploads
its marker only after all of them. If the directory has no file of that name, an empty
one is delivered. The marker is accepted only if every other file is.

Exit codes: 0 all accepted, 1 a file failed or the node is not running, 2 invalid usage,
3 a file was refused because the quota is full.`,
		Example: `  courier send -d station camera2/frame-0412.jpg
  courier send -d station --root /data/sds --priority urgent /data/sds/2027/NZ
  courier send -d station --set --marker RTAComplete.txt /data/run-0412`,
		Args: cobra.MinimumNArgs(1),
		RunE: flags.runSend,
	}
	addNodeDirectoryFlag(command)
	command.Flags().StringVar(&flags.root, "root", "", "deliver paths relative to this `DIRECTORY` (default: the parent of each PATH)")
	addChoiceFlag(command, &flags.Priority, "priority", "delivery priority", "urgent", "normal", "bulk")
	command.Flags().IntVar(&flags.lossTolerance, "loss-tolerance", 0, "protect the files against the loss of `F` relays (default: from courier.toml)")
	command.Flags().BoolVar(&flags.Again, "again", false, "deliver files even if they were sent before")
	command.Flags().BoolVar(&flags.isSet, "set", false, "send one directory as a data set, whose marker arrives last")
	command.Flags().StringVar(&flags.markerName, "marker", defaultMarkerName, "the `NAME` of the set's marker in that directory")
	command.Flags().BoolVarP(&flags.isDryRun, "dry-run", "n", false, "list the files and their delivery paths, and send nothing")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print one JSON object per file")
	return command
}

func (f *sendFlags) runSend(command *cobra.Command, arguments []string) error {
	if f.lossTolerance < 0 || f.lossTolerance > config.MaxLossTolerance {
		return newUsageError("--loss-tolerance %d is outside the range 0 to %d", f.lossTolerance, config.MaxLossTolerance)
	}
	if command.Flags().Changed("loss-tolerance") {
		f.LossTolerance = &f.lossTolerance
	}
	if err := f.validateSet(arguments, command.Flags().Changed("marker")); err != nil {
		return err
	}
	directory, err := getNodeDirectory(command)
	if err != nil {
		return err
	}
	ctx, client := command.Context(), api.NewClient(directory)
	if !f.isDryRun {
		defer announceSend(ctx, client)()
		// Report a stopped daemon before walking a large tree.
		if _, err := client.GetContacts(ctx); err != nil {
			return err
		}
	}
	report := newSendReport(command.OutOrStdout(), command.ErrOrStderr(), f.isJSON)
	walk := func(visit func(sourceBatch)) error { return walkSources(ctx, arguments, f.root, directory, visit) }
	if report.isSet = f.isSet; f.isSet {
		walk = func(visit func(sourceBatch)) error { return f.walkSet(ctx, arguments[0], directory, visit) }
	}
	if f.isDryRun {
		return previewSources(walk, report)
	}
	return sendSources(ctx, client, f.SendOptions, walk, report)
}

// announceSend keeps the station's contacts from being done while the command lists its sources, and between two batches.
func announceSend(ctx context.Context, client *api.Client) (finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() { _, _ = api.AnnounceSendEndpoint.Call(ctx, client, api.Empty{}) }() // The other requests report a failure.
	return cancel
}

// A sourceWalk calls visit with each batch of sources.
type sourceWalk func(visit func(sourceBatch)) error

// sendSources sends each batch while the walk goes on. The walk is far ahead, so that the progress line soon has its totals.
func sendSources(ctx context.Context, client *api.Client, options api.SendOptions, walk sourceWalk, report *sendReport) error {
	unfinished := semaphore.NewWeighted(sendBatchSize + sendOverlapSize)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxListedBatchCount)
	previousStarted := make(chan struct{})
	close(previousStarted)
	var markerBatch sourceBatch
	walkErr := walk(func(batch sourceBatch) {
		mayStart, started, err := previousStarted, make(chan struct{}), report.addBatch(batch)
		if previousStarted = started; batch.marker != nil {
			markerBatch, batch = batch, sourceBatch{}
		}
		group.Go(func() error {
			<-mayStart
			if err == nil && unfinished.Acquire(groupContext, int64(len(batch.sources))) != nil {
				err = context.Cause(groupContext)
			}
			if close(started); err != nil || len(batch.sources) == 0 {
				return err
			}
			request := api.SendRequest{SendOptions: options, IsBrief: !report.isJSON, Sources: batch.sources, Sizes: batch.sizes}
			readBytes := make([]int64, len(batch.sources))
			return client.SendFiles(groupContext, request, func(event api.SendEvent) error {
				if unfinished.Release(int64(len(event.IDs))); event.File != nil || event.Error != nil {
					unfinished.Release(1)
				}
				return report.handleEvent(batch, readBytes, event)
			})
		})
	})
	err := cmp.Or(group.Wait(), walkErr)
	if err == nil && markerBatch.marker != nil {
		markerBatch.marker.SendOptions = options
		err = sendMarker(ctx, client, markerBatch, report)
	}
	report.eraseProgress()
	if err != nil && report.finishedCount > 0 {
		return addHint(err, "the files listed above are accepted; repeat the command to send the rest")
	} else if err != nil {
		return err
	}
	return report.printSummary("accepted")
}

// previewSources reports each source as planned, or as failed if it is unreadable.
func previewSources(walk sourceWalk, report *sendReport) (printErr error) {
	walkErr := walk(func(batch sourceBatch) {
		printErr = cmp.Or(printErr, report.addBatch(batch))
		for index := 0; index < len(batch.sources) && printErr == nil; index++ {
			result := api.File{Path: batch.sources[index].Path, SizeBytes: batch.sizes[index], State: fleet.FilePlanned}
			file, err := os.Open(string(batch.sources[index].SourcePath))
			if err == nil {
				err = file.Close()
			}
			if isGenerated := batch.marker != nil && !batch.marker.EmptyModTime.IsZero(); err != nil && !isGenerated {
				result.State, result.Reason = fleet.FileFailed, err.Error()
			}
			printErr = report.printResult(result)
		}
	})
	if err := cmp.Or(walkErr, printErr); err != nil {
		return err
	}
	return report.printSummary("dry run: would offer")
}
