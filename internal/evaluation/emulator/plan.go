package emulator

import "courier/internal/evaluation/scenario"

// silenceSeconds is the scenario time that a daemon takes to notice a cut link.
const silenceSeconds = 10.0

// session is a maximal interval in which one node has a link, or has not yet noticed its cut.
// The node's own goroutine closes ready to lend the node to the contact group, which closes released to
// return it.
type session struct {
	nodeIndex                int
	startSeconds, endSeconds float64
	contactGroup             *contactGroupPlan
	ready, released          chan struct{}

	parent *session // union-find link to a session of the same contact group
}

// contactGroupPlan is a set of sessions that contacts connect. Both lists are sorted by start.
type contactGroupPlan struct {
	sessions []*session
	contacts []scenario.Contact
}

// planSessions groups the contacts into contact groups and returns each node's sessions in order.
func planSessions(s *scenario.Scenario) [][]*session { return planSessionsWithSlack(s, 0) }

// planSessionsWithSlack is [planSessions] for contacts that may end up to slackSeconds late.
func planSessionsWithSlack(s *scenario.Scenario, slackSeconds float64) [][]*session {
	sessionsByNode := make([][]*session, len(s.Nodes))
	var sessions []*session
	coverContact := func(nodeIndex int, contact scenario.Contact) *session {
		own := sessionsByNode[nodeIndex]
		if len(own) == 0 || own[len(own)-1].endSeconds < contact.StartSeconds {
			created := &session{
				nodeIndex: nodeIndex, startSeconds: contact.StartSeconds,
				ready: make(chan struct{}), released: make(chan struct{}),
			}
			created.parent = created
			own, sessions = append(own, created), append(sessions, created)
			sessionsByNode[nodeIndex] = own
		}
		last := own[len(own)-1]
		last.endSeconds = max(last.endSeconds, contact.EndSeconds+slackSeconds+silenceSeconds)
		return last
	}

	contactSessions := make([]*session, len(s.Contacts))
	for index, contact := range s.Contacts {
		a, b := coverContact(contact.NodeA, contact), coverContact(contact.NodeB, contact)
		b.findRoot().parent = a.findRoot()
		contactSessions[index] = a
	}
	for _, member := range sessions {
		root := member.findRoot()
		if root.contactGroup == nil {
			root.contactGroup = &contactGroupPlan{}
		}
		member.contactGroup = root.contactGroup
		member.contactGroup.sessions = append(member.contactGroup.sessions, member)
	}
	for index, contact := range s.Contacts {
		contactGroup := contactSessions[index].contactGroup
		contactGroup.contacts = append(contactGroup.contacts, contact)
	}
	return sessionsByNode
}

func (s *session) findRoot() *session {
	for s.parent != s {
		s.parent = s.parent.parent
		s = s.parent
	}
	return s
}
