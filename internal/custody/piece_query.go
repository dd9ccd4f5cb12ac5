package custody

import (
	"maps"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/piece"
	"courier/internal/format/wire"
)

// MaxQueriedFileCount keeps a [PieceReport] within [MaxRecordBytes].
const MaxQueriedFileCount = 50_000

// maxWaitingDeltaCount does the same for [PieceReport.Waiting].
const maxWaitingDeltaCount = 20_000

// PieceQuery asks every relay and the base which pieces it stores of some files of the author.
type PieceQuery struct {
	// Token is random, so a [PieceReport] that repeats it is later than the query. 0 withdraws the query.
	Token uint64
	Files IDSet
}

// Covers reports whether the base lists delta in its answer. A queried version may need any increment.
func (q *PieceQuery) Covers(delta WaitingDelta) bool {
	return q.Files.Contains(delta.ID) || q.Files.Contains(delta.Needed) || q.Token != 0 && !delta.ID.IsFile()
}

// Kind implements [Body].
func (*PieceQuery) Kind() Kind { return KindPieceQuery }

// IsAuthorized implements [Body].
func (q *PieceQuery) IsAuthorized(author fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation && q.Files.SelectStation(author).Len() == q.Files.Len()
}

// Subject implements [Hint]. The query also reaches the relays of other stations.
func (*PieceQuery) Subject() Chunk { return Chunk{} }

func (*PieceQuery) isObsolete(IDSet) bool { return false }

func (q *PieceQuery) appendTo(b []byte) []byte {
	return AppendIDSet(wire.AppendUint64(b, q.Token), q.Files)
}

func readPieceQuery(d *wire.Decoder) Body {
	q := &PieceQuery{d.ReadUint64(), ReadIDSet(d)}
	if q.Files.Len() > MaxQueriedFileCount {
		d.Failf("piece query lists %d files, expected at most %d", q.Files.Len(), MaxQueriedFileCount)
	}
	return q
}

// StoredPieces is what some nodes store of one file.
type StoredPieces struct {
	K       uint8
	Indexes piece.IndexSet
}

// PieceTable has the files of which some nodes store a piece.
type PieceTable map[manifest.FileID]StoredPieces

// AddPieces adds the indexes that other has of files.
func (t PieceTable) AddPieces(other PieceTable, files IDSet) {
	for id, added := range other {
		if !files.Contains(id) {
			continue
		}
		if known, exists := t[id]; exists {
			added = StoredPieces{min(known.K, added.K), known.Indexes.Union(added.Indexes)}
		}
		t[id] = added
	}
}

// AppendPieceTable appends the entries of t in ascending order of ID.
func AppendPieceTable(b []byte, t PieceTable) []byte {
	return wire.AppendList(b, slices.SortedFunc(maps.Keys(t), manifest.FileID.Compare), func(b []byte, id manifest.FileID) []byte {
		return piece.AppendIndexSet(append(manifest.AppendFileID(b, id), t[id].K), t[id].Indexes)
	})
}

// ReadPieceTable reverses [AppendPieceTable].
func ReadPieceTable(d *wire.Decoder) PieceTable {
	table := PieceTable{}
	var previous manifest.FileID
	for count := d.ReadBoundedCount(MaxQueriedFileCount); count > 0 && d.Err() == nil; count-- {
		id := manifest.ReadFileID(d)
		if id.Compare(previous) <= 0 {
			d.Failf("file %s follows %s, expected ascending IDs", id, previous)
		}
		table[id], previous = StoredPieces{d.ReadUint8(), piece.ReadIndexSet(d)}, id
	}
	return table
}

// PieceReport answers the [PieceQuery] of Station that has Token.
type PieceReport struct {
	Station fleet.NodeID
	Token   uint64
	// Relays are those whose reports the base has included. A station gets no hints from the relays of other stations.
	Relays []fleet.NodeID
	Pieces PieceTable
	// Waiting has the base's deltas that the query covers.
	Waiting []WaitingDelta
}

// A WaitingDelta is complete at the base, which lacks the bytes that it refers to.
type WaitingDelta struct {
	// Needed is the version or increment before it. It can be zero if IsUnusable.
	ID, Needed manifest.FileID
	// IsUnusable reports that the base does not expect Needed, and has found no other copy of the bytes.
	IsUnusable bool
}

// Kind implements [Body].
func (*PieceReport) Kind() Kind { return KindPieceReport }

// IsAuthorized implements [Body].
func (r *PieceReport) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleBase || role == fleet.RoleRelay && len(r.Relays)+len(r.Waiting) == 0
}

// Subject implements [Hint].
func (r *PieceReport) Subject() Chunk { return Chunk{Station: r.Station} }

func (*PieceReport) isObsolete(IDSet) bool { return false }

func (r *PieceReport) appendTo(b []byte) []byte {
	b = wire.AppendUint64(wire.AppendUint32(b, r.Station), r.Token)
	b = AppendPieceTable(wire.AppendList(b, r.Relays, wire.AppendUint32), r.Pieces)
	if len(r.Waiting) == 0 {
		return b
	}
	return wire.AppendList(b, r.Waiting, AppendWaitingDelta)
}

// AppendWaitingDelta appends the encoding of delta.
func AppendWaitingDelta(b []byte, delta WaitingDelta) []byte {
	return wire.AppendBool(manifest.AppendFileID(manifest.AppendFileID(b, delta.ID), delta.Needed), delta.IsUnusable)
}

// ReadWaitingDelta reverses [AppendWaitingDelta].
func ReadWaitingDelta(d *wire.Decoder) WaitingDelta {
	return WaitingDelta{manifest.ReadFileID(d), manifest.ReadFileID(d), d.ReadBool()}
}

func readPieceReport(d *wire.Decoder) Body {
	r := &PieceReport{readNodeID(d), d.ReadUint64(), wire.ReadBoundedList(d, maxAuthorCount, readNodeID), ReadPieceTable(d), nil}
	if d.Len() <= manifest.SignatureBytes { // Only the signature of the record is left.
		return r
	}
	r.Waiting = wire.ReadBoundedList(d, maxWaitingDeltaCount, ReadWaitingDelta)
	if len(r.Waiting) == 0 {
		d.Failf("piece report lists 0 waiting deltas, expected at least 1 or no list")
	}
	return r
}

// GetPieceQuery returns the query of station, which is zero if there is none.
func (l *Ledger) GetPieceQuery(station fleet.NodeID) PieceQuery {
	if query, exists := l.GetHint(station, KindPieceQuery, Chunk{}).(*PieceQuery); exists {
		return *query
	}
	return PieceQuery{}
}

func (l *Ledger) getPieceReport(node, station fleet.NodeID) PieceReport {
	if report, exists := l.GetHint(node, KindPieceReport, Chunk{Station: station}).(*PieceReport); exists {
		return *report
	}
	return PieceReport{}
}

// ListPieceReporters returns the nodes that have answered the query of station with token, in ascending order.
func (l *Ledger) ListPieceReporters(station fleet.NodeID, token uint64) (nodes []fleet.NodeID) {
	for _, a := range l.authors {
		if report := l.getPieceReport(a.id, station); token != 0 && report.Token == token {
			nodes = append(append(nodes, a.id), report.Relays...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// CollectReportedPieces returns the union of the answers to query, whose author is station.
func (l *Ledger) CollectReportedPieces(station fleet.NodeID, query PieceQuery) PieceTable {
	table := PieceTable{}
	for _, a := range l.authors {
		if report := l.getPieceReport(a.id, station); report.Token == query.Token {
			table.AddPieces(report.Pieces, query.Files)
		}
	}
	return table
}

// ListWaitingDeltas returns [PieceReport.Waiting] of the base's answer to the query of station with token.
func (l *Ledger) ListWaitingDeltas(station fleet.NodeID, token uint64) (deltas []WaitingDelta) {
	for _, a := range l.authors {
		if report := l.getPieceReport(a.id, station); report.Token == token {
			deltas = append(deltas, report.Waiting...)
		}
	}
	return deltas
}

// ListUnansweredStations returns the stations for which this relay or base must call [Ledger.AnswerPieceQuery].
func (l *Ledger) ListUnansweredStations() (stations []fleet.NodeID) {
	for _, a := range l.queriers {
		query, own := l.GetPieceQuery(a.id), l.getPieceReport(l.self.id, a.id)
		hasNewRelays := query.Token != 0 && l.self.hasRole(fleet.RoleBase) && len(l.ListPieceReporters(a.id, query.Token)) > len(own.Relays)+1
		if own.Token != query.Token || hasNewRelays {
			stations = append(stations, a.id)
		}
	}
	return stations
}

// AnswerPieceQuery publishes what this node stores of the files in the query of station.
func (l *Ledger) AnswerPieceQuery(station fleet.NodeID, waiting []WaitingDelta, findPieces func(manifest.FileID) StoredPieces) {
	query, own := l.GetPieceQuery(station), PieceTable{}
	for id := range query.Files.All() {
		if pieces := findPieces(id); !pieces.Indexes.IsEmpty() {
			own[id] = pieces
		}
	}
	report := &PieceReport{Station: station, Token: query.Token, Pieces: own}
	if l.self.hasRole(fleet.RoleBase) {
		report.Relays = slices.DeleteFunc(l.ListPieceReporters(station, query.Token), func(id fleet.NodeID) bool { return id == l.self.id })
		own.AddPieces(l.CollectReportedPieces(station, query), query.Files)
	}
	for _, delta := range waiting {
		if query.Covers(delta) && delta.ID.Station == station && len(report.Waiting) < maxWaitingDeltaCount {
			report.Waiting = append(report.Waiting, delta)
		}
	}
	l.Publish(report)
}

// HasBaseAnswered reports whether a base has answered the present query of station.
func (l *Ledger) HasBaseAnswered(station fleet.NodeID) bool {
	return slices.ContainsFunc(l.ListPieceReporters(station, l.GetPieceQuery(station).Token), func(node fleet.NodeID) bool {
		return l.getRole(node) == fleet.RoleBase
	})
}
