package utility

import "courier/internal/scheduler"

const (
	// After urgentBurstBytes in a row, urgent files get urgentRatio bytes for each byte of other files.
	urgentBurstBytes = 16e9
	urgentRatio      = 4
	// agedShare of a station's bytes goes to aged files, whatever their holders claim.
	agedShare = 0.03
)

// linkShares keeps a class from starving those below it.
type linkShares struct {
	// urgentBytes is what urgent files have had beyond their share, since a contact last ran out of them.
	urgentBytes float32
	// agedBytes is what is owed to aged files.
	agedBytes float32
}

// listClasses returns the classes in the order in which they are served next.
func (s *linkShares) listClasses(isStation bool) [scheduler.ClassCount]scheduler.Class {
	classes := [...]scheduler.Class{scheduler.ClassUrgent, scheduler.ClassGain, scheduler.ClassSpare, scheduler.ClassAged}
	if isStation && s.agedBytes > 0 {
		classes = [...]scheduler.Class{scheduler.ClassUrgent, scheduler.ClassAged, scheduler.ClassGain, scheduler.ClassSpare}
	}
	if s.isUrgentLast() {
		classes = [...]scheduler.Class{classes[1], classes[2], classes[3], classes[0]}
	}
	return classes
}

func (s *linkShares) isUrgentLast() bool { return s.urgentBytes > urgentBurstBytes }

// noteEmpty reports that a class had nothing to send in its turn.
func (s *linkShares) noteEmpty(class scheduler.Class) {
	switch class {
	case scheduler.ClassUrgent:
		s.urgentBytes = 0
	case scheduler.ClassAged:
		s.agedBytes = min(s.agedBytes, 0)
	}
}

// noteSent reports a proposal of bytes in a class.
func (s *linkShares) noteSent(class scheduler.Class, bytes float32) {
	if class == scheduler.ClassUrgent {
		s.urgentBytes += bytes
		return
	}
	s.urgentBytes = max(s.urgentBytes-urgentRatio*bytes, 0)
	if class != scheduler.ClassAged {
		s.agedBytes += agedShare * bytes
	} else if s.agedBytes > 0 {
		s.agedBytes -= bytes
	}
}
