package simulation

import (
	"context"
	"errors"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/daemon/version"
	"courier/internal/push/desired"
	"courier/test/promises/rules"
)

// replaceKey gives the node its second identity, and reports whether it still had its first.
func (m *machine) replaceKey() bool {
	replacement := m.trial.keys.replacements[m.Name]
	if m.Identity == replacement {
		return false
	}
	m.trial.openContacts.Wait()
	m.Identity, m.backup = replacement, nil
	return true
}

// replaceRelay does what "courier init node --replace" does on a new computer. The base gives up a push
// whose first stage was for the replaced relay, so that relay stays.
func (m *machine) replaceRelay() {
	t := m.trial
	if m == t.relays[0] && t.hasStagedPush {
		return
	}
	m.recordListing()
	m.killProcess()
	if !m.replaceKey() {
		return
	}
	m.freeDisk()
	m.recordFault(rules.FaultEvent{Kind: rules.FaultDestroy})
	m.createDisk(false)
	pushes, err := t.desiredPushes.ListPushes()
	t.requireSuccess(err)
	target := desired.Store{FS: m.disk, Directory: nodeDirectory}
	for _, push := range pushes {
		t.requireSuccess(target.CopyBlocks(t.desiredPushes, push.ID), target.SignPush(push, &m.Certificate, t.keys.authority))
	}
	if !m.tryRecordListing() { // A crash can strike the first start, and the rules date the enrollment by this listing.
		m.recordListing()
	}
}

// recordReadback records what the base shows of each node's version and settings, beside the true values.
func (t *trial) recordReadback() {
	ctx, client := context.Background(), t.base.getClient()
	status, statusErr := client.GetStatus(ctx)
	versions := map[string]string{}
	for _, member := range status.Fleet {
		versions[member.Name] = member.Version
	}
	for _, m := range t.listMachines()[1:] {
		documents, err := api.SettingsEndpoint.Call(ctx, client, []string{m.Name})
		t.base.requireAnswer(errors.Join(statusErr, err))
		actual, err := config.FormatChanges(m.loadSettings())
		t.requireSuccess(err)
		t.recordEvent(rules.ReadbackEvent{
			Node: m.Name, ShownVersion: versions[m.Name], ActualVersion: version.String(), HasActualSettings: documents[m.Name].Document == actual,
		})
	}
}
