package simulation

import (
	"context"
	"slices"
	"time"

	"courier/internal/api"
	"courier/test/promises/rules"
)

const (
	// retryInterval exceeds the documented interval of every retry.
	retryInterval = 70 * time.Second
	// After quickRoundCount rounds, days pass between two rounds, so that every timeout of the product ends.
	quickRoundCount = 10
	maxRoundCount   = 22
	slowRoundDelay  = 4 * day

	acceptanceRoundCount = 5
)

// settleFleet makes contacts without faults until nothing is outstanding. Only then does it expire
// what the stations have lost for good, after which nothing may be left on any node.
func (t *trial) settleFleet() {
	for _, relay := range t.relays {
		relay.searchPlainText()
	}
	t.restoreHook()
	for range 2 { // An emptied station learns what it has lost only from the base's records.
		t.runContactRound(time.Second)
	}
	if !t.drainFleet() {
		return
	}
	t.recordEvent(rules.CleanupEvent{})
	// A restored base needs resends to archive what it has forgotten. Earlier ones could hide other faults.
	t.runsRecover = t.runsRecover || t.hasFeature(featureBaseRestore) && t.hasFeature(featureRemoveWhen)
	if !t.drainFleet((*machine).expireLostFiles) {
		return
	}
	for _, station := range t.stations {
		station.recordWait(rules.WaitEvent{IsFinal: true})
	}
}

// drainFleet reports whether the fleet has finished its work. It restarts no node, and the stations never
// meet the base. Besides the runbook, the operator applies stationTasks to each station in each round.
func (t *trial) drainFleet(stationTasks ...func(*machine)) bool {
	for round := 0; ; round++ {
		hasAnswered := t.recordFleet()
		t.recordReadback()
		outstanding := t.history.ListOutstanding()
		awaitsOperator := t.history.HasWarning(t.base.Name, "version_unconfirmed")
		// A restored station without files still needs its round trip to the base.
		awaitsRelay := round < quickRoundCount && slices.ContainsFunc(t.stations, func(m *machine) bool { return t.history.HasWarning(m.Name, "store_behind") })
		if len(outstanding) == 0 && hasAnswered && !awaitsOperator && !awaitsRelay || round == maxRoundCount {
			if !hasAnswered {
				t.recordEvent(rules.FailureEvent{Description: "a node does not list its files, although the faults have ended"})
			}
			return len(outstanding) == 0
		}
		t.trace.addEvent("round %d: %d outstanding", round, len(outstanding))
		if t.followRunbook(round, stationTasks); t.group != nil {
			t.collectGarbage()
		}
		// The base files a growing file away only after days.
		if round >= quickRoundCount || round >= 2 && rules.AwaitOnlyAbandonment(outstanding) {
			t.history.IncrementCount("rounds that took days")
			t.skipTime(slowRoundDelay)
			time.Sleep(retryInterval)
		}
		t.runContactRound(time.Duration(1+2*min(round, quickRoundCount)) * time.Second)
	}
}

// runContactRound takes every relay to every station and then to the base. Each way takes travelTime.
func (t *trial) runContactRound(travelTime time.Duration) {
	for _, peers := range [][]*machine{t.stations, {t.base}} {
		t.passTime(travelTime)
		for _, peer := range peers {
			for _, relay := range t.relays {
				t.runContact(relay, peer)
			}
		}
	}
}

// followRunbook does what docs/runbook.md asks of an operator who sees a warning.
func (t *trial) followRunbook(round int, stationTasks []func(*machine)) {
	// The operator confirms only after the relays have returned their acks.
	if t.runsRecover {
		t.recoverBase(round >= 1)
	} else if round >= 1 && t.history.HasWarning(t.base.Name, "history_lost") {
		t.recordEvent(rules.ConfirmationEvent{})
		_, err := api.ConfirmEndpoint.Call(context.Background(), t.base.getClient(), api.Confirmation{})
		t.requireSuccess(err)
	}
	t.acceptVersionsIfDue()
	hasStrandedPieces := slices.ContainsFunc(t.listMachines(), func(m *machine) bool { return t.history.HasWarning(m.Name, "pieces_stranded") })
	for _, station := range t.stations {
		station.resendDamagedFiles()
		if hasStrandedPieces && round >= quickRoundCount {
			station.expireLostFiles()
		}
		for _, runTask := range stationTasks {
			runTask(station)
		}
	}
}

// acceptVersionsIfDue gives up on a station that has not confirmed a version within acceptanceRoundCount round trips.
func (t *trial) acceptVersionsIfDue() {
	pendingIDs := t.history.ListIDs(t.base.Name, rules.StateAccepted, rules.StateProtected)
	hasProgress := slices.ContainsFunc(t.pendingIDs, func(id string) bool { return !slices.Contains(pendingIDs, id) })
	if t.unconfirmedRoundCount, t.pendingIDs = t.unconfirmedRoundCount+1, pendingIDs; hasProgress || !t.history.HasWarning(t.base.Name, "version_unconfirmed") {
		t.unconfirmedRoundCount = 0
	}
	if t.unconfirmedRoundCount > acceptanceRoundCount {
		t.unconfirmedRoundCount = 0
		t.recordEvent(rules.ConfirmationEvent{AcceptsVersions: true})
		_, err := api.ConfirmEndpoint.Call(context.Background(), t.base.getClient(), api.Confirmation{AcceptsVersions: true})
		t.requireSuccess(err)
	}
}

// resendDamagedFiles sends the files again that the station reports by name as damaged beyond repair.
func (m *machine) resendDamagedFiles() {
	t := m.trial
	for _, id := range t.history.ListIDs(m.Name, rules.StateSourceLost) {
		if slices.Contains(t.resentIDs, id) {
			continue
		}
		switch file, mustExpire := t.history.PrepareRepair(id); {
		case file == nil:
		case mustExpire:
			_ = m.expireFiles(rules.ExpiryEvent{IDs: []string{id}}) // It fails if the ack has arrived.
		case m.sendFiles(rules.SendOptions{Priority: 1}, *file):
			t.resentIDs = append(t.resentIDs, id)
		}
	}
}

func (m *machine) expireLostFiles() {
	if ids := m.trial.history.ListIDs(m.Name, rules.StateSourceLost); len(ids) > 0 {
		m.trial.trace.addEvent("expiry of lost files: error %v", m.expireFiles(rules.ExpiryEvent{IDs: ids, AreLost: true}))
	}
}
