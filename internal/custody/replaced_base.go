package custody

// The hints of only one base apply; see findBaseRequest. A base that has its own therefore copies what the
// operator has requested at a base with another name.

// MergeAtBase is [Ledger.Merge] for a record that a base has received from a peer.
func (l *Ledger) MergeAtBase(record *Record) bool {
	if request, isRequest := record.Body.(*Request); isRequest && record.Author != l.self.id {
		return l.mergeOtherRequest(record, request)
	}
	return l.Merge(record)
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
