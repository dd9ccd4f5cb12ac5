package custody

import (
	"cmp"
	"math"
	"slices"

	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/format/wire"
)

// MaxPushFailureBytes limits [PushReport.Failure].
const MaxPushFailureBytes = 256

// Push announces files or settings that travel from the base to other nodes. Its payload is the k
// data pieces of one file, whose ID has [fleet.Authority] in the place of a station.
type Push struct {
	manifest.Header
	Recipients []PushRecipient
}

// PushRecipient is a node that can open a push.
type PushRecipient struct {
	Node fleet.NodeID
	// SealedKey is the key that opens the push's manifest, sealed to Node.
	SealedKey []byte
}

// FindRecipient returns the entry of node, or nil if the push is not for it.
func (p *Push) FindRecipient(node fleet.NodeID) *PushRecipient {
	if index := slices.IndexFunc(p.Recipients, func(r PushRecipient) bool { return r.Node == node }); index >= 0 {
		return &p.Recipients[index]
	}
	return nil
}

// Kind implements [Body].
func (*Push) Kind() Kind { return KindPush }

// IsAuthorized implements [Body].
func (p *Push) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleAuthority && p.ID.IsPush()
}

func (*Push) implies(Body) bool { return false }

func (p *Push) appendTo(b []byte) []byte {
	return wire.AppendList(manifest.AppendHeader(b, p.Header), p.Recipients, func(b []byte, r PushRecipient) []byte {
		return wire.AppendBytes(wire.AppendUint32(b, r.Node), r.SealedKey)
	})
}

func readPush(d *wire.Decoder) Body {
	return &Push{manifest.ReadHeader(d), wire.ReadList(d, func(d *wire.Decoder) PushRecipient {
		return PushRecipient{fleet.NodeID(d.ReadUint32()), d.ReadBytes()}
	})}
}

// PushSettlement lists pushes whose pieces every node deletes. The base states it of the pushes that
// all recipients have acked, and the fleet key of those that an operator has expired.
type PushSettlement struct{ Pushes IDSet }

// Kind implements [Body].
func (*PushSettlement) Kind() Kind { return KindPushSettlement }

// IsAuthorized implements [Body].
func (*PushSettlement) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role == fleet.RoleAuthority || role == fleet.RoleBase
}

func (s *PushSettlement) implies(other Body) bool {
	settlement, ok := other.(*PushSettlement)
	return ok && settlement.Pushes.Subtract(s.Pushes).IsEmpty()
}

func (s *PushSettlement) appendTo(b []byte) []byte { return AppendIDSet(b, s.Pushes) }

func readPushSettlement(d *wire.Decoder) Body { return &PushSettlement{ReadIDSet(d)} }

// PushReport is what a node says about pushes. A node that has never heard of one has no report.
type PushReport struct {
	// Missing are the pushes whose pieces the author asks its peers for.
	Missing IDSet
	// Acked are the pending pushes that the author has durably processed as a recipient.
	Acked IDSet
	PushOutcome
}

// PushOutcome is what a node has applied. Each sequence is that of a push, or 0.
type PushOutcome struct {
	// FilesSequence and ConfigSequence are the newest pushes of each kind that are in effect.
	FilesSequence, ConfigSequence uint32
	// TrialSequence is a push of settings or of a binary that the node is still trying.
	TrialSequence uint32
	// FailedSequence is the newest push that the node processed, if that failed. Every relay can
	// read Failure, so it has no path and no value of a setting.
	FailedSequence uint32
	Failure        string
}

// Kind implements [Body].
func (*PushReport) Kind() Kind { return KindPushReport }

// IsAuthorized implements [Body].
func (*PushReport) IsAuthorized(_ fleet.NodeID, role fleet.Role) bool {
	return role != fleet.RoleAuthority
}

// Subject implements [Hint].
func (*PushReport) Subject() Chunk { return Chunk{} }

func (*PushReport) isObsolete(IDSet) bool { return false }

func (r *PushReport) appendTo(b []byte) []byte {
	b = AppendIDSet(AppendIDSet(b, r.Missing), r.Acked)
	for _, sequence := range []uint32{r.FilesSequence, r.ConfigSequence, r.TrialSequence, r.FailedSequence} {
		b = wire.AppendUvarint(b, sequence)
	}
	return wire.AppendBytes(b, r.Failure)
}

func readPushReport(d *wire.Decoder) Body {
	r := &PushReport{Missing: ReadIDSet(d), Acked: ReadIDSet(d)}
	for _, sequence := range []*uint32{&r.FilesSequence, &r.ConfigSequence, &r.TrialSequence, &r.FailedSequence} {
		*sequence = uint32(d.ReadBounded(math.MaxUint32))
	}
	r.Failure = readPushFailure(d)
	return r
}

func readPushFailure(d *wire.Decoder) string {
	return string(d.ReadFixed(d.ReadBoundedCount(MaxPushFailureBytes)))
}

// GetPushReport returns a node's report, which is empty if it has none.
func (l *Ledger) GetPushReport(node fleet.NodeID) PushReport {
	if report, ok := l.GetHint(node, KindPushReport, Chunk{}).(*PushReport); ok {
		return *report
	}
	return PushReport{}
}

// ListPendingPushes returns the pushes that are not settled, oldest first.
func (l *Ledger) ListPendingPushes() (pushes []*Push) {
	for _, record := range l.listFacts(KindPush) {
		pushes = append(pushes, record.Body.(*Push))
	}
	slices.SortFunc(pushes, func(a, b *Push) int { return ComparePushIDs(a.ID, b.ID) })
	return pushes
}

// ComparePushIDs orders pushes by their sequence numbers, which a restored base can repeat.
func ComparePushIDs(a, b manifest.FileID) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), a.Compare(b))
}

// GetExpiredPushes returns the settled pushes that an operator has given up.
func (l *Ledger) GetExpiredPushes() (pushes IDSet) {
	for _, record := range l.listFacts(KindPushSettlement) {
		if record.Author == fleet.Authority {
			pushes = pushes.Union(record.Body.(*PushSettlement).Pushes)
		}
	}
	return pushes
}

// GetSettledPushes returns the pushes that have a [PushSettlement].
func (l *Ledger) GetSettledPushes() (pushes IDSet) {
	for _, record := range l.listFacts(KindPushSettlement) {
		pushes = pushes.Union(record.Body.(*PushSettlement).Pushes)
	}
	return pushes
}
