package custody

import (
	"iter"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// CatalogueRangeSize is the number of consecutive file IDs that one [Catalogue] covers. A record is sent again
// whenever its range gains a file, which outweighs the better compression of larger ranges.
const CatalogueRangeSize = 64

// Catalogue tells the base the names of pending files ahead of their data.
type Catalogue struct {
	// First is the first ID of the range that the record covers.
	First manifest.FileID
	// Files are the files of the range that were pending when it was published.
	Files IDSet
	// Sealed describes Files. Package catalogue opens it with the base's key.
	Sealed []byte
}

// Kind implements [Body].
func (*Catalogue) Kind() Kind { return KindCatalogue }

// IsAuthorized implements [Body].
func (c *Catalogue) IsAuthorized(author fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation && author == c.First.Station
}

// Subject implements [Hint].
func (c *Catalogue) Subject() Chunk { return Chunk(c.First) }

func (c *Catalogue) isObsolete(settled IDSet) bool {
	return settled.ContainsAll(c.Files)
}

// getLastID orders the versions of a range, since files only join it at the end.
func (c *Catalogue) getLastID() (last manifest.FileID) {
	for id := range c.Files.All() {
		last = id
	}
	return last
}

func (c *Catalogue) appendTo(b []byte) []byte {
	return wire.AppendBytes(AppendIDSet(manifest.AppendFileID(b, c.First), c.Files), c.Sealed)
}

func readCatalogue(d *wire.Decoder) Body {
	c := &Catalogue{manifest.ReadFileID(d), ReadIDSet(d), d.ReadBytes()}
	if count := c.Files.Len(); count > ChunkSize || count != c.Files.SelectStation(c.First.Station).Len() {
		d.Failf("catalogue lists %d files, expected at most %d, all of station %s", count, ChunkSize, c.First.Station)
	}
	return c
}

// Exceptions tells the base about files that are not on their way, such as refused or expired ones.
type Exceptions struct {
	Station fleet.NodeID
	// Sealed has the encoding of Catalogue.Sealed.
	Sealed []byte
}

// Kind implements [Body].
func (*Exceptions) Kind() Kind { return KindExceptions }

// IsAuthorized implements [Body].
func (e *Exceptions) IsAuthorized(author fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleStation && author == e.Station
}

// Subject implements [Hint].
func (e *Exceptions) Subject() Chunk { return Chunk{Station: e.Station} }

func (*Exceptions) isObsolete(IDSet) bool { return false }

func (e *Exceptions) appendTo(b []byte) []byte {
	return wire.AppendBytes(wire.AppendUint32(b, e.Station), e.Sealed)
}

func readExceptions(d *wire.Decoder) Body {
	return &Exceptions{fleet.NodeID(d.ReadUint32()), d.ReadBytes()}
}

// ListCatalogueRecords returns every station's [Catalogue] and [Exceptions] records.
func (l *Ledger) ListCatalogueRecords() []*Record {
	var records []*Record
	for _, a := range l.authors {
		for _, f := range a.feeds {
			if f.station != a.id {
				continue
			}
			for record := range f.iterateRecords {
				if kind := record.Body.Kind(); kind == KindCatalogue || kind == KindExceptions {
					records = append(records, record)
				}
			}
		}
	}
	return records
}

// IterateMentionedFiles iterates over the unsettled files of a station that its catalogue or the
// base's hints list, with repetitions and in no particular order. It ignores relays, which could
// invent files. The iterator is a snapshot, which may be used concurrently with the ledger.
func (l *Ledger) IterateMentionedFiles(station fleet.NodeID) iter.Seq[manifest.FileID] {
	records, settled := l.ListCatalogueRecords(), l.Settled()
	staged := findBaseRequest[StagedFiles](l, station).Files.SelectStation(station).Subtract(settled)
	for node, profile := range l.Profiles() {
		if f := l.authorByID[node].findFeed(station); profile.Role == fleet.RoleBase && f != nil {
			records = slices.AppendSeq(records, f.iterateRecords)
		}
	}
	return func(yield func(manifest.FileID) bool) {
		for id := range staged.All() {
			if !yield(id) {
				return
			}
		}
		var ids []manifest.FileID
		for _, record := range records {
			switch ids = ids[:0]; body := record.Body.(type) {
			case *Catalogue:
				ids = slices.AppendSeq(ids, body.Files.SelectStation(station).All())
			case *Holdings:
				for holding := range body.All() {
					ids = append(ids, body.Chunk.FileID(holding.Offset))
				}
			}
			for _, id := range ids {
				if !settled.Contains(id) && !yield(id) {
					return
				}
			}
		}
	}
}

// HasCatalogueFeed reports whether the peer has, or has been sent, a hint of station about its files. Every
// node gets the station's other hints.
func (s *Summary) HasCatalogueFeed(station fleet.NodeID) bool {
	return s.findCursor(station, station) != nil
}

// GetCatalogueVersion returns the newest version in that feed. It requires [Summary.HasCatalogueFeed].
func (s *Summary) GetCatalogueVersion(station fleet.NodeID) Version {
	return Version{s.authors[station].incarnation, s.findCursor(station, station).counter}
}
