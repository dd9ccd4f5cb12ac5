package group

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"courier/internal/format/wire"
)

// Message goes from one member to another.
type Message struct {
	From, To MemberID
	Body     []byte
	// IsHeartbeat marks an outgoing heartbeat or its answer. A host that waits for its disk repeats the latest ones.
	IsHeartbeat bool
}

// The first byte of a body is its type.
const (
	typeRaft byte = iota + 1
	typeProbe
	typeAnswer
	typeContentRequest
	typeContentConfirmation
	typeReport
)

func (r *Replica) sendBody(to MemberID, body []byte) {
	r.output.Messages = append(r.output.Messages, Message{From: r.options.ID, To: to, Body: body})
}

func (r *Replica) sendRaftMessage(message *raftpb.Message) error {
	body, err := proto.MarshalOptions{}.MarshalAppend([]byte{typeRaft}, message)
	if err != nil {
		return fmt.Errorf("encode a %s: %w", message.GetType(), err)
	}
	isHeartbeat := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp
	r.output.Messages = append(r.output.Messages, Message{r.options.ID, MemberID(message.GetTo()), body, isHeartbeat})
	return nil
}

// Step handles a message. It skips one of an unknown type, which a later release may send. An error
// that wraps [wire.ErrMalformed] concerns only the message. After any other, the host must discard r.
func (r *Replica) Step(message Message) error {
	d, from := wire.NewDecoder(message.Body), message.From
	var handle func()
	var err error
	switch d.ReadUint8() {
	case typeRaft:
		decoded := &raftpb.Message{}
		if err := proto.Unmarshal(d.ReadRest(), decoded); err != nil || MemberID(decoded.GetFrom()) != from || MemberID(decoded.GetTo()) != r.options.ID {
			d.Failf("invalid Raft message from %d to %d: %v", decoded.GetFrom(), decoded.GetTo(), err)
		}
		handle = func() { err = r.stepRaft(decoded) }
	case typeProbe:
		nonce := d.ReadUint64()
		handle = func() { r.answerProbe(from, nonce) }
	case typeAnswer:
		nonce, a := d.ReadUint64(), readAnswer(d)
		handle = func() { r.handleAnswer(from, nonce, a) }
	case typeContentRequest:
		request := ContentRequest{From: from, Term: d.ReadUvarint(), Number: d.ReadUvarint(), Description: d.ReadRest()}
		handle = func() { r.handleContentRequest(request) }
	case typeContentConfirmation:
		term, number := d.ReadUvarint(), d.ReadUvarint()
		handle = func() { r.handleContentConfirmation(from, term, number) }
	case typeReport:
		received := report{completeIndex: d.ReadUvarint(), canVote: d.ReadBool(), tickCount: r.tickCount}
		handle = func() { r.reports[from] = received }
	default:
		return d.Err()
	}
	if err := d.Finish(); err != nil {
		return fmt.Errorf("message of member %d: %w", from, err)
	}
	r.rejoin.addPeer(from)
	handle()
	return err
}
