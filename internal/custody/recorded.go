package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Recorded names versions of one station that the base of a takeover has in its history, and of which it needs no row.
// A station that lacks this fact exports more rows.
type Recorded struct {
	Takeover TakeoverID
	Files    IDSet
	// Unarchived are those of Files whose hook has yet to succeed at this base.
	Unarchived IDSet
}

// Kind implements [Body].
func (*Recorded) Kind() Kind { return KindRecorded }

// IsAuthorized implements [Body].
func (*Recorded) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleBase }

func (r *Recorded) implies(other Body) bool {
	recorded, ok := other.(*Recorded)
	return ok && r.Takeover.isLaterThan(recorded.Takeover)
}

func (r *Recorded) appendTo(b []byte) []byte {
	return appendLeadingIDs(appendLeadingIDs(AppendTakeoverID(b, r.Takeover), r.Files), r.Unarchived)
}

func readRecorded(d *wire.Decoder) Body {
	return &Recorded{ReadTakeoverID(d), ReadIDSet(d), ReadIDSet(d)}
}

// PublishRecorded states its part of all for each station that has no statement for all.Takeover yet.
func (l *Ledger) PublishRecorded(all Recorded) {
	for _, station := range all.Files.ListStations() {
		if l.GetRecorded(all.Takeover, station).Files.IsEmpty() {
			l.Merge(NewFact(l.self.id, &Recorded{all.Takeover, all.Files.SelectStation(station), all.Unarchived.SelectStation(station)}, l.signer))
		}
	}
}

// GetRecorded returns the zero value without such a fact.
func (l *Ledger) GetRecorded(takeover TakeoverID, station fleet.NodeID) Recorded {
	facts := l.listFactsAbout(KindRecorded, station)
	if index := slices.IndexFunc(facts, func(fact *Record) bool { return fact.Body.(*Recorded).Takeover == takeover }); index >= 0 {
		return *facts[index].Body.(*Recorded)
	}
	return Recorded{}
}

// ListHeldExports returns the unsettled payloads with rows of station that another node has pieces of.
func (l *Ledger) ListHeldExports(station fleet.NodeID) (ids []manifest.FileID) {
	ids = slices.Collect(findBaseRequest[StagedFiles](l, station).Files.SelectStation(station).All())
	for chunk, holders := range l.holders {
		if first := chunk.FileID(0); first.Station != station || !first.IsExport() {
			continue
		}
		for _, holdings := range holders.holdings {
			for holding := range holdings.All() {
				ids = append(ids, chunk.FileID(holding.Offset))
			}
		}
	}
	return slices.DeleteFunc(ids, func(id manifest.FileID) bool { return !id.IsExport() || l.IsSettled(id) })
}
