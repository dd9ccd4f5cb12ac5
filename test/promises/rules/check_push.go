package rules

import (
	"cmp"
	"slices"
	"strings"
)

// pushDirectories each have a copy of the base's pushes.
var pushDirectories = [...]string{"/store/push/", "/store/push-mirror/"}

// pushState is what the history says about a push.
type pushState struct {
	PushEvent
	startIndex, confirmationIndex int
}

func (p *pushState) isAddressedTo(role string) bool {
	return role == p.Role || role == RoleDisk && p.Role == RoleRelay
}

// inboxState is what one machine has received. It survives the loss of the machine's store.
type inboxState struct {
	enrollmentIndex int // the machine's first listing, or 0 before it
	receiptIndexes  map[*pushState]int
	latest          *pushState // last seen at LatestPushName, at the event latestIndex
	latestIndex     int
	setting         int64
	readback        *ReadbackEvent // the latest
}

func newInboxState() inboxState { return inboxState{receiptIndexes: map[*pushState]int{}} }

func (e PushEvent) applyTo(c *checker) {
	if e.IsConfirmed {
		c.pushes[e.SHA256].confirmationIndex = c.index
	} else {
		c.pushes[e.SHA256] = &pushState{PushEvent: e, startIndex: c.index}
	}
}

// A restore of the node directory also takes back the inbox, so the node may then apply a push again.
func (e InboxEvent) applyTo(c *checker) {
	push, node := c.pushes[e.SHA256], c.getNode(e.Node)
	inbox := &node.inbox
	switch {
	case push == nil || !push.isAddressedTo(e.Role) || e.Name != push.Name && e.Name != LatestPushName:
		c.checkRule(rulePushOnce, false, "%+v was not pushed", e)
	case e.Name == LatestPushName:
		c.checkRule(rulePushOnce, inbox.latestIndex <= node.restoreIndex || inbox.latest.startIndex < push.startIndex,
			"%s applied %s after %+v", e.Node, push.Name, inbox.latest)
		inbox.latest, inbox.latestIndex = push, c.index
	default:
		c.checkRule(rulePushOnce, inbox.receiptIndexes[push] <= node.restoreIndex, "%s applied %s twice", e.Node, push.Name)
		inbox.receiptIndexes[push] = c.index
	}
}

func (e SettingEvent) applyTo(c *checker) { c.getNode(e.Node).inbox.setting = e.Setting }

func (c *checker) recordPushDamage(node *nodeState, flippedPaths []string) {
	for index, directory := range pushDirectories {
		if slices.ContainsFunc(flippedPaths, func(path string) bool { return strings.Contains(path, directory) }) {
			node.pushFlipIndexes[index] = c.index
		}
	}
}

func (c *checker) findPushExemption(push *pushState, recipient *nodeState) Exemption {
	base := c.getNode(RoleBase)
	// Only the base keeps a second stage until the first has succeeded, and a push after its recipients have acked it.
	needsBase := push.IsStaged || recipient.restoreIndex > push.startIndex
	return cmp.Or(
		exemptionLostPush.grantIf(needsBase && base.countLosses(push.startIndex, push.confirmationIndex) > 0),
		exemptionLostPush.grantIf(c.canHaveLostCommand(push.startIndex, push.confirmationIndex, true)),
		exemptionDamagedPush.grantIf(slices.Min(base.pushFlipIndexes[:]) > push.startIndex),
	)
}

// isSettingCurrent reports whether node has the setting of push or of a later one. After a restore of the fleet
// directory, a later push can have a lower value.
func (c *checker) isSettingCurrent(node *nodeState, push *pushState) bool {
	for _, other := range c.pushes {
		if other.Setting != 0 && other.Setting == node.inbox.setting && other.startIndex >= push.startIndex && other.isAddressedTo(node.listing.Role) {
			return true
		}
	}
	return false
}

func (c *checker) checkPushArrivals(v *Verdict) {
	for _, push := range c.pushes {
		for name, node := range c.nodes {
			inbox, exemption := node.inbox, c.findPushExemption(push, node)
			wasEnrolled := inbox.enrollmentIndex < push.startIndex
			switch {
			case push.confirmationIndex == 0 || inbox.enrollmentIndex == 0 || !push.isAddressedTo(node.listing.Role):
			case !wasEnrolled && push.Setting != 0: // Only a second stage depends on the base.
				v.checkRuleUnless(exemption.grantIf(push.IsStaged), ruleConvergence, c.isSettingCurrent(node, push), "%s has the setting %d, expected %d", name, inbox.setting, push.Setting)
			case !wasEnrolled:
			case push.Setting != 0:
				v.checkRuleUnless(exemption, rulePushNewest, c.isSettingCurrent(node, push), "%s has the setting %d, expected %d", name, inbox.setting, push.Setting)
			default:
				isReceived := inbox.receiptIndexes[push] != 0
				v.checkRuleUnless(exemption, rulePushArrives, isReceived, "%s did not receive %s", name, push.Name)
				if isReceived && inbox.latest != nil {
					v.checkRuleUnless(exemption.grantIf(node.restoreIndex != 0), rulePushNewest, inbox.latest.startIndex >= push.startIndex,
						"%s ends with %s, although it has applied %s", name, inbox.latest.Name, push.Name)
				}
			}
		}
	}
}

func (e ReadbackEvent) applyTo(c *checker) { c.getNode(e.Node).inbox.readback = &e }

func (c *checker) checkReadbacks(v *Verdict) {
	for _, node := range c.nodes {
		if e := node.inbox.readback; e != nil {
			v.checkRule(ruleReadback, e.ShownVersion == e.ActualVersion && e.HasActualSettings, "the base shows %+v", *e)
		}
	}
}
