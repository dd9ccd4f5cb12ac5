package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"courier/internal/base"
	"courier/internal/fleet"
	"courier/internal/format/display"
	"courier/internal/storage/vfs"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup [flags] DESTINATION",
		Short: "Copy the base's key, settings and history while it runs",
		Long: `Copy the base's node directory to the new directory DESTINATION, without the delivered and
the staged files. The base may be running. The copy has the base's key, so keep it private.

To restore it, copy it to the node directory and run "courier recover".

Exit codes: 0 the backup is on disk, 1 failure, 2 invalid usage.`,
		Example: "  courier backup -d base /mnt/usb/base-2027-01-05",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, settings, self, err := loadNode(command)
			if err != nil {
				return err
			}
			if self.Role != fleet.RoleBase {
				return fmt.Errorf("%s is a %s, expected the base: stop it and copy its directory instead", self.Name, self.Role)
			}
			sizeBytes, err := base.WriteBackup(vfs.OS, directory, settings, arguments[0])
			if err != nil {
				return fmt.Errorf("back up %s: %w", self.Name, err)
			}
			if space, err := vfs.OS.GetSpace(arguments[0]); err == nil && space.IsFAT {
				command.PrintErrf("courier: %s may have no permissions, so every user can read the base's key while it is mounted\n", arguments[0])
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "copied %s to %s\n", display.FormatBytes(sizeBytes), arguments[0])
			return err
		},
	}
	addNodeDirectoryFlag(command)
	return command
}
