package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// pushFiles makes one push for each fault of the base. A push fails if the base is down.
func (t *trial) pushFiles(ctx context.Context) error {
	random := t.newRandom("pushes")
	for number := range t.base.faultCount {
		if err := t.paceClient(ctx, random, number, 1, t.base.faultCount); err != nil {
			return err
		}
		if _, err := t.pushFile(ctx, fmt.Sprint("push-", number), workload.SelectOne(random, []string{rules.RoleStation, rules.RoleRelay})); err != nil {
			return err
		}
	}
	return nil
}

// pushWithoutFaults makes pushes that nothing excuses, not even the loss of earlier ones.
func (t *trial) pushWithoutFaults(ctx context.Context) error {
	for _, role := range []string{rules.RoleStation, rules.RoleRelay} {
		if result, err := t.pushFile(ctx, "push-to-"+role, role); err != nil || result.err != nil {
			return errors.Join(err, result.err)
		}
	}
	return nil // The next phase drains the fleet.
}

func (t *trial) pushFile(ctx context.Context, name, role string) (commandResult, error) {
	random, root := t.newRandom(name), t.getPath("sources", name)
	content := workload.GenerateContent(random.Uint64(), 8+workload.DrawLogUniform(random, 64<<10))
	if role == rules.RoleRelay { // which may read it
		content = bytes.ReplaceAll(content, []byte(workload.PlainTextMarker), nil)
	}
	ownPath, latestPath := filepath.Join(root, name), filepath.Join(root, rules.LatestPushName)
	if err := errors.Join(os.MkdirAll(root, 0o700), os.WriteFile(ownPath, content, 0o600), os.WriteFile(latestPath, content, 0o600)); err != nil {
		return commandResult{}, err
	}
	push := rules.PushEvent{Name: name, Role: role, SHA256: workload.ComputeSHA256(content)}
	t.history.RecordEvent(push)
	result := t.base.runCommand(ctx, "push", "--fleet", t.getPath("fleet"), "--to", role, ownPath, latestPath)
	if push.IsConfirmed = result.err == nil; push.IsConfirmed {
		t.history.RecordEvent(push)
	}
	return result, os.RemoveAll(root)
}

// emptyInbox records and deletes the pushed files that the node has received.
func (n *node) emptyInbox() error {
	takenPath := n.directory + ".taken"
	return walkFiles(filepath.Join(n.directory, "inbox"), func(path string) error {
		if err := os.Rename(path, takenPath); err != nil {
			return err
		}
		content, err := os.ReadFile(takenPath)
		n.trial.history.RecordEvent(rules.InboxEvent{Node: n.name, Role: n.role, Name: filepath.Base(path), SHA256: workload.ComputeSHA256(content)})
		return errors.Join(err, os.Remove(takenPath))
	})
}
