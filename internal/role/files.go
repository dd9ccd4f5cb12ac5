package role

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/storage/history"
)

// FileLister calls emit for each file that matches filter. It omits the files in the
// history unless needsHistory is true.
type FileLister func(ctx context.Context, filter history.Filter, needsHistory bool, emit func(api.File) error) error

// QueryFiles implements [Service.ListFiles] with the role's listFiles.
func (c *Core) QueryFiles(ctx context.Context, query api.FileQuery, listFiles FileLister, emit func(api.File) error) error {
	filter, err := ParseFileQuery(query)
	if err != nil {
		return err
	}
	if query.IsStalled && c.Identity.Role != fleet.RoleBase {
		return c.NewRoleError("files --stalled", "the base")
	}
	if query.ReasonCode != "" && api.ReasonMessages[query.ReasonCode] == "" {
		return fmt.Errorf("%w: reason %q is not one of %v", api.ErrInvalidRequest, query.ReasonCode, slices.Sorted(maps.Keys(api.ReasonMessages)))
	}
	_, isStationKnown := c.Node.Keyring.GetCertificate(filter.Station)
	err = listFiles(ctx, filter, c.needsHistory(query), func(file api.File) error {
		isStationKnown = true
		if file.CompleteReason(); !query.MatchesState(&file) {
			return nil
		}
		return emit(file)
	})
	if err == nil && query.Station != "" && !isStationKnown {
		// An empty list for a misspelled name would suggest that nothing is missing.
		return fmt.Errorf("%s knows no station named %q", c.Identity.Name, query.Station)
	}
	return err
}

// ListInOrder calls each of lists, in reverse if filter.IsNewestFirst, and stops at the first error.
func ListInOrder(filter history.Filter, lists ...func() error) error {
	if filter.IsNewestFirst {
		slices.Reverse(lists)
	}
	for _, list := range lists {
		if err := list(); err != nil {
			return err
		}
	}
	return nil
}

// needsHistory reports whether query can match an entry of the history. Only a station records expiries there.
func (c *Core) needsHistory(query api.FileQuery) bool {
	matchesExpired := c.Identity.Role == fleet.RoleStation && query.MatchesState(&api.File{State: fleet.FileExpired, ReasonCode: api.ReasonExpired, Set: &api.DataSet{}})
	return !query.OmitsHistory && (matchesExpired || query.MatchesState(&api.File{State: fleet.FileDelivered, Set: &api.DataSet{}}))
}

// ListDayTotals implements [Service] for a role without a history.
func (c *Core) ListDayTotals() []history.DayTotal { return nil }

// GetHistoryGap implements [Service] for the roles that deliver nothing.
func (c *Core) GetHistoryGap() HistoryGap { return HistoryGap{} }

// ListLost implements [Service] for the roles that deliver nothing.
func (c *Core) ListLost(context.Context, api.FileQuery) ([]api.File, error) { return nil, nil }

// ListUnfinished implements [Service] for the roles that deliver nothing.
func (c *Core) ListUnfinished(api.FileQuery) ([]api.File, error) { return nil, nil }

// ParseFileQuery converts the fields of query that [api.FileQuery.MatchesState] does not test.
func ParseFileQuery(query api.FileQuery) (history.Filter, error) {
	parsePattern := history.ParsePattern
	if query.PatternMode == api.PatternSearch {
		parsePattern = history.ParseSearch
	}
	pattern, err := parsePattern(string(query.Pattern))
	if err != nil {
		return history.Filter{}, api.MarkError(err, api.ErrInvalidRequest)
	}
	if query.PatternMode == api.PatternPathOnly {
		pattern = pattern.RestrictToPaths()
	}
	filter := history.Filter{
		Pattern: pattern, Since: query.Since, Until: query.Until, IsNewestFirst: query.IsNewestFirst, SkipsVersionLookup: query.SkipsVersionLookup,
		IsMarker: query.IsMarker, Cursor: query.Cursor, IDs: query.IDs,
		IsExpired: query.HasExpiry || query.State == fleet.FileExpired || query.ReasonCode == api.ReasonExpired,
	}
	if query.Station != "" {
		filter.Station = fleet.ComputeNodeID(query.Station)
	}
	return filter, nil
}

// DescribeEntry converts a history entry.
func (c *Core) DescribeEntry(entry *history.Entry, state fleet.FileState) api.File {
	if state == fleet.FileDelivered {
		return c.DescribeDelivered(c.Node.GetArchival(), entry)
	}
	return api.File{
		ID: entry.ID.String(), Path: api.Path(entry.Path), SizeBytes: entry.SizeBytes, SavedBytes: entry.SavedBytes,
		SHA256: hex.EncodeToString(entry.SHA256[:]), State: state, Station: c.GetNodeName(entry.ID.Station),
		Unfinished: entry.IsUnfinished, Priority: entry.Priority.String(), ModifiedAt: fleet.ClampTime(entry.ModTime), AcceptedAt: entry.AcceptedAt.UTC(),
	}
}

// DescribeDelivered is [Core.DescribeEntry] for a delivery. archival is a result of [node.Node.GetArchival].
func (c *Core) DescribeDelivered(archival custody.Archival, entry *history.Entry) api.File {
	file := c.DescribeEntry(entry, fleet.FileAccepted)
	file.State, file.DeliveredAt = fleet.FileDelivered, entry.SettledAt.UTC()
	c.ApplyArchival(archival, &file, entry.ID)
	return file
}

// AddArchival states whether file, which was delivered under id, is archived.
func (c *Core) AddArchival(file *api.File, id manifest.FileID) {
	c.ApplyArchival(c.Node.GetArchival(), file, id)
}

// ApplyArchival is [Core.AddArchival] without the node's mutex.
func (c *Core) ApplyArchival(archival custody.Archival, file *api.File, id manifest.FileID) {
	file.AwaitsArchive = archival.IsAwaited(id)
	if archivedAt := c.Node.GetArchivedAt(archival, id); archivedAt != 0 {
		file.ArchivedAt = archivedAt.UTC()
	}
}

// AddOwnPieces adds the pieces that are in this node's store.
func AddOwnPieces(file *api.File, indexes piece.IndexSet) {
	file.PieceCount = indexes.Len()
	for index := range indexes.All() {
		file.PieceIndexes = append(file.PieceIndexes, int(index))
	}
}

// GetNodeName returns the name of a node, or its ID until its certificate has arrived.
func (c *Core) GetNodeName(id fleet.NodeID) string {
	if certificate, ok := c.Node.Keyring.GetCertificate(id); ok {
		return certificate.Name
	}
	return id.String()
}
