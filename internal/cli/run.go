package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"courier/internal/clock"
	"courier/internal/config"
	"courier/internal/daemon"
	"courier/internal/daemon/version"
	"courier/internal/evaluation/emulator/control"
	"courier/internal/push/launcher"
	"courier/internal/push/recentlog"
	"courier/internal/storage/vfs"
)

// runFlags are the settings that the command line can override.
type runFlags struct {
	listen       string
	peers        []string
	noDiscovery  bool
	statusListen string
	quota        config.Size
	policy       string
}

func newRunCommand() *cobra.Command {
	var (
		flags                 runFlags
		controlPath           string
		isDryRun, hasSelfTest bool
	)
	command := &cobra.Command{
		Use:   "run",
		Short: "Run a node in the foreground",
		Long: `Run a station, a relay or the base until SIGINT or SIGTERM. Killing the process or
cutting its power loses no accepted file. Flags override courier.toml. Logs go to
standard error. SIGHUP does not stop the node.

Exit codes: 0 stopped by a signal, 1 failure, 2 invalid usage.`,
		Example: `  courier run -d truck-1
  courier run -d truck-1 --no-discovery --peer 10.0.0.2:7420 --peer 10.1.0.2:7420`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A write to a closed log pipe then fails instead of killing the node. Hooks would inherit signal.Ignore.
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			logOutput := command.ErrOrStderr()
			logger := new(atomic.Pointer[slog.Logger])
			options := daemon.Options{FS: vfs.OS, Clock: clock.System}
			options.ApplyFlags = func(settings *config.Config) (*slog.Logger, error) {
				logger.Store(newLogger(logOutput, *settings))
				return logger.Load(), flags.overrideConfig(command, settings)
			}
			directory, err := getNodeDirectory(command)
			if err != nil {
				return err
			}
			if err := checkRunningUser(directory); err != nil {
				return err
			}
			var binaries *launcher.Launcher
			if !isDryRun {
				logOutput = io.MultiWriter(&recentlog.Writer{FS: vfs.OS, NodeDirectory: directory}, logOutput)
				if binaries, err = launcher.Start(directory, version.String(), logOutput); err != nil {
					return err
				}
				options.Launcher = binaries
			}
			if options.Directory, options.Config, err = loadConfig(command); err != nil {
				return err
			}
			if options.Logger, err = options.ApplyFlags(&options.Config); err != nil {
				return usageError{err}
			}
			if isDryRun {
				return addStartHint(runDryRun(command, options, hasSelfTest))
			}
			surviveHangups(logger)
			if controlPath != "" {
				if options.FS, options.Clock, err = control.Attach(controlPath); err != nil {
					return err
				}
			}
			return addStartHint(binaries.Serve(command.Context(), func(ctx context.Context) error { return daemon.Run(ctx, options) }))
		},
	}
	addNodeDirectoryFlag(command)
	command.Flags().StringVar(&flags.listen, "listen", "", "accept contacts on `HOST:PORT`")
	command.Flags().StringArrayVar(&flags.peers, "peer", nil, "keep dialing `HOST:PORT` (repeatable)")
	command.Flags().BoolVar(&flags.noDiscovery, "no-discovery", false, "disable multicast discovery")
	command.Flags().StringVar(&flags.statusListen, "status-listen", "", "serve the status page and metrics on `HOST:PORT`")
	command.Flags().Var(&flags.quota, "quota", "disk space for undelivered data, such as 2TB")
	command.Flags().StringVar(&flags.policy, "policy", "", "scheduling policy `NAME`")
	command.Flags().StringVar(&controlPath, control.FlagName, "", "run under the emulator that wrote this control `FILE`")
	command.Flags().BoolVar(&isDryRun, launcher.DryRunFlag, false, "open the store without changing it, and exit")
	command.Flags().BoolVar(&hasSelfTest, launcher.SelfTestFlag, false, "in a dry run, also deliver a file through a temporary fleet")
	for _, name := range []string{control.FlagName, launcher.DryRunFlag, launcher.SelfTestFlag} {
		cobra.CheckErr(command.Flags().MarkHidden(name))
	}
	return command
}

func runDryRun(command *cobra.Command, options daemon.Options, hasSelfTest bool) error {
	if err := daemon.DryRun(options); err != nil {
		return err
	}
	if hasSelfTest {
		if err := daemon.RunSelfTest(command.Context()); err != nil {
			return fmt.Errorf("self-test: %w", err)
		}
	}
	_, err := io.WriteString(command.OutOrStdout(), launcher.DryRunOutput)
	return err
}

func (f *runFlags) overrideConfig(command *cobra.Command, settings *config.Config) error {
	overrideSetting(command, "listen", &settings.Listen, f.listen)
	overrideSetting(command, "peer", &settings.Peers, f.peers)
	overrideSetting(command, "no-discovery", &settings.Discovery, !f.noDiscovery)
	overrideSetting(command, "status-listen", &settings.StatusListen, f.statusListen)
	overrideSetting(command, "quota", &settings.Quota, f.quota)
	overrideSetting(command, "policy", &settings.Policy, f.policy)
	return settings.Validate()
}

func overrideSetting[T any](command *cobra.Command, flagName string, setting *T, value T) {
	if command.Flags().Changed(flagName) {
		*setting = value
	}
}

func newLogger(output io.Writer, settings config.Config) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.LogLevel}
	if settings.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// addStartHint gives the remedy for the usual reasons why a node does not start.
func addStartHint(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return addHint(err, "mount the node's disk; if the disk is new, run 'courier recover'")
	case errors.Is(err, fs.ErrPermission) && errors.As(err, new(*fs.PathError)):
		return addHint(err, "the node runs as user ID %d and must own its directories; after 'courier init' as root, use 'chown -R'", os.Getuid())
	default:
		return err
	}
}

// surviveHangups keeps the node running when the terminal that started it closes. It does not use
// [signal.Ignore], which hooks would inherit.
func surviveHangups(logger *atomic.Pointer[slog.Logger]) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Load().Info("received SIGHUP; the node keeps running with its current settings")
		}
	}()
}
