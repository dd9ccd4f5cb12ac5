package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/format/manifest"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
)

// maxPushFileCount keeps a recipient's record of its inbox small.
const maxPushFileCount = 1000

const pushHelp = `
--to names a node, a kind of relay such as "truck", a role ("station", "relay", "base"),
or "all", which is every node but the base. It can be repeated. The fleet key signs the
push in this command, and only the recipients can read it. A node applies its pushes once
each, in order. 'courier status' lists the pending pushes, 'courier status --fleet' shows
the result of each at each node, and 'courier expire --fleet' gives a push up.

Exit codes: 0 the base has durably stored the push, 1 failure, 2 invalid usage.`

func newPushCommand() *cobra.Command {
	var root string
	var firstNames []string
	command := &cobra.Command{
		Use:   "push [flags] --to NODE|KIND|all PATH...",
		Short: "Send files from the base to other nodes",
		Long: `Send files to NODE_DIRECTORY/inbox/ on other nodes, where inbox_hook runs for each. As in
'courier send', directories are included and paths are relative to --root.

An upgrade, which has files named courier-linux-*, goes to one relay first, and then to one
node of each other platform. The rest of a platform get its binary only once that node has
had a contact while it ran the binary. --first "" sends the upgrade to all at once.
` + pushHelp,
		Example: `  courier push -d base --fleet fleet --to volcano calibration.csv
  courier push -d base --fleet fleet --to truck --to station dist/courier-linux-*`,
		Args: cobra.MinimumNArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			directory, _ := getNodeDirectory(command) // checked by runWithClient
			list, err := listSources(command.Context(), arguments, root, directory)
			if err != nil {
				return err
			}
			if err := checkPushSources(list); err != nil {
				return fmt.Errorf("nothing was pushed: %w", err)
			}
			plan, err := planPush(command, client, getSelectors(command))
			if err != nil {
				return err
			}
			return plan.sendSources(list, firstNames)
		}),
	}
	addPushFlags(command)
	command.Flags().StringSliceVar(&firstNames, "first", nil, "the `NODE` that must apply the push before the others get it; one for each platform (default for an upgrade: a relay)")
	command.Flags().StringVar(&root, "root", "", "the `DIRECTORY` to which paths are relative (default: the parent of each PATH)")
	return command
}

func newConfigPushCommand() *cobra.Command {
	var isDryRun bool
	command := &cobra.Command{
		Use:   "push [flags] --to NODE|KIND|all FILE",
		Short: "Change the settings of other nodes from the base",
		Long: `Change settings without a visit. FILE, or standard input for "-", has the format of
courier.toml and lists only the keys to change. A [[watch]] table adds or replaces the watch
of its directory, and unwatch = ["DIRECTORY"] ends one.

A node checks the settings, restarts with them, and then saves them in its courier.toml. It
returns to its previous settings if it cannot start, or if new network settings bring no
contact.
` + pushHelp,
		Example: `  echo 'quota = "1TB"' | courier config push -d base --fleet fleet --to truck -
  courier config push -d base --fleet fleet --to volcano watches.toml`,
		Args: cobra.ExactArgs(1),
		RunE: runWithClient(func(command *cobra.Command, client *api.Client, arguments []string) error {
			patch, kind, err := readConfigPatch(command.InOrStdin(), arguments[0])
			if err != nil {
				return fmt.Errorf("nothing was pushed: %w", err)
			}
			plan, err := planPush(command, client, getSelectors(command))
			if err != nil {
				return err
			}
			if isDryRun {
				return plan.printDifferences(command.OutOrStdout(), patch)
			}
			if err := plan.printDifferences(command.ErrOrStderr(), patch); err != nil {
				return err
			}
			return plan.sendContent(pushContent{kind: kind, label: "settings", isDesiredState: true, fill: func(archive *bundle.Writer) error {
				return archive.AddFile(bundle.Entry{Path: config.FileName, SizeBytes: int64(len(patch))}, bytes.NewReader(patch))
			}})
		}),
	}
	addPushFlags(command)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only print the difference from the reported settings")
	return command
}

func addPushFlags(command *cobra.Command) {
	addNodeDirectoryFlag(command)
	addFleetDirectoryFlag(command)
	command.Flags().StringSlice("to", nil, "the recipients: a `NODE`, a kind, a role or all (repeatable)")
	command.Flags().Bool("json", false, "print one JSON object")
}

func getSelectors(command *cobra.Command) []string {
	selectors, _ := command.Flags().GetStringSlice("to")
	return selectors
}

func checkPushSources(list *sourceList) error {
	switch {
	case len(list.excluded) > 0:
		return fmt.Errorf("%s: %s", list.excluded[0].Path.Quote(), list.excluded[0].Reason)
	case len(list.sources) == 0:
		return errors.New("the paths contain no file")
	case len(list.sources) > maxPushFileCount:
		return fmt.Errorf("%d files exceed the limit of %d; push an archive instead", len(list.sources), maxPushFileCount)
	case list.totalBytes > bundle.MaxPayloadBytes:
		return fmt.Errorf("%s exceed the limit of 1 GiB", display.FormatBytes(list.totalBytes))
	}
	for _, source := range list.sources {
		for parent := filepath.Dir(string(source.Path)); parent != "."; parent = filepath.Dir(parent) {
			if other, isFile := list.sourceByPath[parent]; isFile {
				return fmt.Errorf("%q would get the path of a directory of %s", other, source.SourcePath.Quote())
			}
		}
	}
	return nil
}

func addPushSource(archive *bundle.Writer, source api.Source, sizeBytes int64) error {
	file, err := vfs.OS.OpenFile(string(source.SourcePath), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	entry := bundle.Entry{
		Path: string(source.Path), SizeBytes: sizeBytes, ModTime: info.ModTime(),
		IsExecutable: info.Mode()&0o100 != 0, IsPrivate: info.Mode()&0o004 == 0,
	}
	return archive.AddFile(entry, io.NewSectionReader(file, 0, math.MaxInt64))
}

// readConfigPatch reads and checks the settings in the file at path, or in input if path is "-".
func readConfigPatch(input io.Reader, path string) ([]byte, bundle.Kind, error) {
	if path == "-" {
		path = "standard input"
	} else {
		file, err := os.Open(path)
		if err != nil {
			return nil, "", err
		}
		defer file.Close()
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, config.MaxPatchBytes+1))
	if err != nil {
		return nil, "", err
	}
	patch, err := config.ParsePatch(path, content)
	if err != nil {
		return nil, "", err
	}
	defaults := config.Default()
	_, err = defaults.ApplyPatch(path, content)
	if patch.EditsWatches() {
		return content, bundle.KindWatches, err
	}
	return content, bundle.KindConfig, err
}

func formatNodeNames(names []string) string {
	const maxListedNames = 5
	if len(names) > maxListedNames || len(names) == 0 {
		return display.FormatCount(len(names), "node")
	}
	return strings.Join(names, ", ")
}

func formatPush(push api.Push) string {
	awaited := formatNodeNames(push.AwaitedNodes)
	if push.FirstStageSequence > 0 && len(push.AwaitedNodes) == 0 {
		awaited = "nodes that are enrolled later"
	}
	if push.FirstStageSequence > 0 {
		awaited = fmt.Sprintf("the success of push %d, and then %s", push.FirstStageSequence, awaited)
	}
	content := display.FormatBytes(push.SizeBytes)
	if push.Label != "" {
		content += " (" + display.EscapeControl(push.Label) + ")"
	}
	return fmt.Sprintf("%s  push %d, %s, awaits %s", push.ID, push.Sequence, content, awaited)
}

// printPushHistory prints the recipients of each push, grouped by their results.
func printPushHistory(output io.Writer, history []api.Push) error {
	if len(history) == 0 {
		return nil
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "\nPUSH\tID\tCREATED\tCONTENT\tRESULT\tNODES")
	for _, push := range history {
		for _, result := range push.GroupResults() {
			nodes := formatNodeNames(result.Nodes)
			if reason := cmp.Or(result.Failure, result.HoldReason); reason != "" {
				nodes += ": " + display.EscapeControl(reason)
			}
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", push.Sequence, push.ID, push.CreatedAt.Format(time.DateOnly),
				display.EscapeControl(cmp.Or(push.Label, "-")), result.State, nodes)
		}
	}
	return table.Flush()
}

func isPushID(argument string) bool {
	id, err := manifest.ParseFileID(argument)
	return err == nil && id.IsPush()
}

// expirePushes signs the settlement of pending pushes with the fleet key.
func expirePushes(command *cobra.Command, client *api.Client, arguments []string) (expired []api.File, err error) {
	authority, err := openFleet(command)
	if err != nil {
		return nil, err
	}
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return nil, err
	}
	var ids []manifest.FileID
	for _, argument := range arguments {
		id, _ := manifest.ParseFileID(argument)
		if !slices.ContainsFunc(slices.Concat(status.Pushes, status.PushHistory), func(push api.Push) bool { return push.ID == id.String() }) && !getDesiredStore(command).HasPush(id) {
			return nil, fmt.Errorf("nothing was expired: %q is not a pending push", argument)
		}
		ids = append(ids, id)
		expired = append(expired, api.File{ID: id.String(), State: fleet.FileExpired})
	}
	for _, id := range ids {
		if err := getDesiredStore(command).RemovePush(id); err != nil {
			return nil, err
		}
	}
	return expired, publishFact(command.Context(), client, authority, &custody.PushSettlement{Pushes: custody.NewIDSet(ids...)})
}
