package emulator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"courier/internal/api"
	"courier/internal/evaluation/emulator/audit"
)

const (
	// ackInterval is the resolution, in real time, of the times of acks.
	ackInterval = 200 * time.Millisecond
	// ackListingShare is the largest share of the time for which a station is asked to list its pending files.
	ackListingShare = 0.05
)

// ackSampler holds the IDs of a station's sampled files that are pending. It is safe for concurrent use.
type ackSampler struct {
	mutex      sync.Mutex
	pendingIDs map[string]bool
}

func (a *ackSampler) listPending() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Collect(maps.Keys(a.pendingIDs))
}

// removePending returns those of ids that were pending.
func (a *ackSampler) removePending(ids []string) (removedIDs []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, id := range ids {
		if a.pendingIDs[id] {
			removedIDs = append(removedIDs, id)
			delete(a.pendingIDs, id)
		}
	}
	return removedIDs
}

// followAck adds an accepted file to the pending ones, if it is sampled.
func (n *node) followAck(id string) {
	if s := n.emulation.share; s == nil || !s.isSampled(id) {
		return
	}
	n.acks.mutex.Lock()
	defer n.acks.mutex.Unlock()
	if n.acks.pendingIDs == nil {
		n.acks.pendingIDs = map[string]bool{}
	}
	n.acks.pendingIDs[id] = true
}

// watchAcks records the acks of a station's sampled files, and its sampled carriers, during its sessions. It runs beside
// the node's own goroutine, which a large offer can occupy for minutes, and which reports a daemon that does not answer.
func (n *node) watchAcks(ctx context.Context, sessions []*session) {
	s, deliveredCount := n.emulation.share, 0
	ctx, cancel := context.WithDeadline(ctx, s.getHostTime(s.plan.EndSeconds))
	defer cancel()
	polls := pollSchedule{sessions: sessions, intervalSeconds: ackInterval.Seconds() * s.Speed}
	for len(polls.sessions) > 0 && s.waitUntil(ctx, polls.getNextSeconds()) {
		polls.notePoll(s.getSeconds())
		ids := n.acks.listPending()
		if len(ids) == 0 {
			continue
		}
		status, err := n.client.GetLocalStatus(ctx)
		if err != nil || status.DeliveredFiles == deliveredCount {
			continue
		}
		startSeconds, listedIDs, carriers := s.getSeconds(), map[string]bool{}, audit.Carriers{}
		err = n.client.ListFiles(ctx, api.FileQuery{OmitsHistory: true}, func(file api.File) error {
			if s.isSampled(file.ID) {
				listedIDs[file.ID] = true
			}
			if id := getCarrierID(file); id != "" && s.isSampled(id) {
				carriers[id] = append(carriers[id], file.ID)
			}
			return nil
		})
		if err == nil {
			deliveredCount = status.DeliveredFiles
			n.recordAcks(ids, listedIDs)
			if len(carriers) > 0 {
				s.addEvent(audit.Event{TimeSeconds: startSeconds, Node: n.Name, Carriers: carriers})
			}
		}
		polls.lastSeconds = startSeconds + max(0, (s.getSeconds()-startSeconds)/ackListingShare-polls.intervalSeconds)
	}
}

// recordAcks records an ack for each of ids that is pending but not in listedIDs. It is safe for concurrent use.
func (n *node) recordAcks(ids []string, listedIDs map[string]bool) {
	s := n.emulation.share
	for _, id := range n.acks.removePending(slices.DeleteFunc(ids, func(id string) bool { return listedIDs[id] })) {
		s.addEvent(audit.Event{TimeSeconds: s.getSeconds(), Node: n.Name, Acked: &audit.Ack{ID: id}})
	}
}
