package daemon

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

func (d *daemon) ListFiles(ctx context.Context, query api.FileQuery, emit func(api.File) error) error {
	filter, err := parseFileQuery(query)
	if err != nil {
		return err
	}
	_, isStationKnown := d.node.Keyring.GetCertificate(filter.Station)
	emitMatching := func(file api.File) error {
		isStationKnown = true
		if query.State != "" && file.State != query.State {
			return nil
		}
		return emit(file)
	}
	switch d.identity.Role {
	case fleet.RoleStation:
		err = d.listStationFiles(ctx, filter, emitMatching)
	case fleet.RoleBase:
		err = d.listBaseFiles(ctx, filter, query.State, emitMatching)
	default:
		err = d.listRelayFiles(filter, emitMatching)
	}
	if err == nil && query.Station != "" && !isStationKnown {
		// An empty list for a misspelled name would suggest that nothing is missing.
		return fmt.Errorf("%s knows no station named %q", d.identity.Name, query.Station)
	}
	return err
}

func parseFileQuery(query api.FileQuery) (history.Filter, error) {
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

func (d *daemon) listRelayFiles(filter history.Filter, emit func(api.File) error) error {
	type heldFile struct {
		manifest.Header
		indexes piece.IndexSet
	}
	var files []heldFile
	d.node.WithState(func(s *node.State) {
		for file := range s.Scheduler.Files() {
			if filter.Matches(file.ID, file.AcceptedAt, "") {
				files = append(files, heldFile{file.Header, file.Indexes})
			}
		}
	})
	for _, held := range files {
		file := api.File{
			ID: held.ID.String(), SizeBytes: held.SizeBytes, State: api.StateAccepted,
			Station: d.getNodeName(held.ID.Station), Priority: held.Priority.String(), AcceptedAt: held.AcceptedAt.UTC(),
			RequiredPieces: int(held.K),
		}
		addOwnPieces(&file, held.indexes)
		d.addCustody(&file, held.ID)
		if err := emit(file); err != nil {
			return err
		}
	}
	return nil
}

func (d *daemon) describeEntry(entry *history.Entry, state api.State) api.File {
	file := api.File{
		ID: entry.ID.String(), Path: api.Path(entry.Path), SizeBytes: entry.SizeBytes,
		SHA256: hex.EncodeToString(entry.SHA256[:]), State: state, Station: d.getNodeName(entry.ID.Station),
		Priority: entry.Priority.String(), ModifiedAt: entry.ModTime.UTC(), AcceptedAt: entry.AcceptedAt.UTC(),
	}
	if state == api.StateDelivered {
		file.DeliveredAt = entry.SettledAt.UTC()
	}
	return file
}

// addOwnPieces adds the pieces that are in this node's store.
func addOwnPieces(file *api.File, indexes piece.IndexSet) {
	file.PieceCount = indexes.Len()
	for index := range indexes.All() {
		file.PieceIndexes = append(file.PieceIndexes, int(index))
	}
}

// addCustody adds what gossip says about the pieces of an unsettled file.
func (d *daemon) addCustody(file *api.File, id manifest.FileID) {
	d.node.WithState(func(s *node.State) {
		state := s.Scheduler.Describe(id)
		if state.Protected && file.State == api.StateAccepted {
			file.State = api.StateProtected
		}
		distinct := state.BaseIndexes
		for _, holder := range state.Holders {
			distinct = distinct.Union(holder.Indexes)
			described := api.Holder{Name: d.getNodeName(holder.ID), PieceCount: holder.Indexes.Len()}
			if profile := s.Ledger.GetProfile(holder.ID); profile != nil {
				described.ReportedAt = profile.Time.UTC()
			}
			file.Holders = append(file.Holders, described)
		}
		file.BasePieces, file.DistinctPieces = state.BaseIndexes.Len(), distinct.Len()
	})
}

// getNodeName returns the name of a node, or its ID until its certificate has arrived.
func (d *daemon) getNodeName(id fleet.NodeID) string {
	if certificate, ok := d.node.Keyring.GetCertificate(id); ok {
		return certificate.Name
	}
	return id.String()
}
