package contact

import "courier/internal/format/piece"

// SetSource must precede Run.
func (c *Contact) SetSource(source piece.Source) { c.sender.source = source }
