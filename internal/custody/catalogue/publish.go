package catalogue

import (
	"crypto/hpke"

	"courier/internal/custody"
	"courier/internal/format/manifest"
)

// RangeSize is the number of consecutive file IDs that one record covers.
const RangeSize = custody.CatalogueRangeSize

// LocateRange returns the first ID of the range of id.
func LocateRange(id manifest.FileID) manifest.FileID {
	id.Sequence -= id.Sequence % RangeSize
	return id
}

// IsPublished reports whether the catalogue in ledger lists id.
func IsPublished(ledger *custody.Ledger, id manifest.FileID) bool {
	record, exists := ledger.GetHint(id.Station, custody.KindCatalogue, custody.Chunk(LocateRange(id))).(*custody.Catalogue)
	return exists && record.Files.Contains(id)
}

// SealRange returns the record of one range. entries are its pending files, of which there is at least one.
func SealRange(entries []Entry, baseKey hpke.PublicKey) (*custody.Catalogue, error) {
	ids := make([]manifest.FileID, len(entries))
	for i, entry := range entries {
		ids[i] = entry.ID
	}
	sealed, err := sealEntries(ids[0].Station, entries, baseKey)
	return &custody.Catalogue{First: LocateRange(ids[0]), Files: custody.NewIDSet(ids...), Sealed: sealed}, err
}
