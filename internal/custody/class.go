package custody

import "courier/internal/fleet"

// Class ranks records for a link that cannot afford all of them.
type Class uint8

// The classes, from the most to the least important.
const (
	// ClassEssential has the facts, the operator's requests, and what nodes report about their health.
	ClassEssential Class = iota
	// ClassCatalogue has the names of files, and other answers that can be large.
	ClassCatalogue
	// ClassRouting has what only plans need.
	ClassRouting
)

// Class returns the class of r. A peer gets the records that a contact omits in a later one.
func (r *Record) Class() Class {
	switch body := r.Body.(type) {
	case *Profile:
		if body.Role == fleet.RoleRelay {
			return ClassRouting
		}
	case *Holdings, *Claims, *Stranded, *Trips, *Plan, *StayAccount, *BacklogOrder, *Uplink:
		return ClassRouting
	case *Catalogue, *Exceptions, *Readback, *PieceReport:
		return ClassCatalogue
	}
	return ClassEssential
}
