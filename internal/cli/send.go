package cli

import (
	"context"
	"os"
	"sync"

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
	sendOverlapSize = 2048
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
	list, err := listSources(ctx, arguments, f.root, directory)
	if err == nil && f.isSet {
		list.marker, err = list.moveMarkerLast(arguments[0], f.root, f.markerName)
	}
	if err != nil {
		return err
	}
	report := newSendReport(command.OutOrStdout(), command.ErrOrStderr(), f.isJSON, list)
	for _, file := range list.excluded {
		if err := report.printResult(file); err != nil {
			return err
		}
	}
	if f.isDryRun {
		return previewSources(list, report)
	}
	return sendSources(ctx, client, f.SendOptions, list, report)
}

// announceSend keeps the station's contacts from being done while the command lists its sources, and between two batches.
func announceSend(ctx context.Context, client *api.Client) (finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() { _, _ = api.AnnounceSendEndpoint.Call(ctx, client, api.Empty{}) }() // The other requests report a failure.
	return cancel
}

func sendSources(ctx context.Context, client *api.Client, options api.SendOptions, list *sourceList, report *sendReport) error {
	var reportMutex sync.Mutex
	unfinished := semaphore.NewWeighted(sendBatchSize + sendOverlapSize)
	group, groupContext := errgroup.WithContext(ctx)
	sources := list.sources
	if list.marker != nil {
		sources, list.marker.SendOptions = sources[:len(sources)-1], options
	}
	for first := 0; first < len(sources); first += sendBatchSize {
		request := api.SendRequest{SendOptions: options, IsBrief: !report.isJSON, Sources: sources[first:min(first+sendBatchSize, len(sources))]}
		if err := unfinished.Acquire(groupContext, int64(len(request.Sources))); err != nil {
			group.Go(func() error { return context.Cause(groupContext) })
			break
		}
		group.Go(func() error {
			return client.SendFiles(groupContext, request, func(event api.SendEvent) error {
				if event.File != nil || event.Error != nil {
					unfinished.Release(1)
				}
				reportMutex.Lock()
				defer reportMutex.Unlock()
				return report.handleEvent(first+event.Index, event)
			})
		})
	}
	err := group.Wait()
	if err == nil && list.marker != nil {
		err = sendMarker(ctx, client, *list.marker, report)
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
func previewSources(list *sourceList, report *sendReport) error {
	for index, source := range list.sources {
		result := api.File{Path: source.Path, SizeBytes: list.sizes[index], State: fleet.FilePlanned}
		file, err := os.Open(string(source.SourcePath))
		if err == nil {
			err = file.Close()
		}
		if isGenerated := list.marker != nil && source == list.marker.Source && !list.marker.EmptyModTime.IsZero(); err != nil && !isGenerated {
			result.State, result.Reason = fleet.FileFailed, err.Error()
		}
		if err := report.printResult(result); err != nil {
			return err
		}
	}
	return report.printSummary("dry run: would offer")
}
