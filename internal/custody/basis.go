package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// A station calls a delta protected only on the evidence of a [BasisAllowance] and a [BasisList].

// BasisAllowance is the base's promise to keep its basis files even on a full disk, together with SizeBytes of
// further ones from each station. If SizeBytes is zero, it promises nothing.
type BasisAllowance struct {
	baseRequest
	SizeBytes int64
}

// Kind implements [Body].
func (*BasisAllowance) Kind() Kind { return KindBasisAllowance }

// Subject implements [Hint].
func (*BasisAllowance) Subject() Chunk { return Chunk{} }

func (a *BasisAllowance) appendTo(b []byte) []byte { return wire.AppendSize(b, a.SizeBytes) }

func readBasisAllowance(d *wire.Decoder) Body { return &BasisAllowance{SizeBytes: d.ReadSize()} }

// BasisList names the versions and increments of one station whose content the base has as a basis.
type BasisList struct {
	baseRequest
	Station  fleet.NodeID
	Contents IDSet
}

// Kind implements [Body].
func (*BasisList) Kind() Kind { return KindBasisList }

// Subject implements [Hint].
func (l *BasisList) Subject() Chunk { return Chunk{Station: l.Station} }

func (l *BasisList) appendTo(b []byte) []byte {
	return appendLeadingIDs(wire.AppendUint32(b, l.Station), l.Contents)
}

func readBasisList(d *wire.Decoder) Body {
	return &BasisList{Station: readNodeID(d), Contents: ReadIDSet(d)}
}

// BasisReport combines the [BasisAllowance] with the [BasisList] of one station.
type BasisReport struct {
	// IsKnown is false until an allowance arrives.
	IsKnown        bool
	AllowanceBytes int64
	Contents       IDSet
}

// GetBasisReport returns what the base has told station about its basis files.
func (l *Ledger) GetBasisReport(station fleet.NodeID) BasisReport {
	for _, a := range l.requesters {
		if l.GetHint(a.id, KindBasisAllowance, Chunk{}) != nil {
			return BasisReport{true, findBaseRequest[BasisAllowance](l, 0).SizeBytes, findBaseRequest[BasisList](l, station).Contents}
		}
	}
	return BasisReport{}
}

// PublishBasisReport publishes the hints that have changed. For station 0, contents must be empty.
func (l *Ledger) PublishBasisReport(station fleet.NodeID, allowanceBytes int64, contents IDSet) {
	published := l.GetBasisReport(station)
	if !published.IsKnown || published.AllowanceBytes != allowanceBytes {
		l.Publish(&BasisAllowance{SizeBytes: allowanceBytes})
	}
	if !published.Contents.Equal(contents) {
		l.Publish(&BasisList{Station: station, Contents: contents})
	}
}

// RestoredRuns has the epochs of a station's runs since its store was restored. The station's reports omit the
// pending deltas of any other run.
type RestoredRuns struct {
	RestoredAt fleet.Time
	Epochs     []fleet.Epoch
}

// Kind implements [Body].
func (*RestoredRuns) Kind() Kind { return KindRestoredRuns }

// IsAuthorized implements [Body].
func (*RestoredRuns) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation
}

// Subject implements [Hint]. It is that of the station's reports, so that this hint travels before them.
func (*RestoredRuns) Subject() Chunk { return Chunk{} }

func (*RestoredRuns) isObsolete(IDSet) bool { return false }

func (r *RestoredRuns) appendTo(b []byte) []byte {
	return wire.AppendList(wire.AppendVarint(b, r.RestoredAt), r.Epochs, wire.AppendUvarint)
}

func readRestoredRuns(d *wire.Decoder) Body {
	return &RestoredRuns{fleet.Time(d.ReadVarint()), wire.ReadList(d, readEpoch)}
}

// FindRestoreAfter returns when station's store was restored, if it has stated that this followed the run epoch.
func (l *Ledger) FindRestoreAfter(station fleet.NodeID, epoch fleet.Epoch) (restoredAt fleet.Time, isFound bool) {
	if runs, exists := l.GetHint(station, KindRestoredRuns, Chunk{}).(*RestoredRuns); exists && !slices.Contains(runs.Epochs, epoch) {
		return runs.RestoredAt, true
	}
	return 0, false
}
