package role

import (
	"context"
	"encoding/hex"
	"fmt"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/node"
	"courier/internal/storage/history"
)

// FileLister calls emit for each file that matches filter. It may omit the files that are not in
// state, unless state is empty.
type FileLister func(ctx context.Context, filter history.Filter, state api.State, emit func(api.File) error) error

// QueryFiles implements [Service.ListFiles] with the role's listFiles.
func (c *Core) QueryFiles(ctx context.Context, query api.FileQuery, listFiles FileLister, emit func(api.File) error) error {
	filter, err := ParseFileQuery(query)
	if err != nil {
		return err
	}
	_, isStationKnown := c.Node.Keyring.GetCertificate(filter.Station)
	err = listFiles(ctx, filter, query.State, func(file api.File) error {
		isStationKnown = true
		if query.State != "" && file.State != query.State {
			return nil
		}
		file.CompleteReason()
		return emit(file)
	})
	if err == nil && query.Station != "" && !isStationKnown {
		// An empty list for a misspelled name would suggest that nothing is missing.
		return fmt.Errorf("%s knows no station named %q", c.Identity.Name, query.Station)
	}
	return err
}

// ParseFileQuery converts every field of query except State.
func ParseFileQuery(query api.FileQuery) (history.Filter, error) {
	pattern, err := history.ParsePattern(string(query.Pattern))
	if err != nil {
		return history.Filter{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	filter := history.Filter{Pattern: pattern, Since: query.Since, Until: query.Until}
	if query.Station != "" {
		filter.Station = fleet.ComputeNodeID(query.Station)
	}
	return filter, nil
}

// DescribeEntry converts a history entry.
func (c *Core) DescribeEntry(entry *history.Entry, state api.State) api.File {
	file := api.File{
		ID: entry.ID.String(), Path: api.Path(entry.Path), SizeBytes: entry.SizeBytes,
		SHA256: hex.EncodeToString(entry.SHA256[:]), State: state, Station: c.GetNodeName(entry.ID.Station),
		Priority: entry.Priority.String(), ModifiedAt: entry.ModTime.UTC(), AcceptedAt: entry.AcceptedAt.UTC(),
	}
	if state == api.StateDelivered {
		file.DeliveredAt = entry.SettledAt.UTC()
	}
	return file
}

// AddOwnPieces adds the pieces that are in this node's store.
func AddOwnPieces(file *api.File, indexes piece.IndexSet) {
	file.PieceCount = indexes.Len()
	for index := range indexes.All() {
		file.PieceIndexes = append(file.PieceIndexes, int(index))
	}
}

// AddCustody adds what gossip says about the pieces of an unsettled file.
func (c *Core) AddCustody(file *api.File, id manifest.FileID) {
	c.Node.WithState(func(state *node.State) {
		custody := state.Scheduler.Describe(id)
		if custody.Protected && file.State == api.StateAccepted {
			file.State = api.StateProtected
		}
		distinct := custody.BaseIndexes
		for _, holder := range custody.Holders {
			distinct = distinct.Union(holder.Indexes)
			described := api.Holder{Name: c.GetNodeName(holder.ID), PieceCount: holder.Indexes.Len()}
			if profile := state.Ledger.GetProfile(holder.ID); profile != nil {
				described.ReportedAt = profile.Time.UTC()
			}
			file.Holders = append(file.Holders, described)
		}
		file.BasePieces, file.DistinctPieces = custody.BaseIndexes.Len(), distinct.Len()
	})
}

// GetNodeName returns the name of a node, or its ID until its certificate has arrived.
func (c *Core) GetNodeName(id fleet.NodeID) string {
	if certificate, ok := c.Node.Keyring.GetCertificate(id); ok {
		return certificate.Name
	}
	return id.String()
}
