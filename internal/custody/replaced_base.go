package custody

import "courier/internal/fleet"

// The hints of only one base apply; see findBaseRequest. A base that has its own therefore copies what the
// operator has requested at a base with another name.

// successorBase is a base that took over from this one, as far as this run has heard.
type successorBase struct {
	id fleet.NodeID
	// replaceablePatterns is this base's own list, unless the operator has changed that since.
	replaceablePatterns Body
}

// MergeAtBase is [Ledger.Merge] for a record that a base has received from a peer.
func (l *Ledger) MergeAtBase(record *Record) bool {
	if record.Author == l.self.id {
		return l.Merge(record)
	}
	switch body := record.Body.(type) {
	case *Takeover:
		// A base with a takeover of its own, or without news of a station, may itself be the successor.
		if l.findTakeoverID(l.self.id) == (TakeoverID{}) && l.hasStationProfile() {
			l.successor = successorBase{record.Author, l.GetHint(l.self.id, KindStandingPatterns, Chunk{})}
		}
	case *StandingPatterns:
		return l.mergeOtherPatterns(record, body)
	case *Request:
		return l.mergeOtherRequest(record, body)
	}
	return l.Merge(record)
}

func (l *Ledger) hasStationProfile() bool {
	for _, profile := range l.Profiles() {
		if profile.Role == fleet.RoleStation {
			return true
		}
	}
	return false
}

// mergeOtherPatterns replaces this base's list with that of its successor.
func (l *Ledger) mergeOtherPatterns(record *Record, patterns *StandingPatterns) bool {
	isNew := l.Merge(record)
	own := l.GetHint(l.self.id, KindStandingPatterns, patterns.Subject())
	if isNew && record.Author == l.successor.id && own != nil && own == l.successor.replaceablePatterns {
		l.Publish(patterns)
		l.successor.replaceablePatterns = patterns
	}
	return isNew
}

// mergeOtherRequest adds the files that another base has newly requested to this base's request. It copies no
// withdrawal and no unusable delta, because those may describe only the other base's disk.
func (l *Ledger) mergeOtherRequest(record *Record, request *Request) bool {
	expedite, resend := request.Expedite, request.Resend.SelectFiles()
	if previous, exists := l.GetHint(record.Author, KindRequest, request.Subject()).(*Request); exists {
		expedite, resend = expedite.Subtract(previous.Expedite), resend.Subtract(previous.Resend)
	}
	isNew := l.Merge(record)
	if isNew {
		l.ChangeRequests(func(all *Request) { all.Expedite, all.Resend = all.Expedite.Union(expedite), all.Resend.Union(resend) })
	}
	return isNew
}
