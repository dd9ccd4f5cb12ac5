package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/push/bundle"
	"courier/internal/push/desired"
	"courier/internal/push/recentlog"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// makePush pushes two files, or a higher max_file_bytes, to all stations or all relays. A request
// for their logs may precede it.
func (t *trial) makePush() {
	recipients := workload.SelectOne(t.random, [][]*machine{t.stations, t.relays})
	if t.drawChance(4) {
		t.requestLogs(recipients)
	}
	t.pushSequence++
	event := rules.PushEvent{Name: fmt.Sprint("push-", t.pushSequence), Role: recipients[0].getRole()}
	kind, names := bundle.KindFiles, []string{event.Name, rules.LatestPushName}
	content := bytes.Repeat([]byte(event.Name), 1+t.random.IntN(100))
	if t.drawChance(2) {
		event.Setting = int64(config.Default().MaxFileBytes) + int64(t.pushSequence)
		kind, names = bundle.KindConfig, []string{config.FileName}
		content = fmt.Appendf(nil, "max_file_bytes = %d\n", event.Setting)
	}
	var payload bytes.Buffer
	writer := bundle.NewWriter(&payload)
	for _, name := range names {
		t.requireSuccess(writer.AddFile(bundle.Entry{Path: name, SizeBytes: int64(len(content))}, bytes.NewReader(content)))
	}
	t.requireSuccess(writer.Close())

	event.IsStaged = recipients[0].Role == fleet.RoleRelay && len(recipients) > 1 && t.drawChance(2)
	event.SHA256 = workload.ComputeSHA256(content)
	t.recordEvent(event)
	if err := t.publishStages(kind, payload.Bytes(), recipients, event.IsStaged); err != nil {
		t.trace.addEvent("%s failed: %v", event.Name, err)
		return
	}
	event.IsConfirmed = true
	t.recordEvent(event)
}

// requestLogs asks recipients for their logs. That of a station has a path, which no relay may learn.
func (t *trial) requestLogs(recipients []*machine) {
	for _, m := range t.stations {
		fmt.Fprintln(&recentlog.Writer{FS: m.disk, NodeDirectory: nodeDirectory}, workload.PlainTextMarker)
	}
	var payload bytes.Buffer
	t.requireSuccess(bundle.NewWriter(&payload).Close())
	t.pushSequence++
	if _, err := t.publishPush(bundle.KindLog, payload.Bytes(), recipients, nil); err != nil {
		t.trace.addEvent("the request for logs failed: %v", err)
	}
}

// publishStages makes the first recipient try the push if isStaged.
func (t *trial) publishStages(kind bundle.Kind, payload []byte, recipients []*machine, isStaged bool) (err error) {
	var firstStage *custody.Push
	if isStaged {
		t.hasStagedPush = true
		if firstStage, err = t.publishPush(kind, payload, recipients[:1], nil); err != nil {
			return err
		}
		recipients = recipients[1:]
		t.pushSequence++
	}
	_, err = t.publishPush(kind, payload, recipients, firstStage)
	return err
}

// publishPush makes the requests of "courier push" for one stage. It also stores settings for later relays.
func (t *trial) publishPush(kind bundle.Kind, payload []byte, recipients []*machine, firstStage *custody.Push) (*custody.Push, error) {
	ctx, client := context.Background(), t.base.getClient()
	draft := bundle.Draft{
		Kind: kind, Key: bundle.GenerateKey(), Sequence: t.pushSequence, Time: fleet.ConvertTime(t.base.Now()),
		Payload: io.NewSectionReader(bytes.NewReader(payload), 0, int64(len(payload))),
	}
	var certificates [][]byte
	for _, m := range recipients {
		draft.Recipients, certificates = append(draft.Recipients, &m.Certificate), append(certificates, m.DER)
	}
	plan, err := api.PreparePushEndpoint.Call(ctx, client, certificates)
	if err != nil {
		return nil, err
	}
	t.pushTimestamp = max(t.base.Now().UnixMilli(), plan.LastTimestamp+1, t.pushTimestamp+1)
	draft.Timestamp = t.pushTimestamp
	stored := desired.Push{Key: draft.Key, Kind: kind, IsSecondStage: firstStage != nil}
	var blocks []byte
	announcement, err := bundle.Seal(draft, t.keys.authority, func(piece bundle.Piece) error {
		stored.Manifest, blocks = piece.Manifest, append(blocks, slices.Concat(piece.Blocks...)...)
		_, err := api.PushPieceEndpoint.Call(ctx, client, piece)
		return err
	})
	if err != nil {
		return nil, err
	}
	signFact := func(fact custody.Fact) []byte {
		return custody.NewFact(fleet.Authority, fact, t.keys.authority).Encode()
	}
	if firstStage == nil {
		_, err = api.PublishEndpoint.Call(ctx, client, signFact(announcement))
	} else {
		expiry := &custody.PushSettlement{Pushes: custody.NewIDSet(announcement.ID)}
		_, err = api.HoldPushEndpoint.Call(ctx, client, api.SecondStage{FirstStage: firstStage.ID, Announcement: signFact(announcement), Expiry: signFact(expiry)})
	}
	if err != nil || kind != bundle.KindConfig || !slices.Contains(recipients, t.relays[len(t.relays)-1]) { // which no first stage has
		return announcement, err
	}
	stored.ID = announcement.ID
	return announcement, t.desiredPushes.AddPush(stored, bytes.NewReader(blocks))
}

// recordPushes records the node's pushed setting, and takes the files that are durably in its inbox.
func (m *machine) recordPushes() {
	t := m.trial
	if t.pushSequence == 0 {
		return
	}
	walkFiles(m.disk, nodeDirectory+"/inbox", func(path string, info fs.FileInfo) {
		if m.disk.IsDurable(path) {
			content, err := vfs.ReadFile(m.disk, path)
			t.requireSuccess(err, m.disk.Remove(path), m.disk.SyncDirectory(filepath.Dir(path)))
			t.recordEvent(rules.InboxEvent{Node: m.Name, Role: m.getRole(), Name: info.Name(), SHA256: workload.ComputeSHA256(content)})
		}
	})
	t.recordEvent(rules.SettingEvent{Node: m.Name, Setting: int64(m.loadSettings().MaxFileBytes)})
}
