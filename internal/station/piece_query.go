package station

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
	"courier/internal/identity"
	"courier/internal/node"
	"courier/internal/role"
	"courier/internal/storage/statefile"
)

const pieceQueryFormat statefile.Format = "courier piece query 2"

// pieceQueryState finds out, without a clock, which lost payloads have too few pieces in the fleet.
//
// A payload is in two consecutive queries, and the second is published once every node has answered the first. One
// query does not suffice: a relay that has answered can copy pieces from another, which loses its disk before its own answer.
type pieceQueryState struct {
	mutex    sync.Mutex
	isLoaded bool
	query    custody.PieceQuery
	// repeated is the part of query.Files that was in the previous query, and earlierPieces has the answers to that.
	repeated      custody.IDSet
	earlierPieces custody.PieceTable
	// queued awaits the next query.
	queued custody.IDSet
	// incomplete has the payloads with too few pieces in the union of the answers to both queries.
	incomplete custody.IDSet
	// counted has the nodes that were in service when the last query ended. repeated and incomplete hold for no others.
	counted []fleet.NodeID
	// waiting has the base's latest statement on each delta, and unusable the last result of selectUnusableDeltas.
	// Only waiting is saved.
	waiting  []custody.WaitingDelta
	unusable custody.IDSet
}

// queryPieces makes the fleet count the pieces of candidates. It returns those that are known to have too few, and the
// names of the nodes that have not answered the present query.
func (s *Service) queryPieces(candidates custody.IDSet) (incomplete custody.IDSet, awaitedNames []string) {
	q := &s.publisher.pieceQuery
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.loadPieceQuery()
	if candidates.IsEmpty() && q.query.Token == 0 && q.incomplete.IsEmpty() {
		return incomplete, nil
	}
	s.Node.WithState(func(state *node.State) {
		s.finishPieceQuery(state)
		q.incomplete = q.incomplete.Intersect(candidates)
		if q.query.Files.Intersect(candidates).IsEmpty() {
			q.query, q.repeated = custody.PieceQuery{}, custody.IDSet{}
		}
		q.queued = candidates.Subtract(q.incomplete).Subtract(q.query.Files)
		if q.query.Token == 0 {
			q.startQuery()
		}
		s.publishPieceQuery(state.Ledger)
		awaitedNames = s.listAwaitedNodes(state)
	})
	s.savePieceQuery()
	return q.incomplete, awaitedNames
}

// advancePieceQuery publishes the next query if every node has answered the present one.
func (s *Service) advancePieceQuery() {
	q := &s.publisher.pieceQuery
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.loadPieceQuery()
	token := q.query.Token
	if token == 0 {
		s.Node.WithState(func(state *node.State) { s.publishPieceQuery(state.Ledger) })
		return
	}
	s.Node.WithState(func(state *node.State) {
		s.finishPieceQuery(state)
		s.publishPieceQuery(state.Ledger)
	})
	if q.query.Token != token {
		s.savePieceQuery()
	}
}

// finishPieceQuery discards the earlier results if a node has entered service, and ends the query once every node has
// answered. It requires the mutex of pieceQueryState.
func (s *Service) finishPieceQuery(state *node.State) {
	q := &s.publisher.pieceQuery
	var memberIDs []fleet.NodeID
	for _, member := range s.listQueriedNodes(state) {
		memberIDs = append(memberIDs, member.ID)
		if !slices.Contains(q.counted, member.ID) {
			q.repeated, q.incomplete = custody.IDSet{}, custody.IDSet{}
		}
	}
	if q.query.Token == 0 || len(s.listAwaitedNodes(state)) > 0 {
		return
	}
	q.counted = memberIDs
	q.waiting = append(slices.DeleteFunc(q.waiting, q.query.Covers), state.Ledger.ListWaitingDeltas(s.Identity.ID, q.query.Token)...)
	pieces := state.Ledger.CollectReportedPieces(s.Identity.ID, q.query)
	pieces.AddPieces(q.earlierPieces, q.repeated)
	var incomplete []manifest.FileID
	for id := range q.repeated.All() {
		if stored, exists := pieces[id]; !exists || state.Scheduler.GetBaseHolding(id).CountMissing(stored.K, stored.Indexes) > 0 {
			incomplete = append(incomplete, id)
		}
	}
	q.incomplete = q.incomplete.Union(custody.NewIDSet(incomplete...))
	q.repeated, q.earlierPieces = q.query.Files.Subtract(q.repeated), pieces
	q.startQuery()
}

// startQuery replaces the query by one for q.repeated and as many of q.queued as fit.
func (q *pieceQueryState) startQuery() {
	added := slices.Collect(q.queued.All())
	added = added[:min(len(added), custody.MaxQueriedFileCount-int(q.repeated.Len()))]
	q.query = custody.PieceQuery{Files: q.repeated.Union(custody.NewIDSet(added...))}
	q.queued = q.queued.Subtract(q.query.Files)
	if !q.query.Files.IsEmpty() {
		q.query.Token = rand.Uint64() | 1
	}
}

// publishPieceQuery gives a station that is catching up at least a query without files. The base's answer to
// that shows a round trip since the restore.
func (s *Service) publishPieceQuery(ledger *custody.Ledger) {
	query := s.publisher.pieceQuery.query
	if own := s.Node.Lineage.GetState(); query.Token == 0 && own.IsCatchingUp && len(own.Epochs) > 0 {
		query.Token = (uint64(own.Epochs[0])+uint64(own.RestoredAt.Unix()))<<1 | 1 // It is new with each restore, and outlasts a restart.
	}
	if ledger.GetPieceQuery(s.Identity.ID).Token != query.Token {
		ledger.Publish(&query)
	}
}

// listQueriedNodes returns the base and the relays in service.
func (s *Service) listQueriedNodes(state *node.State) []*identity.Certificate {
	return slices.DeleteFunc(role.ListCertificates(s.Node, state), func(member *identity.Certificate) bool {
		return member.Role == fleet.RoleStation || s.Node.Keyring.IsRevoked(member.ID) || state.Ledger.GetMark(member.ID).State == custody.RelayLost
	})
}

// listAwaitedNodes returns the names of the base and the relays in service, unless they have answered the present query.
func (s *Service) listAwaitedNodes(state *node.State) (names []string) {
	reporters, hasBase := state.Ledger.ListPieceReporters(s.Identity.ID, s.publisher.pieceQuery.query.Token), false
	for _, member := range s.listQueriedNodes(state) {
		hasBase = hasBase || member.Role == fleet.RoleBase
		if !slices.Contains(reporters, member.ID) {
			names = append(names, member.Name)
		}
	}
	if !hasBase {
		names = append(names, "the base")
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Service) getPieceQueryPath() string {
	return filepath.Join(role.LocateStore(s.Directory, fleet.RoleStation), "piece-query")
}

// savePieceQuery only logs an error: after a restart with an older state the station repeats a query.
func (s *Service) savePieceQuery() {
	q := &s.publisher.pieceQuery
	body := wire.AppendUint64(wire.AppendUvarint(nil, s.Node.Epoch), q.query.Token)
	for _, ids := range []custody.IDSet{q.query.Files, q.repeated, q.queued, q.incomplete} {
		body = custody.AppendIDSet(body, ids)
	}
	body = wire.AppendList(custody.AppendPieceTable(body, q.earlierPieces), q.counted, wire.AppendUint32)
	body = wire.AppendList(body, q.waiting, custody.AppendWaitingDelta)
	if err := pieceQueryFormat.Write(s.FS, s.getPieceQueryPath(), body); err != nil {
		s.Logger.Warn("cannot save the query for the pieces of lost files", "error", err)
	}
}

// loadPieceQuery ignores a file that is missing, damaged or from before a restore of the store.
func (s *Service) loadPieceQuery() {
	q := &s.publisher.pieceQuery
	if q.isLoaded {
		return
	}
	q.isLoaded = true
	body, _ := pieceQueryFormat.Read(s.FS, s.getPieceQueryPath())
	d := wire.NewDecoder(body)
	epoch, query := fleet.Epoch(d.ReadBounded(uint64(fleet.MaxEpoch))), custody.PieceQuery{Token: d.ReadUint64(), Files: custody.ReadIDSet(d)}
	repeated, queued, incomplete, pieces := custody.ReadIDSet(d), custody.ReadIDSet(d), custody.ReadIDSet(d), custody.ReadPieceTable(d)
	q.counted = wire.ReadList(d, func(d *wire.Decoder) fleet.NodeID { return fleet.NodeID(d.ReadUint32()) })
	waiting := wire.ReadList(d, custody.ReadWaitingDelta)
	if d.Finish() == nil && s.Node.Lineage.GetState().HasRun(epoch) {
		q.waiting = waiting
		q.query, q.repeated, q.queued, q.incomplete, q.earlierPieces = query, repeated, queued, incomplete, pieces
	}
}
