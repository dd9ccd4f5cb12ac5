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

// GetArchival returns the latest statement, with the files of all. A restored base can have made several.
func (l *Ledger) GetArchival() (merged Archival) {
	var archived, exempt IDSet
	isRequired := false
	for index, record := range l.listFacts(KindArchival) {
		archival := record.Body.(*Archival)
		isRequired = isRequired || archival.HasHook
		if archival.Sequence > merged.Sequence || archival.Sequence == merged.Sequence && archival.HasHook {
			merged = *archival
		}
		if index == 0 { // saves a copy
			archived, exempt = archival.Archived, archival.Exempt
		} else {
			archived, exempt = archived.Union(archival.Archived), exempt.Union(archival.Exempt)
		}
	}
	merged.Archived, merged.Exempt, merged.IsRequired = archived, exempt, isRequired
	return merged
}

// PublishArchival adds statement, whose Sequence it ignores, to the known ones unless it says nothing new.
// The first is new even without a hook, because stations keep their copies until they have one.
func (l *Ledger) PublishArchival(statement Archival) {
	known := l.GetArchival()
	if known.Sequence == 0 || known.HasHook != statement.HasHook || !known.containsFiles(&statement) {
		statement.Sequence = known.Sequence + 1
		statement.Archived = statement.Archived.Union(known.Archived)
		statement.Exempt = statement.Exempt.Union(known.Exempt)
		l.Merge(NewFact(l.self.id, &statement, l.signer))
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
// also travels in a short ack and on relays of release 0.2.0.
const hookVehicleKind = "hook"

// RequiresArchival reports whether p is the profile of a base that has had a delivery hook.
func (p *Profile) RequiresArchival() bool {
	return p.Role == fleet.RoleBase && p.VehicleKind == hookVehicleKind
}

// PublishProfile publishes this node's profile. At a base it adds [Profile.RequiresArchival].
func (l *Ledger) PublishProfile(profile Profile) {
	if profile.Role == fleet.RoleBase && l.GetArchival().IsRequired {
		profile.VehicleKind = hookVehicleKind
	}
	l.Publish(&profile)
}
