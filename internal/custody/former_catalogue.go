package custody

import (
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// maxFormerCatalogueBytes limits author.formerCatalogue, to about 170,000 files.
const maxFormerCatalogueBytes = 4 << 20

// retainCatalogue keeps the catalogue of a before a newer incarnation replaces it, because that one may have lost its store.
func (l *Ledger) retainCatalogue(a *author) {
	sizeBytes := 0
	for _, record := range l.listFormerCatalogue(a) {
		sizeBytes += record.SizeBytes()
	}
	for _, f := range a.feeds {
		for record := range f.iterateRecords {
			if record.Body.Kind() == KindCatalogue && sizeBytes+record.SizeBytes() <= maxFormerCatalogueBytes {
				a.formerCatalogue, sizeBytes = append(a.formerCatalogue, record), sizeBytes+record.SizeBytes()
			}
		}
	}
}

// listFormerCatalogue returns a.formerCatalogue, after removing the records that are settled or published again.
func (l *Ledger) listFormerCatalogue(a *author) []*Record {
	a.formerCatalogue = slices.DeleteFunc(a.formerCatalogue, func(record *Record) bool {
		l.retainExpiredCatalogue(a, record)
		former := record.Body.(*Catalogue)
		current, exists := l.GetHint(a.id, KindCatalogue, former.Subject()).(*Catalogue)
		return former.isObsolete(l.settled.IDSet) || exists && current.getLastID().Compare(former.getLastID()) >= 0
	})
	return a.formerCatalogue
}

// listForgottenCatalogue returns the former catalogue records of the files that peer accepted before its store was restored
// or replaced, each once in a contact. The hint about the latest restore may arrive during that contact.
func (l *Ledger) listForgottenCatalogue(peer *Summary) (records []*Record) {
	runs := l.GetHint(peer.node, KindRestoredRuns, Chunk{})
	if runs == nil || runs == peer.forgotten.answeredRuns {
		return nil
	}
	peer.forgotten.answeredRuns = runs
	for _, record := range l.listFormerCatalogue(l.authorByID[peer.node]) {
		if _, isLost := l.FindRestoreAfter(peer.node, record.Body.(*Catalogue).First.Epoch); isLost && !peer.forgotten.isReturned[record] {
			records = append(records, record)
		}
	}
	peer.forgotten.markReturned(records)
	return records
}

// ListFormerCatalogues returns the catalogue records that [Ledger.Records] omits. A ledger retains them again if
// it merges them before those.
func (l *Ledger) ListFormerCatalogues() (records []*Record) {
	for _, a := range l.authors {
		records = append(records, l.listFormerCatalogue(a)...)
	}
	return records
}

// listLostStoreFiles returns the unsettled files in the former catalogue records that station published before its restore.
func (l *Ledger) listLostStoreFiles(station fleet.NodeID) IDSet {
	var ids []manifest.FileID
	if l.GetHint(station, KindRestoredRuns, Chunk{}) != nil {
		for _, record := range l.listFormerCatalogue(l.authorByID[station]) {
			if _, isLost := l.FindRestoreAfter(station, record.Version.Epoch); isLost {
				ids = slices.AppendSeq(ids, record.Body.(*Catalogue).Files.All())
			}
		}
	}
	return NewIDSet(slices.DeleteFunc(ids, l.settled.Contains)...)
}
