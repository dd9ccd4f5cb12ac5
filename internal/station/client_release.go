package station

import (
	"context"
	"fmt"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// checkClientRelease refuses the expiry of a lost file by a command whose `recover` does not ask the relays for its pieces.
func (s *Service) checkClientRelease(ctx context.Context, requested []manifest.FileID, unknown custody.IDSet) error {
	if !api.IsOutdatedClient(ctx) {
		return nil
	}
	for _, id := range requested {
		file, err := s.store.GetFile(id)
		if err != nil {
			return err
		}
		if unknown.Contains(id) || file != nil && file.State == fleet.FileSourceLost {
			return fmt.Errorf("%w: nothing was expired: this command is older than the node, and cannot tell whether relays have %s; "+
				"install the node's release, or run NODE_DIRECTORY/bin/VERSION/courier as the node's user", api.ErrInvalidRequest, id)
		}
	}
	return nil
}
