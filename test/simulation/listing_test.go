package simulation

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// filesEndpoint decodes each file into the type that the rules read.
var filesEndpoint = api.Endpoint[api.FileQuery, rules.FileLine]{Name: "files"}

func listFiles(client *api.Client, query api.FileQuery) (lines []rules.FileLine, err error) {
	err = filesEndpoint.Stream(context.Background(), client, query, func(line rules.FileLine) error {
		lines = append(lines, line)
		return nil
	})
	return lines, err
}

// recordListing records the files and pieces that the node has, unless a fault keeps it from answering.
func (m *machine) recordListing() { m.tryRecordListing() }

func (m *machine) tryRecordListing() bool {
	t, client := m.trial, m.getClient()
	listing := rules.ListingEvent{StartIndex: t.history.GetLastIndex(), Node: m.Name, Role: m.getRole(), QuotaBytes: m.quotaBytes}
	status, statusErr := statusEndpoint.Call(context.Background(), client, api.Empty{})
	lines, err := listFiles(client, api.FileQuery{})
	parts, partsErr := listFiles(client, api.FileQuery{State: rules.StatePartial})
	if !m.requireAnswer(errors.Join(statusErr, err, partsErr)) {
		return false
	}
	if m.getRole() == rules.RoleRelay && m.hadIndexDamage && lacksIndex(status) {
		time.Sleep(time.Second)
		return false
	}
	listing.Parts = parts
	listing.SetAnswers(status, lines, m.listedDelivered)
	t.archive.observeDeliveries()
	t.recordEvent(listing)
	m.recordPushes()
	m.recordRemovals()
	return true
}

// lacksIndex reports whether a relay lists only some pieces, because it rebuilds its index or has no space to.
func lacksIndex(status rules.Status) bool {
	return slices.Contains(status.Warnings, rules.Warning{Code: "index_rebuilding"}) ||
		slices.Contains(status.Warnings, rules.Warning{Code: "store_error"})
}

var statusEndpoint = api.Endpoint[api.Empty, rules.Status]{Name: "status"}

// recordFleet reports whether every node has answered.
func (t *trial) recordFleet() bool {
	isComplete := true
	for _, m := range t.listMachines() {
		isComplete = m.tryRecordListing() && isComplete
	}
	return isComplete
}

// auditFleet compares the claims of all nodes while nothing moves.
func (t *trial) auditFleet() {
	t.openContacts.Wait()
	synctest.Wait()
	if start := time.Now(); t.recordFleet() && time.Since(start) == 0 {
		t.recordEvent(rules.AuditEvent{})
	}
}

// recordWait does what "courier wait --until delivered" does, and records the result in event.
func (m *machine) recordWait(event rules.WaitEvent) {
	t, client := m.trial, m.getClient()
	timeout := 100 * time.Millisecond
	if event.IsFinal {
		timeout = retryInterval
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	event.StartIndex, event.Station = t.history.GetLastIndex(), m.Name
	if client.Wait(ctx, api.ConditionDelivered) != nil {
		event.ExitCode = rules.ExitFailure
	}
	t.archive.observeDeliveries()
	t.recordEvent(event)
}

// searchPlainText records each file on a relay that reveals a path or content.
func (m *machine) searchPlainText() {
	walkFiles(m.disk, nodeDirectory, func(path string, _ fs.FileInfo) {
		content, _ := vfs.ReadFile(m.disk, path) // The node may just have deleted it.
		if bytes.Contains(content, []byte(workload.PlainTextMarker)) || strings.Contains(path, workload.PlainTextMarker) {
			m.trial.recordEvent(rules.DisclosureEvent{Path: m.Name + path})
		}
	})
}
