package role

import (
	"context"
	"fmt"
	"slices"

	"courier/internal/custody"
	"courier/internal/custody/archive"
	"courier/internal/fleet"
	"courier/internal/node"
)

// importShortAck implements [api.ImportAckEndpoint]. It never merges the profile alone, because the
// base's time without its ack would suggest that files have not arrived.
func (c *Core) importShortAck(_ context.Context, message []byte) (int, error) {
	records, err := custody.DecodeShortAck(message)
	if err != nil {
		return 0, err
	}
	for _, record := range records {
		if err := archive.VerifyRecord(record, c.Node.Keyring); err != nil {
			return 0, fmt.Errorf("the short ack is damaged, or %q has not heard of the base that signed it: %w", c.Identity.Name, err)
		}
		if stations := listShortAckStations(record); c.Identity.Role == fleet.RoleStation && len(stations) > 0 && !slices.Contains(stations, c.Identity.ID) {
			return 0, fmt.Errorf("the short ack is for the station %s, and this is %s", c.GetNodeName(stations[0]), c.Identity.Name)
		}
	}
	for _, record := range records {
		if profile, isProfile := record.Body.(*custody.Profile); isProfile && profile.RequiresArchival() && c.RequireArchival != nil {
			c.RequireArchival()
		}
	}
	// The profile of a restarted base would erase its requests, here and on relays, and the message cannot repeat them.
	c.Node.WithState(func(state *node.State) { records = slices.DeleteFunc(records, state.Ledger.IsFromNewerRun) })
	previousCount := c.Node.ListDelivered().Len()
	if _, err := c.Node.MergeRecords(records...); err != nil {
		return 0, err
	}
	return int(c.Node.ListDelivered().Len() - previousCount), c.Node.Flush()
}

// listShortAckStations returns the stations that a record of a short ack names.
func listShortAckStations(record *custody.Record) []fleet.NodeID {
	switch body := record.Body.(type) {
	case *custody.Ack:
		return body.Files.ListStations()
	case *custody.Profile:
		return body.Stations
	}
	return nil
}
