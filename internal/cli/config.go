package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"courier/internal/base"
	"courier/internal/config"
	"courier/internal/fleet"
	"courier/internal/identity"
	"courier/internal/storage/vfs"
)

func newConfigCommand() *cobra.Command {
	check := &cobra.Command{
		Use:   "check",
		Short: "Check courier.toml without starting the node",
		Long: `Check the node's courier.toml and identity.pem, and that its hook programs and its watched
and output directories exist. An error names the line and the key.

Exit codes: 0 valid, 1 invalid or unreadable, 2 invalid usage.`,
		Example: "  courier config check -d /var/lib/courier/node",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, _, err := loadConfig(command)
			if err != nil {
				return err
			}
			self, err := identity.Load(directory)
			if err != nil {
				return err
			}
			checkLayout := func(settings *config.Config) error { return checkBaseLayout(directory, self.Role, settings) }
			if err := config.Check(directory, self.Role, checkLayout); err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), filepath.Join(directory, config.FileName), "is valid")
			return err
		},
	}
	addNodeDirectoryFlag(check)
	command := &cobra.Command{Use: "config", Short: "Check a node's configuration, or show and change it from the base"}
	command.AddCommand(check, newConfigShowCommand(), newConfigPushCommand())
	return command
}

// checkBaseLayout returns a [*config.KeyError] if nodeRole is the base and would refuse its output or work directory.
func checkBaseLayout(directory string, nodeRole fleet.Role, settings *config.Config) error {
	if nodeRole != fleet.RoleBase {
		return nil
	}
	err := base.BuildLayout(directory, *settings).CheckOutput(vfs.OS)
	switch {
	case err == nil:
		return nil
	case settings.WorkDirectory != "":
		return &config.KeyError{Key: "work_directory", Message: err.Error()}
	}
	return &config.KeyError{Key: "output_directory", Message: err.Error()}
}
