package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"courier/internal/daemon"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{Use: "init", Short: "Create a fleet, enroll nodes, or prepare a new disk"}
	command.AddCommand(newInitFleetCommand(), newInitNodeCommand(), newInitStoreCommand())
	return command
}

func newInitFleetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fleet FLEET_DIRECTORY",
		Short: "Create the keys of a new fleet",
		Long: `Create the fleet key and the base's decryption key in FLEET_DIRECTORY. An existing
fleet is never overwritten.

Whoever has this directory can enroll and revoke nodes and decrypt every file. Back it
up, and keep it off stations and relays. No running node needs it.`,
		Example: "  courier init fleet ~/fleet",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			if directory == "" {
				return newUsageError("FLEET_DIRECTORY is empty")
			}
			authority, err := identity.CreateFleet(directory)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "created fleet %s in %s; back it up and keep it private\n", authority.GetFingerprint(), directory)
			return err
		},
	}
}

func newInitStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Give an enrolled node an empty store after a disk swap",
		Long: `Create the node's store if it is missing. The node keeps its keys and configuration,
and an existing store is not changed.

If the store is missing because its disk is not mounted, mount the disk instead.`,
		Example: "  courier init store -d /var/lib/courier/node",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, settings, self, err := loadNode(command)
			if err != nil {
				return err
			}
			if err := daemon.InitializeStore(vfs.OS, directory, self.Role, settings, false); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "the store of %s %s is ready in %s\n", self.Role, self.Name, filepath.Join(directory, "store"))
			return err
		},
	}
	addNodeDirectoryFlag(command)
	return command
}
