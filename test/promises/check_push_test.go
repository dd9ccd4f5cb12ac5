package promises

// pushState is what the history says about a push.
type pushState struct {
	pushEvent
	startIndex int
}

func (p *pushState) isAddressedTo(role string) bool {
	return role == p.Role || role == roleDisk && p.Role == roleRelay
}

// inboxState is what one machine has received. It survives the loss of the machine's store.
type inboxState struct {
	enrollmentIndex int // the machine's first listing, or 0 before it
	hasReceived     map[*pushState]bool
	latest          *pushState // last seen at latestPushName
}

func newInboxState() inboxState { return inboxState{hasReceived: map[*pushState]bool{}} }

func (e pushEvent) applyTo(c *checker) {
	if e.IsConfirmed {
		c.pushes[e.SHA256].IsConfirmed = true
	} else {
		c.pushes[e.SHA256] = &pushState{e, c.index}
	}
}

func (e inboxEvent) applyTo(c *checker) {
	push, inbox := c.pushes[e.SHA256], &c.getNode(e.Node).inbox
	switch {
	case push == nil || !push.isAddressedTo(e.Role) || e.Name != push.Name && e.Name != latestPushName:
		c.checkRule(rulePushOnce, false, "%+v was not pushed", e)
	case e.Name == latestPushName:
		c.checkRule(rulePushOnce, inbox.latest == nil || inbox.latest.startIndex < push.startIndex, "%s applied %s after %+v", e.Node, push.Name, inbox.latest)
		inbox.latest = push
	default:
		c.checkRule(rulePushOnce, !inbox.hasReceived[push], "%s applied %s twice", e.Node, push.Name)
		inbox.hasReceived[push] = true
	}
}

func (c *checker) checkPushArrivals(v *verdict) {
	for _, push := range c.pushes {
		mayBeLost := c.getNode(roleBase).damageIndex > push.startIndex
		for name, node := range c.nodes {
			wasEnrolled := node.inbox.enrollmentIndex != 0 && node.inbox.enrollmentIndex < push.startIndex
			if push.IsConfirmed && wasEnrolled && push.isAddressedTo(node.listing.Role) {
				v.checkRuleUnless(mayBeLost, rulePushArrives, node.inbox.hasReceived[push], "%s did not receive %s", name, push.Name)
			}
		}
	}
}
