package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/fleet"
	"courier/internal/push/bundle"
	"courier/internal/storage/vfs"
	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// makePush pushes two files, or a higher max_file_bytes, to all stations or all relays.
func (t *trial) makePush() {
	recipients := workload.SelectOne(t.random, [][]*machine{t.stations, t.relays})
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

	event.SHA256 = workload.ComputeSHA256(content)
	t.recordEvent(event)
	if err := t.publishPush(kind, payload.Bytes(), recipients); err != nil {
		t.trace.addEvent("%s failed: %v", event.Name, err)
		return
	}
	event.IsConfirmed = true
	t.recordEvent(event)
}

// publishPush makes the requests of "courier push".
func (t *trial) publishPush(kind bundle.Kind, payload []byte, recipients []*machine) error {
	ctx, client := context.Background(), t.base.getClient()
	draft := bundle.Draft{
		Kind: kind, Sequence: t.pushSequence, Time: fleet.ConvertTime(t.base.Now()),
		Payload: io.NewSectionReader(bytes.NewReader(payload), 0, int64(len(payload))),
	}
	var certificates [][]byte
	for _, m := range recipients {
		draft.Recipients, certificates = append(draft.Recipients, &m.Certificate), append(certificates, m.DER)
	}
	plan, err := api.PreparePushEndpoint.Call(ctx, client, certificates)
	if err != nil {
		return err
	}
	t.pushTimestamp = max(t.base.Now().UnixMilli(), plan.LastTimestamp+1, t.pushTimestamp+1)
	draft.Timestamp = t.pushTimestamp
	announcement, err := bundle.Seal(draft, t.keys.authority, func(piece bundle.Piece) error {
		_, err := api.PushPieceEndpoint.Call(ctx, client, piece)
		return err
	})
	if err == nil {
		_, err = api.PublishEndpoint.Call(ctx, client, custody.NewFact(fleet.Authority, announcement, t.keys.authority).Encoded)
	}
	return err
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
