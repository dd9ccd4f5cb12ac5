package custody

import "courier/internal/fleet"

// HasHint reports whether record is a hint that the ledger has, has superseded or would drop at once, so that it needs neither a
// check of its signature nor a merge. A base examines every record of a base, and keeps some obsolete catalogues.
func (l *Ledger) HasHint(record *Record) bool {
	hint, isHint := record.Body.(Hint)
	a := l.authorByID[record.Author]
	if !isHint || a == nil || a == l.self || a.profile == nil || record.Version.Incarnation != a.incarnation {
		return false
	}
	isObsolete := hint.isObsolete(l.settled.IDSet)
	if l.self.hasRole(fleet.RoleBase) && (a.hasRole(fleet.RoleBase) || isObsolete && hint.Kind() == KindCatalogue) {
		return false
	}
	if stored := l.findHint(a, getHintKey(record)); stored != nil {
		return record.Version.Counter <= stored.Version.Counter
	}
	return isObsolete
}
