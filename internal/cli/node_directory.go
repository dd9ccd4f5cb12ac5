package cli

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/identity"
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

// loadNode returns the results of [loadConfig], and the node's identity.
func loadNode(command *cobra.Command) (directory string, settings config.Config, self *identity.Identity, err error) {
	if directory, settings, err = loadConfig(command); err == nil {
		self, err = identity.Load(directory)
	}
	return directory, settings, self, err
}

// addMountHint gives the remedy for a missing courier.toml, and returns other values of err unchanged.
func addMountHint(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return addHint(err, "if the node's disk is not mounted, mount it; 'courier recover' repairs a node, and 'courier init node' creates a new one")
	}
	return err
}
