package rules

// ChainEvent follows an [AuditEvent] of a fleet in which the version ID needs every part. No listing
// says which parts a version needs, so only a scripted trial knows that.
type ChainEvent struct{ Station, ID string }

func (e ChainEvent) applyTo(c *checker) {
	station := c.getNode(e.Station)
	version := station.lines[e.ID]
	for name, node := range c.nodes {
		if version.State == StateExpired {
			c.checkRule(ruleChain, len(node.listing.Parts) == 0 && node.listing.UsedBytes == 0,
				"%s is expired, but %s uses %d bytes and lists the parts %v", e.ID, name, node.listing.UsedBytes, node.listing.Parts)
		}
		for _, part := range node.listing.Parts {
			if node.lines[e.ID].IsExpedited {
				c.checkRule(ruleChain, part.IsExpedited, "%s expedites %s, but not its part %s", name, e.ID, part.ID)
			}
		}
	}
}
