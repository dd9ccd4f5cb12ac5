package scenario

import (
	"cmp"
	"math"
	"slices"
)

// RecoverySeconds returns the time at which the effect of f ends: +Inf for FaultDestroy.
func (f Fault) RecoverySeconds() float64 {
	if f.Kind == FaultDestroy {
		return math.Inf(1)
	}
	return f.TimeSeconds + f.DurationSeconds
}

// ListUsableContacts returns the parts of Contacts during which both ends are up, sorted by start
// time. A fault that stops a node splits a contact even if its duration is 0. No part is empty.
func (s *Scenario) ListUsableContacts() []Contact {
	stops := make([][]Fault, len(s.Nodes))
	for _, fault := range s.Faults {
		if fault.Kind.StopsNode() {
			stops[fault.Node] = append(stops[fault.Node], fault)
		}
	}
	usable := make([]Contact, 0, len(s.Contacts))
	for _, remainder := range s.Contacts {
		faults := slices.Concat(stops[remainder.NodeA], stops[remainder.NodeB])
		slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.TimeSeconds, b.TimeSeconds) })
		for _, fault := range faults {
			part := remainder
			if part.EndSeconds = min(part.EndSeconds, fault.TimeSeconds); part.StartSeconds < part.EndSeconds {
				usable = append(usable, part)
			}
			remainder.StartSeconds = max(remainder.StartSeconds, fault.RecoverySeconds())
		}
		if remainder.StartSeconds < remainder.EndSeconds {
			usable = append(usable, remainder)
		}
	}
	slices.SortStableFunc(usable, func(a, b Contact) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	return usable
}
