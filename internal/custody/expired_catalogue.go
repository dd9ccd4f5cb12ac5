package custody

import (
	"slices"

	"courier/internal/fleet"
)

// maxExpiredRecordCount limits author.expiredCatalogue, as does maxFormerCatalogueBytes.
const maxExpiredRecordCount = 1000

// retainExpiredCatalogue makes the base keep record if it is an obsolete [Catalogue] with an expired file.
// A station that has lost its store cannot name that file in its [Exceptions].
func (l *Ledger) retainExpiredCatalogue(a *author, record *Record) {
	added, isCatalogue := record.Body.(*Catalogue)
	if !isCatalogue || !l.self.hasRole(fleet.RoleBase) || !added.isObsolete(l.settled.IDSet) {
		return
	}
	unnamed, sizeBytes := added.Files.SelectFiles().Subtract(l.delivered.IDSet), record.SizeBytes()
	for _, retained := range a.expiredCatalogue {
		if body := retained.Body.(*Catalogue); body.First == added.First {
			unnamed = unnamed.Subtract(body.Files)
		}
		sizeBytes += retained.SizeBytes()
	}
	if unnamed.IsEmpty() {
		return
	}
	a.expiredCatalogue = append(a.expiredCatalogue, record)
	for len(a.expiredCatalogue) > maxExpiredRecordCount || sizeBytes > maxFormerCatalogueBytes {
		sizeBytes -= a.expiredCatalogue[0].SizeBytes()
		a.expiredCatalogue = slices.Delete(a.expiredCatalogue, 0, 1)
	}
}

// ListExpiredCatalogues returns the base's obsolete catalogue records that name an expired file. A ledger retains them
// again if it merges them after [Ledger.Records].
func (l *Ledger) ListExpiredCatalogues() (records []*Record) {
	for _, a := range l.authors {
		records = append(records, a.expiredCatalogue...)
	}
	return records
}
