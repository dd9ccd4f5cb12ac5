package cli

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
)

const (
	nodeDirectoryFlag     = "node-directory"
	nodeDirectoryVariable = "COURIER_NODE_DIRECTORY"
)

// addNodeDirectoryFlag declares -d, which [getNodeDirectory] and [newClient] read.
func addNodeDirectoryFlag(command *cobra.Command) {
	command.Flags().StringP(nodeDirectoryFlag, "d", "", "the node's `DIRECTORY` (default $"+nodeDirectoryVariable+")")
	cobra.CheckErr(command.MarkFlagDirname(nodeDirectoryFlag))
}

func getNodeDirectory(command *cobra.Command) (string, error) {
	directory := cmp.Or(command.Flag(nodeDirectoryFlag).Value.String(), os.Getenv(nodeDirectoryVariable))
	if directory == "" {
		return "", newUsageError("no node directory: pass -d DIRECTORY or set %s", nodeDirectoryVariable)
	}
	return directory, nil
}

// newClient returns a client for the daemon of the command's node directory.
func newClient(command *cobra.Command) (*api.Client, error) {
	directory, err := getNodeDirectory(command)
	if err != nil {
		return nil, err
	}
	return api.NewClient(directory), nil
}

// runWithClient returns a command's RunE that passes the result of [newClient] to run.
func runWithClient(run func(*cobra.Command, *api.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		client, err := newClient(command)
		if err != nil {
			return err
		}
		return run(command, client, arguments)
	}
}

// loadConfig returns the command's node directory and its configuration.
func loadConfig(command *cobra.Command) (string, config.Config, error) {
	directory, err := getNodeDirectory(command)
	if err != nil {
		return "", config.Config{}, err
	}
	settings, err := config.Load(directory)
	return directory, settings, addMountHint(err)
}

// addMountHint gives the remedy for a missing courier.toml, and returns other values of err unchanged.
func addMountHint(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return addHint(err, "if the node's disk is not mounted, mount it; 'courier init node' creates a new node")
	}
	return err
}
