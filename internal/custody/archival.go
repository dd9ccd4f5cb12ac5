package custody

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// Archival is the base's statement of the delivered files that have a second copy.
type Archival struct {
	// Sequence orders the values of HasHook and Time. Zero means that no statement is known.
	Sequence uint64
	// HasHook reports that the base has a delivery hook, and will therefore archive further files.
	HasHook bool
	// IsRequired reports that any statement has had HasHook: the removal of a hook leaves files unarchived.
	// It is not encoded; [Ledger.GetArchival] derives it.
	IsRequired bool
	Time       fleet.Time
	// Archived are the files for which the hook has succeeded. Exempt are those that were delivered before
	// the base recorded that.
	Archived, Exempt IDSet
}

// Kind implements [Body].
func (*Archival) Kind() Kind { return KindArchival }

// IsAuthorized implements [Body].
func (*Archival) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleBase }

// implies never lets a statement without HasHook replace one with it, so that every ledger derives IsRequired.
func (a *Archival) implies(other Body) bool {
	archival, ok := other.(*Archival)
	return ok && a.Sequence > archival.Sequence && (a.HasHook || !archival.HasHook) && a.containsFiles(archival)
}

func (a *Archival) containsFiles(other *Archival) bool {
	return a.Archived.ContainsAll(other.Archived) && a.Exempt.ContainsAll(other.Exempt)
}

func (a *Archival) appendTo(b []byte) []byte {
	b = wire.AppendVarint(wire.AppendBool(wire.AppendUvarint(b, a.Sequence), a.HasHook), a.Time)
	return AppendIDSet(AppendIDSet(b, a.Archived), a.Exempt)
}

func readArchival(d *wire.Decoder) Body {
	return &Archival{Sequence: d.ReadUvarint(), HasHook: d.ReadBool(), Time: fleet.Time(d.ReadVarint()), Archived: ReadIDSet(d), Exempt: ReadIDSet(d)}
}

// IsAwaited reports whether the hook has yet to archive the delivered file id.
func (a Archival) IsAwaited(id manifest.FileID) bool {
	return a.IsRequired && !a.Archived.Contains(id) && !a.Exempt.Contains(id)
}

// hookState is what some statements say about the base's hook.
type hookState struct {
	// latest has the highest sequence, and withHook has HasHook. Either is nil if there is no such statement.
	latest, withHook *Record
}

func (h *hookState) addStatement(record *Record) {
	statement := record.Body.(*Archival)
	if sequence := h.getArchival().Sequence; statement.Sequence > sequence || statement.Sequence == sequence && statement.HasHook {
		h.latest = record
	}
	if statement.HasHook {
		h.withHook = record
	}
}

// getArchival returns the latest statement without its files.
func (h *hookState) getArchival() (archival Archival) {
	if h.latest != nil {
		latest := h.latest.Body.(*Archival)
		archival = Archival{Sequence: latest.Sequence, HasHook: latest.HasHook, Time: latest.Time}
	}
	archival.IsRequired = h.withHook != nil
	return archival
}

// archivalIndex merges the statements in a ledger.
type archivalIndex struct {
	// fleetWide has only the statements about no single station, which every station gets.
	all, fleetWide   hookState
	archived, exempt growingSet
}

func (x *archivalIndex) addStatement(record *Record) {
	if x.all.addStatement(record); record.subject == 0 {
		x.fleetWide.addStatement(record)
	}
	x.archived.addAll(record.Body.(*Archival).Archived)
	x.exempt.addAll(record.Body.(*Archival).Exempt)
}

// listHookStatements returns the statements that every station needs besides the fleet-wide ones. There are none unless
// a node of release 0.4.0 has replaced those by a later statement about one station.
func (x *archivalIndex) listHookStatements() (records []*Record) {
	all, fleetWide := x.all.getArchival(), x.fleetWide.getArchival()
	if all.IsRequired != fleetWide.IsRequired {
		records = append(records, x.all.withHook)
	}
	if all.Sequence > 0 && (fleetWide.Sequence == 0 || all.HasHook != fleetWide.HasHook || len(records) > 0) {
		records = append(records, x.all.latest)
	}
	return records
}

// GetArchival returns the latest statement, with the files of all.
func (l *Ledger) GetArchival() Archival {
	merged := l.archival.all.getArchival()
	merged.Archived, merged.Exempt = l.archival.archived.takeSnapshot(), l.archival.exempt.takeSnapshot()
	return merged
}

// PublishArchival publishes what statement adds to the known ones, and ignores its Sequence. The files of each station have
// their own facts. Every station also needs one without files, even without a hook, and keeps its copies until it has that.
func (l *Ledger) PublishArchival(statement Archival) {
	known := l.GetArchival()
	publish := func(part Archival) {
		part.Sequence, part.Time = l.archival.all.getArchival().Sequence+1, statement.Time
		l.Merge(NewFact(l.self.id, &part, l.signer))
	}
	if known.IsRequired && l.archival.fleetWide.withHook == nil && !statement.HasHook {
		publish(Archival{HasHook: true})
	}
	if fleetWide := l.archival.fleetWide.getArchival(); fleetWide.Sequence == 0 || fleetWide.HasHook != statement.HasHook || known.HasHook != statement.HasHook {
		publish(Archival{HasHook: statement.HasHook})
	}
	planFiles := func(files, known IDSet, getFiles func(Body) IDSet) (segments []IDSet) {
		for _, station := range files.Subtract(known).ListStations() {
			total := known.SelectStation(station).Union(files.SelectStation(station))
			segments = append(segments, planSegments(l.listOwnSegments(KindArchival, station, getFiles), total)...)
		}
		return segments
	}
	for _, segment := range planFiles(statement.Exempt, known.Exempt, func(fact Body) IDSet { return fact.(*Archival).Exempt }) {
		publish(Archival{HasHook: statement.HasHook, Exempt: segment})
	}
	for _, segment := range planFiles(statement.Archived, known.Archived, func(fact Body) IDSet { return fact.(*Archival).Archived }) {
		publish(Archival{HasHook: statement.HasHook, Archived: segment})
	}
}

// ListUnarchived returns the delivered files that the hook has yet to archive.
func (l *Ledger) ListUnarchived() IDSet {
	archival := l.GetArchival()
	if !archival.IsRequired {
		return IDSet{}
	}
	return l.delivered.SelectFiles().Subtract(archival.Archived).Subtract(archival.Exempt)
}

// hookVehicleKind is the [Profile.VehicleKind] of a base that has had a delivery hook. Unlike an [Archival], a profile
// also travels in a short ack.
const hookVehicleKind = "hook"

// RequiresArchival reports whether p is the profile of a base that has had a delivery hook.
func (p *Profile) RequiresArchival() bool {
	return p.Role == fleet.RoleBase && p.VehicleKind == hookVehicleKind
}

// PublishProfile publishes this node's profile. At a base it adds [Profile.RequiresArchival].
func (l *Ledger) PublishProfile(profile Profile) {
	if profile.Role == fleet.RoleBase && l.archival.all.withHook != nil {
		profile.VehicleKind = hookVehicleKind
	}
	l.Publish(&profile)
}
