package placement

import (
	"slices"

	"courier/internal/custody"
	"courier/internal/format/manifest"
	"courier/internal/storage/history"
	"courier/internal/storage/history/export"
)

// Knowledge is what the base knows about the deliveries from one station that neither its history nor the imported rows
// describe. With only an Order, it is that of a base that was never restored.
type Knowledge struct {
	Order Order
	// Answer is the station's answer to the base's takeover, and Exports are its completely imported ones.
	Answer  custody.TakeoverAnswer
	Exports []export.Summary
	// IsExportRequired reports that an earlier base may have delivered any file, because an ack can be lost or late.
	IsExportRequired bool
	// Settled are the files with an ack or an expiry. Unexplained have an ack, and neither an entry nor a row.
	Settled, Unexplained custody.IDSet
	// Accepted are the files that the operator has confirmed since the takeover.
	Accepted custody.IDSet
	// PrecedeAcceptance are those of Accepted that the history already had when the operator first did so.
	PrecedeAcceptance custody.IDSet
	// Unchanged is [export.Chunk.Unchanged] of all chunks for the takeover.
	Unchanged custody.IDSet
}

// AwaitsImport reports whether id must wait for the rows of its station. One of release 0.4.0 has none to send, so its new files do not.
func (k *Knowledge) AwaitsImport(id manifest.FileID) bool {
	return k.IsExportRequired && len(k.Exports) == 0 && (!k.Answer.HasVersionList || !k.followsAnswer(id))
}

// mayBeNewest reports whether entry need not wait for a version that has neither an entry nor a row. The operator and an
// unchanged source end such a wait, but do not prove that there was no such version.
func (k *Knowledge) mayBeNewest(entry *history.Entry) bool {
	return k.Accepted.Contains(entry.ID) || k.Unchanged.Contains(entry.ID) || k.provesLaterVersions(entry, k.IsExportRequired)
}

// provesLaterVersions reports whether each later version of entry that an earlier base can have delivered has an entry or a row.
// Unless mayLackAcks, each such delivery has an ack.
func (k *Knowledge) provesLaterVersions(entry *history.Entry, mayLackAcks bool) bool {
	id := k.getVouchedID(entry)
	isVouched := slices.ContainsFunc(k.Exports, func(e export.Summary) bool { return e.Vouched.Contains(id) })
	return k.followsAnswer(id) || (isVouched || !mayLackAcks) && !k.precedesUnexplainedAck(id)
}

// getVouchedID returns the ID whose later versions are those of entry.
func (k *Knowledge) getVouchedID(entry *history.Entry) manifest.FileID {
	if k.Settled.Contains(entry.GetPosition()) && !entry.HasPosition() { // The station has resent the file as its newest version.
		return entry.ID
	}
	return entry.GetPosition()
}

// precedesUnexplainedAck reports whether a delivery that the station has forgotten too may follow id.
func (k *Knowledge) precedesUnexplainedAck(id manifest.FileID) bool {
	// The files of a restored store also follow the runs whose order every node has lost.
	isSinceRestore := slices.ContainsFunc(k.Exports, func(e export.Summary) bool { return e.WasRestored && e.Vouched.Contains(id) })
	for first := range k.Unexplained.Ranges() {
		if first.Epoch == id.Epoch {
			return true
		}
		if order := k.Order(id.Station, id.Epoch, first.Epoch); order < 0 || order == 0 && !isSinceRestore {
			return true
		}
	}
	return false
}

// followsAnswer reports whether id follows every version that the station had offered when it heard of the takeover.
func (k *Knowledge) followsAnswer(id manifest.FileID) bool {
	return slices.ContainsFunc(k.Answer.FirstNewIDs, func(first manifest.FileID) bool { return id == first || k.Order.compareIDs(id, first) > 0 })
}

// knowsAllVersions reports whether the station has lost no version that an earlier base can have delivered.
func (k *Knowledge) knowsAllVersions() bool {
	return k.Unexplained.IsEmpty() && slices.ContainsFunc(k.Exports, func(e export.Summary) bool { return !e.WasRestored })
}
