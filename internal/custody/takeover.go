package custody

import (
	"cmp"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Takeover is the statement of a base that it may lack deliveries of another machine or an earlier
// store, and that it alone delivers from now on. See docs/design.md.
type Takeover struct {
	// Token is random, and names the store that published the fact.
	Token uint64
	// Replaced are the other tokens that the store had heard of, in ascending order.
	Replaced []uint64
}

// TakeoverID identifies a [Takeover].
type TakeoverID struct {
	ReplacedCount int
	Token         uint64
}

// ID returns the identifier that a [Clearance] names.
func (t *Takeover) ID() TakeoverID { return TakeoverID{len(t.Replaced), t.Token} }

// isLaterThan orders a takeover after those that it replaces, and concurrent ones by their tokens.
func (id TakeoverID) isLaterThan(other TakeoverID) bool {
	return cmp.Or(cmp.Compare(id.ReplacedCount, other.ReplacedCount), cmp.Compare(id.Token, other.Token)) > 0
}

// AppendTakeoverID appends the encoding of id.
func AppendTakeoverID(b []byte, id TakeoverID) []byte {
	return wire.AppendUint64(wire.AppendUvarint(b, id.ReplacedCount), id.Token)
}

// ReadTakeoverID reverses [AppendTakeoverID].
func ReadTakeoverID(d *wire.Decoder) TakeoverID { return TakeoverID{d.ReadInt(), d.ReadUint64()} }

// Kind implements [Body].
func (*Takeover) Kind() Kind { return KindTakeover }

// IsAuthorized implements [Body].
func (*Takeover) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleBase }

func (t *Takeover) implies(other Body) bool {
	takeover, ok := other.(*Takeover)
	isUnknown := func(token uint64) bool { return token != t.Token && !slices.Contains(t.Replaced, token) }
	return ok && t.ID().isLaterThan(takeover.ID()) && !isUnknown(takeover.Token) && !slices.ContainsFunc(takeover.Replaced, isUnknown)
}

func (t *Takeover) appendTo(b []byte) []byte {
	return wire.AppendList(wire.AppendUint64(b, t.Token), t.Replaced, wire.AppendUint64)
}

func readTakeover(d *wire.Decoder) Body {
	return &Takeover{d.ReadUint64(), wire.ReadList(d, (*wire.Decoder).ReadUint64)}
}

// Clearance is a station's answer to a [Takeover]. It lists files that no earlier base can have
// delivered, because the station had offered them to nobody when it heard of the takeover.
type Clearance struct {
	Takeover TakeoverID
	// Epoch is that of the answering run. Every file of a later run is cleared too.
	Epoch fleet.Epoch
	Files IDSet
}

// Kind implements [Body].
func (*Clearance) Kind() Kind { return KindClearance }

// IsAuthorized implements [Body].
func (*Clearance) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation
}

func (c *Clearance) implies(other Body) bool {
	clearance, ok := other.(*Clearance)
	return ok && c.Takeover.isLaterThan(clearance.Takeover)
}

func (c *Clearance) appendTo(b []byte) []byte {
	return AppendIDSet(wire.AppendUvarint(AppendTakeoverID(b, c.Takeover), c.Epoch), c.Files)
}

func readClearance(d *wire.Decoder) Body {
	return &Clearance{ReadTakeoverID(d), readEpoch(d), ReadIDSet(d)}
}

// GetTakeover returns the latest takeover, or nil.
func (l *Ledger) GetTakeover() (latest *Takeover) {
	for _, record := range l.listFacts(KindTakeover) {
		if takeover := record.Body.(*Takeover); latest == nil || takeover.ID().isLaterThan(latest.ID()) {
			latest = takeover
		}
	}
	return latest
}

// findTakeoverID returns the ID of the latest takeover by base, or the zero value.
func (l *Ledger) findTakeoverID(base fleet.NodeID) (latest TakeoverID) {
	for _, record := range l.listFacts(KindTakeover) {
		if id := record.Body.(*Takeover).ID(); record.Author == base && id.isLaterThan(latest) {
			latest = id
		}
	}
	return latest
}

// PublishTakeover makes a takeover with token the latest.
func (l *Ledger) PublishTakeover(token uint64) {
	var replaced []uint64
	for _, record := range l.listFacts(KindTakeover) {
		takeover := record.Body.(*Takeover)
		replaced = append(append(replaced, takeover.Token), takeover.Replaced...)
	}
	slices.Sort(replaced)
	replaced = slices.DeleteFunc(slices.Compact(replaced), func(other uint64) bool { return other == token })
	l.Merge(NewFact(l.self.id, &Takeover{token, replaced}, l.signer))
}

// PublishClearance answers takeover. The caller has declared this run with [Ledger.DeclareRun].
func (l *Ledger) PublishClearance(takeover TakeoverID, files IDSet) {
	l.Merge(NewFact(l.self.id, &Clearance{takeover, l.self.incarnation.Epoch, files}, l.signer))
}

// HasClearance reports whether any station has answered takeover.
func (l *Ledger) HasClearance(takeover TakeoverID) bool {
	return slices.ContainsFunc(l.listFacts(KindClearance), func(record *Record) bool { return record.Body.(*Clearance).Takeover == takeover })
}

// IsCleared reports whether the station of id has cleared it for takeover.
func (l *Ledger) IsCleared(takeover TakeoverID, id manifest.FileID) bool {
	return slices.ContainsFunc(l.listFactsAbout(KindClearance, id.Station), func(record *Record) bool {
		clearance := record.Body.(*Clearance)
		return clearance.Takeover == takeover &&
			(clearance.Files.Contains(id) || l.CompareRuns(id.Station, id.Epoch, clearance.Epoch) > 0)
	})
}

// SubtractCleared returns files without those that their stations have cleared for takeover.
func (l *Ledger) SubtractCleared(takeover TakeoverID, files IDSet) IDSet {
	for _, record := range l.listFacts(KindClearance) {
		clearance := record.Body.(*Clearance)
		if clearance.Takeover != takeover {
			continue
		}
		files = files.Subtract(clearance.Files)
		var laterRuns IDSetBuilder
		for first := range files.SelectStation(record.Author).Ranges() {
			if l.CompareRuns(first.Station, first.Epoch, clearance.Epoch) > 0 {
				laterRuns.AddSet(NewEpochSet(first.Station, first.Epoch))
			}
		}
		files = files.Subtract(laterRuns.Build())
	}
	return files
}

// SelectClearedBacklog returns those of files that station has cleared for takeover, and that precede the new files of that answer.
func (l *Ledger) SelectClearedBacklog(takeover TakeoverID, station fleet.NodeID, files IDSet) IDSet {
	var backlog IDSetBuilder
	for _, record := range l.listFactsAbout(KindClearance, station) {
		if clearance := record.Body.(*Clearance); clearance.Takeover == takeover {
			for first, last := range clearance.Files.SelectFiles().Ranges() {
				if !clearance.endsRun(last) {
					backlog.AddRange(first, int(last.Sequence-first.Sequence)+1)
				}
			}
		}
	}
	return files.Intersect(backlog.Build())
}

// endsRun reports whether id is the last possible version of the answering run.
func (c *Clearance) endsRun(id manifest.FileID) bool {
	return id.Epoch == c.Epoch && id.Sequence == manifest.FirstPartSequence-1
}

// TakeoverAnswer is what the facts of one station answer to the latest takeover.
type TakeoverAnswer struct {
	Takeover     TakeoverID
	HasClearance bool
	// FirstNewIDs has, for each clearance, the ID that follows every offered file of the answering run.
	FirstNewIDs []manifest.FileID
	// HasVersionList reports an answer of release 0.3.0 or 0.4.0, which exports no rows.
	HasVersionList bool
}

// GetTakeoverAnswer returns the zero value if there is no takeover.
func (l *Ledger) GetTakeoverAnswer(station fleet.NodeID) (answer TakeoverAnswer) {
	latest := l.GetTakeover()
	if latest == nil {
		return answer
	}
	answer.Takeover = latest.ID()
	for _, record := range l.listFactsAbout(KindClearance, station) {
		if clearance := record.Body.(*Clearance); clearance.Takeover == latest.ID() {
			answer.HasClearance = true
			for first, last := range clearance.Files.SelectFiles().Ranges() {
				if clearance.endsRun(last) {
					answer.FirstNewIDs = append(answer.FirstNewIDs, first)
				}
			}
		}
	}
	answer.HasVersionList = slices.ContainsFunc(l.listFactsAbout(KindVersionList, station), func(record *Record) bool {
		return record.Body.(*versionList).takeover == latest.ID()
	})
	return answer
}
