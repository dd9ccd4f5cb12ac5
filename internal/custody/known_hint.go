package custody

import "courier/internal/fleet"

// HasHint reports whether record is a hint of a relay or a station that the ledger has or has superseded, so that merging it
// changes nothing. A catalogue never counts, because the ledger retains some of its earlier versions.
func (l *Ledger) HasHint(record *Record) bool {
	a := l.authorByID[record.Author]
	if _, isHint := record.Body.(Hint); !isHint || a == nil || a == l.self || record.Body.Kind() == KindCatalogue {
		return false
	}
	stored := a.hints[getHintKey(record)]
	return (a.hasRole(fleet.RoleRelay) || a.hasRole(fleet.RoleStation)) && stored != nil &&
		record.Version.Incarnation == a.incarnation && record.Version.Counter <= stored.Version.Counter
}
