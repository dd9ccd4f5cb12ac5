package push

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"courier/internal/api"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/push/bundle"
)

// The base keeps the pieces of its newest settled pushes, up to maxRetainedBytes and one
// retainedShareDivisor-th of its disk.
const (
	maxRetainedBytes     = bundle.MaxPayloadBytes
	retainedShareDivisor = 32
)

// sentPush is an entry of the base's history, from which it shows results and replays settled pushes. It is
// immutable.
type sentPush struct {
	push *custody.Push
	// generations has the generation of each recipient's key, or 0 if the base did not know it.
	generations []uint64
	// stage is set while the base holds the push back.
	stage *api.SecondStage
	// announcement is the signed record, from its publication until the settlement.
	announcement []byte
	label        string // see [api.Push.Label]
	isAcked      bool   // settled by its recipients, and not expired
}

type encodedSentPush struct {
	Record       []byte           `json:"record"`
	Generations  []uint64         `json:"generations"`
	Stage        *api.SecondStage `json:"stage,omitempty"`
	Announcement []byte           `json:"announcement,omitempty"`
	Label        string           `json:"label,omitempty"`
	IsAcked      bool             `json:"is_acked,omitempty"`
}

func (p *sentPush) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedSentPush{custody.NewFact(fleet.Authority, p.push, nil).Encode(), p.generations, p.stage, p.announcement, p.label, p.isAcked})
}

func (p *sentPush) UnmarshalJSON(data []byte) error {
	var encoded encodedSentPush
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	record, err := custody.DecodeRecord(encoded.Record)
	if err != nil {
		return err
	}
	push, isPush := record.Body.(*custody.Push)
	if !isPush || len(push.Recipients) != len(encoded.Generations) {
		return fmt.Errorf("record of kind %d is not a push with %d recipients", record.Body.Kind(), len(encoded.Generations))
	}
	*p = sentPush{push, encoded.Generations, encoded.Stage, encoded.Announcement, encoded.Label, encoded.IsAcked}
	return nil
}

// extendHistory adds the pending pushes to s.history. It requires the node's mutex, like the other methods
// in this file except labelPush, restoreAnnouncements and saveHistory.
func (s *Service) extendHistory(ledger *custody.Ledger, pending []*custody.Push) {
	history := slices.Clone(s.history)
	for _, push := range pending {
		index, isListed := slices.BinarySearchFunc(history, push.ID, func(sent *sentPush, id manifest.FileID) int {
			return custody.ComparePushIDs(sent.push.ID, id)
		})
		if !isListed {
			sent := &sentPush{push: push, announcement: findAnnouncement(ledger, push.ID)}
			for _, recipient := range push.Recipients {
				sent.generations = append(sent.generations, cmp.Or(s.preparedGenerations[recipient.Node], s.getKeyGeneration(recipient.Node)))
			}
			history = slices.Insert(history, index, sent)
		}
	}
	s.history = history[max(len(history)-custody.MaxPushResultCount, 0):]
}

// findAnnouncement returns the signed record of push id, or nil unless that push is pending.
func findAnnouncement(ledger *custody.Ledger, id manifest.FileID) []byte {
	for record := range ledger.Records() {
		if push, isPush := record.Body.(*custody.Push); isPush && push.ID == id {
			return record.Encode()
		}
	}
	return nil
}

// restoreAnnouncements publishes each complete push again that the ledger has lost, through a restore of the
// store or damage to its gossip. It is possible that no relay has its record yet.
func (s *Service) restoreAnnouncements() {
	var lost []*sentPush
	forgetAnnouncement := func(sent *sentPush) { sent.announcement = nil }
	s.core.Node.WithState(func(state *node.State) {
		settled, expired, pending := state.Ledger.GetSettledPushes(), state.Ledger.GetExpiredPushes(), state.Ledger.ListPendingPushes()
		for _, sent := range s.history {
			isSent := func(push *custody.Push) bool { return push.ID == sent.push.ID }
			switch id := sent.push.ID; {
			case settled.Contains(id):
				if isAcked := !expired.Contains(id); sent.announcement != nil || sent.isAcked != isAcked {
					s.updateSentPush(id, func(sent *sentPush) { sent.announcement, sent.isAcked = nil, isAcked })
				}
			case sent.isAcked: // A new relay applies a second stage only if it is pending or settled.
				s.settlePush(state.Ledger, id)
			case sent.announcement == nil:
			case !slices.ContainsFunc(pending, isSent) && s.hasEveryPiece(sent.push):
				lost = append(lost, sent)
			}
		}
	})
	for _, sent := range lost {
		if err := s.mergeRecord(sent.announcement); err != nil { // The base has moved to a new fleet.
			s.core.Logger.Error("push abandoned", "push", sent.push.ID.String(), "error", err)
			s.core.Node.WithState(func(*node.State) { s.updateSentPush(sent.push.ID, forgetAnnouncement) })
		}
	}
}

func (s *Service) settlePush(ledger *custody.Ledger, id manifest.FileID) {
	settlement := &custody.PushSettlement{Pushes: ledger.GetSettledPushes().Union(custody.NewIDSet(id))}
	ledger.Merge(custody.NewFact(s.core.Identity.ID, settlement, s.core.Identity))
}

// updateSentPush replaces the entry of push id in s.history, if there is one, with a changed copy.
func (s *Service) updateSentPush(id manifest.FileID, change func(*sentPush)) {
	s.history, s.isHistoryCurrent = slices.Clone(s.history), false
	for index, sent := range s.history {
		if sent.push.ID == id {
			s.history[index] = new(*sent)
			change(s.history[index])
		}
	}
}

// labelPush durably records what a push contains, which the base cannot read.
func (s *Service) labelPush(_ context.Context, request api.PushLabel) (api.Empty, error) {
	s.core.Node.WithState(func(state *node.State) {
		s.PublishReport(state)
		s.updateSentPush(request.Push, func(sent *sentPush) { sent.label = request.Label })
	})
	return api.Empty{}, s.saveHistory()
}

func (s *Service) getKeyGeneration(id fleet.NodeID) uint64 {
	if certificate, isKnown := s.core.Node.Keyring.GetCertificate(id); isKnown {
		return certificate.Generation
	}
	return 0
}

// isReplaced reports whether recipient index of sent now has a key that cannot open the push.
func (s *Service) isReplaced(sent *sentPush, index int) bool {
	generation := s.getKeyGeneration(sent.push.Recipients[index].Node)
	return generation > cmp.Or(sent.generations[index], generation)
}

// listLacking returns the active recipients of sent that have not processed it and can open it.
func (s *Service) listLacking(ledger *custody.Ledger, sent *sentPush) (recipients []custody.PushRecipient) {
	for index, recipient := range sent.push.Recipients {
		results := ledger.GetPushResults(recipient.Node)
		if results != nil && results.LacksPush(sent.push.ID) && s.isActive(ledger, recipient.Node) && !s.isReplaced(sent, index) {
			recipients = append(recipients, recipient)
		}
	}
	return recipients
}

// updateReplay selects the settled pushes that the base retains, and replays those that a recipient lacks.
// It retains no push that is older than one that it has dropped, so a replay ends with the newest content. The replay
// also lists the held pushes, so that their recipients apply no later one first.
func (s *Service) updateReplay(state *node.State) {
	acked := state.Ledger.GetSettledPushes().Subtract(state.Ledger.GetExpiredPushes())
	remainingBytes := s.maxRetainedBytes
	var retained []manifest.FileID
	replayed := s.listHeldPushes(state.Ledger)
	s.unreplayable = nil
	for _, sent := range slices.Backward(s.history) {
		if !acked.Contains(sent.push.ID) {
			continue
		}
		remainingBytes -= sent.push.SizeBytes
		if remainingBytes >= 0 {
			retained = append(retained, sent.push.ID)
		}
		switch lacked := (&custody.Push{Header: sent.push.Header, Recipients: s.listLacking(state.Ledger, sent)}); {
		case len(lacked.Recipients) == 0:
		case remainingBytes >= 0 && s.hasEveryPiece(lacked):
			replayed = append(replayed, lacked)
		default:
			s.unreplayable = append(s.unreplayable, lacked)
		}
	}
	s.retained = custody.NewIDSet(retained...)
	previous := state.Ledger.GetPushReplay(s.core.Identity.ID).Pushes
	if !slices.EqualFunc(replayed, previous, func(a, b *custody.Push) bool { return reflect.DeepEqual(a, b) }) {
		state.Ledger.Publish(&custody.PushReplay{Pushes: replayed, StartedAt: state.Now()})
	}
}

// isHistorySaved reports whether the base would still know push after a crash, if it knows it now.
func (s *Service) isHistorySaved(push *custody.Push) bool {
	isPush := func(sent *sentPush) bool { return sent.push.ID == push.ID }
	return s.state.loadErr != nil || slices.ContainsFunc(s.state.get().History, isPush) || !slices.ContainsFunc(s.history, isPush)
}

// saveHistory makes s.history durable. It takes the node's mutex.
func (s *Service) saveHistory() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	var history []*sentPush
	s.core.Node.WithState(func(*node.State) { history = s.history })
	if s.state.loadErr != nil || slices.Equal(history, s.state.get().History) {
		return nil
	}
	defer s.core.Node.WithState(func(*node.State) { s.isHistoryCurrent = false })
	return s.state.update(func(state *savedState) { state.History = history })
}
