package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// latestPushName is the path that every push replaces. Each push also has a path of its own.
const latestPushName = "latest"

// pushFiles makes one push for each fault of the base. A push fails if the base is down.
func (t *trial) pushFiles(ctx context.Context) error {
	random := t.newRandom("pushes")
	for number := range t.base.faultCount {
		if err := t.paceClient(ctx, random, number, 1, t.base.faultCount); err != nil {
			return err
		}
		if _, err := t.pushFile(ctx, fmt.Sprint("push-", number), selectOne(random, []string{roleStation, roleRelay})); err != nil {
			return err
		}
	}
	return nil
}

// pushWithoutFaults makes pushes that nothing excuses, not even the loss of earlier ones.
func (t *trial) pushWithoutFaults(ctx context.Context) error {
	for _, role := range []string{roleStation, roleRelay} {
		if result, err := t.pushFile(ctx, "push-to-"+role, role); err != nil || result.err != nil {
			return errors.Join(err, result.err)
		}
	}
	return nil // The next phase drains the fleet.
}

func (t *trial) pushFile(ctx context.Context, name, role string) (commandResult, error) {
	random, root := t.newRandom(name), t.getPath("sources", name)
	content := generateContent(random.Uint64(), 8+drawLogUniform(random, 64<<10))
	if role == roleRelay { // which may read it
		content = bytes.ReplaceAll(content, []byte(plainTextMarker), nil)
	}
	ownPath, latestPath := filepath.Join(root, name), filepath.Join(root, latestPushName)
	if err := errors.Join(os.MkdirAll(root, 0o700), os.WriteFile(ownPath, content, 0o600), os.WriteFile(latestPath, content, 0o600)); err != nil {
		return commandResult{}, err
	}
	push := pushEvent{Name: name, Role: role, SHA256: computeSHA256(content)}
	t.history.recordEvent(push)
	result := t.base.runCommand(ctx, "push", "--fleet", t.getPath("fleet"), "--to", role, ownPath, latestPath)
	if push.IsConfirmed = result.err == nil; push.IsConfirmed {
		t.history.recordEvent(push)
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
		n.trial.history.recordEvent(inboxEvent{n.name, n.role, filepath.Base(path), computeSHA256(content)})
		return errors.Join(err, os.Remove(takenPath))
	})
}
