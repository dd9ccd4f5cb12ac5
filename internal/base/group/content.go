package group

import (
	"errors"
	"fmt"
	"slices"

	"courier/internal/format/wire"
)

const (
	// MaxCommandBytes limits a command, and the description of its content.
	MaxCommandBytes = 8 << 20
	// maxUncommittedBytes limits the commands that wait for their content, and those that wait in the log.
	maxUncommittedBytes = 64 << 20
)

// ContentRequest asks the host to fetch and fsync the content of a command that is not yet in the log, and then to
// call [Replica.ConfirmContent]. It is repeated until then, or until the command no longer waits. The host keeps the
// content until the command arrives, or until [Status.AppliedTerm] exceeds Term, after which it never will.
type ContentRequest struct {
	From         MemberID
	Term, Number uint64
	Description  []byte
}

// A proposal is a command whose content is not yet on a majority.
type proposal struct {
	number               uint64
	command, description []byte
	holders              []MemberID
	isOrdered            bool
}

// Propose queues a command, which must not be empty. contentDescription is empty if the command has no content, and
// otherwise the host has fsynced that content. Commands with content may overtake each other. A command is committed
// in the current term or never: it is lost if [Status.AppliedTerm] grows before it is in [Output.Commands].
func (r *Replica) Propose(command, contentDescription []byte) error {
	return r.queueProposal(command, contentDescription, false)
}

// ProposeInOrder is [Replica.Propose] for a command that overtakes no earlier one of this method.
func (r *Replica) ProposeInOrder(command, contentDescription []byte) error {
	return r.queueProposal(command, contentDescription, true)
}

func (r *Replica) queueProposal(command, contentDescription []byte, isOrdered bool) error {
	if len(command) == 0 || max(len(command), len(contentDescription)) > MaxCommandBytes {
		return fmt.Errorf("propose a command of %d bytes with a description of %d: expected 1 to %d bytes", len(command), len(contentDescription), MaxCommandBytes)
	} else if !r.isLeading() {
		return ErrNotLeader
	}
	var queuedBytes int
	for _, p := range r.proposals {
		queuedBytes += len(p.command) + len(p.description)
	}
	if queuedBytes >= maxUncommittedBytes {
		return fmt.Errorf("%w: %d bytes of commands are waiting", ErrBusy, queuedBytes)
	}
	r.proposalCount++
	p := &proposal{r.proposalCount, command, contentDescription, []MemberID{r.options.ID}, isOrdered}
	r.proposals = append(r.proposals, p)
	r.requestContent(p)
	return nil
}

// ErrNotLeader reports a request that only the leader can serve.
var ErrNotLeader = errors.New("this member is not the leader of the base group")

func (r *Replica) requestContent(p *proposal) {
	for _, member := range r.applied.Members {
		if len(p.description) > 0 && !slices.Contains(p.holders, member.ID) {
			r.sendBody(member.ID, append(appendProposalID(typeContentRequest, r.leadingTerm, p.number), p.description...))
		}
	}
}

func appendProposalID(messageType byte, term, number uint64) []byte {
	return wire.AppendUvarint(wire.AppendUvarint([]byte{messageType}, term), number)
}

func (r *Replica) handleContentRequest(request ContentRequest) {
	if request.Term >= r.log.Term {
		r.output.ContentRequests = append(r.output.ContentRequests, request)
	}
}

// ConfirmContent reports that the host has fsynced the content of request.
func (r *Replica) ConfirmContent(request ContentRequest) {
	r.sendBody(request.From, appendProposalID(typeContentConfirmation, request.Term, request.Number))
}

func (r *Replica) handleContentConfirmation(from MemberID, term, number uint64) {
	for _, p := range r.proposals {
		if term == r.leadingTerm && p.number == number && !slices.Contains(p.holders, from) {
			p.holders = append(p.holders, from)
		}
	}
}

// forgetHolder discards the confirmations of a member that has restarted, and may have lost its disk.
func (r *Replica) forgetHolder(id MemberID) {
	for _, p := range r.proposals {
		p.holders = slices.DeleteFunc(p.holders, func(holder MemberID) bool { return holder == id })
	}
}

// appendProposals moves to the log each command whose content is on a majority of the voters that will commit it.
func (r *Replica) appendProposals() {
	if !r.isLeading() || r.isChangingMembers {
		return
	}
	voters, isRefused, isOrderBlocked := r.applied.Members.ListVoters(), false, false
	r.proposals = slices.DeleteFunc(r.proposals, func(p *proposal) bool {
		lacksContent := len(p.description) > 0 && !isMajority(voters, func(id MemberID) bool { return slices.Contains(p.holders, id) })
		if isOrderBlocked = isOrderBlocked || p.isOrdered && lacksContent; isRefused || lacksContent || p.isOrdered && isOrderBlocked {
			return false
		}
		isRefused = r.node.Propose(p.command) != nil // The log is full, or the leader is handing over.
		return !isRefused
	})
}
