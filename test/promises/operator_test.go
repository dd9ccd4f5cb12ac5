package promises

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// errStalled ends the phases of a trial. The verdict then names each rule that is still unmet.
var errStalled = errors.New("the fleet stopped making progress")

// drainFleet makes contacts without faults until nothing is outstanding, or returns [errStalled].
// It restarts no station, relay or base, and the stations never meet the base.
func (t *trial) drainFleet(ctx context.Context) error {
	fewestCount, progressRound, progressTime := math.MaxInt, 0, time.Now()
	for round := 0; ; round++ {
		if err := t.recordFleet(ctx); err != nil {
			return err
		}
		outstandingCount := len(t.history.ListOutstanding())
		if outstandingCount < fewestCount {
			fewestCount, progressRound, progressTime = outstandingCount, round, time.Now()
		}
		if outstandingCount == 0 {
			return nil
		}
		if round-progressRound >= stalledRoundCount && time.Since(progressTime) > stalledTimeout {
			return errStalled
		}
		// As docs/runbook.md asks, the operator confirms only after the relays have returned their acks.
		if t.restoresBase() && round-progressRound == 2 && t.history.HasWarning(t.base.name, "history_lost") {
			t.history.RecordEvent(rules.ConfirmationEvent{})
			t.abortOnError(t.base.runCommand(ctx, "confirm").err)
		}
		if round-progressRound == 5 && t.history.HasWarning(t.base.name, "version_unconfirmed") {
			t.history.RecordEvent(rules.ConfirmationEvent{AcceptsVersions: true})
			t.abortOnError(t.base.runCommand(ctx, "confirm", "--accept-versions").err)
		}
		for _, station := range t.listNodes(rules.RoleStation) {
			t.abortOnError(station.resendDamagedFiles(ctx))
		}
		t.advanceClocks(roundClockStep)
		if round-progressRound > 3 { // Abandoned growing files and the parts of a lost store wait for weeks.
			t.advanceClocks(idleClockStep)
		}
		t.runContactRound(ctx)
	}
}

// recordFleet records every node's listing, the removed sources and the runs of the hook.
func (t *trial) recordFleet(ctx context.Context) (err error) {
	for _, n := range t.nodes {
		err = errors.Join(err, n.recordListing(ctx))
	}
	for _, i := range t.instruments {
		err = errors.Join(err, i.recordRemovals())
	}
	t.uplink.recordHookRuns()
	return err
}

// resendDamagedFiles does what docs/station.md asks of an operator: it sends the files again that
// the station reports by name as damaged beyond repair.
func (n *node) resendDamagedFiles(ctx context.Context) error {
	for _, text := range n.trial.history.ListIDs(n.name, rules.StateSourceLost) {
		if n.resentIDs[text] {
			continue
		}
		file, mustExpire := n.trial.history.PrepareRepair(text)
		if file == nil {
			continue
		} else if mustExpire {
			n.trial.history.RecordEvent(rules.ExpiryEvent{IDs: []string{text}})
			n.runCommand(ctx, "expire", text) // It fails if the ack has arrived.
			continue
		}
		ids, err := n.sendBatch(ctx, rules.SendOptions{}, n.trial.getPath("sources", n.label, "operator"), []rules.CreationEvent{*file})
		if err != nil {
			return err
		}
		n.resentIDs[text] = ids[file.Path] != ""
		n.trial.history.IncrementCount("damaged sources sent again")
	}
	return nil
}

// recordWait runs "wait --until delivered" at a station and records the result in e.
func (n *node) recordWait(ctx context.Context, e rules.WaitEvent) error {
	timeout := 200 * time.Millisecond
	if e.IsFinal {
		timeout = stalledTimeout
	}
	e.StartIndex, e.Station = n.trial.history.GetLastIndex(), n.name
	e.ExitCode = n.runCommand(ctx, "wait", "--until", "delivered", "--timeout", timeout.String()).exitCode
	status, err := n.getStatus(ctx)
	e.IsIsolated = e.IsIsolated && status.Totals.ReceivedControlBytes == 0
	if err := errors.Join(err, n.trial.uplink.collectFiles()); err != nil {
		return err
	}
	n.trial.history.RecordEvent(e)
	return nil
}

// requestResend asks the base for a file again. The command fails if the base is down or has not delivered the path.
func (t *trial) requestResend(ctx context.Context, file rules.CreationEvent) {
	t.history.RecordEvent(rules.ResendEvent{FileKey: file.FileKey})
	result := t.base.runCommand(ctx, "request", "resend", "--json", "--station", file.Station, file.Path)
	lines, _ := decodeLines[rules.FileLine](result.stdout)
	if len(lines) != 1 || lines[0].GetKey() != file.FileKey {
		_ = t.uplink.collectFiles() // The event covers only the versions that have appeared. The next collection reports an error.
		t.history.RecordEvent(rules.EarlierResendEvent{FileKey: file.FileKey})
	}
	if slices.ContainsFunc(lines, func(line rules.FileLine) bool { return line.GetKey() == file.FileKey }) {
		t.history.RecordEvent(rules.ResendEvent{FileKey: file.FileKey, IsConfirmed: true})
	}
}

// requestFilesAgain delivers new watched files and then requests them, with no fault to excuse a failure.
func (t *trial) requestFilesAgain(ctx context.Context) error {
	const countPerStation = 4
	random := t.newRandom("requests")
	var files []rules.CreationEvent
	for _, i := range t.instruments {
		for number := range countPerStation {
			file := t.recordCreation(drawContent(random, i.newFile(rules.RemoveNever, "request", number)))
			t.abortOnError(writeSource(i.station.getWatchRoot(), file))
			files = append(files, file)
		}
	}
	if err := t.drainFleet(ctx); err != nil {
		return err
	}
	for _, file := range files {
		t.requestResend(ctx, file)
	}
	return t.drainFleet(ctx)
}

// loadRelays sends new files of every loss tolerance, and lets the relays collect them one after the other.
func (t *trial) loadRelays(ctx context.Context, station *node, clientName string) error {
	const filesPerTolerance = 8
	random := t.newRandom(clientName)
	for tolerance := range len(t.listNodes(rules.RoleRelay)) {
		var batch []rules.CreationEvent
		for number := range filesPerTolerance {
			batch = append(batch, t.recordCreation(drawContent(random, station.newFile(clientName, clientName, tolerance*filesPerTolerance+number))))
		}
		if _, err := station.sendBatch(ctx, rules.SendOptions{Priority: 1 + random.IntN(2), LossTolerance: tolerance}, t.getPath("sources", station.label, clientName), batch); err != nil {
			return err
		}
	}
	return t.visitWithAudits(ctx, random, station)
}

// visitWithAudits takes one relay at a time to peer, and audits the fleet after each contact.
func (t *trial) visitWithAudits(ctx context.Context, random *rand.Rand, peer *node) error {
	relays := t.listNodes(rules.RoleRelay)
	for _, relay := range workload.SelectSome(random, relays, len(relays)) {
		if !relay.visitWithoutFault(ctx, peer) {
			return fmt.Errorf("the contact of %s with %s did not become done", relay.label, peer.label)
		}
		if err := t.recordFleet(ctx); err != nil {
			return err
		}
		t.history.RecordEvent(rules.AuditEvent{})
	}
	return nil
}

// deliverRedundantCopies makes later relays arrive at the base with files that it has delivered.
func (t *trial) deliverRedundantCopies(ctx context.Context) error {
	if err := t.loadRelays(ctx, t.listNodes(rules.RoleStation)[0], "copies"); err != nil {
		return err
	}
	return errors.Join(t.visitWithAudits(ctx, t.newRandom("arrivals"), t.base), t.drainFleet(ctx))
}

// restoreBaseAfterDelivery restores the base to before a delivery, and then lets the relays that lack its ack arrive first.
func (t *trial) restoreBaseAfterDelivery(ctx context.Context) error {
	if !t.restoresBase() {
		return nil
	}
	if err := t.loadRelays(ctx, t.listNodes(rules.RoleStation)[0], "backup"); err != nil {
		return err
	}
	base, relays := t.base, t.listNodes(rules.RoleRelay)
	fault := rules.FaultEvent{Kind: rules.FaultRestore, SnapshotIndex: t.history.GetLastIndex()}
	snapshotErr := base.runWhilePaused(func() error { return base.takeSnapshot(rules.FaultRestore) })
	relays[0].visitWithoutFault(ctx, base)
	base.stopDaemon(syscall.SIGKILL)
	collectErr := t.uplink.collectFiles()
	base.recordFault(fault)
	if err := errors.Join(snapshotErr, collectErr, base.restoreSnapshot(rules.FaultRestore), base.startDaemon(ctx)); err != nil {
		return err
	}
	for _, relay := range relays[1:] {
		relay.visitWithoutFault(ctx, base)
	}
	return t.drainFleet(ctx)
}

// loseStationAndHolders wipes a station and up to three relays that have just collected its files.
func (t *trial) loseStationAndHolders(ctx context.Context) error {
	random, station, relays := t.newRandom("losses"), t.listNodes(rules.RoleStation)[0], t.listNodes(rules.RoleRelay)
	if err := t.loadRelays(ctx, station, "survey"); err != nil {
		return err
	}
	for _, n := range append(workload.SelectSome(random, relays, 1+random.IntN(len(relays)-1)), station) {
		if err := n.injectFault(ctx, random, rules.FaultWipe); err != nil {
			return err
		}
	}
	return t.drainFleet(ctx)
}

// settleLostFiles expires the files that the stations lost for good, as docs/runbook.md asks, after
// which "wait" must succeed. Everything else has been delivered without that step.
func (t *trial) settleLostFiles(ctx context.Context) error {
	for _, station := range t.listNodes(rules.RoleStation) {
		if ids := t.history.ListIDs(station.name, rules.StateSourceLost); len(ids) > 0 {
			t.history.RecordEvent(rules.ExpiryEvent{IDs: ids, AreLost: true})
			t.abortOnError(station.runCommand(ctx, append([]string{"expire"}, ids...)...).err)
		}
		t.markDestroyedRelays(ctx, station)
		t.abortOnError(station.recordListing(ctx))
	}
	t.history.RecordEvent(rules.CleanupEvent{})
	err := t.drainFleet(ctx)
	for _, station := range t.listNodes(rules.RoleStation) {
		err = errors.Join(err, station.recordWait(ctx, rules.WaitEvent{IsFinal: true}))
	}
	return err
}

// markDestroyedRelays ends the station's wait for the pieces that those relays may have.
func (t *trial) markDestroyedRelays(ctx context.Context, station *node) {
	for _, relay := range slices.Concat(t.listNodes(rules.RoleRelay), t.listNodes(rules.RoleDisk)) {
		for _, name := range relay.destroyedNames {
			station.runCommand(ctx, "relay", "mark", name, "lost") // It fails for a relay that the station never knew.
		}
	}
}

// verifyArchive damages a file in versions/ without changing its size or time, and compares "courier verify" with the disk.
func (t *trial) verifyArchive(ctx context.Context) error {
	listing := t.base.runCommand(ctx, "files", "--json", "--state", rules.StateDelivered)
	lines, err := decodeLines[rules.FileLine](listing.stdout)
	e := rules.VerificationEvent{Results: map[string]string{}, ExpectedResults: map[string]string{}}
	hasDamage := false
	for _, line := range lines {
		if _, statErr := os.Stat(line.Destination); statErr != nil || e.ExpectedResults[line.Destination] != "" {
			continue
		}
		if t.history.HasUnrecordedOccupant(line.Station, line.Path) {
			e.ExpectedResults[line.Destination] = rules.ResultUnknown
			continue
		}
		e.ExpectedResults[line.Destination] = rules.ResultIntact
		if !hasDamage && line.SizeBytes > 0 {
			err = errors.Join(err, flipByte(t.newRandom("verify"), line.Destination), os.Chtimes(line.Destination, line.ModifiedAt, line.ModifiedAt))
			e.ExpectedResults[line.Destination], hasDamage = rules.ResultChanged, true
		}
	}
	result := t.base.runCommand(ctx, "verify", "--json", "--ignore-missing")
	verifications, decodeErr := decodeLines[struct{ Destination, Result string }](result.stdout)
	for _, verification := range verifications {
		e.Results[verification.Destination] = verification.Result
	}
	e.ExitCode = result.exitCode
	t.history.RecordEvent(e)
	return errors.Join(listing.err, err, decodeErr)
}
