package scheduler

import (
	"courier/internal/fleet"
	"courier/internal/format/manifest"
)

// EndSaturated ends the contact as if a transfer had been cut.
func (c *Contact) EndSaturated(now fleet.Time, linkBytes int64) {
	c.offered[manifest.FileID{}] = Transfer{}
	c.End(now, linkBytes)
}
