package cli

import (
	"context"
	"errors"
	"io/fs"

	"github.com/spf13/cobra"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/identity"
)

const fleetDirectoryFlag = "fleet"

// addFleetDirectoryFlag declares --fleet, which [openFleet] reads.
func addFleetDirectoryFlag(command *cobra.Command) {
	command.Flags().String(fleetDirectoryFlag, "", "the `FLEET_DIRECTORY`, which holds the fleet key")
	cobra.CheckErr(command.MarkFlagDirname(fleetDirectoryFlag))
}

func openFleet(command *cobra.Command) (*identity.Fleet, error) {
	directory := command.Flag(fleetDirectoryFlag).Value.String()
	if directory == "" {
		return nil, newUsageError("no fleet directory: pass --fleet FLEET_DIRECTORY")
	}
	authority, err := identity.OpenFleet(directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = addHint(err, "--fleet is the directory that 'courier init fleet' created")
	}
	return authority, err
}

// publishFact signs fact with the fleet key and returns once the client's node has saved it.
func publishFact(ctx context.Context, client *api.Client, authority *identity.Fleet, fact custody.Fact) error {
	_, err := api.PublishEndpoint.Call(ctx, client, custody.NewFact(fleet.Authority, fact, authority).Encode())
	return err
}
