package custody

import "slices"

// maxFormerRequestBytes limits author.formerRequests.
const maxFormerRequestBytes = 1 << 20

// isOperatorRequest reports whether the hints of kind have the operator's requests, which no store can derive again.
func isOperatorRequest(kind Kind) bool {
	return kind == KindRequest || kind == KindResendQueries || kind == KindStandingPatterns
}

// retainRequests keeps the requests of a before a newer incarnation replaces it, because that one may have lost its store.
func (a *author) retainRequests() {
	sizeBytes := 0
	for _, record := range a.listFormerRequests() {
		sizeBytes += record.SizeBytes()
	}
	for _, f := range a.feeds {
		for record := range f.iterateRecords {
			if isOperatorRequest(record.Body.Kind()) && sizeBytes+record.SizeBytes() <= maxFormerRequestBytes {
				a.formerRequests, sizeBytes = append(a.formerRequests, record), sizeBytes+record.SizeBytes()
			}
		}
	}
}

// listFormerRequests returns a.formerRequests, after removing the records that the newest incarnation has replaced.
func (a *author) listFormerRequests() []*Record {
	a.formerRequests = slices.DeleteFunc(a.formerRequests, func(record *Record) bool { return a.findHint(getHintKey(record)) != nil })
	return a.formerRequests
}
