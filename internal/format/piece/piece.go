// Package piece defines the unit that relays carry: its identity, the encryption of its blocks, its
// signature, and the interfaces through which a contact moves it between stores.
package piece

import (
	"fmt"

	"courier/internal/format/manifest"
)

// ID identifies a piece. Every copy of a piece has the same bytes.
type ID struct {
	File  manifest.FileID
	Index uint8
}

func (id ID) String() string { return fmt.Sprintf("%s.%d", id.File, id.Index) }

// Range is the part of a piece from FirstStripe to its end.
type Range struct {
	Index       uint8
	FirstStripe int
}

// Validate returns an error unless the range starts at a stripe of the file of header.
func (r Range) Validate(header manifest.Header) error {
	if r.FirstStripe < 0 || r.FirstStripe >= header.StripeCount() {
		return fmt.Errorf("piece %s: first stripe %d is outside its %d stripes", ID{header.ID, r.Index}, r.FirstStripe, header.StripeCount())
	}
	return nil
}

// CollectIndexes returns the indexes of ranges.
func CollectIndexes(ranges []Range) (indexes IndexSet) {
	for _, r := range ranges {
		indexes.Add(r.Index)
	}
	return indexes
}

// Prefix is the start of a piece whose transfer was cut. StripeCount is at least 1 and less than
// the file's stripe count.
type Prefix struct {
	ID
	StripeCount int
}
