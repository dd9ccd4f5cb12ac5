package rules

import "slices"

// TermEvent says that a member of a base group has started the base. Staged pieces are only on the member that has
// received them, so the rules forget those that the base has listed. They still require the relays to keep theirs.
type TermEvent struct{}

func (TermEvent) applyTo(c *checker) {
	lines := c.getNode(RoleBase).lines
	for id, line := range lines {
		line.PieceIndexes = nil
		lines[id] = line
	}
	isAckUnlisted := func(member *idState) bool { return member.baseAckIndex == 0 }
	for _, id := range c.ids {
		if id.hasLoggedMembers && len(id.listUnsettledMembers(c.index)) == 0 && slices.ContainsFunc(id.members, isAckUnlisted) {
			id.mayLackOwnAck = true
		}
	}
}
