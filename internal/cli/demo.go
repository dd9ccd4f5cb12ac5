package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"courier/internal/evaluation/demo"
	"courier/internal/evaluation/emulator"
	"courier/internal/evaluation/emulator/audit"
	"courier/internal/evaluation/emulator/link"
	"courier/internal/evaluation/scenario"
	"courier/internal/format/display"
	"courier/internal/storage/vfs"
)

func newDemoCommand() *cobra.Command {
	options := emulator.Options{Network: link.Loopback{}, Scale: 1}
	var memberCount int
	command := &cobra.Command{
		Use:   "demo [DIRECTORY]",
		Short: "Watch files cross a small fleet that loses relays",
		Long: `Run a station, 12 relays and a base as real processes on this computer. Three
relays are destroyed with the pieces that they carry; the station repairs the
loss, and every file is verified at the base.

With --base-members 3, the base is a group, whose leader is also destroyed in
mid-delivery. That runs in real time, for about half a minute.

With DIRECTORY, the fleet carries its files instead of generated ones. They are
only read. Nothing is left on disk unless --output-directory is given.`,
		Example: "  courier demo\n  courier demo ~/Pictures/trip --output-directory demo-run",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if memberCount != 1 && memberCount != 3 && memberCount != 5 {
				return newUsageError("--base-members is %d, expected 1, 3 or 5", memberCount)
			} else if memberCount > 1 {
				options.Speed = demo.GroupSpeed
			}
			files := demo.ListSampleFiles()
			if len(arguments) > 0 {
				options.SourceDirectory = arguments[0]
				if files, err = listDemoFiles(command, options.SourceDirectory); err != nil {
					return err
				}
			}
			defer cancelOnLostOutput(command)()
			options.Scenario = demo.NewScenario(files, memberCount)
			if options.KeepDelivered = options.OutputDirectory != ""; !options.KeepDelivered {
				if options.OutputDirectory, err = os.MkdirTemp("", "courier-demo-"); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, os.RemoveAll(options.OutputDirectory)) }()
			}
			if err := checkDemoSpace(options.OutputDirectory, options.Scenario); err != nil {
				return err
			}
			return runDemo(command, options)
		},
	}
	command.Flags().StringVar(&options.OutputDirectory, "output-directory", "", "keep the nodes and the delivered files in this empty or new `DIR`")
	command.Flags().IntVar(&memberCount, "base-members", 1, "run the base as a group of `N` machines: 1, 3 or 5")
	addEmulatedNodeFlags(command, &options)
	return command
}

// cancelOnLostOutput makes a closed terminal or output pipe cancel the context of command instead of killing
// the process, until stop is called.
func cancelOnLostOutput(command *cobra.Command) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	stopHangups := func() {}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	// SIGPIPE itself cancels nothing, because a write to a closed socket also raises it.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	command.SetContext(ctx)
	command.SetOut(cancelingWriter{command.OutOrStdout(), cancel})
	return func() {
		signal.Stop(brokenPipes)
		stopHangups()
		cancel()
	}
}

// cancelingWriter calls cancel when a write fails.
type cancelingWriter struct {
	output io.Writer
	cancel func()
}

func (w cancelingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.output.Write(data)
	if err != nil {
		w.cancel()
	}
	return byteCount, err
}

// listDemoFiles returns the regular files under directory, and reports what else is there.
func listDemoFiles(command *cobra.Command, directory string) ([]scenario.File, error) {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return nil, cmp.Or(err, newUsageError("%q is not a directory", directory))
	}
	list, err := listSources(command.Context(), []string{directory}, directory, "")
	if err != nil {
		return nil, err
	}
	for _, file := range list.excluded {
		fmt.Fprintf(command.ErrOrStderr(), "courier: skipped %q: %s\n", file.Path, display.EscapeControl(file.Reason))
	}
	if len(list.sources) == 0 {
		return nil, fmt.Errorf("%q contains no regular file", directory)
	}
	files := make([]scenario.File, len(list.sources))
	for index, source := range list.sources {
		files[index] = scenario.File{Path: string(source.Path), SizeBytes: list.sizes[index]}
	}
	return files, nil
}

func checkDemoSpace(directory string, s *scenario.Scenario) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	space, err := vfs.OS.GetSpace(directory)
	if requiredBytes := demo.EstimateDiskBytes(s); err == nil && requiredBytes > space.FreeBytes {
		err = fmt.Errorf("%d nodes that carry %s need up to %s, but %q has %s free", len(s.Nodes),
			display.FormatBytes(s.OfferedBytes()), display.FormatBytes(requiredBytes), directory, display.FormatBytes(space.FreeBytes))
		return addHint(err, "pass a smaller DIRECTORY, or an --output-directory on a larger disk")
	}
	return err
}

func runDemo(command *cobra.Command, options emulator.Options) error {
	stdout := command.OutOrStdout()
	members, base := options.Scenario.ListMembers(), demo.BaseName
	if len(members) > 1 {
		base += fmt.Sprintf(" with %d members", len(members))
	}
	fmt.Fprintf(stdout, "Starting %d courier processes: station %s, base %s and %d relays.\n",
		len(options.Scenario.Nodes)+len(members)-1, demo.StationName, base, demo.RelayCount)
	fmt.Fprint(stdout, "The station and the base never meet, and each link is cut after 5 minutes.\n\n")
	narrator := demo.NewNarrator(stdout, options.Scenario)
	options.Observe = func(event audit.Event, _ emulator.Progress) { narrator.NarrateEvent(event) }
	result, err := runEmulator(command.Context(), options)
	if err != nil {
		return err
	}
	if err := reportViolations(command.ErrOrStderr(), result.Violations); err != nil {
		return err
	}
	if result.DeliveredFiles < result.OfferedFiles {
		return fmt.Errorf("only %d of %d files were delivered", result.DeliveredFiles, result.OfferedFiles)
	}
	fmt.Fprintf(stdout, "\nDelivered %d of %d files (%s), each verified and exactly once, in %.1f s.\n",
		result.DeliveredFiles, result.OfferedFiles, display.FormatBytes(result.DeliveredBytes), result.WallSeconds)
	fmt.Fprintf(stdout, "%d of them had lost pieces on the %d destroyed relays.\n", narrator.CountFilesDeliveredAfterLoss(), demo.DestroyedRelayCount)
	if options.KeepDelivered {
		fmt.Fprintln(stdout, "The files are in", filepath.Join(options.OutputDirectory, "nodes", members[len(members)-1].Name, "delivered", demo.StationName))
	}
	return nil
}
