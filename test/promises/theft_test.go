package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"courier/test/promises/rules"
	"courier/test/promises/workload"
)

// searchPlainText records each file in a relay's directory that reveals a path or content.
func (n *node) searchPlainText() error {
	return walkFiles(n.directory, func(path string) error {
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(workload.PlainTextMarker)) || strings.Contains(path[len(n.directory):], workload.PlainTextMarker) {
			n.trial.history.RecordEvent(rules.DisclosureEvent{Path: path})
		}
		return err
	})
}

// stealMachine moves a stopped relay out of the fleet. Its new owner tries to send and expire files
// with it, and the operator revokes it while it still makes contacts.
func (n *node) stealMachine(ctx context.Context) error {
	t := n.trial
	stolen, err := t.newNode("stolen-"+n.name, rules.RoleRelay, n.quotaBytes)
	if err != nil {
		return err
	}
	stolen.name = n.name
	t.stolenMutex.Lock()
	t.stolen = append(t.stolen, stolen)
	t.stolenMutex.Unlock()
	defer stolen.stopDaemon(syscall.SIGKILL)
	if err := errors.Join(os.Rename(n.directory, stolen.directory), stolen.searchPlainText(), stolen.startDaemon(ctx)); err != nil {
		return err
	}
	result := stolen.runCommand(ctx, "files", "--json")
	lines, err := decodeLines[rules.FileLine](result.stdout)
	stolen.recordIntrusion(ctx, "send", filepath.Join(stolen.directory, "courier.toml"))
	if len(lines) > 0 {
		stolen.recordIntrusion(ctx, "expire", lines[0].ID)
		stolen.recordIntrusion(ctx, "expire", lines[0].ID, "--fleet", t.getPath("other-fleet"))
	}
	stolen.revokeAt(ctx, t.base) // The base may be down or lose its store, so checkRevocations repeats this.
	for _, peer := range t.listNodes(rules.RoleStation, rules.RoleBase) {
		stolen.visitPeer(ctx, peer, linkFault{}, shortContactTimeout)
	}
	return errors.Join(result.err, err)
}

func (n *node) revokeAt(ctx context.Context, host *node) commandResult {
	return host.runCommand(ctx, "revoke", n.name, "--fleet", n.trial.getPath("fleet"))
}

func (n *node) recordIntrusion(ctx context.Context, arguments ...string) {
	if result := n.runCommand(ctx, arguments...); ctx.Err() == nil {
		n.trial.history.RecordEvent(rules.IntrusionEvent{Description: fmt.Sprintf("courier %q at %s", arguments, n.label), ExitCode: result.exitCode})
	}
}

// checkRevocations revokes the stolen relays at the base only, lets contacts spread that, and then
// records whether any node still accepts one of them. No faults may be in progress.
func (t *trial) checkRevocations(ctx context.Context) error {
	for _, stolen := range t.stolen {
		if err := stolen.revokeAt(ctx, t.base).err; err != nil {
			return err
		}
	}
	// One round takes the revocations to the relays, and the next to the stations.
	for completeCount, incompleteCount := 0, 0; completeCount < 2 && ctx.Err() == nil; {
		if t.runContactRound(ctx) {
			completeCount++
		} else if incompleteCount++; incompleteCount > stalledRoundCount {
			return fmt.Errorf("%d rounds without faults had a contact that did not become done", incompleteCount)
		}
	}
	for _, stolen := range t.stolen {
		if err := stolen.startDaemon(ctx); err != nil {
			return err
		}
		for _, peer := range t.nodes {
			stolen.recordIntrusion(ctx, "connect", *peer.address.Load())
		}
		stolen.stopDaemon(syscall.SIGKILL)
	}
	return nil
}
