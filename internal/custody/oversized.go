package custody

import "slices"

// maxHintSetBytes leaves room in a record for two sets of about a million ranges.
const maxHintSetBytes = MaxRecordBytes/2 - 1024

// appendLeadingIDs appends as much of the start of s as fits maxHintSetBytes, at least half of that. It is for the hints of which
// a part is valid, and whose author publishes the rest as their files are settled.
func appendLeadingIDs(b []byte, s IDSet) []byte {
	encoded := AppendIDSet(b, s)
	for ranges := rangeList(nil); len(encoded)-len(b) > maxHintSetBytes; encoded = AppendIDSet(b, groupRanges(ranges)) {
		if ranges == nil {
			ranges = slices.Collect(s.iterateRanges)
		}
		ranges = ranges[:len(ranges)/2]
	}
	return encoded
}

// isOversized reports whether peers get none of record, or only a part of an operator's request. record may be nil.
func isOversized(record *Record) bool {
	if record == nil || record.SizeBytes() < maxHintSetBytes/4 {
		return false
	}
	request, isRequest := record.Body.(*Request)
	return record.SizeBytes() > MaxRecordBytes ||
		isRequest && max(len(AppendIDSet(nil, request.Expedite)), len(AppendIDSet(nil, request.Resend))) > maxHintSetBytes
}

func (l *Ledger) indexOversized(removed, added *Record) {
	l.oversized = slices.DeleteFunc(l.oversized, func(record *Record) bool { return record == removed })
	if isOversized(added) {
		l.oversized = append(l.oversized, added)
	}
}

// CountOversizedRecords returns the number of this node's records that name too many scattered files to travel whole.
func (l *Ledger) CountOversizedRecords() int { return len(l.oversized) }

// omitOversized removes the records that no frame can carry, and that would end every contact.
func (l *Ledger) omitOversized(records []*Record) []*Record {
	if len(l.oversized) == 0 {
		return records
	}
	return slices.DeleteFunc(records, func(record *Record) bool { return record.SizeBytes() > MaxRecordBytes })
}
