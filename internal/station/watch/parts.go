package watch

import (
	"cmp"
	"io/fs"
	"slices"
)

// A directory with over limits.maxPartLength entries is scanned and indexed in parts, each of which is a range of names.
// A part is halved when it outgrows that limit, and joins its predecessor when it has no entry.

// A directoryPart starts at firstName, which is empty for the first part.
type directoryPart struct {
	directory directoryKey
	firstName string
}

// collectPartNames returns, by directory and in order, the first names of the later parts that the index or the previous
// scan knows.
func (s *scan) collectPartNames() map[directoryKey][]string {
	names := map[directoryKey][]string{}
	for _, part := range s.index.parts {
		names[part.directory] = append(names[part.directory], part.firstName)
	}
	for _, part := range s.overflow.parts {
		names[part.directory] = append(names[part.directory], part.firstName)
	}
	for key := range names {
		slices.Sort(names[key])
		names[key] = slices.Compact(names[key])
	}
	return names
}

// A partScanner divides the entries of one directory among its parts.
type partScanner struct {
	*scan
	directory directory
	reader    *directoryReader
	// laterNames has the first names of the parts after the current one, which has a listing and entries so far.
	laterNames []string
	listing    *listing
	entries    []fs.DirEntry
}

func (s *scan) newPartScanner(d directory, reader *directoryReader) *partScanner {
	first := s.openListing(d, "", nil)
	return &partScanner{scan: s, directory: d, reader: reader, laterNames: s.partNames[first.part.directory], listing: first}
}

// addEntry takes the entries in the order of their names. Unless it fails, the caller must end the last listing.
func (p *partScanner) addEntry(entry fs.DirEntry) error {
	if len(p.laterNames) > 0 && entry.Name() >= p.laterNames[0] {
		passedCount, isFirstName := slices.BinarySearch(p.laterNames, entry.Name())
		if isFirstName {
			passedCount++
		}
		if err := p.scanPart(len(p.entries)); err != nil {
			return err
		}
		p.listing, p.laterNames = p.openListing(p.directory, p.laterNames[passedCount-1], nil), p.laterNames[passedCount:]
	}
	if p.entries = append(p.entries, entry); len(p.entries) > p.overflow.maxPartLength {
		secondHalf := p.openListing(p.directory, p.entries[len(p.entries)/2].Name(), p.listing)
		if err := p.scanPart(len(p.entries) / 2); err != nil {
			p.endListing(secondHalf)
			return err
		}
		p.listing = secondHalf
	}
	return nil
}

// scanPart scans the first entryCount entries as all that the current listing has, and ends it.
func (p *partScanner) scanPart(entryCount int) error {
	defer p.endListing(p.listing)
	d := p.directory
	d.listing, d.sidecarOwners = p.listing, p.reader.sidecarOwners
	for batch := range slices.Chunk(p.entries[:entryCount], statBatchLength) {
		if err := cmp.Or(p.scanBatch(d, batch), p.ctx.Err()); err != nil {
			return err
		}
	}
	p.entries = slices.Delete(p.entries, 0, entryCount)
	p.listing.isComplete = p.reader.err == nil
	return nil
}
