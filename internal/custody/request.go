package custody

import (
	"maps"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/wire"
)

// The base selects files by ID in a [Request], or by sealed selectors in [StandingPatterns] and
// [ResendQueries]. Relays cannot open a selector, so a station tells them its [PatternMatches].

// baseRequest is embedded in each hint by which the base selects files.
type baseRequest struct{}

func (baseRequest) isBaseRequest() {}

// IsAuthorized implements [Body].
func (baseRequest) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool { return role == fleet.RoleBase }

// isObsolete is false even for an empty request, which withdraws the previous one.
func (baseRequest) isObsolete(IDSet) bool { return false }

// findBaseRequest returns the base's hint of type T for recipient, or the zero value. The hint of a
// replaced base applies only until its successor has published one.
func findBaseRequest[T any, P interface {
	*T
	Hint
}](l *Ledger, recipient fleet.NodeID) (request T) {
	var latest TakeoverID
	isFound := false
	for _, a := range l.requesters {
		hint, exists := l.GetHint(a.id, P(nil).Kind(), Chunk{Station: recipient}).(P)
		if !exists {
			continue
		}
		if a == l.self {
			return *hint
		}
		if takeover := l.findTakeoverID(a.id); !isFound || takeover.isLaterThan(latest) {
			request, latest, isFound = *hint, takeover, true
		}
	}
	return request
}

// Request is the files that the base currently selects by ID at one station.
type Request struct {
	baseRequest
	Station fleet.NodeID
	// Expedite lists undelivered files that every node ranks as urgent.
	Expedite IDSet
	// Resend lists settled files that the station accepts again from their sources, each for as
	// long as it is the newest version of its path. It also lists the deltas that the base cannot use.
	Resend IDSet
}

// Kind implements [Body].
func (*Request) Kind() Kind { return KindRequest }

// Subject implements [Hint].
func (r *Request) Subject() Chunk { return Chunk{Station: r.Station} }

func (r *Request) appendTo(b []byte) []byte {
	return appendLeadingIDs(appendLeadingIDs(wire.AppendUint32(b, r.Station), r.Expedite), r.Resend)
}

func readRequest(d *wire.Decoder) Body {
	return &Request{Station: readNodeID(d), Expedite: ReadIDSet(d), Resend: ReadIDSet(d)}
}

func (r *Request) selectStation(station fleet.NodeID) Request {
	return Request{Station: station, Expedite: r.Expedite.SelectStation(station), Resend: r.Resend.SelectStation(station)}
}

// PatternMatches lists a station's pending files that match a standing pattern. It lets relays
// expedite them before the base has heard of them.
type PatternMatches struct {
	Station fleet.NodeID
	Files   IDSet
}

// Kind implements [Body].
func (*PatternMatches) Kind() Kind { return KindPatternMatches }

// IsAuthorized implements [Body].
func (m *PatternMatches) IsAuthorized(author fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation && author == m.Station && m.Files.SelectStation(author).Len() == m.Files.Len()
}

// Subject implements [Hint].
func (m *PatternMatches) Subject() Chunk { return Chunk{Station: m.Station} }

// isObsolete is false even for an empty list, which withdraws the previous one.
func (*PatternMatches) isObsolete(IDSet) bool { return false }

func (m *PatternMatches) appendTo(b []byte) []byte {
	return appendLeadingIDs(wire.AppendUint32(b, m.Station), m.Files)
}

func readPatternMatches(d *wire.Decoder) Body { return &PatternMatches{readNodeID(d), ReadIDSet(d)} }

// requestIndex has the files that are selected by ID, as unions over all stations.
type requestIndex struct {
	byBase, byStations Request
	expedited          IDSet // by either
	// byRecipient has the parts of byBase.
	byRecipient map[fleet.NodeID]Request
}

// replaceRecord replaces removed with added, either of which may be nil. It ignores all kinds but [PatternMatches].
func (i *requestIndex) replaceRecord(kind Kind, removed, added *Record) {
	if kind == KindPatternMatches {
		i.replaceRequest(&i.byStations, convertToRequest(removed), convertToRequest(added))
	}
}

// replaceRequest replaces previous with next in union, which is a field of i.
func (i *requestIndex) replaceRequest(union *Request, previous, next Request) {
	union.Expedite = union.Expedite.Subtract(previous.Expedite).Union(next.Expedite)
	union.Resend = union.Resend.Subtract(previous.Resend).Union(next.Resend)
	i.expedited = i.byBase.Expedite.Union(i.byStations.Expedite)
}

func convertToRequest(record *Record) Request {
	if record == nil {
		return Request{}
	}
	return Request{Expedite: record.Body.(*PatternMatches).Files}
}

// indexBaseRequests updates the index after changed has entered or left the ledger.
func (l *Ledger) indexBaseRequests(changed *Record) {
	var stations []fleet.NodeID
	switch body := changed.Body.(type) {
	case *Request:
		stations = []fleet.NodeID{body.Station}
	case *Takeover: // It decides which base's hints apply.
		stations = slices.Sorted(maps.Keys(l.requests.byRecipient))
	}
	for _, station := range stations {
		request := findBaseRequest[Request](l, station)
		l.requests.replaceRequest(&l.requests.byBase, l.requests.byRecipient[station], request)
		l.requests.byRecipient[station] = request
	}
}

// ChangeRequests calls change with the union of the base's requests, and publishes the request to each
// station whose files it has changed.
func (l *Ledger) ChangeRequests(change func(all *Request)) {
	previous, all := l.requests.byBase, l.requests.byBase
	change(&all)
	for _, station := range previous.Expedite.Union(previous.Resend).Union(all.Expedite).Union(all.Resend).ListStations() {
		request, published := all.selectStation(station), previous.selectStation(station)
		if !request.Expedite.Equal(published.Expedite) || !request.Resend.Equal(published.Resend) {
			l.Publish(&request)
		}
		if !request.Expedite.Equal(published.Expedite) || !request.Resend.SelectFiles().Equal(published.Resend.SelectFiles()) {
			l.hasChangedRequest[station] = true
		}
	}
}

// addOwnMarks returns an inherited hint. If that is a request, it gets the marks that this run has published.
func (l *Ledger) addOwnMarks(hint Hint) Hint {
	request, isRequest := hint.(*Request)
	own, hasOwn := l.GetHint(l.self.id, KindRequest, hint.Subject()).(*Request)
	if previous := l.inherited[hintKey{kind: KindRequest, subject: hint.Subject()}]; !isRequest || !hasOwn || previous != nil && previous.Body == Body(own) {
		return hint
	}
	marks := own.Resend.Subtract(own.Resend.SelectFiles())
	return &Request{Station: request.Station, Expedite: request.Expedite, Resend: request.Resend.SelectFiles().Union(marks)}
}

// GetRequest returns the base's request to station, which is empty if there is none.
func (l *Ledger) GetRequest(station fleet.NodeID) Request {
	return l.requests.byBase.selectStation(station)
}

// GetPatternMatches returns the files in the [PatternMatches] of station.
func (l *Ledger) GetPatternMatches(station fleet.NodeID) IDSet {
	return l.requests.byStations.Expedite.SelectStation(station)
}

// ExpediteRequested returns the files of all stations that the base has asked to expedite by ID.
func (l *Ledger) ExpediteRequested() IDSet { return l.requests.byBase.Expedite }

// Expedited returns those files and the ones that match a standing pattern.
func (l *Ledger) Expedited() IDSet { return l.requests.expedited }

// ResendRequested returns the files of all stations that the base has asked to send again.
func (l *Ledger) ResendRequested() IDSet { return l.requests.byBase.Resend }
